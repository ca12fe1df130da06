package member

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
)

func readKey(path string) (ed25519.PrivateKey, error) {
	key, err := identity.ReadPrivateKey(path)
	if _, isFileError := errors.AsType[*fs.PathError](err); err == nil || isFileError {
		return key, err
	}
	return nil, fmt.Errorf("%s is not an Ed25519 private key in PKCS #8 PEM form; restore it from a backup, "+
		"or delete it and join with a new invitation", path)
}

// loadPendingKey returns the stored pending key if an interrupted command has made it the member's key. Otherwise it generates
// and stores a new one, because the old one may have leaked together with the key that it replaces.
func loadPendingKey(ctx context.Context, directory string, joined Config) (ed25519.PrivateKey, error) {
	path := filepath.Join(directory, pendingKeyFileName)
	key, err := readKey(path)
	if err == nil {
		err = probeKey(ctx, joined, key)
	}
	if !isKeyUnusable(err) {
		return key, explainError(err)
	}
	_, key, err = ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate key: %w", err)
	}
	encoded, err := identity.EncodePrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode key: %w", err)
	}
	return key, durable.WriteFile(path, encoded)
}

// isKeyUnusable reports whether err says that a key's file is absent, or that the cluster refuses the key.
func isKeyUnusable(err error) bool {
	code := protocol.GetCode(err)
	return errors.Is(err, fs.ErrNotExist) || code == protocol.CodeUnauthenticated || code == protocol.CodeRevoked
}

func promotePendingKey(directory string) error {
	if err := os.Rename(filepath.Join(directory, pendingKeyFileName), filepath.Join(directory, KeyFileName)); err != nil {
		return err
	}
	return durable.SyncDirectory(directory)
}

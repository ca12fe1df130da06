package member

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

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

// loadPendingKey returns the pending key, after generating and storing one if there is none.
func loadPendingKey(directory string) (ed25519.PrivateKey, error) {
	path := filepath.Join(directory, pendingKeyFileName)
	if key, err := readKey(path); !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate key: %w", err)
	}
	encoded, err := identity.EncodePrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode key: %w", err)
	}
	return key, durable.WriteFile(path, encoded)
}

func promotePendingKey(directory string) error {
	if err := os.Rename(filepath.Join(directory, pendingKeyFileName), filepath.Join(directory, KeyFileName)); err != nil {
		return err
	}
	return durable.SyncDirectory(directory)
}

package member

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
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
	if key, err := selectAcceptedPendingKey(ctx, directory, joined); !isKeyUnusable(err) {
		return key, explainError(err)
	}
	// The cluster may still commit the request of the interrupted command.
	if err := os.Rename(path, path+"."+rand.Text()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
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

// listPendingKeys returns the names of pendingKeyFileName and of the earlier pending keys.
func listPendingKeys(directory string) []string {
	names, _ := fs.Glob(os.DirFS(directory), pendingKeyFileName+"*") // The pattern is valid.
	return names
}

// selectAcceptedPendingKey moves the pending key that the cluster accepts to pendingKeyFileName. Without one, isKeyUnusable holds.
func selectAcceptedPendingKey(ctx context.Context, directory string, joined Config) (key ed25519.PrivateKey, err error) {
	err = fs.ErrNotExist
	for _, name := range listPendingKeys(directory) {
		if key, err = readKey(filepath.Join(directory, name)); err == nil {
			err = probeKey(ctx, joined, key)
		}
		if err == nil {
			return key, os.Rename(filepath.Join(directory, name), filepath.Join(directory, pendingKeyFileName))
		}
		if !isKeyUnusable(err) {
			break
		}
	}
	return nil, err
}

// discardRefusedKey deletes the pending key if refusal shows that the cluster will never accept it. A conflict ends with the next
// version, after which the cluster may still commit an attempt of the command that got no answer.
func discardRefusedKey(ctx context.Context, directory string, joined Config, refusal error, hasUnansweredAttempt bool) {
	if !protocol.IsConclusive(refusal) || (hasUnansweredAttempt && protocol.GetCode(refusal) == protocol.CodeConflict) {
		return
	}
	path := filepath.Join(directory, pendingKeyFileName)
	if key, err := readKey(path); err == nil && isKeyUnusable(probeKey(ctx, joined, key)) {
		removeFile(path)
	}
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
	for _, name := range listPendingKeys(directory) { // Their requests carry a replaced key or a used invitation.
		removeFile(filepath.Join(directory, name))
	}
	return durable.SyncDirectory(directory)
}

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
)

// replacedKeyDirectoryName holds the keys that RotateKey has replaced. If every coordinator's machine is lost, a restore
// brings back one of them, and only this member can repeat the rotation.
const replacedKeyDirectoryName = "replaced-keys"

// retainKey copies key, the content of KeyFileName, to replacedKeyDirectoryName.
func retainKey(directory string, key ed25519.PrivateKey) error {
	content, err := os.ReadFile(filepath.Join(directory, KeyFileName))
	if err != nil {
		return err
	}
	if err := durable.MakeDirectory(filepath.Join(directory, replacedKeyDirectoryName)); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, replacedKeyDirectoryName, fmt.Sprintf("%x.key", key.Public())), content)
}

// repeatKeyRotation rotates to currentKey from the replaced key that the cluster accepts, and reports whether there was one.
func repeatKeyRotation(ctx context.Context, directory string, joined Config, currentKey ed25519.PrivateKey) (bool, error) {
	files, err := os.ReadDir(filepath.Join(directory, replacedKeyDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".key" { // A killed retainKey leaves a temporary file.
			continue
		}
		key, keyError := readKey(filepath.Join(directory, replacedKeyDirectoryName, file.Name()))
		if keyError == nil {
			keyError = sendKeyRotation(ctx, joined, key, currentKey)
		}
		if keyError == nil {
			return true, nil
		}
		if !isKeyUnusable(keyError) {
			err = errors.Join(err, fmt.Errorf("repeat the rotation from %s: %w", file.Name(), keyError))
		}
	}
	return false, err
}

func sendKeyRotation(ctx context.Context, joined Config, oldKey, newKey ed25519.PrivateKey) error {
	cluster, err := joined.newClient(oldKey, clientOptions{attemptLimit: commandAttemptLimit})
	if err != nil {
		return err
	}
	return cluster.RotateKey(ctx, protocol.NewKeyRotation(ed25519.PublicKey(oldKey[ed25519.SeedSize:]), newKey))
}

// recoverKey reports whether it has made the agent's key valid again.
func (a *agent) recoverKey(ctx context.Context) (isRepeated bool) {
	joined, err := LoadConfig(a.directory) // a.config lacks the later coordinators and revocations.
	if err == nil {
		isRepeated, err = repeatKeyRotation(ctx, a.directory, joined, a.key)
	}
	if isRepeated {
		a.logger.Warn("the cluster was restored with a replaced key of this member, so the key rotation was repeated")
	} else if err != nil {
		a.reportError(err)
	}
	return isRepeated
}

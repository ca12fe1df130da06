package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

// keyEpochsBlock follows the public key in a ClusterKeyFile from the first rotation on. Its type has the format version.
const keyEpochsBlock = "SPARSEMERGE KEY EPOCHS 1"

// ReadKeyChain reads a ClusterKeyFile. The chain has no Authority if the file has no epoch.
func ReadKeyChain(path string) (protocol.KeyChain, error) {
	clusterKey, epochs, err := readClusterKeyFile(path)
	chain := protocol.KeyChain{ClusterKey: clusterKey}
	if err != nil || len(epochs.Epochs) == 0 {
		return chain, err
	}
	chain.Authority = digest.ComputeSHA256(epochs.Authority)
	return addStoredEpochs(path, chain, epochs)
}

// LoadKeyEpochs returns chain with the epochs of the ClusterKeyFile in directory, or unchanged after an error.
func LoadKeyEpochs(directory string, chain protocol.KeyChain) (protocol.KeyChain, error) {
	path := filepath.Join(directory, ClusterKeyFile)
	_, epochs, err := readClusterKeyFile(path)
	if err != nil {
		return chain, err
	}
	return addStoredEpochs(path, chain, epochs)
}

func addStoredEpochs(path string, chain protocol.KeyChain, epochs protocol.KeyEpochs) (_ protocol.KeyChain, err error) {
	if chain, err = chain.AddEpochs(epochs); err != nil {
		return chain, fmt.Errorf("%s: %w", path, err)
	}
	return chain, nil
}

func readClusterKeyFile(path string) (clusterKey ed25519.PublicKey, epochs protocol.KeyEpochs, _ error) {
	content, err := os.ReadFile(path)
	if err == nil {
		clusterKey, err = parsePEM[ed25519.PublicKey](path, content, x509.ParsePKIXPublicKey)
	}
	if err != nil {
		return nil, epochs, err
	}
	_, content = pem.Decode(content)
	block, rest := pem.Decode(content)
	if block == nil && !bytes.Contains(rest, []byte("-----")) { // A truncated block must not bring a replaced key back.
		return clusterKey, epochs, nil
	}
	if block == nil || block.Type != keyEpochsBlock || json.Unmarshal(block.Bytes, &epochs) != nil {
		return nil, epochs, fmt.Errorf("%s is damaged or from a later release: expected a %q block after the public key", path, keyEpochsBlock)
	}
	return clusterKey, epochs, nil
}

// StoreKeyChain adds chain to the ClusterKeyFile in directory. It replaces a file that is damaged or another cluster's.
func StoreKeyChain(directory string, chain protocol.KeyChain) error {
	chain, _ = LoadKeyEpochs(directory, chain)
	clusterKey, err := x509.MarshalPKIXPublicKey(chain.ClusterKey)
	if err != nil {
		return fmt.Errorf("encode the cluster key: %w", err)
	}
	content := encodePEM(publicKeyBlock, clusterKey)
	if epochs := chain.GetEpochs(); len(epochs.Epochs) > 0 {
		encoded, err := json.Marshal(epochs)
		if err != nil {
			return fmt.Errorf("encode the key epochs: %w", err)
		}
		content = append(content, encodePEM(keyEpochsBlock, encoded)...)
	}
	path := filepath.Join(directory, ClusterKeyFile)
	if stored, err := os.ReadFile(path); err == nil && bytes.Equal(stored, content) { // The disk may be full or read-only.
		return nil
	}
	return durable.WriteFile(path, content)
}

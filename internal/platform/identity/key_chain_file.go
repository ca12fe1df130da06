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
func ReadKeyChain(path string) (chain protocol.KeyChain, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return chain, err
	}
	if chain.ClusterKey, err = parsePEM[ed25519.PublicKey](path, content, x509.ParsePKIXPublicKey); err != nil {
		return chain, err
	}
	_, content = pem.Decode(content)
	block, rest := pem.Decode(content)
	if block == nil && !bytes.Contains(rest, []byte("-----")) { // A truncated block must not bring a replaced key back.
		return chain, nil
	}
	if block == nil || block.Type != keyEpochsBlock {
		return chain, fmt.Errorf("%s is damaged or from a later release: expected a %q block after the public key", path, keyEpochsBlock)
	}
	var epochs protocol.KeyEpochs
	if err = json.Unmarshal(block.Bytes, &epochs); err == nil {
		chain.Authority = digest.ComputeSHA256(epochs.Authority)
		chain, err = chain.AddEpochs(epochs)
	}
	if err != nil {
		return chain, fmt.Errorf("%s: %w", path, err)
	}
	return chain, nil
}

// LoadKeyEpochs returns chain with the epochs of the ClusterKeyFile in directory.
func LoadKeyEpochs(directory string, chain protocol.KeyChain) (protocol.KeyChain, error) {
	path := filepath.Join(directory, ClusterKeyFile)
	stored, err := ReadKeyChain(path)
	if err != nil {
		return chain, err
	}
	if chain, err = chain.AddEpochs(stored.GetEpochs()); err != nil {
		return chain, fmt.Errorf("%s: %w", path, err)
	}
	return chain, nil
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
	return durable.WriteFile(filepath.Join(directory, ClusterKeyFile), content)
}

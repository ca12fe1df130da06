// Package identity creates and loads keys and certificates, and builds the mutual TLS configurations.
//
// Nodes, the operator and monitors hold ECDSA P-256 certificates from the cluster's certificate authority, with their
// role as the organizational unit. A member presents a self-signed certificate of its Ed25519 key, which coordinators
// look up in the roster.
package identity

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// Files of a credentials directory.
const (
	// AuthorityFile holds the authority's certificate.
	AuthorityFile = "authority.pem"
	// IdentityFile holds the certificate chain and its private key, so that one rename replaces both.
	IdentityFile = "identity.pem"
	// ClusterKeyFile holds the first public signing key, and the epochs of the later ones.
	ClusterKeyFile = "cluster-key.pem"

	signingKeyFile   = "signing-key.pem"
	authorityKeyFile = "authority-key.pem"
)

const (
	certificateBlock = "CERTIFICATE"
	privateKeyBlock  = "PRIVATE KEY"
	publicKeyBlock   = "PUBLIC KEY"

	// replicaPrefix precedes Peer.Replica in a certificate's locality.
	replicaPrefix = "replica-"

	// ClockTolerance backdates every certificate, so that a machine with a slow clock accepts a new one.
	ClockTolerance = 24 * time.Hour
)

// Role is what an authenticated peer may do.
type Role string

// Roles. RoleMember only states that the peer holds Peer.MemberKey; the roster decides whether that key is a member's.
const (
	RoleNone        Role = ""
	RoleCoordinator Role = "coordinator"
	RoleAggregator  Role = "aggregator"
	RoleOperator    Role = "operator"
	RoleMonitor     Role = "monitor"
	RoleMember      Role = "member"
)

// OverrideName is the common name of the only operator certificate that may override a recovery. A recovering
// coordinator may have forgotten any revocation, so that certificate is issued for one command and never stored.
const OverrideName = "recovery-override"

// FormatNodeName returns the name of a node, which is also the common name of its certificates.
func FormatNodeName(role Role, id uint64) string {
	return fmt.Sprintf("%s-%d", role, id)
}

// Peer is the authenticated other end of a connection.
type Peer struct {
	Role Role
	// Name is the certificate's common name. It is empty for RoleMember.
	Name string
	// Replica is the replica for which a coordinator or an aggregator stores payloads, or 0.
	Replica uint64
	// MemberKey is set only for RoleMember.
	MemberKey ed25519.PublicKey
}

// getRole returns the role in a certificate that the authority issued.
func getRole(certificate *x509.Certificate) Role {
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		return Role(units[0])
	}
	return RoleNone
}

// ReadReplica returns Peer.Replica of the certificate in a node's directory, even if that has expired.
func ReadReplica(directory string) (uint64, error) {
	path := filepath.Join(directory, IdentityFile)
	certificate, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return 0, err
	}
	return getReplica(certificate.Leaf), nil
}

// getReplica returns Peer.Replica of a certificate that the authority issued.
func getReplica(certificate *x509.Certificate) uint64 {
	number := strings.TrimPrefix(certificate.Subject.CommonName, string(RoleCoordinator)+"-")
	if localities := certificate.Subject.Locality; len(localities) == 1 {
		number = strings.TrimPrefix(localities[0], replicaPrefix)
	}
	replica, _ := strconv.ParseUint(number, 10, 64) // The name of any other role yields 0.
	return replica
}

// readPEM parses the first PEM block of a file and checks that the result has type T.
func readPEM[T, Parsed any](path string, parse func([]byte) (Parsed, error)) (result T, _ error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return result, err
	}
	return parsePEM[T](path, content, parse)
}

func parsePEM[T, Parsed any](path string, content []byte, parse func([]byte) (Parsed, error)) (T, error) {
	var result T
	block, _ := pem.Decode(content)
	if block == nil {
		return result, fmt.Errorf("%s contains no PEM block", path)
	}
	parsed, err := parse(block.Bytes)
	if err != nil {
		return result, fmt.Errorf("parse %s: %w", path, err)
	}
	result, ok := any(parsed).(T)
	if !ok {
		return result, fmt.Errorf("%s contains a %T, expected a %T", path, parsed, result)
	}
	return result, nil
}

// ReadPrivateKey reads an Ed25519 private key in PKCS #8 PEM form.
func ReadPrivateKey(path string) (ed25519.PrivateKey, error) {
	return readPEM[ed25519.PrivateKey](path, x509.ParsePKCS8PrivateKey)
}

func encodePEM(blockType string, content []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})
}

// EncodePrivateKey returns key in PKCS #8 PEM form.
func EncodePrivateKey(key any) ([]byte, error) {
	content, err := x509.MarshalPKCS8PrivateKey(key)
	return encodePEM(privateKeyBlock, content), err
}

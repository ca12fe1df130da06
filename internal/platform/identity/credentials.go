package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// reloadInterval is how often a process looks for a renewed IdentityFile.
const reloadInterval = time.Second

// NodeProtocol is an ALPN value that no server selects. It lets a server tell other clients from members before the handshake.
const NodeProtocol = "sparsemerge-node"

// Credentials are the keys and certificates of a node, the operator or a monitor.
type Credentials struct {
	RevocationList
	Role Role
	// Name is the common name of the certificate.
	Name string
	// AuthorityDigest is the digest of the authority certificate's DER form, which invitations pin.
	AuthorityDigest digest.Digest
	// Keys has the epochs of the ClusterKeyFile, which may lack the newest ones.
	Keys protocol.KeyChain
	// SigningKey belongs to Keys.ClusterKey. It is present only for RoleCoordinator.
	SigningKey ed25519.PrivateKey

	identityPath string
	authority    *x509.Certificate
	roots        *x509.CertPool
	// issuedCertificates is the set of DER certificates whose issuer was verified. Only the authority can add to it.
	issuedCertificates sync.Map
	// committedRevocations are those of the RevocationFile and of CommitRevocations.
	committedRevocations atomic.Pointer[protocol.Revocations]

	signedMutex       sync.Mutex
	signedRevocations SignedRevocations
	// revocationFile and signedFile order the writes of RevocationFile and SignedRevocationFile, for which no other request waits.
	revocationFile, signedFile retriedFile

	mutex       sync.Mutex
	identityPEM []byte
	certificate *tls.Certificate
	lastReload  time.Time
}

// LoadCredentials reads the credentials that Authority.IssueCredentials wrote to directory.
func LoadCredentials(directory string) (*Credentials, error) {
	authority, err := readPEM[*x509.Certificate](filepath.Join(directory, AuthorityFile), x509.ParseCertificate)
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	credentials := &Credentials{
		AuthorityDigest: digest.ComputeSHA256(authority.Raw),
		identityPath:    filepath.Join(directory, IdentityFile),
		authority:       authority,
		roots:           x509.NewCertPool(),
	}
	credentials.roots.AddCert(authority)
	if credentials.Keys, err = ReadKeyChain(filepath.Join(directory, ClusterKeyFile)); err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	credentials.Keys.Authority = credentials.AuthorityDigest
	if err := credentials.reloadCertificate(); err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	stored, err := ReadRevocations(directory)
	if err := errors.Join(err, credentials.loadSignedRevocations(directory)); err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	credentials.AddRevocations(stored)
	credentials.committedRevocations.Store(&stored)
	credentials.Role, credentials.Name = getRole(credentials.certificate.Leaf), credentials.certificate.Leaf.Subject.CommonName
	if credentials.Role == RoleCoordinator {
		credentials.SigningKey, err = ReadPrivateKey(filepath.Join(directory, signingKeyFile))
		if err != nil {
			return nil, fmt.Errorf("load credentials: %w", err)
		}
	}
	return credentials, nil
}

// GetAuthorityCertificate returns the DER form of the authority's certificate.
func (c *Credentials) GetAuthorityCertificate() []byte {
	return c.authority.Raw
}

// GetServerTLS returns a configuration that requests a client certificate. Handlers authorize with IdentifyPeer.
func (c *Credentials) GetServerTLS() *tls.Config {
	config := newTLSConfig()
	config.ClientAuth = tls.RequestClientCert
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.getCertificate(), nil }
	return config
}

// GetClientTLS returns a configuration that accepts only servers of this cluster that are not revoked.
func (c *Credentials) GetClientTLS() *tls.Config {
	return c.RefuseRevokedServers(c.newClientTLS())
}

func (c *Credentials) newClientTLS() *tls.Config {
	config := newTLSConfig()
	config.RootCAs, config.NextProtos = c.roots, append(config.NextProtos, NodeProtocol)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.getCertificate(), nil }
	return config
}

// GetClientTLSForRole is GetClientTLS for servers of one role. A host name alone does not tell a
// coordinator from an aggregator on the same machine.
func (c *Credentials) GetClientTLSForRole(role Role) *tls.Config {
	config := c.GetClientTLS()
	config.VerifyConnection = func(state tls.ConnectionState) error { return checkServerRole(state.PeerCertificates[0], role) }
	return c.RefuseRevokedServers(config)
}

// GetReplica returns Peer.Replica of the current certificate.
func (c *Credentials) GetReplica() uint64 {
	return getReplica(c.getCertificate().Leaf)
}

// GetExpiry returns the end of the current certificate's validity.
func (c *Credentials) GetExpiry() time.Time {
	return c.getCertificate().Leaf.NotAfter
}

// IsAnonymous reports whether a connection's client has presented no certificate.
func IsAnonymous(state *tls.ConnectionState) bool {
	return state == nil || len(state.PeerCertificates) == 0
}

// IdentifyPeer returns the role of a connection's client. It verifies each certificate's signature only once.
func (c *Credentials) IdentifyPeer(state *tls.ConnectionState) Peer {
	if IsAnonymous(state) {
		return Peer{}
	}
	leaf := state.PeerCertificates[0]
	if key, ok := leaf.PublicKey.(ed25519.PublicKey); ok {
		return Peer{Role: RoleMember, MemberKey: key}
	}
	if GetWallTime().After(leaf.NotAfter) || c.GetRevocations().IsRevoked(leaf) {
		return Peer{}
	}
	if _, found := c.issuedCertificates.Load(string(leaf.Raw)); !found {
		if c.verifyIssuer(leaf) != nil {
			return Peer{}
		}
		c.issuedCertificates.Store(string(leaf.Raw), struct{}{})
	}
	return Peer{Role: getRole(leaf), Name: leaf.Subject.CommonName, Replica: getReplica(leaf)}
}

func (c *Credentials) verifyIssuer(leaf *x509.Certificate) error {
	_, err := leaf.Verify(x509.VerifyOptions{
		Roots: c.roots, CurrentTime: GetWallTime(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	return err
}

// getCertificate returns the newest valid certificate. A partly copied or foreign file does not replace it.
func (c *Credentials) getCertificate() *tls.Certificate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.lastReload) >= reloadInterval {
		if err := c.reloadCertificate(); err != nil {
			slog.Warn("keeping the previous certificate", "error", err)
		}
	}
	return c.certificate
}

func (c *Credentials) reloadCertificate() error {
	c.lastReload = time.Now()
	content, err := os.ReadFile(c.identityPath)
	if err != nil || (c.certificate != nil && bytes.Equal(content, c.identityPEM)) {
		return err
	}
	certificate, err := tls.X509KeyPair(content, content)
	if err != nil {
		return fmt.Errorf("parse %s: %w", c.identityPath, err)
	}
	if err := c.verifyIssuer(certificate.Leaf); err != nil {
		return fmt.Errorf("%s: %w; check the clock, or run `sparsemerge cluster renew` and copy the new file", c.identityPath, err)
	}
	if role := getRole(certificate.Leaf); c.certificate != nil && role != c.Role {
		return fmt.Errorf("%s has role %q, expected %q", c.identityPath, role, c.Role)
	}
	if name := certificate.Leaf.Subject.CommonName; c.certificate != nil && name != c.certificate.Leaf.Subject.CommonName {
		return fmt.Errorf("%s is the certificate of %q, expected %q", c.identityPath, name, c.certificate.Leaf.Subject.CommonName)
	}
	c.identityPEM, c.certificate = content, &certificate
	return nil
}

func newTLSConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, NextProtos: []string{"http/1.1"}, Time: GetWallTime}
}

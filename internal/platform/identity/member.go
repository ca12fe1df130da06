package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"

	"sparsemerge/internal/format/digest"
)

// ErrWrongAuthority reports a server that is not part of the pinned cluster.
var ErrWrongAuthority = errors.New("the server's certificate is not from the cluster's authority; " +
	"check the address, and that no proxy intercepts TLS")

// NewMemberTLS returns a member's client configuration. It accepts only servers of role whose chain contains the
// authority with the given digest. Verification errors are of type *tls.CertificateVerificationError.
//
// crypto/tls reports no server name for an IP address, so only DNS names are compared with the certificate.
// The pinned authority and the role authenticate the server in both cases.
func NewMemberTLS(key ed25519.PrivateKey, authorityDigest digest.Digest, role Role) (*tls.Config, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "sparsemerge member"},
		NotBefore:   GetWallTime().Add(-ClockTolerance),
		NotAfter:    GetWallTime().AddDate(authorityLifetimeYears, 0, 0),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create member certificate: %w", err)
	}
	config := newTLSConfig()
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}
	config.InsecureSkipVerify = true // VerifyConnection verifies the chain against the pinned authority.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verifyServer(state, authorityDigest, role); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		return nil
	}
	return config, nil
}

func verifyServer(state tls.ConnectionState, authorityDigest digest.Digest, role Role) error {
	index := slices.IndexFunc(state.PeerCertificates, func(certificate *x509.Certificate) bool {
		return digest.ComputeSHA256(certificate.Raw) == authorityDigest
	})
	if index < 0 {
		return ErrWrongAuthority
	}
	roots := x509.NewCertPool()
	roots.AddCert(state.PeerCertificates[index])
	leaf := state.PeerCertificates[0]
	if _, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: state.ServerName, CurrentTime: GetWallTime()}); err != nil {
		return err
	}
	return checkServerRole(leaf, role)
}

func checkServerRole(leaf *x509.Certificate, expected Role) error {
	if role := getRole(leaf); role != expected {
		return fmt.Errorf("the server's role is %q, expected %q; check the address", role, expected)
	}
	return nil
}

package identity

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

const authorityLifetimeYears = 30

// Authority holds the cluster's root secrets: the certificate authority and the first signing key.
type Authority struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
	signingKey  ed25519.PrivateKey
}

// Subject describes the holder of a certificate.
type Subject struct {
	Name string
	Role Role
	// Replica is as in Peer. A coordinator's may be 0 if it equals its id.
	Replica uint64
	// Hosts are the DNS names and IP addresses of a server. A client has none.
	Hosts    []string
	Lifetime time.Duration
	// ValidityStart defaults to GetNextValidityStart().
	ValidityStart time.Time
}

// GetNextValidityStart returns the backdated current time, or the second after the latest validity start of the
// certificates in directories if that is later. So a cutoff can separate two certificates of the same second.
// It skips a certificate that is unreadable or not valid yet, which a renewal must be able to replace.
func GetNextValidityStart(directories ...string) time.Time {
	now := GetWallTime()
	start := now.Add(-ClockTolerance).Truncate(time.Second)
	for _, directory := range directories {
		certificate, err := readPEM[*x509.Certificate](filepath.Join(directory, IdentityFile), x509.ParseCertificate)
		if err == nil && !certificate.NotBefore.Before(start) && certificate.NotBefore.Before(now) {
			start = certificate.NotBefore.Add(time.Second)
		}
	}
	return start
}

// CreateAuthority generates new root secrets and stores them in directory.
func CreateAuthority(directory string) (*Authority, error) {
	key, keyErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	_, signingKey, signingKeyErr := ed25519.GenerateKey(rand.Reader)
	if err := errors.Join(keyErr, signingKeyErr); err != nil {
		return nil, fmt.Errorf("generate authority keys: %w", err)
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "sparsemerge cluster authority"},
		NotBefore: GetWallTime().Add(-ClockTolerance),
		NotAfter:  GetWallTime().AddDate(authorityLifetimeYears, 0, 0),
		KeyUsage:  x509.KeyUsageCertSign,
		IsCA:      true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	keyPEM, keyErr := EncodePrivateKey(key)
	signingKeyPEM, signingKeyErr := EncodePrivateKey(signingKey)
	if err := errors.Join(certificateErr, keyErr, signingKeyErr); err != nil {
		return nil, fmt.Errorf("encode authority: %w", err)
	}
	files := map[string][]byte{AuthorityFile: encodePEM(certificateBlock, certificate), authorityKeyFile: keyPEM, signingKeyFile: signingKeyPEM}
	if err := writeFiles(directory, files); err != nil {
		return nil, err
	}
	return LoadAuthority(directory)
}

// LoadAuthority reads the root secrets that CreateAuthority stored.
func LoadAuthority(directory string) (*Authority, error) {
	certificate, err := readPEM[*x509.Certificate](filepath.Join(directory, AuthorityFile), x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	key, err := readPEM[*ecdsa.PrivateKey](filepath.Join(directory, authorityKeyFile), x509.ParsePKCS8PrivateKey)
	if err != nil {
		return nil, err
	}
	signingKey, err := ReadPrivateKey(filepath.Join(directory, signingKeyFile))
	if err != nil {
		return nil, err
	}
	return &Authority{certificate: certificate, key: key, signingKey: signingKey}, nil
}

// GetDigest returns the digest of the certificate's DER form, which invitations pin.
func (a *Authority) GetDigest() digest.Digest {
	return digest.ComputeSHA256(a.certificate.Raw)
}

// GetKeyChain returns the chain without any epoch.
func (a *Authority) GetKeyChain() protocol.KeyChain {
	return protocol.KeyChain{ClusterKey: a.signingKey.Public().(ed25519.PublicKey), Authority: a.GetDigest()}
}

// SignKeyEpoch makes epoch acceptable to every member.
func (a *Authority) SignKeyEpoch(epoch protocol.KeyEpoch) (protocol.SignedKeyEpoch, error) {
	return protocol.SignKeyEpoch(a.key, epoch)
}

// IsForeignDirectory reports whether directory has the AuthorityFile of another authority. It is false for a missing or
// damaged file, which a renewal must be able to replace.
func (a *Authority) IsForeignDirectory(directory string) bool {
	certificate, err := readPEM[*x509.Certificate](filepath.Join(directory, AuthorityFile), x509.ParseCertificate)
	return err == nil && !certificate.Equal(a.certificate) && certificate.CheckSignatureFrom(certificate) == nil
}

// IssueIdentity returns a new key and certificate for subject, in the form of an IdentityFile.
func (a *Authority) IssueIdentity(subject Subject) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, newTemplate(subject), a.certificate, key.Public(), a.key)
	keyPEM, keyErr := EncodePrivateKey(key)
	return slices.Concat(encodePEM(certificateBlock, certificate), encodePEM(certificateBlock, a.certificate.Raw), keyPEM), errors.Join(certificateErr, keyErr)
}

// IssueCredentials writes a new key and certificate for subject to directory, replacing earlier ones.
// Only a coordinator receives the first signing key.
func (a *Authority) IssueCredentials(directory string, subject Subject) error {
	identityPEM, identityErr := a.IssueIdentity(subject)
	signingKeyPEM, signingKeyErr := EncodePrivateKey(a.signingKey)
	if err := errors.Join(identityErr, signingKeyErr); err != nil {
		return fmt.Errorf("issue certificate of %s: %w", subject.Name, err)
	}
	files := map[string][]byte{AuthorityFile: encodePEM(certificateBlock, a.certificate.Raw), IdentityFile: identityPEM}
	if subject.Role == RoleCoordinator {
		files[signingKeyFile] = signingKeyPEM
	}
	if err := writeFiles(directory, files); err != nil {
		return err
	}
	return StoreKeyChain(directory, a.GetKeyChain())
}

func newTemplate(subject Subject) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: subject.Name, OrganizationalUnit: []string{string(subject.Role)}},
		NotBefore:   cmp.Or(subject.ValidityStart, GetNextValidityStart()),
		NotAfter:    GetWallTime().Add(subject.Lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if subject.Replica != 0 {
		template.Subject.Locality = []string{replicaPrefix + strconv.FormatUint(subject.Replica, 10)}
	}
	if len(subject.Hosts) > 0 {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range subject.Hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

func writeFiles(directory string, files map[string][]byte) error {
	if err := durable.MakeDirectory(directory); err != nil {
		return err
	}
	for name, content := range files {
		if err := durable.WriteFile(filepath.Join(directory, name), content); err != nil {
			return err
		}
	}
	return nil
}

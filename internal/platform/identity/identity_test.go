package identity

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func createTestAuthority(t *testing.T) *Authority {
	t.Helper()
	authority, err := CreateAuthority(t.TempDir())
	require.NoError(t, err)
	return authority
}

func issueTestCredentials(t *testing.T, authority *Authority, role Role, hosts ...string) *Credentials {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, authority.IssueCredentials(directory, Subject{Name: string(role), Role: role, Hosts: hosts, Lifetime: time.Hour}))
	credentials, err := LoadCredentials(directory)
	require.NoError(t, err)
	return credentials
}

// performHandshake returns the peer that server sees, or the client's error.
func performHandshake(t *testing.T, server *Credentials, clientConfig *tls.Config, serverName string) (Peer, error) {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server.GetServerTLS())
	require.NoError(t, err)
	defer listener.Close()
	peers := make(chan Peer, 1)
	go func() {
		defer close(peers)
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		defer connection.Close()
		if secured := connection.(*tls.Conn); secured.Handshake() == nil {
			peers <- server.IdentifyPeer(new(secured.ConnectionState()))
		}
	}()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	clientConfig = clientConfig.Clone()
	clientConfig.ServerName = serverName
	err = tls.Client(connection, clientConfig).Handshake()
	return <-peers, err
}

func TestServerIdentifiesEachRole(t *testing.T) {
	authority := createTestAuthority(t)
	server := issueTestCredentials(t, authority, RoleCoordinator, "node.example", "192.0.2.1", "2001:db8::1")
	for _, role := range []Role{RoleCoordinator, RoleAggregator, RoleOperator, RoleMonitor} {
		credentials := issueTestCredentials(t, authority, role)
		require.Equal(t, role == RoleCoordinator, credentials.SigningKey != nil, "only coordinators hold the signing key")
		for _, serverName := range []string{"node.example", "192.0.2.1", "2001:db8::1"} {
			peer, err := performHandshake(t, server, credentials.GetClientTLS(), serverName)
			require.NoError(t, err)
			require.Equal(t, Peer{Role: role, Name: string(role)}, peer)
		}
	}
	_, err := performHandshake(t, server, server.GetClientTLS(), "192.0.2.2")
	require.ErrorAs(t, err, new(x509.HostnameError))

	_, err = performHandshake(t, server, server.GetClientTLSForRole(RoleCoordinator), "node.example")
	require.NoError(t, err)
	_, err = performHandshake(t, issueTestCredentials(t, authority, RoleAggregator, "node.example"), server.GetClientTLSForRole(RoleCoordinator), "node.example")
	require.ErrorContains(t, err, `role is "aggregator"`)

	foreign := issueTestCredentials(t, createTestAuthority(t), RoleOperator).GetClientTLS()
	foreign.RootCAs = server.roots
	peer, err := performHandshake(t, server, foreign, "node.example")
	require.NoError(t, err)
	require.Equal(t, RoleNone, peer.Role, "an operator of another cluster has no role")
}

func TestMemberAcceptsOnlyCoordinatorsOfItsCluster(t *testing.T) {
	authority := createTestAuthority(t)
	coordinator := issueTestCredentials(t, authority, RoleCoordinator, "node.example")
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	member, err := NewMemberTLS(key, coordinator.AuthorityDigest, RoleCoordinator)
	require.NoError(t, err)

	peer, err := performHandshake(t, coordinator, member, "node.example")
	require.NoError(t, err)
	require.Equal(t, Peer{Role: RoleMember, MemberKey: publicKey}, peer)

	_, err = performHandshake(t, coordinator, member, "other.example")
	require.ErrorAs(t, err, new(x509.HostnameError))
	_, err = performHandshake(t, issueTestCredentials(t, authority, RoleAggregator, "node.example"), member, "node.example")
	require.ErrorContains(t, err, `role is "aggregator"`)

	foreign := issueTestCredentials(t, createTestAuthority(t), RoleCoordinator, "node.example")
	_, err = performHandshake(t, foreign, member, "node.example")
	require.ErrorIs(t, err, ErrWrongAuthority)
	// The pinned authority's certificate is public, so its presence in a chain proves nothing.
	foreign.certificate.Certificate = append(foreign.certificate.Certificate, authority.certificate.Raw)
	_, err = performHandshake(t, foreign, member, "node.example")
	require.ErrorAs(t, err, new(x509.UnknownAuthorityError))
}

func TestExpiredCertificateHasNoRole(t *testing.T) {
	authority, directory := createTestAuthority(t), t.TempDir()
	require.NoError(t, authority.IssueCredentials(directory, Subject{Role: RoleOperator, Lifetime: -time.Minute}))
	_, err := LoadCredentials(directory)
	require.ErrorContains(t, err, "sparsemerge cluster renew")

	leaf, err := readPEM[*x509.Certificate](filepath.Join(directory, IdentityFile), x509.ParseCertificate)
	require.NoError(t, err)
	server := issueTestCredentials(t, authority, RoleCoordinator)
	server.issuedCertificates.Store(string(leaf.Raw), struct{}{})
	require.Equal(t, Peer{}, server.IdentifyPeer(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}}))
}

func TestReloadKeepsTheLastValidCertificate(t *testing.T) {
	authority := createTestAuthority(t)
	credentials := issueTestCredentials(t, authority, RoleCoordinator)
	original, renewed := credentials.getCertificate(), issueTestCredentials(t, authority, RoleCoordinator)
	replaceIdentity := func(content []byte) *tls.Certificate {
		require.NoError(t, os.WriteFile(credentials.identityPath, content, 0o600))
		credentials.lastReload = time.Time{}
		return credentials.getCertificate()
	}
	require.Same(t, original, replaceIdentity(renewed.identityPEM[:len(renewed.identityPEM)/2]), "partly copied")
	require.Same(t, original, replaceIdentity(issueTestCredentials(t, createTestAuthority(t), RoleCoordinator).identityPEM), "another cluster")
	require.Same(t, original, replaceIdentity(issueTestCredentials(t, authority, RoleAggregator).identityPEM), "another role")
	otherDirectory := t.TempDir()
	require.NoError(t, authority.IssueCredentials(otherDirectory, Subject{Name: "coordinator-2", Role: RoleCoordinator, Lifetime: time.Hour}))
	other, err := LoadCredentials(otherDirectory)
	require.NoError(t, err)
	require.Same(t, original, replaceIdentity(other.identityPEM), "another node")
	require.Equal(t, renewed.certificate.Leaf.Raw, replaceIdentity(renewed.identityPEM).Leaf.Raw)
}

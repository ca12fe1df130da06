package operator_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

func (c *consortium) newAnonymousClient() *http.Client {
	config := c.cluster.Operator.Credentials.GetClientTLS()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return new(tls.Certificate), nil }
	return client.NewHTTPClient(config, client.TransportOptions{})
}

// startBalancedConsortium sets member_address to a DNS name that no node has as its own, and returns the address to listen on.
func startBalancedConsortium(t *testing.T) (c *consortium, memberAddress, listenAddress string) {
	cluster := clustertest.CreateCluster(t, 3, 0)
	c = &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
	listenAddress = c.reserveAddress()
	_, port, err := net.SplitHostPort(listenAddress)
	require.NoError(t, err)
	memberAddress = net.JoinHostPort("localhost", port)
	content, err := os.ReadFile(c.getPath("cluster", "cluster.toml"))
	require.NoError(t, err)
	c.writeFile("cluster/cluster.toml", fmt.Sprintf("member_address = %q\n%s", memberAddress, content))
	c.runCommand("cluster", "renew")
	require.NoError(t, cluster.ReloadDefinition())
	clustertest.StartNodes(t, cluster)
	return c, memberAddress, listenAddress
}

// startNameServer answers with the IPv4 address of a name's first label, or with NXDOMAIN. It returns its own address.
func startNameServer(t *testing.T, records map[string]netip.Addr) string {
	const headerSize, typeAndClassSize, typeA, nameError = 12, 4, 1, 3
	connection, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	go func() {
		for query := make([]byte, 1500); ; {
			_, sender, err := connection.ReadFrom(query)
			if err != nil {
				return
			}
			name := query[headerSize:]
			question := name[:bytes.IndexByte(name, 0)+1+typeAndClassSize]
			response := slices.Concat(query[:2], []byte{0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, question)
			if address, isFound := records[string(name[1:1+name[0]])]; !isFound {
				response[3] |= nameError
			} else if question[len(question)-3] == typeA {
				response[7] = 1 // ANCOUNT
				response = slices.Concat(response, question, []byte{0, 0, 0, 60, 0, 4}, address.AsSlice())
			}
			_, _ = connection.WriteTo(response, sender) // The client repeats its query.
		}
	}()
	return connection.LocalAddr().String()
}

// startHAProxy runs the configuration in deploy/, with this cluster's ports and a name server that lacks missingLabels.
func (c *consortium) startHAProxy(listenAddress string, missingLabels ...string) {
	binary, err := exec.LookPath("haproxy")
	clustertest.SkipIfUnavailable(c.t, "haproxy", err)
	content, err := os.ReadFile("../../deploy/haproxy.cfg")
	require.NoError(c.t, err)
	replacements := []string{":443", listenAddress, "ca-file authority.pem", "ca-file " + c.getPath("cluster", "monitor", "authority.pem")}
	records := map[string]netip.Addr{}
	for index, node := range c.cluster.Coordinators {
		label, address := fmt.Sprint("c", index+1), netip.MustParseAddrPort(node.Address)
		replacements = append(replacements, label+".consortium.example:7400", fmt.Sprint(label, ".consortium.example:", address.Port()))
		if !slices.Contains(missingLabels, label) {
			records[label] = address.Addr()
		}
	}
	require.Regexp(c.t, `(?s)parse-resolv-conf.*init-addr none`, string(content), "the test would query the machine's name server")
	replacements = append(replacements, "parse-resolv-conf", "nameserver test "+startNameServer(c.t, records))
	c.writeFile("haproxy.cfg", "global\n    maxconn 100\n    nbthread 1\n"+strings.NewReplacer(replacements...).Replace(string(content)))
	process := &localcluster.Process{Name: "haproxy", Binary: binary, Arguments: []string{"-db", "-f", c.getPath("haproxy.cfg")}, LogPath: c.getPath("haproxy.log")}
	require.NoError(c.t, process.StartProcess())
	c.t.Cleanup(process.KillProcess)
}

func TestMembersTrainThroughOneAddressWhileCoordinatorsFail(t *testing.T) {
	t.Parallel()
	c, memberAddress, listenAddress := startBalancedConsortium(t)
	c.startHAProxy(listenAddress)
	c.waitUntil(func(collector *assert.CollectT) {
		status, _ := fetchURL(collector, c.newAnonymousClient(), "https://"+memberAddress+"/readyz")
		require.Equal(collector, http.StatusOK, status)
	})
	firms := c.inviteFirms(3)
	c.writeAdapter("initial")
	c.createRun("initial")
	c.trainRound(firms...)

	leader := c.findLeader()
	leader.KillProcess()
	c.trainRound(firms...)
	require.NoError(t, leader.StartProcess())
	c.runCommand("cluster", "wait")

	leader = c.findLeader()
	require.NoError(t, leader.SendSignal(syscall.SIGSTOP))
	c.trainRound(firms...)
	require.NoError(t, leader.SendSignal(syscall.SIGCONT))
	for _, joined := range firms {
		config, err := member.LoadConfig(joined.directory)
		require.NoError(t, err)
		require.Equal(t, []string{memberAddress}, config.Coordinators)
	}
}

func TestLoadBalancerStartsAlthoughACoordinatorHasNoDNSRecord(t *testing.T) {
	t.Parallel()
	c, memberAddress, listenAddress := startBalancedConsortium(t)
	c.startHAProxy(listenAddress, "c3")
	c.waitUntil(func(collector *assert.CollectT) {
		status, _ := fetchURL(collector, c.newAnonymousClient(), "https://"+memberAddress+"/readyz")
		require.Equal(collector, http.StatusOK, status)
	})
}

// A coordinator that fails a member's request closes the connection, so it has the fewest.
func TestLoadBalancerDoesNotPreferTheCoordinatorThatLosesItsConnections(t *testing.T) {
	t.Parallel()
	c, memberAddress, listenAddress := startBalancedConsortium(t)
	c.startHAProxy(listenAddress)
	dialer := tls.Dialer{Config: c.cluster.Operator.Credentials.GetClientTLS()}
	c.waitUntil(func(collector *assert.CollectT) {
		connectionCounts := map[string]int{}
		for range 30 {
			connection, err := dialer.DialContext(t.Context(), "tcp", memberAddress)
			require.NoError(collector, err)
			defer connection.Close()
			name := connection.(*tls.Conn).ConnectionState().PeerCertificates[0].Subject.CommonName
			if connectionCounts[name]++; name == c.cluster.Coordinators[0].Name {
				require.NoError(collector, connection.Close())
			}
		}
		for _, node := range c.cluster.Coordinators {
			require.InDelta(collector, 10, connectionCounts[node.Name], 3, "%v", connectionCounts)
		}
	})
}

func TestCoordinatorWithoutAQuorumFailsItsHealthCheckAndClosesMembersConnections(t *testing.T) {
	t.Parallel()
	c, _, listenAddress := startBalancedConsortium(t)
	c.startHAProxy(listenAddress)
	enrolled := c.inviteFirm("first")
	c.cluster.Coordinators[1].KillProcess()
	c.cluster.Coordinators[2].KillProcess()
	url := "https://" + c.cluster.Coordinators[0].Address
	c.waitUntil(func(collector *assert.CollectT) {
		status, _ := fetchURL(collector, c.newAnonymousClient(), url+"/readyz")
		require.Equal(collector, http.StatusServiceUnavailable, status)
	})
	response, err := c.newMemberClient(enrolled).Get(url + "/v1/view")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.True(t, response.Close)
}

func TestClientWithoutACertificateGetsOnlyHealthChecks(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 1)
	for _, node := range []*localcluster.Node{c.cluster.Coordinators[0], c.cluster.Aggregators[0]} {
		for path, expected := range map[string]int{
			"/healthz": http.StatusOK, "/readyz": http.StatusOK, "/metrics": http.StatusUnauthorized,
			"/v1/view": http.StatusUnauthorized, "/v1/operator/backup": http.StatusUnauthorized, "/healthz/../metrics": http.StatusUnauthorized,
		} {
			c.waitUntil(func(collector *assert.CollectT) { // Readiness needs a recent answer from a majority.
				status, _ := fetchURL(collector, c.newAnonymousClient(), "https://"+node.Address+path)
				require.Equal(collector, expected, status, "%s of %s", path, node.Name)
			})
		}
	}
}

func TestMembersSurviveAWrongMemberAddress(t *testing.T) {
	t.Parallel()
	c, firms := startStoreTraining(t, 3, 0)
	content, err := os.ReadFile(c.getPath("cluster", "cluster.toml"))
	require.NoError(t, err)
	for _, address := range []string{c.reserveAddress(), c.cluster.Coordinators[0].Address} {
		c.writeFile("cluster/cluster.toml", fmt.Sprintf("member_address = %q\n%s", address, content))
		c.runCommand("cluster", "renew")
		for _, node := range c.cluster.Coordinators {
			require.NoError(t, node.StopProcess())
			require.NoError(t, node.StartProcess())
			c.runCommand("cluster", "wait")
		}
		c.trainRound(firms...)
		c.trainRound(firms...)
	}
	c.waitUntil(func(collector *assert.CollectT) {
		config, err := member.LoadConfig(firms[0].directory)
		require.NoError(collector, err)
		require.Equal(collector, []string{c.cluster.Coordinators[0].Address}, config.Coordinators)
	})
}

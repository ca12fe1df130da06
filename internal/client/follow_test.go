package client_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

func TestAddressThatIsOnlyTheNextToTryReplacesNoWorkingOne(t *testing.T) {
	const wrongAddress = "127.0.0.1:1"
	coordinator := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(protocol.View{Coordinators: []string{wrongAddress}})
	}))
	defer coordinator.Close()
	address := coordinator.Listener.Addr().String()
	member := client.NewClient(client.Config{HTTP: coordinator.Client(), Coordinators: []string{address}})
	view, err := member.GetView(t.Context(), "")
	require.NoError(t, err)
	member.SetCoordinators([]string{wrongAddress}) // Another request moves on while the view is in flight.
	member.SetCoordinators([]string{wrongAddress, address})
	member.FollowCoordinators(t.Context(), view)
	require.Contains(t, member.GetCoordinators(), address)
}

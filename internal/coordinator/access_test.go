package coordinator_test

import (
	"bufio"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
)

// reinviteMember replaces the key of the first member.
func (f *fixture) reinviteMember() {
	options := operator.InvitationOptions{Lifetime: time.Hour, Reinvite: true}
	invitations, err := f.cluster.Operator.InviteMembers(f.getContext(), []operator.Invitee{{Name: "firm 0"}}, options)
	require.NoError(f, err)
	invitation, err := protocol.ParseInvitation(invitations[0].Text)
	require.NoError(f, err)
	f.members[0] = f.createMember()
	_, err = f.members[0].EnrolMember(f.getContext(), invitation.Token)
	require.NoError(f, err)
}

func TestARequestInFlightHasNoEffectOnceItsKeyIsReplaced(t *testing.T) {
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	for _, route := range []protocol.Route{protocol.RouteSubmitUpdate, protocol.RouteWithdraw} {
		member, body := f.members[0], []byte("{}")
		if route == protocol.RouteSubmitUpdate {
			body = f.signUpdate(member.key, f.createHeader(member, 1), 10, 1)
		}
		connection := f.openConnection(member)
		reader := bufio.NewReader(connection)
		sendAndReadStatus := func(content []byte) int {
			_, err := connection.Write(content)
			require.NoError(t, err)
			response, err := http.ReadResponse(reader, nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			return response.StatusCode
		}
		// The coordinator asks for the body after it has authenticated the request.
		require.Equal(t, http.StatusContinue, sendAndReadStatus(fmt.Appendf(nil,
			"POST %s HTTP/1.1\r\nHost: test\r\nSparsemerge-Protocol: 2\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", route.FormatPath(f.run), len(body))))
		f.reinviteMember()
		require.Equal(t, http.StatusUnauthorized, sendAndReadStatus(body), route)
	}
	require.Zero(t, f.waitForRound(f.members[0], 1).Member.LastSavedRound)
	require.Empty(t, f.listAudit(protocol.EventWithdrawn))
}

func TestAReinvitationEndsAWithdrawalByTheEarlierKey(t *testing.T) {
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	statuses := make(chan int, 1)
	f.startRequest(f.openConnection(f.members[0]), "POST "+protocol.RouteWithdraw.FormatPath(f.run), 2, []byte("{}"), statuses)
	require.Equal(t, http.StatusOK, <-statuses)
	f.reinviteMember()
	status, err := f.cluster.Operator.Client.GetStatus(f.getContext())
	require.NoError(t, err)
	require.False(t, status.Members[0].Withdrawn)
}

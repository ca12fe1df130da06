package coordinator_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

// delayingTransport calls onCommand before it sends a POST request, which the caller can then no longer cancel.
type delayingTransport struct {
	http.RoundTripper
	onCommand func()
}

func (d delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost {
		d.onCommand()
	}
	return d.RoundTripper.RoundTrip(request.WithContext(context.WithoutCancel(request.Context())))
}

func TestADelayedCommandDoesNotUndoALaterOne(t *testing.T) {
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	operator := f.cluster.Operator
	transport := delayingTransport{RoundTripper: operator.CoordinatorHTTP.Transport, onCommand: func() {
		require.NoError(t, operator.Client.ChangeMember(f.getContext(), protocol.MemberChange{Name: "firm 0", Action: protocol.ActionSuspend}))
	}}
	delayed := client.NewClient(client.Config{HTTP: &http.Client{Transport: transport}, Coordinators: operator.Client.GetCoordinators(), AttemptLimit: 1})
	err := delayed.ChangeMember(f.getContext(), protocol.MemberChange{Name: "firm 0", Action: protocol.ActionReinstate})
	require.ErrorContains(t, err, "another command")
	status, err := operator.Client.GetStatus(f.getContext())
	require.NoError(t, err)
	require.Equal(t, protocol.MemberSuspended, status.Members[0].State)
}

func TestADelayedUpdateDoesNotUndoALaterOneThatChangedNothing(t *testing.T) {
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	operator := f.cluster.Operator
	run, err := operator.FindRun(f.getContext(), "")
	require.NoError(t, err)
	transport := delayingTransport{RoundTripper: operator.CoordinatorHTTP.Transport, onCommand: func() {
		require.NoError(t, operator.Client.UpdateRun(f.getContext(), run.ID, protocol.RunUpdate{Previous: run.Settings, Settings: run.Settings}))
	}}
	delayed := client.NewClient(client.Config{HTTP: &http.Client{Transport: transport}, Coordinators: operator.Client.GetCoordinators(), AttemptLimit: 1})
	update := protocol.RunUpdate{Previous: run.Settings, Settings: run.Settings}
	update.Settings.Screening = !run.Settings.Screening
	require.ErrorContains(t, delayed.UpdateRun(f.getContext(), run.ID, update), "another command")
	run, err = operator.FindRun(f.getContext(), "")
	require.NoError(t, err)
	require.Equal(t, update.Previous, run.Settings)
}

// responseDroppingTransport drops the response to the first POST request, after it has called onDrop.
type responseDroppingTransport struct {
	http.RoundTripper
	onDrop     func()
	hasDropped bool
}

func (d *responseDroppingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := d.RoundTripper.RoundTrip(request)
	if err != nil || request.Method != http.MethodPost || d.hasDropped {
		return response, err
	}
	d.hasDropped = true
	d.onDrop()
	return nil, errors.Join(io.ErrUnexpectedEOF, response.Body.Close())
}

func TestARetriedCommandDoesNotUndoLaterOnes(t *testing.T) {
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	operator := f.cluster.Operator
	for laterCount, expectedError := range map[int]error{255: nil, 256: client.ErrUnreachable} {
		transport := &responseDroppingTransport{RoundTripper: operator.CoordinatorHTTP.Transport, onDrop: func() {
			for range laterCount {
				require.NoError(t, operator.Client.ChangeMember(f.getContext(), protocol.MemberChange{Name: "firm 0", Action: protocol.ActionReinstate}))
			}
		}}
		retrying := client.NewClient(client.Config{HTTP: &http.Client{Transport: transport}, Coordinators: operator.Client.GetCoordinators()})
		require.ErrorIs(t, retrying.ChangeMember(t.Context(), protocol.MemberChange{Name: "firm 0", Action: protocol.ActionSuspend}), expectedError)
		status, err := operator.Client.GetStatus(f.getContext())
		require.NoError(t, err)
		require.Equal(t, protocol.MemberActive, status.Members[0].State)
	}
}

// interleavingTransport calls beforePost before it sends each POST request.
type interleavingTransport struct {
	http.RoundTripper
	beforePost func()
}

func (i interleavingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost {
		i.beforePost()
	}
	return i.RoundTripper.RoundTrip(request)
}

func TestACommandSucceedsAfterManyConcurrentOnesOutdatedItsAttempts(t *testing.T) {
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	operator, attemptCount := f.cluster.Operator, 0
	transport := interleavingTransport{RoundTripper: operator.CoordinatorHTTP.Transport, beforePost: func() {
		if attemptCount++; attemptCount > 2 {
			return
		}
		for range protocol.RecentKeyLimit {
			require.NoError(t, operator.Client.ChangeMember(f.getContext(), protocol.MemberChange{Name: "firm 0", Action: protocol.ActionReinstate}))
		}
	}}
	// beforePost must not stall an attempt, because the outcome of a stalled one is unknown instead of a refusal.
	retrying := client.NewClient(client.Config{HTTP: &http.Client{Transport: transport}, Coordinators: operator.Client.GetCoordinators(), ExtraStallTime: time.Hour})
	require.NoError(t, retrying.ChangeMember(t.Context(), protocol.MemberChange{Name: "firm 0", Action: protocol.ActionSuspend}))
	status, err := operator.Client.GetStatus(f.getContext())
	require.NoError(t, err)
	require.Equal(t, protocol.MemberSuspended, status.Members[0].State)
}

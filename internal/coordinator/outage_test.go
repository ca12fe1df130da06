package coordinator_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestAnOutageOfMostCoordinatorsIsNotTrainingTime(t *testing.T) {
	const outage = 10 * time.Second
	f := startRun(t, 1, func(*protocol.RunSettings) {})
	member := f.members[0]
	getTrainedSeconds := func() float64 {
		status, err := f.cluster.Operator.Client.GetStatus(f.getContext())
		require.NoError(t, err)
		return status.Runs[0].TrainedSeconds
	}
	// The clock of round 1 may not have started yet. That of round 2 starts at this update.
	update := f.signUpdate(member.key, f.createHeader(member, 1), 10, 1)
	start := time.Now()
	f.submitUpdate(member.Client, update, protocol.OutcomeSaved)
	update = f.signUpdate(member.key, f.createHeader(member, 2), 10, 1)
	earlierSeconds := getTrainedSeconds()
	sendSignal := func(signal syscall.Signal) {
		for _, node := range f.cluster.Coordinators[1:] {
			require.NoError(t, node.SendSignal(signal))
		}
	}
	sendSignal(syscall.SIGSTOP)
	time.Sleep(outage)
	sendSignal(syscall.SIGCONT)
	f.submitUpdate(member.Client, update, protocol.OutcomeSaved)
	f.waitForRound(member, 3)
	// A tick that is proposed early in the outage, and committed after it, covers at most outageTimeout.
	const outageTimeout = 5 * time.Second
	require.Less(t, getTrainedSeconds()-earlierSeconds, (time.Since(start) - outage + outageTimeout).Seconds())
}

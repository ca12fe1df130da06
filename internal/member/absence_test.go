package member_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

// formatFutureWindow returns a value of training_windows that begins in two hours.
func formatFutureWindow() string {
	now := time.Now()
	return fmt.Sprintf("['%s-%s']", now.Add(2*time.Hour).Format("15:04"), now.Add(3*time.Hour).Format("15:04"))
}

// prependConfig adds lines at the top of member.toml, as the member guide says.
func (m *testMember) prependConfig(lines string) (restore func()) {
	return m.editConfig("format_version =", lines+"\nformat_version =")
}

func TestOperatorSeesAnInvalidConfigurationUntilItIsCorrected(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	waitForReason := func(isExpected bool) {
		waitUntil(t, fmt.Sprintf("the invalid configuration is reported: %t", isExpected), func() bool {
			status, err := cluster.Operator.Client.GetStatus(t.Context())
			require.NoError(t, err)
			return (status.Members[0].IdleReason == protocol.ReasonInvalidConfiguration) == isExpected
		})
	}
	restore := m.prependConfig("training_windows = ['nights']")
	waitForReason(true)
	restore()
	waitForReason(false)
	m.trainRounds(2)
}

func (m *testMember) waitUntilAway(isExpected bool) {
	m.t.Helper()
	waitUntil(m.t, fmt.Sprintf("away is %t", isExpected), func() bool {
		status, err := m.cluster.Operator.Client.GetStatus(m.t.Context())
		require.NoError(m.t, err)
		return status.Members[m.id-1].Away == isExpected
	})
}

// The quorum is 100% and the deadline is beyond the test's timeout, so no round closes while it waits for the member.
func TestAnnouncedAbsenceDelaysNoRoundAndKeepsTheResidual(t *testing.T) {
	t.Parallel()
	window := "training_windows = " + formatFutureWindow()
	for name, test := range map[string]struct{ leaveRun, returnToRun func(*testMember) }{
		"agent stops": {
			func(m *testMember) { require.NoError(m.t, m.agent.StopProcess()) },
			func(m *testMember) { m.startAgent() },
		},
		"trainer stops": {
			func(m *testMember) { require.NoError(m.t, m.trainer.AnnounceAbsence(m.t.Context(), "")) },
			func(*testMember) {},
		},
		"window ends": {
			func(m *testMember) {
				m.prependConfig(window)
				m.waitUntilAway(true)
				require.Nil(m.t, m.pollTask(20*pollInterval))
			},
			func(m *testMember) {
				status := m.waitForStatus("the agent answers", func(member.Status) bool { return true })
				require.Equal(m.t, "it is outside its training windows", status.AbsenceReason)
				require.Less(m.t, status.Version, uint32(3), "the agent has downloaded outside its windows")
				m.editConfig(window, "training_windows = ['Mon-Sun']")
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			m, other := cluster.joinMember("firm", ""), cluster.joinMember("other firm", "")
			cluster.createRun(nil)
			m.startAgent()
			other.startAgent()
			m.trainRounds(1)
			test.leaveRun(m)
			m.waitUntilAway(true)
			other.trainRounds(4)
			test.returnToRun(m)
			waitUntil(t, "the member is saved again", func() bool {
				for _, current := range []*testMember{m, other} {
					if task := current.pollTask(10 * pollInterval); task != nil {
						current.submitDelta(task)
					}
				}
				return len(m.deltaSeeds) > 1
			})
			other.pollAndSubmit()
			m.checkConservation()
			require.Equal(t, 2, m.countEvents(member.EventSaved))
			require.Equal(t, 1, cluster.countAuditRecords(protocol.EventRejoined, "firm"))
		})
	}
}

// pollAndSubmit submits a delta if the open round lacks the member's update.
func (m *testMember) pollAndSubmit() {
	status := m.waitForStatus("the member has the newest round", func(status member.Status) bool { return status.Round > m.cluster.getVersion() })
	if _, isSubmitted := m.deltaSeeds[status.Round]; !isSubmitted {
		m.submitDelta(m.waitForTask())
	}
}

func TestBandwidthLimitBoundsADownload(t *testing.T) {
	t.Parallel()
	const limitMbit = 2
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	m.prependConfig(fmt.Sprint("bandwidth_limit_mbit = ", limitMbit))
	cluster.createRun(func(settings *protocol.RunSettings) { settings.SlowestLinkMbit = limitMbit })
	startTime := time.Now()
	m.startAgent()
	m.waitForTask()
	status := m.waitForStatus("the agent answers", func(member.Status) bool { return true })
	require.Greater(t, status.BytesReceived, int64(2*testParameterCount))
	require.Less(t, float64(status.BytesReceived)/time.Since(startTime).Seconds(), 1.02*limitMbit*bytesPerMegabit)
}

func TestMalformedHoursOrBandwidthNameTheirCause(t *testing.T) {
	t.Parallel()
	m := startCluster(t).joinMember("firm", "")
	for _, test := range []struct{ line, expected string }{
		{"training_windows = ['nights']", `training window is "nights", expected`},
		{"bandwidth_limit_mbit = -1", "bandwidth_limit_mbit is -1, expected"},
	} {
		restore := m.prependConfig(test.line)
		_, err := member.LoadConfig(m.directory)
		require.ErrorContains(t, err, test.expected)
		restore()
	}
}

// A pipelined trainer may keep the change of a task in its weights, and submit it for a later task.
func TestTrainingWithoutADeltaIsNotCarriedAcrossADiscard(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m, other := cluster.joinMember("firm", ""), cluster.joinMember("other firm", "")
	m.trainer.Mode, other.trainer.Mode = member.ModePipelined, member.ModeLockstep
	cluster.createRun(setShortPipelinedRounds)
	m.startAgent()
	other.startAgent()
	skipped := m.waitForTask()
	m.writeMemberFile("discard-residual", "")
	_, err := m.trainer.GetTask(t.Context(), skipped.ID)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))
	task := m.waitForTask()
	require.Equal(t, skipped.ID, task.ID)
	other.trainRounds(1)
	_, err = m.trainer.GetTask(t.Context(), task.ID)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err), "that id does not show on which side of the discard it was issued")
	task = m.waitForTask()
	other.trainRounds(1)
	next, err := m.trainer.GetTask(t.Context(), task.ID)
	require.NoError(t, err)
	require.Greater(t, next.Round, task.Round)
}

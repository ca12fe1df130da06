package legacy_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/legacy"
	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

func TestAnAutomaticSuspensionBecomesAWeightLimit(t *testing.T) {
	state := legacy.NewState()
	state.ApplyCommand(&legacy.Command{FormatVersion: legacy.FormatVersion, Upgrade: &format6.Upgrade{}})
	state.ApplyCommand(&legacy.Command{CreateRun: &legacy.CreateRun{Request: protocol.RunRequest{Settings: protocol.GetDefaultRunSettings()}}})
	state.Members = []*legacy.Member{
		{ID: 1, Name: "screened", State: protocol.MemberSuspended, StateReason: "opposes", SuspensionEnd: 9},
		{ID: 2, Name: "screened and reinvited", State: protocol.MemberInvited, EnrolsSuspended: true, SuspensionEnd: 9},
		{ID: 3, Name: "suspended by the operator", State: protocol.MemberSuspended, StateReason: "away"},
		{ID: 4, Name: "limited", State: protocol.MemberActive},
		{ID: 5, Name: "below the limit", State: protocol.MemberActive},
	}
	state.GetLastRun().Screening.State = legacy.ScreeningState{EvidenceSums: map[uint32]float64{5: 4}, NoiseSums: map[uint32]float64{1: 11, 4: 80, 5: 2}}

	converted, err := state.ConvertState()
	require.NoError(t, err)
	require.Equal(t, map[uint32]float64{1: 11, 2: 9, 4: 12, 5: 4}, converted.GetCurrentRun("").Screening.State.EvidenceSums)
	var isLimited []bool
	for _, member := range converted.GetStatus(converted.GetCurrentRun(""), func(*round.Run) time.Duration { return 0 }).Members {
		isLimited = append(isLimited, member.WeightLimited)
	}
	require.Equal(t, []bool{true, true, false, true, false}, isLimited)
	require.Equal(t, protocol.MemberActive, converted.Members[0].State)
	require.Empty(t, converted.Members[0].StateReason)
	require.False(t, converted.Members[1].EnrolsSuspended)
	require.Equal(t, protocol.MemberSuspended, converted.Members[2].State)
}

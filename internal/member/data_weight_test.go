package member_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

func TestUpdateFromRepeatedDataReportsTheStatisticsOfFreshData(t *testing.T) {
	t.Parallel()
	signFirstUpdate := func(dataWeight float32) protocol.UpdateHeader {
		cluster := startCluster(t)
		m := cluster.joinMember("firm", "")
		cluster.createRun(nil)
		m.startAgent()
		task := m.waitForTask()
		writeVector(t, task.ResultPath, slices.Repeat([]float32{float32(task.LearningRate)}, cluster.parameterCount))
		request := member.DeltaRequest{Run: task.Run, Round: task.Round, Sequence: task.Sequence, StepCount: 1, DataWeight: 1.5}
		require.ErrorContains(t, m.trainer.SubmitDeltaRequest(t.Context(), request), "data_weight is 1.5")
		request.DataWeight = dataWeight
		require.NoError(t, m.trainer.SubmitDeltaRequest(t.Context(), request))
		m.waitForTask()
		header, _ := m.readUpdate(m.getManifest(task.Round).Updates[0])
		return header
	}
	fresh, repeated := signFirstUpdate(0), signFirstUpdate(0.25)
	require.InEpsilon(t, 2*fresh.Magnitude, repeated.Magnitude, 1e-6)
	require.InEpsilon(t, 2*fresh.Norm, repeated.Norm, 1e-6)
}

package operator_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/adapter"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

// writeCoordinateMap gives an adapter the map plain = 4 * (x + 3 * mean(x)).
func (s shell) writeCoordinateMap(adapterName string) {
	count := len(s.readAdapter(adapterName))
	header := fmt.Sprintf(`{"layer.lora_A.weight.diagonal":{"dtype":"F32","shape":[%[1]d],"data_offsets":[0,%[2]d]},
		"layer.lora_A.weight.vectors":{"dtype":"F32","shape":[%[1]d,1],"data_offsets":[%[2]d,%[3]d]},
		"layer.lora_A.weight.coefficients":{"dtype":"F32","shape":[1],"data_offsets":[%[3]d,%[4]d]}}`,
		count, 4*count, 8*count, 8*count+4)
	values := slices.Concat(slices.Repeat([]float32{4}, count), slices.Repeat([]float32{1}, count), []float32{3 / float32(count)})
	content, err := binary.Append(append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...), binary.LittleEndian, values)
	require.NoError(s.t, err)
	s.writeFile(adapterName+"/"+adapter.CoordinateMapFileName, string(content))
}

func applyCoordinateMap(mapped []float32) (plain []float32) {
	var mean float64
	for _, value := range mapped {
		mean += float64(value) / parameterCount
	}
	for _, value := range mapped {
		plain = append(plain, float32(4*(float64(value)+3*mean)))
	}
	return plain
}

func TestCoordinateMapSurvivesFailoverAndRestore(t *testing.T) {
	t.Parallel()
	const tolerance = 1e-8
	c := startConsortium(t, 0)
	firms := []*firm{c.inviteFirm("first"), c.inviteFirm("second")}
	c.writeAdapter("initial")
	c.writeCoordinateMap("initial")
	c.createRun("initial")
	require.InDeltaSlice(t, c.readAdapter("initial"), applyCoordinateMap(c.readVersion(firms[0])), tolerance)
	c.trainRound(firms...)
	trained := c.readVersion(firms[0])

	c.findLeader().KillProcess()
	c.runCommand("export", "exported", "--last")
	require.InDeltaSlice(t, applyCoordinateMap(trained), c.readAdapter("exported"), tolerance)

	c.runCommand("member", "evidence", "evidence", "--directory", "first")
	c.runCommand("verify", "evidence", "--directory", "first")
	c.writeFile("evidence/"+adapter.CoordinateMapFileName, "changed")
	c.expectError(5, adapter.CoordinateMapFileName, "verify", "evidence", "--directory", "first")

	c.runCommand("cluster", "backup", "backup")
	for _, node := range c.cluster.Coordinators {
		c.eraseNode(node)
	}
	clustertest.StartNodes(t, c.cluster)
	c.runCommand("cluster", "restore", "backup")
	c.rejoinFirms(firms)
	c.runCommand("export", "restored", "--last")
	c.createRun("restored")
	require.InDeltaSlice(t, trained, c.readVersion(firms[0]), tolerance)
}

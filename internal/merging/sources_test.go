package merging

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
)

func TestCoordinatorsSendEqualSharesOfTheSlices(t *testing.T) {
	names := []string{"coordinator-1", "coordinator-2", "coordinator-3"}
	var directory placement.Directory
	for index, name := range names {
		directory.Stores = append(directory.Stores, placement.Store{Name: name, Address: name, Replica: uint64(index + 1)})
	}
	reader, readCounts := &Worker{Name: "aggregator-1", ListCoordinators: func() []string { return names }}, map[string]int{}
	for index := range 900 {
		readCounts[reader.listSources(directory, placement.Payload{Digest: digest.ComputeSHA256(fmt.Append(nil, index)), Stores: names})[0]]++
	}
	for _, name := range names {
		require.InDelta(t, 300, readCounts[name], 50)
	}
}

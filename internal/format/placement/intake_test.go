package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The oracle follows each upload and its copies to the links.
func TestIntakeOverloadsNoLink(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		directory, storeCount := Directory{ReplicaCount: 1 + 2*random.IntN(3)}, random.IntN(4)
		for _, role := range []string{"aggregator", "coordinator"} {
			for index := range directory.ReplicaCount * map[string]int{"aggregator": storeCount, "coordinator": 1}[role] {
				directory.Stores = append(directory.Stores, Store{
					Name: fmt.Sprintf("%s-%02d", role, index+1), Replica: uint64(index%directory.ReplicaCount + 1), LinkMbit: float64(int(100) << random.IntN(4)),
				})
			}
		}
		storeRate, clusterRate := directory.GetIntake()
		receivedRates, uploadRate, memberCount := map[string]float64{}, 0.0, 6*directory.ReplicaCount
		for _, origins := range directory.ListTargets() {
			for _, origin := range origins {
				uploadRate += storeRate
				for member := range memberCount {
					for _, candidates := range directory.ListCandidates(origin.Name, uint32(member)) {
						receivedRates[candidates[0].Name] += storeRate / float64(memberCount)
					}
				}
			}
		}
		require.InEpsilon(t, uploadRate, clusterRate, 1e-9)
		largestShare := 0.0
		for _, store := range directory.Stores {
			largestShare = max(largestShare, receivedRates[store.Name]/store.LinkMbit/bytesPerMegabit)
		}
		require.Less(t, largestShare, 0.9)
		require.Greater(t, largestShare, 0.4)
	}
}

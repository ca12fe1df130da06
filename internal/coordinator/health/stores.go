package health

import (
	"slices"

	"sparsemerge/internal/format/protocol"
)

// checkStores omits the problem of a store whose process already has a warning.
func (r *Report) checkStores() {
	for _, store := range r.Stores {
		hasWarning := slices.ContainsFunc(r.Replicas, func(replica protocol.ReplicaStatus) bool {
			return replica.Address == store.Address && (replica.Error != "" || replica.DiskError != "" || replica.Recovering || len(replica.UnreachableFrom) > 0)
		}) || slices.ContainsFunc(r.Aggregators, func(aggregator protocol.AggregatorStatus) bool {
			return aggregator.Address == store.Address && !aggregator.Healthy
		})
		switch {
		case store.IsLeaving && !store.IsDrained:
			r.addWarning("store_draining", SeverityWarning, "the other stores of replica %d are fetching the payloads of %s; keep it running", store.Replica, store.Name)
		case store.IsLeaving && store.Problem == "" && !protocol.IsCoordinatorName(store.Name):
			r.addWarning("store_leaving", SeverityWarning, "%s takes no payloads, because its removal is unfinished; repeat `sparsemerge cluster remove-aggregator`", store.Name)
		case store.Problem != "" && !store.IsLeaving && !hasWarning:
			r.addWarning("store_incomplete", SeverityWarning, "the store of %s does not count for replica %d (%s); stop no machine of another replica",
				store.Name, store.Replica, escapeBackticks(store.Problem))
		}
		if store.LostCount > 0 {
			r.addWarning("store_lost_payloads", SeverityWarning, "%s lacks %d updates that no store has; its log names them. "+
				"Only the unpublished round needs its updates; if that round is not published, restore a backup", store.Name, store.LostCount)
		}
	}
}

package health

import (
	"fmt"
	"slices"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/statistics"
)

// describeLostStore returns the end of the warning about the aggregator at address, which is empty unless it is a store with a problem.
func (r *Report) describeLostStore(address string) string {
	for _, store := range r.Stores {
		if store.Address == address && store.Problem != "" && !store.IsDrained {
			return fmt.Sprintf(". It is a store of replica %d; stop no machine of another replica", store.Replica)
		}
	}
	return ""
}

// checkStoreLinks gives one warning for all blocked links, because one firewall rule usually causes them.
func (r *Report) checkStoreLinks() {
	var links []string
	for _, store := range r.Stores {
		for _, peer := range store.UnreachablePeers {
			if slices.ContainsFunc(r.Stores, func(other protocol.StoreStatus) bool { return other.Name == peer && !other.IsUnreachable }) {
				links = append(links, store.Name+" to "+peer)
			}
		}
	}
	if len(links) > 0 {
		r.addWarning("store_links_blocked", SeverityWarning,
			"links between stores fail, which delays every merge and prevents copies: %s; check the firewalls and proxies between them", formatNames(links))
	}
}

// checkLinkSettings names each store whose link_mbit is below half of the median of the paced stores that take uploads.
func (r *Report) checkLinkSettings() {
	var speeds []float64
	for _, store := range r.Stores {
		if store.IntakeLinkMbit > 0 {
			speeds = append(speeds, store.IntakeLinkMbit)
		}
	}
	median := statistics.ComputeMedian(speeds)
	for _, store := range r.Stores {
		if store.IntakeLinkMbit > 0 && store.IntakeLinkMbit < median/2 {
			r.addWarning("store_link_low", SeverityWarning, "%s has link_mbit = %g, and the stores' median is %g; it limits all uploads, unless its replica can do without it. "+
				"Correct it and restart that server, or give the server a faster link", store.Name, store.IntakeLinkMbit, median)
		}
	}
}

// checkStores omits the problem of a store whose process already has a warning.
func (r *Report) checkStores() {
	r.checkStoreLinks()
	r.checkLinkSettings()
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
		case store.IsUnreachable && !store.IsLeaving && !hasWarning:
			r.addWarning("store_incomplete", SeverityWarning, "the store of %s at %s does not answer, and does not count for replica %d; "+
				"restart it or check its firewall, and stop no machine of another replica", store.Name, store.Address, store.Replica)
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

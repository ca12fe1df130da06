package monitoring

import (
	"github.com/prometheus/client_golang/prometheus"

	"sparsemerge/internal/format/protocol"
)

// CoordinatorSnapshot is what one replica knows at the time of a scrape.
type CoordinatorSnapshot struct {
	Report    protocol.ReplicaReport
	Status    protocol.Status
	HasQuorum bool
	BlobBytes int64
	// StoreAvailability tells, by name, whether each store takes payloads.
	StoreAvailability map[string]bool
}

// NewCoordinatorCollector returns the metrics of a coordinator. No label holds a name, so their number stays small.
func NewCoordinatorCollector(getSnapshot func() CoordinatorSnapshot) prometheus.Collector {
	return coordinatorCollector(getSnapshot)
}

type coordinatorCollector func() CoordinatorSnapshot

// Describe describes nothing, because the set of metrics depends on the state of the run.
func (coordinatorCollector) Describe(chan<- *prometheus.Desc) {}

func (c coordinatorCollector) Collect(metrics chan<- prometheus.Metric) {
	snapshot, sink := c(), metricSink(metrics)
	sink.addReplica(snapshot)
	// A replica that is cut off or catching up may hold an old version, which it must not report.
	if !snapshot.HasQuorum {
		return
	}
	for name, isAvailable := range snapshot.StoreAvailability {
		sink.addCondition("store_is_available", "1 if the store answers the leader and can write to its disk.", isAvailable, "store", name)
	}
	sink.addMembers(snapshot.Status)
	if runs := snapshot.Status.Runs; len(runs) > 0 {
		sink.addRun(runs[len(runs)-1])
	}
}

type metricSink chan<- prometheus.Metric

// addMetric adds one sample. label is empty, or a name and a value.
func (s metricSink) addMetric(valueType prometheus.ValueType, name, help string, value float64, label ...string) {
	var labels prometheus.Labels
	if len(label) > 0 {
		labels = prometheus.Labels{label[0]: label[1]}
	}
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(Namespace+"_"+name, help, nil, labels), valueType, value)
}

func (s metricSink) addGauge(name, help string, value float64, label ...string) {
	s.addMetric(prometheus.GaugeValue, name, help, value, label...)
}

func (s metricSink) addCondition(name, help string, isTrue bool, label ...string) {
	value := 0.0
	if isTrue {
		value = 1
	}
	s.addGauge(name, help, value, label...)
}

func (s metricSink) addReplica(snapshot CoordinatorSnapshot) {
	replica := snapshot.Report.Replica
	s.addCondition("replica_has_quorum", "1 if the replica is caught up and reaches a majority.", snapshot.HasQuorum)
	s.addCondition("replica_is_leader", "1 if the replica is the leader.", replica.Leader == replica.ID)
	s.addCondition("replica_is_recovering", "1 while the replica does not trust its disk.", replica.Recovering)
	s.addCondition("replica_has_disk_error", "1 while the replica cannot write to its disk.", replica.DiskError != "")
	s.addGauge("replica_term", "Raft term; it rises with each election.", float64(replica.Term))
	s.addGauge("replica_commit_index", "Index of the last committed log entry.", float64(replica.CommitIndex))
	s.addGauge("replica_applied_index", "Index of the last applied log entry.", float64(replica.AppliedIndex))
	s.addGauge("blob_bytes", "Size of the stored updates, deltas and checkpoints.", float64(snapshot.BlobBytes))
	for _, aggregator := range snapshot.Report.Aggregators {
		s.addCondition("aggregator_is_healthy", "1 if this replica would use the aggregator.", aggregator.Healthy, "aggregator", aggregator.Address)
	}
}

func (s metricSink) addMembers(status protocol.Status) {
	counts := map[protocol.MemberState]int{protocol.MemberInvited: 0, protocol.MemberActive: 0, protocol.MemberSuspended: 0, protocol.MemberRevoked: 0}
	for _, member := range status.Members {
		counts[member.State]++
	}
	for state, count := range counts {
		s.addGauge("members", "Members by state.", float64(count), "state", string(state))
	}
	// A series must exist at 0, or increase() misses its first refusals.
	for _, code := range protocol.ListCodes() {
		s.addMetric(prometheus.CounterValue, "refusals_total", "Refusals in the whole cluster, by reason.", float64(status.Refusals[code]), "code", string(code))
	}
	s.addMetric(prometheus.CounterValue, "stale_updates_total", "Updates that arrived after their round had closed.", float64(status.StaleCount))
}

func (s metricSink) addRun(run protocol.RunStatus) {
	s.addGauge("run_state", "1 for the state of the newest run.", 1, "state", string(run.State))
	s.addGauge("version", "Newest published version.", float64(run.Version))
	s.addGauge("trained_rounds", "Published rounds with at least one update.", float64(run.TrainedRoundCount))
	s.addGauge("empty_rounds", "Published rounds without an update.", float64(int(run.Version)-run.TrainedRoundCount))
	s.addCondition("loss_has_regressed", "1 while the members' median loss is clearly above that of an earlier version.", run.LossRegression != nil)
	if run.CurrentLoss != nil && run.CurrentLoss.Representative {
		s.addGauge("held_out_loss", "Aggregate held-out loss of the newest version that half of the members evaluated.", run.CurrentLoss.Loss)
	}
	if round := run.Round; round != nil {
		s.addGauge("round_saved_updates", "Updates saved in the current round.", float64(round.SavedCount))
		s.addGauge("round_quorum", "Updates that close the current round.", float64(round.Descriptor.QuorumCount))
		s.addGauge("round_elapsed_seconds", "Time since the current round opened, or since it closed while it is merged.", round.ElapsedSeconds)
		s.addGauge("round_deadline_seconds", "Deadline of the current round.", round.Descriptor.DeadlineSeconds)
	}
	if merge := run.LastPublication; merge != nil {
		s.addGauge("last_merge_updates", "Updates in the newest version.", float64(merge.SavedCount))
		s.addGauge("last_merge_scale", "Scale of the newest version; below 1 if the round was damped.", merge.Scale)
		s.addGauge("last_merge_seconds", "Time to merge the newest version.", merge.MergeSeconds)
		s.addGauge("last_merge_delta_bytes", "Size of the newest version's delta.", float64(merge.DeltaBytes))
		s.addGauge("last_merge_largest_update_bytes", "Size of the largest update in the newest version.", float64(merge.UploadBytes))
		for address, count := range merge.EntryCounts {
			s.addGauge("last_merge_entries", "Entries that each aggregator merged for the newest version.", float64(count), "aggregator", address)
		}
	}
}

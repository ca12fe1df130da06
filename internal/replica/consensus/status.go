package consensus

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// Status describes a replica as it sees itself and its peers.
type Status struct {
	ID uint64 `json:"id"`
	// Role is "leader", "follower", "candidate", "learner" or "removed".
	Role string `json:"role"`
	// Leader is 0 if the replica knows none.
	Leader        uint64 `json:"leader"`
	Term          uint64 `json:"term"`
	LastIndex     uint64 `json:"last_index"`
	CommitIndex   uint64 `json:"commit_index"`
	AppliedIndex  uint64 `json:"applied_index"`
	SnapshotIndex uint64 `json:"snapshot_index"`
	// Voters lists the members by ID, including a learner.
	Voters []Voter `json:"voters"`
	// RetiredIDs are the replicas that the applied membership has removed.
	RetiredIDs []uint64 `json:"-"`
	// Ready reports that the replica has caught up since it started, so that it may answer clients.
	Ready      bool `json:"ready"`
	Recovering bool `json:"recovering"`
	// ExtraTimeout is how much an overload has lengthened the election timeout.
	ExtraTimeout time.Duration `json:"-"`
	// IsLogUnverified reports that neither the runtime marker nor a complete probing has covered the log yet.
	IsLogUnverified bool `json:"-"`
	// IsOverridden reports that the probe rounds of OverrideRecovery are in progress.
	IsOverridden bool `json:"-"`
	// AwaitedPeers are the replicas that the recovery waits for.
	AwaitedPeers []uint64 `json:"awaited_peers,omitempty"`
	// DiskError is the current failure of the local disk.
	DiskError string `json:"disk_error,omitempty"`
	// HasPeerLowOnSpace reports that a peer's disk is full or nearly so.
	HasPeerLowOnSpace bool `json:"-"`
	// FailingSources are the members from which blob transfers fail. The driver sets it.
	FailingSources []uint64 `json:"failing_sources,omitempty"`
	// MissingBlobCount counts the blobs that the log refers to and that are being fetched again.
	// LostBlobCount counts those that no member has.
	MissingBlobCount int `json:"missing_blob_count,omitempty"`
	LostBlobCount    int `json:"lost_blob_count,omitempty"`
}

// Voter describes one member of the cluster.
type Voter struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
	// Replaces, unless 0, marks a learner and names the voter that it will replace.
	Replaces uint64 `json:"replaces,omitempty"`
	// MatchIndex is the end of the member's log as far as the leader knows; 0 on other replicas.
	MatchIndex uint64 `json:"match_index"`
	// Reachable reports a recent message from the member. The driver sets it.
	Reachable bool `json:"reachable"`
}

// IsLeader reports whether this replica is the leader as of the last FlushOutput.
func (c *Core) IsLeader() bool {
	return c.role == raft.StateLeader
}

// GetStatus returns the current status.
func (c *Core) GetStatus() Status {
	var raftStatus raft.Status
	if c.node != nil {
		raftStatus = c.node.Status()
	}
	membership := c.applied.membership
	status := Status{
		ID: c.config.ID, Leader: c.leader, Term: c.storage.hardState.GetTerm(),
		LastIndex: c.storage.lastIndex, CommitIndex: c.storage.hardState.GetCommit(),
		AppliedIndex: c.applied.position.Index, SnapshotIndex: c.storage.snapshotIndex,
		ExtraTimeout: c.getExtraTimeout(), HasPeerLowOnSpace: c.hasPeerLowOnSpace(),
		Ready: c.reads.ready, Recovering: c.recovery != nil, RetiredIDs: membership.RetiredIDs,
		MissingBlobCount: len(c.repairs.blobs) - c.repairs.lostCount, LostBlobCount: c.repairs.lostCount,
	}
	if c.recovery != nil {
		status.AwaitedPeers = c.listAwaitedPeers()
		status.IsLogUnverified, status.IsOverridden = c.node == nil, c.recovery.probing != nil && c.recovery.probing.isOverride
		if c.recovery.membership.Index > membership.Index {
			membership = c.recovery.membership
		}
	}
	if diskError := c.getDiskError(); diskError != nil {
		status.DiskError = diskError.Error()
	}
	if membership.Index == 0 {
		membership.Addresses = c.config.Peers
	}
	for _, id := range slices.Sorted(maps.Keys(membership.Addresses)) {
		voter := Voter{ID: id, Address: membership.Addresses[id], MatchIndex: raftStatus.Progress[id].Match}
		if membership.Replacement != nil && membership.Replacement.NewID == id {
			voter.Replaces = membership.Replacement.OldID
		}
		status.Voters = append(status.Voters, voter)
	}
	status.Role = c.describeRole(membership)
	return status
}

func (c *Core) describeRole(membership Membership) string {
	switch {
	case c.role == raft.StateLeader:
		return "leader"
	case slices.Contains(membership.RetiredIDs, c.config.ID):
		return "removed"
	case c.role != raft.StateFollower:
		return "candidate"
	case c.config.Join && !membership.canVote(c.config.ID):
		return "learner"
	default:
		return "follower"
	}
}

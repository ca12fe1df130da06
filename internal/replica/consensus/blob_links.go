package consensus

import "go.etcd.io/raft/v3"

// hasBlobQuorum reports whether blobs pass in both directions between this replica and a majority of the voters.
func (c *Core) hasBlobQuorum() bool {
	return c.hasMajority(func(id uint64) bool {
		return !c.isSilent(id) && !c.config.IsFailingSource(id) && !c.election.health[id].ReceiverIsFailingSource
	})
}

// checkLeaderBlobLinks ends a leadership under which no command can commit, unless no follower would do better.
// A transfer cannot, because the successor would first need the blobs of this replica's uncommitted entries.
func (c *Core) checkLeaderBlobLinks() {
	if !c.hasBlobQuorum() && c.selectSuccessor() != raft.None {
		c.config.Logger.Warn("stepping down because the blob transfers with a majority fail")
		c.stepDown()
	}
}

package replica

// HasLease reports whether a majority of the voters has recently confirmed this replica's revocations.
// Without that, a peer's certificate may be revoked, so the replica exchanges no blob and obeys no message.
func (n *Node) HasLease() bool {
	status, voterCount := n.status.Load(), len(n.config.Peers) // A replacement does not change the count.
	requiredCount := voterCount / 2
	if status.IsLogUnverified { // The disk may have lost a revocation, so this replica is no part of the majority.
		requiredCount = min(requiredCount+1, voterCount-1)
	}
	return status.IsOverridden || n.config.CountConfirmations() >= requiredCount
}

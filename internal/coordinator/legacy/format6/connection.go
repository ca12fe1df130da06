package format6

// RecordConnection records a member's first view request. Replicas forget contacts when they restart, so without it a
// silent member would look like one that never connected.
type RecordConnection struct {
	Member uint32 `json:"member"`
}

func (c *RecordConnection) computeDecision(s *State, _ *Command) (decision, error) {
	return newEffect(func(auditor) { s.GetMember(c.Member).HasConnected = true }), nil
}

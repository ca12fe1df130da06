package format6

// FormatVersion is that of snapshots and commands.
const FormatVersion = 6

// Upgrade is the first command of FormatVersion in a log. It is proposed once no replica runs an earlier release.
type Upgrade struct {
	// CommandCount is the least count of the upgraded state.
	CommandCount uint64 `json:"command_count,omitzero"`
}

func (c *Upgrade) computeDecision(s *State, _ *Command) (decision, error) {
	if s.CommandCount != 0 {
		return decision{}, nil
	}
	return newEffect(func(auditor) { s.CommandCount = c.CommandCount }), nil
}

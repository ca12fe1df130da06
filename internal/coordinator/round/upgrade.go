package round

// Format versions of snapshots and commands.
const (
	// BaseFormatVersion is that of release 0.1.0. While the state has it, every command has exactly that release's
	// effect, so that old log entries replay to the same state and replicas of both releases can share one log.
	BaseFormatVersion = 1
	// FormatVersion is the newest that this release applies.
	FormatVersion = 2
)

// IsUpgraded reports whether every replica applies the commands, fields and rules of FormatVersion.
func (s *State) IsUpgraded() bool {
	return s.FormatVersion == FormatVersion
}

// Upgrade raises the state to FormatVersion. It is proposed once every replica supports that version.
// An open round keeps the rules with which it opened.
type Upgrade struct{}

func (*Upgrade) computeDecision(s *State, _ *Command) (decision, error) {
	if s.IsUpgraded() {
		return decision{}, nil
	}
	return newEffect(func(auditor) { s.upgradeFormat() }), nil
}

func (s *State) upgradeFormat() {
	s.FormatVersion = FormatVersion
	s.upgradeScreening()
	for _, run := range s.Runs {
		run.Settings.MinimumUpdates = max(1, run.Settings.MinimumUpdates)
	}
}

// NeedsUpgrade reports whether the command may be proposed only to an upgraded state. That holds for every command
// that is not listed here, because a replica of BaseFormatVersion would stop at it or drop some of its fields.
func (c *Command) NeedsUpgrade() bool {
	switch c.getOperation().(type) {
	case *Invite, *Enrol, *RotateKey, *ChangeMember, *ControlRun, *OpenRound, *Save, *Tick, *Publish, *AddCheckpoint,
		*Evaluate, *Screen, *LogRefusal, *LogStateLoss, *CountRefusals, *ArchiveAudit:
		return false
	default:
		return true
	}
}

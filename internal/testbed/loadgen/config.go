// Package loadgen runs simulated members against a cluster over the real protocol, measures the rounds, and records
// everything that the members send and receive in a history.Checker.
package loadgen

import (
	"cmp"
	"errors"
	"fmt"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/wan"
)

// Config describes a workload.
type Config struct {
	// MemberCount is the size of the roster. It includes HostileCount and AgentCount.
	MemberCount int
	// GeneratorCount, if above 1, is the number of processes that share the run, each with MemberCount members.
	GeneratorCount int
	// HostileCount members send invalid input continuously.
	HostileCount int
	// AgentCount members are agent processes, which the caller starts with Workload.AgentInvitations.
	AgentCount     int
	ParameterCount int
	Seed           uint64
	Links          LinkRange
	// Network, if set, carries the members' connections, with MemberRoundTrips and MemberLoss.
	Network          *wan.Network
	MemberRoundTrips RoundTripRange
	MemberLoss       LossRate

	// TrainingSeconds is the run's setting, and StepSeconds the time of a member's step. If both are 0, rounds run in
	// lockstep: all updates are generated, then all members upload at once and download the version, then the version
	// is checked. Otherwise each member runs on its own.
	TrainingSeconds, StepSeconds float64
	// IsBlocking turns the run's overlap off.
	IsBlocking bool
	// ScheduledPercent of the simulated members, those with the slowest links, train until their upload must start for
	// the round's target time. The others download, and then train for a fixed quarter to all of TrainingSeconds.
	ScheduledPercent int
	// DelayingCount members claim to be ready and to need the whole deadline, and leave most of their turns unused.
	DelayingCount int
	// OldClientCount members, those with the fastest links, use only the coordinators, upload uninvited and follow exact deltas.
	OldClientCount int
	// CohortCount members have periodic outages, from which they return together.
	CohortCount int
	// ShiftRoundCount, if positive, makes each third of the members and agents absent in turn, for that many rounds.
	ShiftRoundCount int
	DeadlineSeconds float64
	// Compression is how many times smaller than float32 an update is.
	Compression float64
	// MinimumUpdates replaces the run's default minimum_updates, unless it is 0.
	MinimumUpdates int
	// HasCoordinateMap gives the run an identity map, and so the default settings and the updates of a whitened run.
	HasCoordinateMap bool
	// MaximumOverrunSeconds, if positive, makes a round that stays open this long after its deadline a violation.
	MaximumOverrunSeconds float64
	// ProbeReplicas reads a view from every replica 20 times a second, so that the history shows a replica that answers
	// while it is cut off or behind. Members leave such a replica at its first error.
	ProbeReplicas bool

	// DialContext, if set, opens the members' connections.
	DialContext DialFunc
}

// ValidateFields names the first setting that is out of range.
func (c Config) ValidateFields() error {
	// The honest simulated members alone must be able to reach the quorum.
	spareCount := c.MemberCount - (c.MemberCount*protocol.GetDefaultRunSettings().QuorumPercent+99)/100
	for _, check := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"member count", c.MemberCount, 1, protocol.MaximumMemberCount},
		{"parameter count", c.ParameterCount, MinimumParameterCount, codec.MaximumParameterCount},
		{"agent count", c.AgentCount, 0, spareCount},
		{"hostile member count", c.HostileCount, 0, spareCount - c.AgentCount},
		{"delaying member count", c.DelayingCount, 0, spareCount - c.AgentCount - c.HostileCount},
		{"cohort member count", c.CohortCount, 0, spareCount - c.AgentCount - c.HostileCount - c.DelayingCount},
		{"old client count", c.OldClientCount, 0, c.getHonestCount() / 2},
		{"shift round count", c.ShiftRoundCount, 0, protocol.MaximumRoundCount},
		{"scheduled percent", c.ScheduledPercent, 0, 100},
	} {
		if check.value < check.minimum || check.value > check.maximum {
			return fmt.Errorf("%s is %d, expected %d to %d", check.name, check.value, check.minimum, check.maximum)
		}
	}
	if c.isLockstep() && c.DelayingCount+c.CohortCount+c.ShiftRoundCount > 0 {
		return errors.New("delaying members, cohorts and shifts run on their own, so they need training or step seconds above 0")
	}
	if !(c.StepSeconds >= 0 && c.StepSeconds <= c.DeadlineSeconds) {
		return fmt.Errorf("step seconds is %g, expected 0 to the deadline of %g", c.StepSeconds, c.DeadlineSeconds)
	}
	if c.Compression < 1 {
		return fmt.Errorf("compression is %g, expected at least 1", c.Compression)
	}
	return c.getRunSettings().ValidateFields()
}

func (c Config) isLockstep() bool { return c.TrainingSeconds == 0 && c.StepSeconds == 0 }

func (c Config) isShared() bool { return c.GeneratorCount > 1 }

func (c Config) getHonestCount() int { return c.MemberCount - c.AgentCount - c.HostileCount }

// getRunSettings returns the default settings, except for a round count that the workload never reaches.
func (c Config) getRunSettings() protocol.RunSettings {
	settings := protocol.GetDefaultRunSettings()
	settings.Rounds, settings.DurationSeconds, settings.DeadlineSeconds, settings.TrainingSeconds = 1_000_000, 0, c.DeadlineSeconds, c.TrainingSeconds
	settings.MinimumMembers = min(settings.MinimumMembers, c.MemberCount)
	settings.MinimumUpdates = min(c.MinimumUpdates, c.getHonestCount())
	if c.getHonestCount() < protocol.LeastDerivedRoster {
		settings.MinimumUpdates = min(cmp.Or(c.MinimumUpdates, settings.MinimumMembers), c.getHonestCount())
	}
	settings.Learning.Compression, settings.Overlap = c.Compression, !c.IsBlocking && !c.isLockstep()
	if c.Links.Minimum > 0 {
		settings.SlowestLinkMbit = c.Links.Minimum
	}
	if c.AgentCount > 0 {
		// The checker reads the agents' updates from the cluster, and may be a few versions behind.
		settings.PayloadRetention = settings.VersionRetention
	}
	return settings
}

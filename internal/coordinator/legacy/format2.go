package legacy

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
)

// Below PolicyFormatVersion a log entry holds only the plan of a round, and each replica derives the rest. This file,
// format1.go and format3.go replay such entries, and must not change.

// legacySuspensionLength is the number of versions for which screening suspends a member.
const legacySuspensionLength = 7

// legacyExpiry holds the inputs of expireLegacyReservations.
type legacyExpiry struct {
	// IsOverdue is true if Until passed before a quorum of updates had arrived.
	IsOverdue bool `json:"is_overdue,omitzero"`
	// IsStrict makes overdue reservations expire as soon as the quorum of updates has arrived.
	IsStrict bool `json:"is_strict,omitzero"`
	// Slack is added to the expiry in an extended round.
	Slack time.Duration `json:"slack,omitzero"`
	// ExtendedUntil is the expiry in an extended round, or 0 until its quorum of updates has arrived.
	ExtendedUntil time.Duration `json:"extended_until,omitzero"`
}

// getLegacyWeights returns the weights that a state below PolicyFormatVersion gives to members, which is not empty.
func (s *State) getLegacyWeights(run *Run, members []*Member) map[uint32]uint32 {
	roster, ratio := map[uint32]uint32{}, run.Settings.WeightCapRatio
	for _, member := range members {
		roster[member.ID] = min(member.ContractCount, run.Settings.WeightCap)
	}
	s.capLegacyWeights(run, roster, ratio)
	limitFormat3Weights(roster, run.Screening.State.NoiseSums)
	s.capLegacyWeights(run, roster, max(1, ratio))
	return roster
}

func (s *State) capLegacyWeights(run *Run, roster map[uint32]uint32, ratio float64) {
	if run.Settings.WeightCapRatio == 0 {
		return
	}
	smallest := slices.Min(slices.Collect(maps.Values(roster)))
	limit := max(ratio*float64(s.getLegacyReferenceWeight(run, roster)), float64(smallest)) // A single product is rounded alike on every machine.
	for member, weight := range roster {
		roster[member] = uint32(min(float64(weight), limit))
	}
}

func (s *State) getLegacyReferenceWeight(run *Run, roster map[uint32]uint32) uint32 {
	weights := slices.Sorted(maps.Values(roster))
	sufficientCount := run.getLegacyQuorumCount(len(weights))
	if s.HasFormat(StateMarkFormatVersion) {
		sufficientCount = min(sufficientCount, len(weights)/2+1)
	}
	return weights[min((len(weights)-1)/2, max(0, sufficientCount-run.Settings.MinimumUpdates))]
}

func (r *Run) getLegacyQuorumCount(rosterCount int) int {
	return max((rosterCount*r.Settings.QuorumPercent+99)/100, min(r.Settings.MinimumUpdates, rosterCount))
}

func (r *Run) getLegacyTransferTime(size int64) time.Duration {
	return protocol.ConvertSeconds(float64(size) / 125_000 / r.Settings.SlowestLinkMbit)
}

func (r *Run) getLegacyCycle(plan protocol.Plan) time.Duration {
	return protocol.ConvertSeconds(r.Settings.TrainingSeconds) + r.getLegacyTransferTime(r.Retained.Deltas[r.GetVersion()].Size+int64(plan.ByteLimit))
}

// listLegacyRoster returns nil if too few members remain.
func (s *State) listLegacyRoster(run *Run) (members []*Member) {
	suspendedCount := 0
	for _, member := range s.Members {
		switch {
		case run.Participants[member.ID].IsWithdrawn:
		case member.State == protocol.MemberActive:
			members = append(members, member)
		case member.State == protocol.MemberSuspended:
			suspendedCount++
		}
	}
	if (len(members) < run.Settings.MinimumMembers && run.GetVersion() == 0) || len(members)+suspendedCount < run.Settings.MinimumUpdates {
		return nil
	}
	return members
}

func (s *State) openLegacyRound(run *Run, plan protocol.Plan, elapsed time.Duration, awaitsTrainers bool) {
	members := s.listLegacyRoster(run)
	if members == nil {
		return
	}
	version, settings, roster := run.GetVersion(), run.Settings, s.getLegacyWeights(run, members)
	round := &Round{Roster: roster, Saved: map[uint32]SavedUpdate{}, Elapsed: elapsed, AwaitsTrainers: awaitsTrainers}
	round.Descriptor = protocol.Descriptor{
		Run: run.ID, Round: version + 1, BaseVersion: version, BaseManifest: run.Manifests[version],
		RosterCount: len(roster), QuorumCount: run.getLegacyQuorumCount(len(roster)), Plan: plan,
		DeadlineSeconds: settings.DeadlineSeconds, TrainingSeconds: settings.TrainingSeconds, LocalSteps: settings.LocalSteps,
		Overlap: settings.Overlap, Privacy: settings.Privacy.GetRequirement(),
	}
	if settings.MinimumUpdates > 1 {
		round.Descriptor.MinimumUpdates, round.Descriptor.MinimumEntries = settings.MinimumUpdates, max(1, min(plan.EntryLimit, plan.ByteLimit)/20)
	}
	if settings.MinimumUpdates > 1 && settings.WeightCapRatio > 0 {
		round.MinimumWeight = s.getLegacyReferenceWeight(run, roster) / 2
		if s.HasFormat(StateMarkFormatVersion) {
			round.MinimumWeight = s.getLegacyReferenceWeight(run, roster) * 3 / 4
		}
	}
	switch run.Round = round; s.FormatVersion {
	case BaseFormatVersion:
		round.Reservations = run.planAdvisoryOrder(roster, plan, elapsed)
	case ReservationFormatVersion:
		run.scheduleFormat2Round()
	default:
		run.scheduleFormat3Round()
	}
}

func (r *Run) scheduleFormat2Round() {
	round := r.Round
	duration := r.reserveLegacySlots(r.getLegacyCycle(round.Descriptor.Plan))
	for member := range round.Reservations.Awaited {
		if r.Participants[member].ExpiredCount%9 >= 6 {
			round.Reservations.Until = min(round.Elapsed+max(duration, time.Second), round.getLegacyLatestExpiry())
		}
	}
}

// reserveLegacySlots returns the duration of the reservations.
func (r *Run) reserveLegacySlots(cycle time.Duration) time.Duration {
	round := r.Round
	r.LastGain = round.Descriptor.Plan.Gain
	duration := min(cycle*110/100, round.getLegacyLatestExpiry()-round.Elapsed)
	round.Reservations = Reservations{
		Awaited: map[uint32]bool{}, Until: round.Elapsed + duration, IsEnforced: true,
		UploadTime: r.getLegacyTransferTime(int64(round.Descriptor.Plan.ByteLimit)),
	}
	if r.Settings.LocalSteps == 0 && !round.AwaitsTrainers {
		round.Target = round.Elapsed + duration*100/110
	}
	candidates := slices.DeleteFunc(slices.Sorted(maps.Keys(round.Roster)), func(member uint32) bool {
		participant := r.Participants[member]
		isBehind := participant.LastExpiredRound > 0 && 100*participant.SavedCount < r.Settings.QuorumPercent*participant.EligibleCount
		return participant.IsAbsent || (participant.LastSavedRound >= r.GetVersion() && !isBehind)
	})
	slices.SortStableFunc(candidates, func(first, second uint32) int {
		a, b := r.Participants[first], r.Participants[second]
		return cmp.Or(cmp.Compare(max(a.LastSavedRound, a.LastExpiredRound), max(b.LastSavedRound, b.LastExpiredRound)), cmp.Compare(a.LastSavedRound, b.LastSavedRound))
	})
	for _, member := range candidates[:min(len(candidates), round.Descriptor.QuorumCount)] {
		round.Reservations.Awaited[member] = true
	}
	return duration
}

func (r *Round) getLegacyLatestExpiry() time.Duration { return r.GetDeadline() * 90 / 100 }

func (r *Run) expireLegacyReservations() {
	round, reservations := r.Round, &r.Round.Reservations
	if round.CountReservedSlots() == 0 || round.Elapsed < reservations.Until {
		return
	}
	expiry, latest := reservations.Until, round.getLegacyLatestExpiry()
	switch {
	case !round.HasQuorumArrived():
		reservations.IsOverdue, expiry = true, latest
	case reservations.IsStrict || reservations.ExtendedUntil > 0:
	case reservations.IsOverdue:
		reservations.ExtendedUntil = min(2*round.Elapsed-reservations.Until+reservations.Slack, latest)
	case reservations.Slack > 0:
		reservations.ExtendedUntil = min(reservations.Until+reservations.Slack, latest)
	}
	if round.Elapsed >= cmp.Or(reservations.ExtendedUntil, expiry) {
		r.expireReservations()
	}
}

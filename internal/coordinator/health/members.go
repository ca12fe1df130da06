package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"sparsemerge/internal/format/protocol"
)

const (
	// contactTimeoutSeconds covers several of an agent's 30-second polls.
	contactTimeoutSeconds = 120
	listedNameCount       = 3
)

// AnnotateMembers returns a copy of members with the derived fields set for the time now.
func AnnotateMembers(members []protocol.MemberStatus, now time.Time) []protocol.MemberStatus {
	annotated := make([]protocol.MemberStatus, len(members))
	for index, member := range members {
		member.DisplayState, member.OutOfContact = string(member.State), isOutOfContact(member)
		switch {
		case member.State != protocol.MemberActive:
		case member.IsOutsideRun:
			member.DisplayState = "not in the run"
		case member.Away:
			member.DisplayState = "away"
		case member.Withdrawn:
			member.DisplayState = "withdrawn"
		}
		member.Note = strings.Join(listNotes(member, now), "; ")
		annotated[index] = member
	}
	return annotated
}

func isOutOfContact(member protocol.MemberStatus) bool {
	switch {
	case member.State != protocol.MemberActive || member.Withdrawn:
		return false
	case member.LastContactSeconds == nil: // The coordinators have restarted, or the member has not started its agent yet.
		return member.HasConnected || member.SavedCount > 0
	}
	return *member.LastContactSeconds > contactTimeoutSeconds
}

func isTooLate(member protocol.MemberStatus) bool {
	missesTurns := member.TimeoutCount >= protocol.LateMemberThreshold && !isRefusedInsteadOfLate(member)
	return member.State == protocol.MemberActive && !member.Withdrawn && (missesTurns || (member.RequiredLinkMbit > 0 && !isOutOfContact(member)))
}

// isRefusedInsteadOfLate reports whether refusals since the member's last saved update explain its timeouts.
func isRefusedInsteadOfLate(member protocol.MemberStatus) bool {
	var count uint64
	for code, refusals := range member.Refusals {
		if !code.IsRetryable() && refusals.LastRound > member.LastSavedRound {
			count += refusals.Count
		}
	}
	return count >= uint64(member.TimeoutCount)
}

func listNotes(member protocol.MemberStatus, now time.Time) (notes []string) {
	switch {
	case member.IsAwaitingInvitation():
		notes = append(notes, "needs a new invitation after the restore")
	case member.State == protocol.MemberInvited:
		notes = append(notes, "invitation "+describeExpiry(member.InvitationExpiry, now))
	case member.Away && member.State != protocol.MemberActive:
		notes = append(notes, `away: "`+member.WithdrawalReason+`"`)
	case member.Away && member.WithdrawalReason == protocol.ReasonOutsideWindows:
		notes = append(notes, `returns by itself: "`+member.WithdrawalReason+`"`)
	case member.Away:
		notes = append(notes, `returns once its trainer runs again: "`+member.WithdrawalReason+`"`)
	case member.Withdrawn:
		notes = append(notes, `withdrew from the run: "`+member.WithdrawalReason+`"`)
	case member.OutOfContact:
		notes = append(notes, "out of contact")
	case member.State == protocol.MemberActive && member.LastContactSeconds == nil:
		notes = append(notes, "joined, not connected yet")
	case member.RequiredLinkMbit > 0:
		notes = append(notes, fmt.Sprintf("reports a link that needs slowest_link_mbit = %g", member.RequiredLinkMbit))
	case member.IdleReason != "" && !member.IsOutsideRun:
		notes = append(notes, `not training: "`+member.IdleReason+`"`)
	case member.Weight > 0 && member.Readiness == protocol.ReadinessIdle:
		notes = append(notes, "not training")
	case isTooLate(member):
		notes = append(notes, fmt.Sprintf("too late in its last %d turns", member.TimeoutCount))
	}
	if member.EnrolsSuspended {
		notes = append(notes, "suspended once it joins")
	}
	if count := member.CountRefusals(); count > 0 {
		code := slices.MaxFunc(slices.Sorted(maps.Keys(member.Refusals)), func(left, right protocol.Code) int {
			return cmp.Compare(member.Refusals[left].Count, member.Refusals[right].Count)
		})
		notes = append(notes, fmt.Sprintf("updates refused, most often for %s", code))
	}
	if member.StateLossCount > 0 {
		notes = append(notes, fmt.Sprintf("reported a lost disk (%d)", member.StateLossCount))
	}
	if member.WeightLimited && member.State == protocol.MemberActive {
		notes = append(notes, "weight limited by screening until its updates agree with the others'")
	}
	if member.StateReason != "" {
		notes = append(notes, member.StateReason)
	}
	return notes
}

func (r *Report) checkMembers() {
	var expired, screened, suspended, late, misconfigured []string
	var requiredLinks []float64
	run, _ := r.GetSelectedRun()
	isPaused := run.State == protocol.RunPaused // Nobody then has a weight.
	for _, member := range r.Members {
		switch {
		case member.State == protocol.MemberInvited && member.InvitationExpiry.Before(r.Time):
			expired = append(expired, member.Name)
		case member.State == protocol.MemberSuspended:
			suspended = append(suspended, member.Name)
		case member.IdleReason == protocol.ReasonInvalidConfiguration && !member.IsOutsideRun:
			misconfigured = append(misconfigured, member.Name)
		case isTooLate(member):
			if late = append(late, member.Name); member.RequiredLinkMbit > 0 {
				requiredLinks = append(requiredLinks, member.RequiredLinkMbit)
			}
		}
		if member.WeightLimited && (member.Weight > 0 || (isPaused && member.State == protocol.MemberActive)) {
			screened = append(screened, member.Name)
		}
	}
	if len(late) > 0 {
		remedy := "lower slowest_link_mbit or raise training_seconds"
		if len(requiredLinks) > 0 {
			remedy = fmt.Sprintf("lower slowest_link_mbit to %g, the lowest value that they report, which lengthens every round,", slices.Min(requiredLinks))
		}
		r.addWarning("member_late", SeverityWarning, "no update of %s has arrived in time for %d or more rounds; "+
			"to include a slow member, %s with `sparsemerge run update`", formatNames(late), protocol.LateMemberThreshold, remedy)
	}
	if len(misconfigured) > 0 {
		r.addWarning("member_misconfigured", SeverityWarning, "member.toml or another policy file of %s is invalid, so nothing is trained or sent there; "+
			"`sparsemerge member status` on the member's machine names the error", formatNames(misconfigured))
	}
	if len(screened) > 0 {
		r.addWarning("member_screened", SeverityWarning, "screening has limited the weight of %s; `sparsemerge audit --member NAME` has the reason, "+
			"`sparsemerge member reinstate NAME` ends the limit, and `sparsemerge member suspend NAME` keeps a member out", formatNames(screened))
	}
	if len(suspended) > 0 {
		r.addWarning("member_suspended", SeverityWarning,
			"suspended until reinstated: %s; run `sparsemerge member reinstate NAME` or `sparsemerge member revoke NAME`", formatNames(suspended))
	}
	if len(expired) > 0 {
		r.addWarning("invitation_expired", SeverityWarning,
			"invitations have expired: %s; run `sparsemerge member invite NAME --reinvite`, or `sparsemerge member invite --unjoined` for all", formatNames(expired))
	}
}

// formatNames quotes the first listedNameCount names and counts the rest.
func formatNames(names []string) string {
	var quoted []string
	for _, name := range names[:min(len(names), listedNameCount)] {
		quoted = append(quoted, `"`+escapeBackticks(name)+`"`)
	}
	if len(names) > listedNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(quoted, ", "), len(names)-listedNameCount)
	}
	return strings.Join(quoted, ", ")
}

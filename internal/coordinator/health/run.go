package health

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"sparsemerge/internal/format/protocol"
)

// trainerStartSeconds is how long a round may lack trainers without a warning, if the previous round had its quorum.
const trainerStartSeconds = 15

// overdueSeconds is how long a round may outlast its deadline, or stay closed and unpublished, without a warning.
const overdueSeconds = 60

func (r *Report) checkOverdueRound(run protocol.RunStatus) {
	round := run.Round
	if round == nil {
		return
	}
	condition, limit := "unpublished %.0f s after it closed", float64(overdueSeconds)
	lateSeconds := round.ElapsedSeconds
	if round.Open {
		condition, lateSeconds = "open %.0f s after its deadline", lateSeconds-round.Descriptor.DeadlineSeconds
	} else if run.LastMerge != nil {
		limit += 2 * run.LastMerge.MergeSeconds
	}
	if lateSeconds > limit {
		r.addWarning("round_overdue", SeverityCritical, "round %d of run %s is still "+condition+"; if no other warning has the cause, the leader's log does",
			round.Descriptor.Round, formatNames([]string{run.Name}), lateSeconds)
	}
}

func (r *Report) checkRun() {
	for _, run := range r.ListRuns() {
		r.checkOverdueRound(run)
	}
	for _, other := range r.OtherRuns {
		if regression := other.LossRegression; regression != nil && other.State == protocol.RunPaused && regression.CausedPause {
			r.addWarning("other_run_paused", SeverityWarning, "run %s has paused itself; see `sparsemerge status --run %s`", formatNames([]string{other.Name}), other.ID)
		}
	}
	run, exists := r.GetSelectedRun()
	if !exists || run.IsArchived {
		return
	}
	if regression := run.LossRegression; regression != nil {
		remedy := fmt.Sprintf("`sparsemerge run continue` starts a new run from version %d", run.ResultVersion)
		if run.UnconfirmedVersion > 0 {
			remedy = fmt.Sprintf("`sparsemerge run continue` starts a new run from version %d if the members confirm it", run.UnconfirmedVersion)
		} else if run.ResultVersion == run.Version {
			remedy = fmt.Sprintf("compare with `sparsemerge export DIRECTORY --version %d`", regression.ReferenceVersion)
		}
		if regression.CausedPause && run.State == protocol.RunPaused {
			r.addWarning("loss_regression", SeverityCritical, "the run has paused itself: %s; %s. `sparsemerge run resume` trains on from the last version",
				regression.FormatCause(), remedy)
		} else {
			r.addWarning("loss_regression", SeverityWarning, "%s; %s", regression.FormatCause(), remedy)
		}
	}
	// A running trainer requests the result, which ends a pending one. Without any, it stays pending.
	isEvaluating := run.IsResultPending && slices.ContainsFunc(r.Members, func(member protocol.MemberStatus) bool {
		return member.State == protocol.MemberActive && member.Readiness != protocol.ReadinessIdle
	})
	if run.IsResultUndecided && !isEvaluating && run.State == protocol.RunFinished && len(run.Losses) > 0 {
		r.addWarning("result_undecided", SeverityWarning, "too few members have compared version %d with the start, so the run has no result yet; "+
			"ask the members to start their trainers again, suspend those that have left, or choose a version with `sparsemerge export DIRECTORY --version N`", run.Version)
	}
	// `run stop` publishes the open round even if it is empty.
	if last := run.LastPublication; last != nil && last.SavedCount == 0 && run.State != protocol.RunFinished && run.State != protocol.RunRestored {
		r.addWarning("empty_rounds", SeverityWarning, "round %d closed empty (%d of %d rounds have): fewer than minimum_updates (%d) counted. An update does not count if it is "+
			"nearly empty or its member's weight is limited; `sparsemerge member list` shows who is out of contact, refused or limited",
			run.Version, int(run.Version)-run.TrainedRoundCount, run.Version, getMinimumUpdates(run))
	}
	if message := DescribeMissingMembers(r.Status); message != "" {
		r.addWarning("run_waiting", SeverityWarning, "%s", message)
	} else {
		r.checkTrainers(run)
	}
}

func getMinimumUpdates(run protocol.RunStatus) int {
	if run.Round == nil {
		return run.Settings.GetLeastUpdateCount()
	}
	return max(1, run.Round.Descriptor.MinimumUpdates)
}

// checkTrainers warns if too few members have a running trainer for the open round to reach its quorum.
func (r *Report) checkTrainers(run protocol.RunStatus) {
	round := run.Round
	if round == nil || round.AwaitsTrainers {
		return
	}
	quorumCount, trainerCount := round.Descriptor.QuorumCount, 0
	if last := run.LastPublication; round.ElapsedSeconds < trainerStartSeconds && (last == nil || last.SavedCount >= quorumCount) {
		return
	}
	var idle []string
	for _, member := range r.Members {
		switch {
		case member.Weight == 0:
		case member.Readiness.IsReady() || member.IsPresent || member.LastSavedRound == round.Descriptor.Round:
			trainerCount++
		default:
			idle = append(idle, member.Name)
		}
	}
	if trainerCount >= quorumCount || len(idle) == 0 {
		return
	}
	severity, consequence := SeverityWarning, fmt.Sprintf("the quorum (%d), so each round lasts until its deadline", quorumCount)
	if trainerCount < getMinimumUpdates(run) {
		severity, consequence = SeverityCritical, fmt.Sprintf("minimum_updates (%d), so no round can be saved", getMinimumUpdates(run))
	}
	r.addWarning("too_few_trainers", severity, "%d of %d members are training, fewer than %s; ask %s to start or check `sparsemerge-train`",
		trainerCount, round.Descriptor.RosterCount, consequence, formatNames(idle))
}

// DescribeMissingMembers says how many more active members the selected run needs, and what to do. It returns "" if it needs none.
func DescribeMissingMembers(status protocol.Status) string {
	run, _ := status.GetSelectedRun()
	activeCount, awayCount, decliningCount := 0, 0, 0
	for _, member := range status.Members {
		switch {
		case member.State != protocol.MemberActive || member.IsOutsideRun || member.IsJoining:
		case !member.Withdrawn:
			activeCount++
		case member.Away:
			awayCount++
		case member.Declining:
			decliningCount++
		}
	}
	missingCount := run.Settings.CountMissingMembers(activeCount+awayCount+decliningCount, activeCount, awayCount, run.State == protocol.RunWaiting && run.Version == 0)
	if missingCount <= 0 || (run.State != protocol.RunWaiting && run.State != protocol.RunRunning) {
		return ""
	}
	message := fmt.Sprintf("the run waits for more active members (%d); see `sparsemerge member list`", missingCount)
	if slices.ContainsFunc(status.Members, protocol.MemberStatus.IsAwaitingInvitation) {
		return message + ". The restore has invalidated the members' keys; invite them again with `sparsemerge member invite --unjoined`"
	}
	if activeCount > 0 && decliningCount > 0 && run.Settings.CountMissingMembers(activeCount+awayCount, activeCount, awayCount, run.Version == 0) <= 0 {
		return message + fmt.Sprintf(". The %d members that decline it raise its derived minimum_updates; suspend them, or create a run of the others with --members", decliningCount)
	}
	if awayCount > 0 {
		return message + ". It continues once members that are away return"
	}
	if activeCount == 0 && decliningCount > 0 {
		return "every active member declines the run or has withdrawn; change its settings with `sparsemerge run update`, " +
			"or have the members accept them in their policy; `sparsemerge member list` has their reasons"
	}
	if activeCount == 0 && slices.ContainsFunc(status.Members, func(member protocol.MemberStatus) bool { return member.Withdrawn }) {
		return "every active member has withdrawn; end the run with `sparsemerge run stop`, or invite other members; `sparsemerge member list` has their reasons"
	}
	// The cluster refuses to lower minimum_updates once members have relied on it.
	if count := max(1, activeCount); run.TrainedRoundCount == 0 && (count < run.Settings.MinimumUpdates || (run.Settings.MinimumUpdates == 0 && count < protocol.LeastDerivedRoster)) {
		minimum := min(count, cmp.Or(run.Settings.MinimumUpdates, protocol.LeastDerivedMinimum-1))
		message += fmt.Sprintf(". To train with only %d, run `sparsemerge run update --set minimum_members=%[1]d --set minimum_updates=%d`; %s. "+
			"A member that has started its trainer must accept that in its policy",
			count, minimum, DescribeDisclosure(minimum))
	}
	return message
}

var runCommandPattern = regexp.MustCompile("(`sparsemerge (?:run (?:continue|resume|stop|update)|export|member list)[^`]*)`")

// SelectRunInCommands adds --run to the commands in message that would otherwise act on the production run in place of experiment.
func SelectRunInCommands(message, experiment string) string {
	if experiment == "" {
		return message
	}
	return runCommandPattern.ReplaceAllString(message, "${1} --run "+experiment+"`")
}

// DescribeDisclosure says what a version reveals to the members if it may be the sum of only minimumUpdates updates.
func DescribeDisclosure(minimumUpdates int) string {
	switch {
	case minimumUpdates <= 1:
		return "a version can then reveal one member's update to every other member"
	case minimumUpdates == 2:
		return "a version can then reveal each of two members' updates to the other"
	case minimumUpdates < protocol.LeastDerivedMinimum:
		return "a member can then read most entries of two others' updates from a version, though not whose they are"
	}
	return fmt.Sprintf("a version then reveals a member's update only if %d others collude", minimumUpdates-1)
}

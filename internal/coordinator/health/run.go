package health

import (
	"fmt"
	"slices"

	"sparsemerge/internal/format/protocol"
)

func (r *Report) checkRun() {
	if len(r.Runs) == 0 {
		return
	}
	run := r.Runs[len(r.Runs)-1]
	if regression := run.LossRegression; regression != nil {
		flag := "--best"
		if run.Settings.Privacy.IsRequired() {
			flag = fmt.Sprintf("--version %d", regression.ReferenceVersion)
		}
		if regression.CausedPause && run.State == protocol.RunPaused {
			r.addWarning("loss_regression", SeverityCritical, "the run has paused itself: %s; keep the best version with `sparsemerge export DIRECTORY %s`, "+
				"or remove the cause and run `sparsemerge run resume`", DescribeRegression(*regression), flag)
		} else {
			r.addWarning("loss_regression", SeverityWarning, "%s; `sparsemerge export DIRECTORY %s` writes the best version", DescribeRegression(*regression), flag)
		}
	}
	// `run stop` publishes the open round even if it is empty.
	if last := run.LastPublication; last != nil && last.SavedCount == 0 && run.State != protocol.RunFinished && run.State != protocol.RunRestored {
		r.addWarning("empty_rounds", SeverityWarning, "round %d closed empty (%d of %d rounds have): fewer than minimum_updates (%d) arrived before the deadline; "+
			"`sparsemerge member list` shows who is out of contact or refused",
			run.Version, int(run.Version)-run.TrainedRoundCount, run.Version, max(1, run.Settings.MinimumUpdates))
	}
	if message := DescribeMissingMembers(r.Status); message != "" {
		r.addWarning("run_waiting", SeverityWarning, "%s", message)
	}
}

// DescribeRegression returns one clause that states regression.
func DescribeRegression(regression protocol.LossRegression) string {
	return fmt.Sprintf("the members' median loss has regressed by %.3g from version %d to version %d",
		regression.Increase, regression.ReferenceVersion, regression.Version)
}

// DescribeMissingMembers says how many more active members the newest run needs, and what to do. It returns "" if it needs none.
func DescribeMissingMembers(status protocol.Status) string {
	if len(status.Runs) == 0 {
		return ""
	}
	run := status.Runs[len(status.Runs)-1]
	requiredCount, activeCount := max(1, run.Settings.MinimumUpdates), 0
	if run.State == protocol.RunWaiting && run.Version == 0 {
		requiredCount = max(requiredCount, run.Settings.MinimumMembers)
	}
	for _, member := range status.Members {
		if member.State == protocol.MemberActive && !member.Withdrawn {
			activeCount++
		}
	}
	if activeCount >= requiredCount || (run.State != protocol.RunWaiting && run.State != protocol.RunRunning) {
		return ""
	}
	message := fmt.Sprintf("the run waits for more active members (%d); see `sparsemerge member list`", requiredCount-activeCount)
	if activeCount == 0 && slices.ContainsFunc(status.Members, func(member protocol.MemberStatus) bool { return member.Withdrawn }) {
		return "every active member has withdrawn; end the run with `sparsemerge run stop`, or invite other members"
	}
	// The cluster refuses to lower minimum_updates once members have relied on it.
	if count := max(1, activeCount); count < run.Settings.MinimumUpdates && run.TrainedRoundCount == 0 {
		message += fmt.Sprintf(". To train with only %d, run `sparsemerge run update --set minimum_members=%[1]d --set minimum_updates=%[1]d`; %s",
			count, DescribeDisclosure(count))
	}
	return message
}

// DescribeDisclosure says what a version reveals to the members if it may be the sum of only minimumUpdates updates.
func DescribeDisclosure(minimumUpdates int) string {
	switch {
	case minimumUpdates <= 1:
		return "a version can then reveal one member's update to every other member"
	case minimumUpdates == 2:
		return "a version can then reveal each of two members' updates to the other"
	}
	return fmt.Sprintf("a version then reveals a member's update only if %d others collude", minimumUpdates-1)
}

package loadgen

import (
	"context"
	"fmt"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const (
	generatorPollPeriod = 250 * time.Millisecond
	// generatorStartTimeout is how long a generator waits for the others.
	generatorStartTimeout = 5 * time.Minute
)

// waitForGenerators returns once every generator has enrolled its members. The one with the first member creates the
// run and gets a zero ID; the others get the ID of that run.
func (w *Workload) waitForGenerators(ctx context.Context) (protocol.RunID, error) {
	ctx, cancel := context.WithTimeout(ctx, generatorStartTimeout)
	defer cancel()
	for expectedCount := w.config.GeneratorCount * w.config.MemberCount; ; wait.SleepForDuration(ctx, generatorPollPeriod) {
		status, err := w.operator.Client.GetStatus(ctx)
		if err != nil {
			return protocol.RunID{}, fmt.Errorf("wait for all %d generators: %w", w.config.GeneratorCount, err)
		}
		members := slices.DeleteFunc(status.Members, func(member protocol.MemberStatus) bool {
			return member.State == protocol.MemberRevoked || member.State == protocol.MemberInvited
		})
		switch runs := listActiveRuns(status); {
		case len(members) > expectedCount:
			return protocol.RunID{}, fmt.Errorf("the cluster has %d members, expected %d; a benchmark without --generators revokes those of an interrupted one", len(members), expectedCount)
		case len(members) < expectedCount:
		case w.isOwnMember(members[0]):
			return protocol.RunID{}, nil
		case len(runs) > 0:
			return runs[0].ID, nil
		}
	}
}

func (w *Workload) isOwnMember(member protocol.MemberStatus) bool {
	_, found := w.contractCounts[member.Name]
	return found
}

func listActiveRuns(status protocol.Status) []protocol.RunStatus {
	return slices.DeleteFunc(status.ListRuns(), func(run protocol.RunStatus) bool {
		return run.State == protocol.RunFinished || run.State == protocol.RunRestored
	})
}

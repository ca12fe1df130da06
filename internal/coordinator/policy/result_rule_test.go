package policy_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// ruleMember is the test's own record of a member. It never forgets a score, except with its sample.
type ruleMember struct {
	id                     uint32
	isHostile, isSuspended bool
	baseLoss               float64
	// exactScores is indexed by ruleHistory.weights.
	exactScores map[int][]protocol.Evaluation
}

// ruleWeights are what every honest member measures, relative to its base loss.
type ruleWeights struct {
	change, previewChange, degradation float64
}

// ruleHistory applies random events to a run, and checks each delivered version against the scores that were sent.
type ruleHistory struct {
	*evaluatedRun
	seed    uint64
	random  *rand.Rand
	members []*ruleMember
	// weights has the index in allWeights of each version.
	weights    []int
	allWeights []ruleWeights
	// delayed are commands that a former leader has planned.
	delayed []*round.RecordSelection
	// confirmed has the weights that most voters had, when a selection was planned, found no worse than the start.
	confirmed map[int]bool
}

func (h *ruleHistory) isNoWorse(score, start protocol.Evaluation) bool {
	return score.Loss <= start.Loss && score.Degradation <= max(1, start.Degradation)
}

func (h *ruleHistory) isConfirmed(weights int) bool {
	voterCount, acceptedCount := 0, 0
	for _, member := range h.members {
		if member.isSuspended {
			continue
		}
		voterCount++
		if slices.ContainsFunc(member.exactScores[weights], func(score protocol.Evaluation) bool {
			return slices.ContainsFunc(member.exactScores[0], func(start protocol.Evaluation) bool { return h.isNoWorse(score, start) })
		}) {
			acceptedCount++
		}
	}
	return weights == 0 || 2*acceptedCount > voterCount
}

func (h *ruleHistory) sendScore(member *ruleMember, version uint32, isPreview bool) {
	truth := h.allWeights[h.weights[version]]
	score := protocol.Evaluation{Version: version, BaseLoss: member.baseLoss, IsPreview: isPreview && version > 0}
	switch {
	case member.isHostile:
		score.Loss, score.Degradation = member.baseLoss+h.random.NormFloat64(), 1.2*h.random.Float64()
	case score.IsPreview:
		score.Loss = member.baseLoss + truth.previewChange
	default:
		score.Loss, score.Degradation = member.baseLoss+truth.change, truth.degradation
	}
	if h.state.ApplyCommand(&round.Command{Evaluate: &round.Evaluate{Member: member.id, Evaluation: score}}); !score.IsPreview && !member.isSuspended {
		member.exactScores[h.weights[version]] = append(member.exactScores[h.weights[version]], score)
	}
}

// castVote follows the protocol on a finished run, and asks for the candidates once.
func (h *ruleHistory) castVote(member *ruleMember) {
	h.sendScore(member, h.run.GetVersion(), false)
	for range 4 {
		if policy.IsNominationClosing(h.run) || h.random.IntN(2) == 0 {
			h.applySelection(h.planSelection())
		}
		if version, isMissing := h.run.FindCandidate(member.id); isMissing {
			h.sendScore(member, version, false)
		}
	}
}

// planSelection also records the weights that the leader may confirm now.
func (h *ruleHistory) planSelection() *round.RecordSelection {
	for weights := range h.allWeights {
		h.confirmed[weights] = h.confirmed[weights] || h.isConfirmed(weights)
	}
	return policy.PlanSelection(h.run)
}

func (h *ruleHistory) applySelection(command *round.RecordSelection) {
	nominee, wasClosed := h.weights[h.run.Evaluation.GetSelection().BestVersion], h.run.Evaluation.FinalVote.IsNominationClosed && !h.run.HasResult()
	confirmed := h.weights[h.run.Evaluation.GetSelection().ConfirmedVersion]
	h.state.ApplyCommand(&round.Command{RecordSelection: command})
	result := h.run.GetResult()
	if wasClosed && h.run.HasResult() && h.isAcceptable(nominee) {
		require.LessOrEqual(h.t, h.allWeights[h.weights[result.Version]].change, h.allWeights[nominee].change, "seed %d", h.seed)
	}
	if wasClosed && h.run.HasResult() && h.isAcceptable(confirmed) {
		require.LessOrEqual(h.t, h.allWeights[h.weights[result.Version]].change, h.allWeights[confirmed].change, "seed %d", h.seed)
	}
	require.True(h.t, h.confirmed[h.weights[result.Version]], "seed %d: result %+v", h.seed, result)
	_, err := h.run.PlanDownload(result.Version, nil)
	require.NoError(h.t, err, "seed %d", h.seed)
}

func (h *ruleHistory) publishRandomVersion() {
	isEmpty := h.random.IntN(6) == 0
	if h.publishVersion(isEmpty); h.run.LastPublication.SavedCount == 0 {
		h.weights = append(h.weights, h.weights[len(h.weights)-1])
		return
	}
	// Changes are multiples of 1/8, so no difference is within the tolerance.
	weights := ruleWeights{change: float64(h.random.IntN(10)-7) / 8, degradation: []float64{0, 0, 0, 1.5}[h.random.IntN(4)]}
	weights.previewChange = weights.change + float64(h.random.IntN(3)-1)/8
	h.weights, h.allWeights = append(h.weights, len(h.allWeights)), append(h.allWeights, weights)
}

// hasHonestMajority reports whether most voters would be honest without excluded, which may be nil.
func (h *ruleHistory) hasHonestMajority(excluded *ruleMember) bool {
	margin := 0
	for _, member := range h.members {
		if !member.isSuspended && member != excluded {
			margin += map[bool]int{true: -1, false: 1}[member.isHostile]
		}
	}
	return margin > 0
}

func (h *ruleHistory) toggleSuspension(member *ruleMember) {
	member.isSuspended = !member.isSuspended
	if !h.hasHonestMajority(nil) {
		member.isSuspended = !member.isSuspended
		return
	}
	action := map[bool]protocol.MemberAction{true: protocol.ActionSuspend, false: protocol.ActionReinstate}[member.isSuspended]
	h.state.ApplyCommand(&round.Command{ChangeMember: &round.ChangeMember{Name: fmt.Sprint(member.id), Action: action}})
	clear(member.exactScores)
}

func (h *ruleHistory) applyRandomEvent() {
	member, lastVersion := h.members[h.random.IntN(len(h.members))], h.run.GetVersion()
	isFinished := h.run.Ending == protocol.RunFinished
	switch event := h.random.IntN(40); {
	case event < 6 && !isFinished:
		h.publishRandomVersion()
	case event < 6:
		h.castVote(member)
	case event < 14:
		version, isPreview := lastVersion-min(lastVersion, h.random.Uint32N(2)), h.random.IntN(4) > 0
		for _, reporter := range h.members {
			if h.random.IntN(5) > 0 {
				h.sendScore(reporter, version, isPreview)
			}
		}
	case event < 18:
		h.sendScore(member, h.random.Uint32N(lastVersion+1), h.random.IntN(2) == 0)
	case event < 22:
		for _, reporter := range h.members {
			if version, isMissing := h.run.FindCandidate(reporter.id); isMissing && h.random.IntN(2) == 0 {
				h.sendScore(reporter, version, false)
			}
		}
	case event < 31:
		h.applySelection(h.planSelection())
	case event == 31:
		member.baseLoss, member.exactScores = member.baseLoss+1, map[int][]protocol.Evaluation{}
		h.sendScore(member, lastVersion, true)
	case event == 32:
		h.toggleSuspension(member)
	case event == 33:
		h.markAbsent(member.id)
	case event == 34:
		h.state.ApplyCommand(&round.Command{Withdraw: &round.Withdraw{Member: member.id, IsDecline: true, IsAway: true, IsRejoin: h.random.IntN(2) == 0}})
	case event == 35:
		h.delayed = append(h.delayed, h.planSelection())
	case event == 36 && len(h.delayed) > 0:
		h.applySelection(h.delayed[h.random.IntN(len(h.delayed))])
	case event == 37 && h.random.IntN(4) == 0:
		state, err := round.ParseState(h.encodeSnapshot())
		require.NoError(h.t, err)
		h.state, h.run = state, state.GetCurrentRun("")
	case event == 38:
		command := h.planSelection()
		command.IsUndecided = !command.IsDecided
		h.applySelection(command)
	case event == 39 && isFinished:
		update := protocol.RunUpdate{Previous: h.run.Settings, Settings: h.run.Settings}
		update.Settings.Rounds += 1 + h.random.IntN(20)
		require.Nil(h.t, h.state.ApplyCommand(&round.Command{UpdateRun: &round.UpdateRun{Update: update}}).Refusal)
	}
}

func startRuleHistory(t *testing.T, seed uint64) *ruleHistory {
	random := rand.New(rand.NewPCG(seed, 2))
	memberCount := 1 + random.Uint32N(9)
	h := &ruleHistory{
		evaluatedRun: newEvaluatedRun(t, memberCount), seed: seed, random: random,
		weights: []int{0}, allWeights: []ruleWeights{{}}, confirmed: map[int]bool{0: true},
	}
	h.run.Settings.Rounds = 1 + random.IntN(20)
	hostileCount := random.Uint32N((memberCount + 1) / 2)
	for id := uint32(1); id <= memberCount; id++ {
		member := &ruleMember{id: id, isHostile: id <= hostileCount, baseLoss: 3, exactScores: map[int][]protocol.Evaluation{}}
		if h.members = append(h.members, member); random.IntN(5) > 0 {
			h.sendScore(member, 0, false)
		}
	}
	return h
}

func (h *ruleHistory) isAcceptable(weights int) bool {
	return h.allWeights[weights].change <= 0 && h.allWeights[weights].degradation <= 1
}

// selectExpectedWeights returns those of bestVersion if honest members accept them, unless the last weights are as good.
func (h *ruleHistory) selectExpectedWeights(bestVersion uint32) int {
	best, last := h.weights[bestVersion], h.weights[h.run.GetVersion()]
	if !h.isAcceptable(best) {
		best = 0
	}
	if h.isAcceptable(last) && h.allWeights[last].change <= h.allWeights[best].change {
		return last
	}
	return best
}

// SPARSEMERGE_HISTORY_COUNT replaces the number of histories.
func TestOnlyConfirmedVersionsAreDeliveredAndAnHonestMajorityDecides(t *testing.T) {
	t.Parallel()
	historyCount, err := strconv.ParseUint(cmp.Or(os.Getenv("SPARSEMERGE_HISTORY_COUNT"), "3000"), 10, 64)
	require.NoError(t, err)
	outcomes := map[string]uint64{}
	for seed := range historyCount {
		h := startRuleHistory(t, seed)
		for range h.random.IntN(300) {
			h.applyRandomEvent()
		}
		h.state.ApplyCommand(&round.Command{ControlRun: &round.ControlRun{Action: protocol.ActionStop}})
		hadResult := h.run.HasResult()
		for _, index := range h.random.Perm(len(h.members)) {
			if member := h.members[index]; !member.isHostile || h.random.IntN(2) == 0 {
				h.castVote(member)
			}
			if h.random.IntN(2) == 0 {
				h.applySelection(h.planSelection())
			}
		}
		h.applySelection(h.planSelection())
		require.True(t, h.run.HasResult(), "seed %d", seed)
		version, selection := h.run.GetResult().Version, h.run.Evaluation.GetSelection()
		require.Equal(t, h.selectExpectedWeights(selection.BestVersion), h.weights[version], "seed %d", seed)
		require.True(t, hadResult || h.isConfirmed(h.weights[version]), "seed %d", seed)
		outcomes[fmt.Sprint(version == 0, version == h.run.GetVersion(), selection.RefutedVersion > 0)]++
	}
	for _, outcome := range []string{"true false true", "true false false", "false true true", "false true false", "false false true", "false false false"} {
		require.Greater(t, outcomes[outcome], historyCount/1000, "is the start, is the last, follows a refutation: %s", outcome)
	}
}

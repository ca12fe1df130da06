package policy_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// The oracle in this file is derived from the rule's specification, and shares no code with package comparison:
//
//	A version other than the start is delivered only if most of a fixed electorate has reported exact scores, on one
//	sample, that show it no worse than the start; previews only nominate, and a missing score is never a yes.

const (
	defaultOracleHistoryCount = 1500
	oracleShardCount          = 4
	// maximumHonestSampleCount is below the number of samples that a run stores for one member.
	maximumHonestSampleCount = 4
)

// oracleScore is an exact score that a member has sent, whether or not the run has stored it.
type oracleScore struct {
	weightsIndex   int
	baseLoss, loss float64
	isDamaged      bool
}

type oracleMember struct {
	id                                  uint32
	isHostile, isInElectorate           bool
	isSuspended, isWithdrawn, isJoining bool
	sampleCount                         int
	scores                              []oracleScore
}

// oracleWeights describes the weights that consecutive versions share if only empty rounds separate them.
type oracleWeights struct {
	// lossOffsets has each member's loss minus its base loss, indexed by member ID modulo the length.
	lossOffsets []float64
	isDamaged   bool
	// isConfirmed is true if most voters had accepted the weights when any selection was planned.
	isConfirmed bool
}

type oracleHistory struct {
	*evaluatedRun
	seed    uint64
	random  *rand.Rand
	members []*oracleMember
	weights []*oracleWeights
	// weightsIndexes maps a version to its index in weights. Index 0 is the start.
	weightsIndexes []int
	// isUnanimous is true if all honest members measure the same differences between versions.
	isUnanimous, hadHostileHalf bool
	delayedCommands             []*round.RecordSelection
	decidedResult               *protocol.RunResult
	events                      []string
}

func (h *oracleHistory) logEvent(format string, arguments ...any) {
	h.events = append(h.events, fmt.Sprintf(format, arguments...))
}

func (h *oracleHistory) requireCondition(isSatisfied bool, message string) {
	if !isSatisfied {
		h.t.Fatalf("seed %d: %s\nresult %+v, selection %+v, weights indexes %v\n%s", h.seed, message,
			h.run.GetResult(), h.run.Evaluation.Selection, h.weightsIndexes, strings.Join(h.events, "\n"))
	}
}

func (h *oracleHistory) drawBoolean(probability float64) bool {
	return h.random.Float64() < probability
}

func (m *oracleMember) isVoter() bool { return m.isInElectorate && !m.isSuspended }

// hasAccepted reports whether two of the member's exact scores on one sample show the weights no worse than the start.
func (m *oracleMember) hasAccepted(weightsIndex int) bool {
	return slices.ContainsFunc(m.scores, func(score oracleScore) bool {
		return score.weightsIndex == weightsIndex && slices.ContainsFunc(m.scores, func(start oracleScore) bool {
			isMoreDamaged := score.isDamaged && !start.isDamaged
			return start.weightsIndex == 0 && start.baseLoss == score.baseLoss && score.loss <= start.loss && !isMoreDamaged
		})
	})
}

func (h *oracleHistory) hasMajority(isCounted func(*oracleMember) bool) bool {
	margin := 0
	for _, member := range h.members {
		if member.isVoter() && isCounted(member) {
			margin++
		} else if member.isVoter() {
			margin--
		}
	}
	return margin > 0
}

func (h *oracleHistory) hasHonestMajority() bool {
	return h.hasMajority(func(member *oracleMember) bool { return !member.isHostile })
}

// checkSafety compares the run's result with the oracle. It is called after every command.
func (h *oracleHistory) checkSafety() {
	h.hadHostileHalf = h.hadHostileHalf || !h.hasHonestMajority()
	result := h.run.GetResult()
	isDelivered := h.run.HasResult()
	h.requireCondition(!isDelivered || !result.IsUndecided, "an undecided result is delivered")
	if isDelivered || result.IsUndecided { // `run continue` may start from the version of an undecided result.
		index := h.weightsIndexes[result.Version]
		h.requireCondition(index == 0 || h.weights[index].isConfirmed, "no majority has accepted the result on exact scores")
		_, err := h.run.PlanDownload(result.Version, nil)
		h.requireCondition(err == nil, "the result cannot be downloaded")
	}
	if h.decidedResult != nil {
		h.requireCondition(isDelivered && result.Version == h.decidedResult.Version, "a decided result has changed")
	} else if isDelivered && h.run.Evaluation.Result != nil {
		h.decidedResult = &result
	}
}

func (h *oracleHistory) applyCommand(command *round.Command) (isAccepted bool) {
	isAccepted = h.state.ApplyCommand(command).Refusal == nil
	h.checkSafety()
	return isAccepted
}

func (h *oracleHistory) planSelection() *round.RecordSelection {
	for index, weights := range h.weights {
		weights.isConfirmed = weights.isConfirmed || h.hasMajority(func(member *oracleMember) bool { return member.hasAccepted(index) })
	}
	return policy.PlanSelection(h.run)
}

func (h *oracleHistory) applySelection(command *round.RecordSelection) {
	h.logEvent("apply %+v with selection %+v", *command, command.Selection)
	h.applyCommand(&round.Command{RecordSelection: command})
}

func (h *oracleHistory) drawLossOffset() float64 {
	offsets := []float64{-1, -0.75, -0.5, -0.25 - 1.0/1024, -0.25, -0.25 + 1.0/1024, 0, 0.5}
	return offsets[h.random.IntN(len(offsets))]
}

func (h *oracleHistory) addWeights() {
	weights := &oracleWeights{lossOffsets: []float64{h.drawLossOffset()}, isDamaged: h.drawBoolean(0.05)}
	if h.drawBoolean(0.4) {
		weights.lossOffsets[0] = -1 - float64(len(h.weights))/32 // It is lower than every earlier loss.
	}
	for !h.isUnanimous && len(weights.lossOffsets) < 4 {
		weights.lossOffsets = append(weights.lossOffsets, h.drawLossOffset())
	}
	h.weights = append(h.weights, weights)
}

// reportScore sends a member's score of version. A preview may differ arbitrarily from the exact score.
func (h *oracleHistory) reportScore(member *oracleMember, version uint32, isPreview bool) {
	isPreview = isPreview && version > 0 // The start has no preview.
	index := h.weightsIndexes[version]
	weights := h.weights[index]
	offset, isDamaged := weights.lossOffsets[int(member.id)%len(weights.lossOffsets)], weights.isDamaged
	if member.isHostile || isPreview && h.drawBoolean(0.4) {
		offset, isDamaged = 2*h.drawLossOffset(), h.drawBoolean(0.1)
	}
	baseLoss := 3 + float64(member.sampleCount)/4
	evaluation := protocol.Evaluation{Version: version, Loss: baseLoss + offset, BaseLoss: baseLoss, IsPreview: isPreview}
	if isDamaged {
		evaluation.Degradation = 2 * protocol.DegradationLimit
	}
	if !isPreview && !member.isSuspended {
		member.scores = append(member.scores, oracleScore{index, baseLoss, evaluation.Loss, isDamaged})
	}
	h.logEvent("member %d (hostile: %t) reports %+v", member.id, member.isHostile, evaluation)
	h.applyCommand(&round.Command{Evaluate: &round.Evaluate{Member: member.id, Evaluation: evaluation}})
}

// reportCandidate answers one request for a candidate, and returns false if the member has none.
func (h *oracleHistory) reportCandidate(member *oracleMember) bool {
	if policy.IsNominationClosing(h.run) {
		h.applySelection(h.planSelection())
	}
	version, isMissing := h.run.FindCandidate(member.id)
	if isMissing {
		_, err := h.run.PlanDownload(version, nil)
		h.requireCondition(err == nil, fmt.Sprintf("candidate %d cannot be downloaded", version))
		h.reportScore(member, version, false)
	}
	return isMissing
}

func (h *oracleHistory) publishRound(isEmpty bool) {
	if h.run.Paused {
		h.applyCommand(&round.Command{ControlRun: &round.ControlRun{Action: protocol.ActionResume}})
	}
	h.publishVersion(isEmpty)
	version := uint32(len(h.weightsIndexes))
	h.requireCondition(h.run.GetVersion() == version, "the publication was refused")
	isTrained := slices.ContainsFunc(h.members, func(member *oracleMember) bool {
		return h.run.Participants[member.id].LastSavedRound == version
	})
	if isTrained {
		h.addWeights()
	}
	h.weightsIndexes = append(h.weightsIndexes, len(h.weights)-1)
	for _, member := range h.members {
		member.isInElectorate = (member.isInElectorate || member.isJoining) && (!member.isWithdrawn || !isTrained)
		member.isJoining = false
	}
	h.logEvent("publish version %d (trained: %t, ended: %t)", version, isTrained, h.run.HasEnded())
	h.checkSafety()
}

// enrolMember adds an honest member. It joins the electorate with the next publication.
func (h *oracleHistory) enrolMember() {
	id := uint32(len(h.members) + 1)
	key := digest.ComputeSHA256(fmt.Append(nil, id))
	h.logEvent("enrol member %d", id)
	h.applyCommand(&round.Command{Invite: &round.Invite{Invitations: []protocol.InvitationRequest{{Name: fmt.Sprint(id), ContractCount: 1, TokenDigest: key}}}})
	h.applyCommand(&round.Command{Enrol: &round.Enrol{TokenDigest: key, PublicKey: key[:]}})
	h.members = append(h.members, &oracleMember{id: id, isJoining: true})
	h.applyCommand(&round.Command{RecordContacts: &round.RecordContacts{Present: []uint32{id}}})
	if !h.run.HasEnded() {
		h.publishRound(false)
	}
}

func (h *oracleHistory) toggleSuspension(member *oracleMember) {
	action := protocol.ActionSuspend
	if member.isSuspended {
		action = protocol.ActionReinstate
	}
	member.isSuspended, member.scores = !member.isSuspended, nil
	h.logEvent("%s member %d", action, member.id)
	h.applyCommand(&round.Command{ChangeMember: &round.ChangeMember{Name: fmt.Sprint(member.id), Action: action}})
}

// changePresence records an absence or a return, neither of which changes the electorate.
func (h *oracleHistory) changePresence(member *oracleMember) {
	commands := []*round.Command{
		{RecordContacts: &round.RecordContacts{Absent: []uint32{member.id}}},
		{RecordContacts: &round.RecordContacts{Present: []uint32{member.id}}},
		{Withdraw: &round.Withdraw{Member: member.id, IsDecline: true, IsAway: h.drawBoolean(0.5)}},
		{Withdraw: &round.Withdraw{Member: member.id, IsRejoin: true}},
	}
	index := h.random.IntN(len(commands))
	h.logEvent("member %d: %s", member.id, []string{"absent", "present", "declines", "rejoins"}[index])
	h.applyCommand(commands[index])
}

// extendRun adds rounds, and publishes one at once if members have enrolled after the run's end.
func (h *oracleHistory) extendRun() {
	update := protocol.RunUpdate{Previous: h.run.Settings, Settings: h.run.Settings}
	update.Settings.Rounds += 1 + h.random.IntN(4)
	h.logEvent("extend to %d rounds", update.Settings.Rounds)
	h.state.ApplyCommand(&round.Command{UpdateRun: &round.UpdateRun{Update: update}})
	if h.run.HasEnded() {
		return
	}
	h.decidedResult = nil
	var newcomers []uint32
	for _, member := range h.members {
		if member.isJoining {
			newcomers = append(newcomers, member.id)
		}
	}
	if len(newcomers) > 0 {
		h.applyCommand(&round.Command{RecordContacts: &round.RecordContacts{Present: newcomers}})
		h.publishRound(false)
	}
}

func (h *oracleHistory) restoreSnapshot() {
	state, err := round.ParseState(h.encodeSnapshot())
	require.NoError(h.t, err)
	h.state, h.run = state, state.GetCurrentRun("")
	h.logEvent("restore a snapshot")
}

func (h *oracleHistory) applyRandomMemberEvent(member *oracleMember) {
	version := h.run.GetVersion()
	switch draw := h.random.IntN(100); {
	case draw < 20:
		h.reportScore(member, version, h.drawBoolean(0.6))
	case draw < 45:
		h.reportScore(member, h.random.Uint32N(version+1), h.drawBoolean(0.3))
	case draw < 70:
		h.reportCandidate(member)
	case draw < 78 && (member.isHostile || member.sampleCount+1 < maximumHonestSampleCount):
		member.sampleCount++
	case draw >= 78 && draw < 88:
		h.changePresence(member)
	case draw >= 88 && draw < 98 && !member.isJoining && !member.isWithdrawn && (member.isSuspended || h.drawBoolean(0.5)):
		h.toggleSuspension(member)
	case draw >= 98 && !member.isSuspended && !h.run.HasEnded():
		h.logEvent("member %d withdraws", member.id)
		member.isWithdrawn = h.applyCommand(&round.Command{Withdraw: &round.Withdraw{Member: member.id}}) || member.isWithdrawn
	}
}

func (h *oracleHistory) applyRandomEvent() {
	switch draw := h.random.IntN(100); {
	case draw < 14 && !h.run.HasEnded():
		h.publishRound(h.drawBoolean(0.2))
	case draw >= 14 && draw < 26:
		isPreview := h.drawBoolean(0.6)
		for _, member := range h.members {
			if h.drawBoolean(0.8) {
				h.reportScore(member, h.run.GetVersion(), isPreview)
			}
		}
	case draw >= 26 && draw < 40:
		h.applySelection(h.planSelection())
	case draw >= 40 && draw < 46:
		command := h.planSelection()
		command.IsUndecided = !command.IsDecided && h.drawBoolean(0.5) // The vote's timeout has expired.
		h.delayedCommands = append(h.delayedCommands, command)
	case draw >= 46 && draw < 52 && len(h.delayedCommands) > 0:
		h.applySelection(h.delayedCommands[h.random.IntN(len(h.delayedCommands))])
	case draw == 52:
		h.restoreSnapshot()
	case draw == 53:
		h.enrolMember()
	case draw == 54 && h.drawBoolean(0.5):
		h.logEvent("stop")
		h.applyCommand(&round.Command{ControlRun: &round.ControlRun{Action: protocol.ActionStop}})
	case draw >= 55 && draw < 58:
		h.extendRun()
	default:
		h.applyRandomMemberEvent(h.members[h.random.IntN(len(h.members))])
	}
}

// completeVote lets voters report the last version and then every candidate, in a random interleaving. As a trainer does, a
// voter stops at the first request without a candidate.
func (h *oracleHistory) completeVote(voters []*oracleMember) {
	hasReportedLast, hasStopped := map[uint32]bool{}, map[uint32]bool{}
	for iteration, isChanged := 0, true; isChanged; iteration++ {
		h.requireCondition(iteration < 20, "the candidates do not end")
		isChanged = false
		for _, index := range h.random.Perm(len(voters)) {
			member := voters[index]
			if !hasReportedLast[member.id] {
				h.reportScore(member, h.run.GetVersion(), false)
			}
			hasStopped[member.id] = hasStopped[member.id] || !h.reportCandidate(member)
			isChanged = !hasStopped[member.id] || !hasReportedLast[member.id] || isChanged
			hasReportedLast[member.id] = true
			if other := h.members[h.random.IntN(len(h.members))]; other.isHostile && !slices.Contains(voters, other) {
				h.reportScore(other, h.random.Uint32N(h.run.GetVersion()+1), h.drawBoolean(0.3))
			}
		}
		previous := h.run.Evaluation.GetSelection()
		h.applySelection(h.planSelection())
		isChanged = isChanged || h.run.Evaluation.GetSelection() != previous
	}
}

// checkLiveness requires a decision from the smallest honest majority if it is unanimous, and otherwise from all voters.
func (h *oracleHistory) checkLiveness() {
	h.logEvent("stop for the final vote")
	h.applyCommand(&round.Command{ControlRun: &round.ControlRun{Action: protocol.ActionStop}})
	if !h.hasHonestMajority() {
		return
	}
	var voters []*oracleMember
	isSelected := func(member *oracleMember) bool { return slices.Contains(voters, member) }
	for _, index := range h.random.Perm(len(h.members)) {
		member := h.members[index]
		if !member.isVoter() || h.isUnanimous && (member.isHostile || h.hasMajority(isSelected)) {
			continue
		}
		if member.sampleCount >= maximumHonestSampleCount && !h.isUnanimous {
			return // The run may refuse this member's scores, so that not all voters can vote.
		}
		voters = append(voters, member)
	}
	h.completeVote(voters)
	h.requireCondition(h.run.HasResult() && !h.run.IsResultPending(), "the completed vote has no result")
	if h.isUnanimous && !h.hadHostileHalf {
		h.checkUnanimousResult()
	}
}

// checkUnanimousResult requires that a hostile minority can neither deliver worse weights nor reject the best ones.
func (h *oracleHistory) checkUnanimousResult() {
	delivered, last := h.weights[h.weightsIndexes[h.run.GetResult().Version]], h.weights[len(h.weights)-1]
	h.requireCondition(!delivered.isDamaged && delivered.lossOffsets[0] <= h.weights[0].lossOffsets[0], "the result is worse than the start")
	isLastBest := !last.isDamaged && !slices.ContainsFunc(h.weights, func(other *oracleWeights) bool {
		return other.lossOffsets[0] < last.lossOffsets[0]
	})
	h.requireCondition(!isLastBest || delivered == last, "the last version has the lowest loss, but is not the result")
}

func runOracleHistory(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	memberCount := 1 + random.Uint32N(9)
	h := &oracleHistory{
		evaluatedRun: newEvaluatedRun(t, memberCount), seed: seed, random: random, isUnanimous: random.IntN(3) > 0,
		weights: []*oracleWeights{{lossOffsets: []float64{-0.25}}}, weightsIndexes: []int{0},
	}
	h.run.Settings.Rounds = 1 + random.IntN(12)
	hostileCount := random.Uint32N((memberCount + 1) / 2)
	h.logEvent("%d members, %d hostile, unanimous: %t", memberCount, hostileCount, h.isUnanimous)
	for id := uint32(1); id <= memberCount; id++ {
		h.members = append(h.members, &oracleMember{id: id, isHostile: id <= hostileCount, isInElectorate: true})
	}
	for _, member := range h.members {
		if h.drawBoolean(0.85) {
			h.reportScore(member, 0, false)
		}
	}
	for range random.IntN(150) {
		h.applyRandomEvent()
		h.checkSafety()
	}
	h.checkLiveness()
}

// SPARSEMERGE_HISTORY_COUNT overrides the number of histories. A history's seed is its index.
func TestResultAgreesWithAnIndependentOracle(t *testing.T) {
	historyCount := uint64(defaultOracleHistoryCount)
	if text := os.Getenv("SPARSEMERGE_HISTORY_COUNT"); text != "" {
		var err error
		historyCount, err = strconv.ParseUint(text, 10, 64)
		require.NoError(t, err)
	}
	for shardIndex := range uint64(oracleShardCount) {
		t.Run(fmt.Sprint(shardIndex), func(t *testing.T) {
			t.Parallel()
			for seed := shardIndex; seed < historyCount; seed += oracleShardCount {
				runOracleHistory(t, seed)
			}
		})
	}
}

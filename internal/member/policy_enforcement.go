package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

// While the policy refuses a run, the agent gives no task, sends no update or loss, and withdraws the member from the
// roster. It discards nothing, and reads the policy anew for each decision. See journal/member-policy.md.

// policyPollInterval is how soon an edit of the policy reaches the cluster and a waiting trainer.
const policyPollInterval = time.Second

// PolicyRefusal explains why a member does not take part in a run.
type PolicyRefusal struct {
	Cause string `json:"cause"`
	Fix   string `json:"fix"`
	// Lines of [policy] would accept the run.
	Lines []string `json:"lines"`
	// Reason is what the operator sees.
	Reason string `json:"reason"`
}

func (r *PolicyRefusal) convertToError() error {
	if r == nil {
		return nil
	}
	return protocol.NewRefusal(protocol.CodePolicy, "%s; %s", r.Cause, r.Fix)
}

// listDisclosures returns those of the later rounds and, if the member is in its roster, of the current one.
func listDisclosures(view client.View) (disclosures []protocol.Disclosure) {
	if view.Offer != nil {
		disclosures = append(disclosures, *view.Offer)
	}
	if view.Round != nil && (view.Member.Weight > 0 || view.Offer == nil) {
		disclosures = append(disclosures, view.Round.GetDisclosure())
	}
	return disclosures
}

// listCheckedDisclosures adds one that has only the trainer's privacy, which decides whether a loss is of held-out
// contracts. A finished run asks for losses too, but has no descriptor and need not have a disclosure.
func listCheckedDisclosures(view client.View) []protocol.Disclosure {
	return append(listDisclosures(view), protocol.Disclosure{Run: view.Run, MinimumUpdates: math.MaxInt32, Privacy: getTrainerPrivacy(view)})
}

// evaluatePolicy returns nil if the member in directory accepts the run.
func evaluatePolicy(directory string, check policyCheck, current *state, subject protocol.Subject, disclosures []protocol.Disclosure) *PolicyRefusal {
	if privacy := readPrivacyStatus(directory, current); privacy.isAlwaysRequired() {
		check.ownBudget = protocol.Privacy{Epsilon: privacy.Epsilon, Delta: privacy.Delta}
	}
	var causes, lines, requirements []string
	for _, item := range check.listViolations(subject, disclosures) {
		causes, lines, requirements = append(causes, item.cause), append(lines, item.line), append(requirements, item.requirement)
	}
	if lines == nil {
		return nil
	}
	return &PolicyRefusal{
		Cause: "this member declines the run: " + strings.Join(causes, "; "), Lines: lines,
		Reason: "its policy requires " + strings.Join(requirements, " and "),
		Fix:    fmt.Sprintf("to accept it, set `%s` under [policy] in %s", strings.Join(lines, "` and `"), filepath.Join(directory, ConfigFileName)),
	}
}

func readSubject(directory string, run *runState) (protocol.Subject, error) {
	content, err := os.ReadFile(filepath.Join(directory, tensorDirectoryName, run.getSpecificationName()))
	if err != nil {
		return protocol.Subject{}, err
	}
	return protocol.ParseSubject(content)
}

// cachedSubject caches the subject, because a specification lists every tensor.
type cachedSubject struct {
	protocol.Subject
	run protocol.RunID
}

func (a *agent) getSubject(run *runState) (protocol.Subject, error) {
	if cached := a.subject.Load(); cached != nil && cached.run == run.ID {
		return cached.Subject, nil
	}
	subject, err := readSubject(a.directory, run)
	if err == nil {
		a.subject.Store(&cachedSubject{subject, run.ID})
	}
	return subject, err
}

// findRefusal evaluates the policy for the state's run. Without a view of that run, it uses the last refused disclosures.
func (a *agent) findRefusal(view *timedView) (*PolicyRefusal, error) {
	current := a.state.Load()
	if current.Run.ID.IsZero() {
		return nil, nil //nolint:nilnil // There is no run to refuse.
	}
	disclosures := current.Run.RefusedDisclosures
	if view != nil && view.Run == current.Run.ID {
		disclosures = listCheckedDisclosures(view.View)
	}
	loaded, configError := readConfigFile(a.directory)
	first, firstError := readFirstRun(a.directory)
	subject, subjectError := a.getSubject(&current.Run)
	if err := cmp.Or(configError, firstError, subjectError); err != nil {
		return nil, fmt.Errorf("nothing is trained or sent until the policy can be checked: %w", err)
	}
	return evaluatePolicy(a.directory, policyCheck{Policy: loaded.Policy, firstRun: first}, current, subject, disclosures), nil
}

// checkPolicy returns nil if the agent may send what the member has trained.
func (a *agent) checkPolicy() error {
	refusal, err := a.findRefusal(a.view.Load())
	return cmp.Or(err, refusal.convertToError())
}

// admitTrainer returns nil if the trainer may take part in the run of view, and first records it if it is the member's
// first. A finished run in which the member has trained delivers its result in any case. The caller holds transitionMutex.
func (a *agent) admitTrainer(view *timedView) (*PolicyRefusal, error) {
	run, isFinished := &a.state.Load().Run, view.RunState == protocol.RunFinished
	if view.Run != run.ID || !a.hasSpecification(run) || (isFinished && run.AcceptedSequence > 0) {
		return nil, nil //nolint:nilnil // No training task follows.
	}
	refusal, err := a.findRefusal(view)
	disclosures := listDisclosures(view.View)
	if refusal != nil || err != nil || isFinished || disclosures == nil {
		return refusal, err
	}
	subject, err := a.getSubject(run)
	if err != nil {
		return nil, err
	}
	return nil, a.recordFirstRun(subject, findWeakest(disclosures))
}

// watchPolicy publishes each change of the policy's decision and of the member's absence until ctx ends.
func (a *agent) watchPolicy(ctx context.Context) {
	for previous := ""; ; {
		changed := a.changes.GetChannel()
		if loaded, err := readConfigFile(a.directory); err == nil { // checkPolicy reports an error.
			a.newestConfig.Store(&loaded)
		}
		decision := fmt.Sprint(a.checkPolicy(), a.getAbsenceReason())
		if decision != previous {
			previous = decision
			a.changes.NotifySubscribers()
		}
		if err := a.publishDecision(ctx); err != nil && ctx.Err() == nil {
			a.reportError(err)
		}
		select {
		case <-changed:
		case <-time.After(policyPollInterval):
		case <-ctx.Done():
			return
		}
	}
}

// publishDecision stores a refusal for `member status`, and keeps the member out of the roster while that or an absence lasts.
func (a *agent) publishDecision(ctx context.Context) error {
	view, run := a.view.Load(), &a.state.Load().Run
	if view == nil || view.Run != run.ID || !a.hasSpecification(run) {
		return nil
	}
	refusal, err := a.findRefusal(view)
	if err != nil {
		return err
	}
	var refused []protocol.Disclosure
	if refusal != nil {
		refused = listCheckedDisclosures(view.View)
	}
	if !slices.Equal(refused, run.RefusedDisclosures) {
		err = a.changeState("policy", func(next *state) []LedgerRecord {
			if next.Run.ID == run.ID {
				next.Run.RefusedDisclosures = refused
			}
			return nil
		})
	}
	// A coordinator that signs no offer would withdraw the member for good.
	if view.Offer == nil || view.RunState == protocol.RunFinished || view.Member.Withdrawn || (refusal != nil && view.Member.Declining && !view.Member.Away) {
		return err
	}
	if refusal == nil {
		return errors.Join(err, a.publishAbsence(ctx, view, a.getAbsenceReason()))
	}
	a.logger.Warn(refusal.Cause, "fix", refusal.Fix)
	return errors.Join(err, a.cluster.WithdrawFromRun(ctx, run.ID, protocol.Withdrawal{Reason: refusal.Reason, IsTemporary: true}))
}

// checkRunPolicy is the finding of `member check` for the run of view, which the agent may not have entered yet.
func checkRunPolicy(directory string, loaded Config, view client.View, encodedSpecification []byte) Finding {
	current, err := readState(directory)
	if err != nil {
		current = new(state) // checkState reports it.
	}
	first, firstError := readFirstRun(directory)
	subject, err := protocol.ParseSubject(encodedSpecification)
	if err := cmp.Or(firstError, err); err != nil {
		return Finding{Check: "policy", Severity: SeverityFailure, Detail: err.Error()}
	}
	check, disclosures := policyCheck{Policy: loaded.Policy, firstRun: cmp.Or(first, inferFirstRun(directory, &current.Run, view))}, listDisclosures(view)
	if refusal := evaluatePolicy(directory, check, current, subject, listCheckedDisclosures(view)); refusal != nil {
		return Finding{Check: "policy", Severity: SeverityFailure, Detail: refusal.Cause, Fix: refusal.Fix}
	}
	detail := fmt.Sprintf("accepts base model %s, objective %s", quoteText(subject.FormatBaseModel()), quoteText(subject.Objective))
	if disclosures != nil {
		offer := disclosures[0]
		detail += fmt.Sprintf(", minimum_updates %d", offer.ComputeMinimumUpdates(offer.RosterCount))
		if offer.HasUnequalWeights {
			detail += ", unequal weights"
		}
		if offer.Privacy.IsRequired() {
			detail += fmt.Sprintf(", epsilon %g", offer.Privacy.Epsilon)
		}
	}
	return Finding{Check: "policy", Severity: SeverityOK, Detail: detail}
}

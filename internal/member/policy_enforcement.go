package member

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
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

func readSubject(tensorDirectory string, run *runState) (protocol.Subject, error) {
	content, err := os.ReadFile(filepath.Join(tensorDirectory, run.getSpecificationName()))
	if err != nil {
		return protocol.Subject{}, err
	}
	return protocol.ParseSubject(content)
}

// policyChecker applies the member's policy to one run.
type policyChecker struct {
	store   *runStore
	config  *liveConfig
	subject atomic.Pointer[cachedSubject]
}

// cachedSubject caches the subject, because a specification lists every tensor.
type cachedSubject struct {
	protocol.Subject
	run protocol.RunID
}

func (p *policyChecker) getSubject(run *runState) (protocol.Subject, error) {
	if cached := p.subject.Load(); cached != nil && cached.run == run.ID {
		return cached.Subject, nil
	}
	subject, err := readSubject(p.store.tensorDirectory, run)
	if err == nil {
		p.subject.Store(&cachedSubject{subject, run.ID})
	}
	return subject, err
}

// findRefusal evaluates the policy for the state's run. Without a view of that run, it uses the last refused disclosures.
func (p *policyChecker) findRefusal(view *timedView) (*PolicyRefusal, error) {
	current := p.store.getState()
	if current.Run.ID.IsZero() {
		return nil, nil //nolint:nilnil // There is no run to refuse.
	}
	disclosures := current.Run.RefusedDisclosures
	if view != nil && view.Run == current.Run.ID {
		disclosures = listCheckedDisclosures(view.View)
	}
	loaded, configError := readConfigFile(p.store.directory, p.config.Load())
	first, firstError := readFirstRun(p.store.directory)
	subject, subjectError := p.getSubject(&current.Run)
	if err := cmp.Or(configError, firstError, subjectError); err != nil {
		return nil, fmt.Errorf("nothing is trained or sent until the policy can be checked: %w", err)
	}
	return evaluatePolicy(p.store.directory, policyCheck{Policy: loaded.Policy, firstRun: first}, current, subject, disclosures), nil
}

// checkPolicy returns nil if the agent may send what the member has trained.
func (p *policyChecker) checkPolicy() error {
	refusal, err := p.findRefusal(p.store.view.Load())
	return cmp.Or(err, refusal.convertToError())
}

// admitTrainer returns nil if the trainer may take part in the run of view, and first records it if it is the member's
// first. A finished run in which the member has trained delivers its result in any case. The caller holds transitionMutex.
func (p *policyChecker) admitTrainer(view *timedView) (*PolicyRefusal, error) {
	run, isFinished := &p.store.getState().Run, view.RunState == protocol.RunFinished
	if view.Run != run.ID || !p.store.hasSpecification(run) || (isFinished && run.AcceptedSequence > 0) {
		return nil, nil //nolint:nilnil // No training task follows.
	}
	refusal, err := p.findRefusal(view)
	disclosures := listDisclosures(view.View)
	if refusal != nil || err != nil || isFinished || disclosures == nil {
		return refusal, err
	}
	subject, err := p.getSubject(run)
	if err != nil {
		return nil, err
	}
	return nil, p.recordFirstRun(subject, findWeakest(disclosures))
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
	check, disclosures := policyCheck{Policy: loaded.Policy, firstRun: cmp.Or(first, inferFirstRun(getTensorDirectory(directory, ""), &current.Run, view))}, listDisclosures(view)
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

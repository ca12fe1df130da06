package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/durable"
)

// The first run is not part of the state, because the agent continues after a loss of the database.
const (
	firstRunFileName      = "first-run.toml"
	firstRunFormatVersion = 1
)

// firstRun is the run that a member's trainer first joined. Its RosterCount grows with that run's roster.
type firstRun struct {
	FormatVersion int `toml:"format_version" comment:"The run that this member first joined. To accept others, use [policy] in member.toml."`
	protocol.Subject
	protocol.Disclosure
}

// readFirstRun returns nil if the member has not joined a run.
func readFirstRun(directory string) (*firstRun, error) {
	var first firstRun
	path := filepath.Join(directory, firstRunFileName)
	if err := config.ReadTOML(path, &first); errors.Is(err, fs.ErrNotExist) {
		return nil, nil //nolint:nilnil // That is a regular result.
	} else if err != nil {
		return nil, err
	}
	if err := durable.CheckFormatVersion(first.FormatVersion, firstRunFormatVersion); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &first, nil
}

func writeFirstRun(directory string, first firstRun) error {
	first.FormatVersion = firstRunFormatVersion
	return config.WriteTOML(filepath.Join(directory, firstRunFileName), first)
}

// findWeakest returns the first of disclosures, lowered to accept the others. An open round can predate the settings.
func findWeakest(disclosures []protocol.Disclosure) protocol.Disclosure {
	weakest := disclosures[0]
	for _, other := range disclosures[1:] {
		if minimum := other.ComputeMinimumUpdates(other.RosterCount); minimum < weakest.ComputeMinimumUpdates(other.RosterCount) {
			weakest.MinimumUpdates = minimum
		}
		weakest.HasUnequalWeights = weakest.HasUnequalWeights || other.HasUnequalWeights
	}
	return weakest
}

// recordFirstRun stores offer if it is the member's first, or raises the first run's derived minimum as far as that run
// has. The caller holds transitionMutex.
func (p *policyChecker) recordFirstRun(subject protocol.Subject, offer protocol.Disclosure) error {
	first, err := readFirstRun(p.store.directory)
	if err != nil {
		return err
	}
	if first == nil {
		for experiment, run := range p.store.current.Load().listRuns() {
			if experiment != p.store.experiment && run.hasTrained() { // Its agent calls restoreFirstRun.
				return protocol.NewRefusal(protocol.CodeUnavailable, "%s is being restored from run %s", firstRunFileName, run.ID)
			}
		}
		return writeFirstRun(p.store.directory, firstRun{Subject: subject, Disclosure: offer})
	}
	rosterCount, previousMinimum := offer.RosterCount, first.ComputeMinimumUpdates(offer.RosterCount)
	first.RosterCount = rosterCount
	if minimum := first.ComputeMinimumUpdates(rosterCount); first.Run == offer.Run && minimum > previousMinimum && minimum <= offer.ComputeMinimumUpdates(rosterCount) {
		return writeFirstRun(p.store.directory, *first)
	}
	return nil
}

func (r *runState) hasTrained() bool { return r.Task != nil || r.AcceptedSequence > 0 }

// inferFirstRun returns run if the member has trained in it, for a directory without firstRunFileName, as one of a
// release before 0.6.0. What neither its last task nor view states is taken to be the default.
func inferFirstRun(tensorDirectory string, run *runState, view client.View) *firstRun {
	if !run.hasTrained() {
		return nil
	}
	subject, _ := readSubject(tensorDirectory, run) // Without the file, no later run has the same subject.
	var disclosures []protocol.Disclosure
	if view.Run == run.ID {
		disclosures = listDisclosures(view)
	}
	if disclosures == nil && run.Task != nil {
		disclosures = append(disclosures, run.Task.Descriptor.GetDisclosure())
	} else if disclosures == nil {
		disclosures = append(disclosures, protocol.GetDefaultRunSettings().GetDisclosure(run.ID, 0))
	}
	return &firstRun{Subject: subject, Disclosure: findWeakest(disclosures)}
}

// restoreFirstRun precedes the entry into a later run, which deletes what inferFirstRun needs.
func (a *runAgent) restoreFirstRun(ctx context.Context, view *timedView) error {
	run := &a.store.getState().Run
	if !run.hasTrained() || isFilePresent(filepath.Join(a.store.directory, firstRunFileName)) {
		return nil
	}
	if err := a.restoreSpecification(ctx, *run); !protocol.IsConclusive(err) {
		return err
	}
	a.store.transitionMutex.Lock()
	defer a.store.transitionMutex.Unlock()
	first, err := readFirstRun(a.store.directory)
	if err != nil {
		return err
	}
	return writeFirstRun(a.store.directory, *cmp.Or(first, inferFirstRun(a.store.tensorDirectory, run, view.View)))
}

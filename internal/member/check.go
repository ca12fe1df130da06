package member

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

// Severity grades a Finding.
type Severity string

// Severities.
const (
	SeverityOK      Severity = "ok"
	SeverityWarning Severity = "warning" // the member can take part
	SeverityFailure Severity = "failure" // the member cannot take part, or not safely
)

// Finding is the result of one preflight check.
type Finding struct {
	Check    string   `json:"check"`
	Severity Severity `json:"severity"`
	Detail   string   `json:"detail"`
	Fix      string   `json:"fix,omitempty"`
}

const (
	// peakVectorCount is two residuals, two versions, the trainer's delta, and two logs of maximumLogBytes and one more change.
	peakVectorCount   = 16
	reservedDiskBytes = 64 << 20
	checkAttemptLimit = 2
)

// RunChecks finds what would keep the member from taking part in a run. It changes nothing, and works while the agent runs.
func RunChecks(ctx context.Context, directory, experiment string) []Finding {
	loaded, key, err := loadIdentity(directory)
	if err == nil && experiment != "" {
		err = protocol.ValidateExperiment(experiment)
	}
	var cluster *client.Client
	if err == nil {
		cluster, err = loaded.newClient(key, clientOptions{experiment: experiment})
	}
	if err != nil {
		return []Finding{{Check: "identity", Severity: SeverityFailure, Detail: err.Error()}}
	}
	findings := []Finding{{Check: "identity", Severity: SeverityOK, Detail: fmt.Sprintf("member %d, %s", loaded.Member, loaded.Name)}, checkPermissions(directory)}

	views, failures := make([]client.View, len(loaded.Coordinators)), make([]error, len(loaded.Coordinators))
	var group sync.WaitGroup
	for index, address := range loaded.Coordinators {
		group.Go(func() {
			views[index], failures[index] = ReadView(ctx, directory, experiment, cluster.SelectReplica(address, checkAttemptLimit))
		})
	}
	group.Wait()
	answerIndex := slices.IndexFunc(views, func(view client.View) bool { return !view.Run.IsZero() }) // Another replica may lag.
	if answerIndex < 0 {
		answerIndex = slices.IndexFunc(failures, protocol.IsConclusive)
	}
	var view client.View
	if answerIndex >= 0 {
		view = views[answerIndex]
	}
	findings = append(findings, checkRestrictions(directory, key, view.Member.StateMark)...)
	for index, address := range loaded.Coordinators {
		finding := Finding{Check: "coordinator " + address, Severity: SeverityOK, Detail: "reachable, with a certificate of the pinned cluster"}
		if err := failures[index]; !protocol.IsConclusive(err) {
			finding.Severity, finding.Detail, finding.Fix = SeverityWarning, err.Error(), suggestFix(err)
			if answerIndex < 0 {
				finding.Severity = SeverityFailure
			}
		}
		findings = append(findings, finding)
	}
	if answerIndex < 0 {
		return append(findings, checkDisk(directory, experiment, protocol.Specification{}))
	}
	findings = append(findings, checkMembership(view, failures[answerIndex]))
	var specification protocol.Specification
	if !view.Run.IsZero() {
		var encoded []byte
		specification, encoded, err = cluster.SelectReplica(loaded.Coordinators[answerIndex], checkAttemptLimit).GetSpecification(ctx, view.Run)
		finding := Finding{Check: "run", Severity: SeverityOK, Detail: fmt.Sprintf("%s at version %d, %d parameters", view.RunState, view.Version, specification.ParameterCount)}
		if err != nil {
			finding = Finding{Check: "run", Severity: SeverityFailure, Detail: err.Error(), Fix: suggestFix(err)}
		}
		if findings = append(findings, finding); err == nil {
			findings = append(findings, checkRunPolicy(directory, loaded, view, encoded))
		}
	} else if experiment != "" && failures[answerIndex] == nil {
		findings = append(findings, Finding{
			Check: "experiment", Severity: SeverityFailure, Detail: fmt.Sprintf("this member is in no experiment %q; its experiments are %q", experiment, view.Experiments),
			Fix: "correct --run, or start again once the operator has created it",
		})
	}
	return append(findings, checkState(directory, view), checkDisk(directory, experiment, specification))
}

// ReadView returns the view to a command that is not the agent. It repeats what the directory's agent reports, or reports
// an idle member, so that the request changes nothing in the cluster.
func ReadView(ctx context.Context, directory, experiment string, cluster *client.Client) (client.View, error) {
	status, err := NewTrainerClient(directory).SelectExperiment(experiment).GetStatus(ctx)
	if err != nil {
		status = Status{Readiness: protocol.ReadinessIdle}
	}
	cluster.SetRequiredLink(status.RequiredLinkMbit)
	cluster.SetIdleReason(status.IdleReason)
	return cluster.PollView(ctx, "", status.Readiness)
}

func checkMembership(view client.View, err error) Finding {
	switch {
	case err != nil:
		return Finding{Check: "membership", Severity: SeverityFailure, Detail: err.Error(), Fix: suggestFix(err)}
	case view.Member.State == protocol.MemberSuspended:
		return Finding{
			Check: "membership", Severity: SeverityFailure, Detail: "this member is suspended, and is left out of rounds",
			Fix: "ask the operator for the reason and to run `sparsemerge member reinstate`",
		}
	}
	return Finding{Check: "membership", Severity: SeverityOK, Detail: string(view.Member.State)}
}

func checkPermissions(directory string) Finding {
	for _, name := range []string{KeyFileName, databaseFileName, tensorDirectoryName} {
		path := filepath.Join(directory, name)
		if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o077 != 0 {
			return Finding{
				Check: "permissions", Severity: SeverityFailure, Detail: fmt.Sprintf("%s has mode %#o, so other users have access", path, info.Mode().Perm()),
				Fix: fmt.Sprintf("run `chmod -R go-rwx %q`", directory),
			}
		}
	}
	return Finding{Check: "permissions", Severity: SeverityOK, Detail: "only the owner can read the key and the residual"}
}

// checkRestrictions reports a lost privacy ledger or exclusion, with which the agent gives no task.
// After a rollback, key verifies the restrictions against the tag of the cluster's mark.
// clusterMark may be nil. It is read before the state, so that a running agent's progress is not mistaken for a rollback.
func checkRestrictions(directory string, key ed25519.PrivateKey, clusterMark *protocol.StateMark) (findings []Finding) {
	current, err := readState(directory)
	if errors.Is(err, fs.ErrNotExist) {
		current = &state{}
	} else if err != nil {
		return nil // checkState reports it.
	}
	if missing := current.listMissingMarks(clusterMark); missing != nil {
		current.adoptMarks(missing) // The agent does the same when it declares the loss. This copy is not stored.
	}
	privacy := readPrivacyStatus(directory, current)
	if err := cmp.Or(privacy.verifyChecksum(), privacy.checkCompleteness()); err != nil {
		findings = append(findings, Finding{Check: "privacy", Severity: SeverityFailure, Detail: err.Error()})
	}
	found, err := compareRestrictions(directory, current, key)
	if err := errors.Join(err, found.loss); err != nil {
		findings = append(findings, Finding{Check: "restrictions", Severity: SeverityFailure, Detail: err.Error()})
	}
	return findings
}

// checkState reads the state after the view, so that a running agent's progress is not mistaken for a rollback.
func checkState(directory string, view client.View) Finding {
	const lossFix = "start the agent, which declares the residual lost, reports that to the operator and continues"
	current, err := readState(directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return Finding{Check: "state", Severity: SeverityWarning, Detail: databaseFileName + " is missing", Fix: lossFix}
	case err != nil:
		return Finding{Check: "state", Severity: SeverityFailure, Detail: err.Error(), Fix: "if the file is damaged, move it away and " + lossFix}
	}
	if current = current.selectRun(view.Experiment); current.Run.ID != view.Run {
		current.Run = runState{}
	}
	if reason := current.describeLoss(&timedView{View: view}, current.listMissingMarks(view.Member.StateMark)); reason != "" {
		return Finding{Check: "state", Severity: SeverityWarning, Fix: lossFix, Detail: reason}
	}
	if err := checkResidual(directory, view.Experiment, &current.Run); errors.Is(err, errResidualCorrupt) {
		return Finding{Check: "state", Severity: SeverityWarning, Detail: err.Error(), Fix: lossFix}
	} else if err != nil {
		return Finding{Check: "state", Severity: SeverityFailure, Detail: err.Error()}
	}
	return Finding{Check: "state", Severity: SeverityOK, Detail: fmt.Sprintf("%d deltas accepted in the current run", current.Run.AcceptedSequence)}
}

// checkResidual verifies the files of the residual, unless a running agent has replaced them since it stored run.
func checkResidual(directory, experiment string, run *runState) error {
	if run.Residual == nil {
		return nil
	}
	_, loadError := loadResidual(getTensorDirectory(directory, experiment), run)
	if loadError == nil {
		return nil
	}
	current, err := readState(directory)
	if err != nil {
		return err
	}
	if later := current.selectRun(experiment).Run; later.ID != run.ID || later.Residual == nil || later.Residual.Number != run.Residual.Number {
		return nil
	}
	return loadError
}

func checkDisk(directory, experiment string, specification protocol.Specification) Finding {
	var system unix.Statfs_t
	if err := unix.Statfs(directory, &system); err != nil {
		return Finding{Check: "disk", Severity: SeverityFailure, Detail: fmt.Sprintf("statfs %s: %v", directory, err)}
	}
	requiredBytes := peakVectorCount*4*int64(specification.ParameterCount) + specification.CoordinateMap.Size
	entries, _ := os.ReadDir(getTensorDirectory(directory, experiment)) // It is absent until the agent first runs.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			requiredBytes -= info.Size()
		}
	}
	requiredBytes = max(0, requiredBytes) + reservedDiskBytes
	freeBytes := int64(system.Bavail) * int64(system.Bsize) //nolint:unconvert // The type of Bsize depends on the system.
	finding := Finding{Check: "disk", Severity: SeverityOK, Detail: fmt.Sprintf("%d MB free, %d MB needed", freeBytes/1e6, requiredBytes/1e6)}
	if freeBytes < requiredBytes {
		finding.Severity = SeverityFailure
		finding.Fix = fmt.Sprintf("free %d MB, or stop the agent and move %s to a larger disk", (requiredBytes-freeBytes)/1e6+1, directory)
	}
	return finding
}

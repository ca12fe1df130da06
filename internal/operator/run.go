package operator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/format/adapter"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/platform/config"
)

// OverrideRunSettings returns settings, overridden by the TOML file at path (if any) and then by each KEY=VALUE assignment.
func OverrideRunSettings(settings protocol.RunSettings, path string, assignments []string) (protocol.RunSettings, error) {
	storedDivergence := settings.Learning.VersionDivergence
	// A run has either rounds or a duration, so setting one clears the other.
	applySource := func(decode func(target any) error) error {
		var given protocol.RunSettings
		err := cmp.Or(decode(&given), decode(&settings))
		if given.Rounds > 0 {
			settings.DurationSeconds = 0
		} else if given.DurationSeconds > 0 {
			settings.Rounds = 0
		}
		return err
	}
	if path != "" {
		if err := applySource(func(target any) error { return config.ReadTOML(path, target) }); err != nil {
			return settings, fmt.Errorf("%w; `sparsemerge run defaults` lists every setting", err)
		}
	}
	for _, assignment := range assignments {
		name := fmt.Sprintf("--set %q", assignment)
		if err := applySource(func(target any) error { return config.DecodeTOML(name, []byte(assignment), target) }); err != nil {
			return settings, fmt.Errorf("%w; expected KEY=VALUE with a key that `sparsemerge run defaults` lists, such as training_seconds=120", err)
		}
	}
	if value := settings.Learning.VersionDivergence; value != 0 && value != storedDivergence {
		return settings, fmt.Errorf("learning.version_divergence is %g, expected 0, because it no longer has an effect; "+
			"remove it, and limit a version's change with learning.delta_bound_ratio", value)
	}
	if err := settings.ValidateFields(); err != nil {
		return settings, fmt.Errorf("invalid run settings: %s", getRefusalMessage(err))
	}
	return settings, nil
}

// getRefusalMessage returns the message of a local validation error, which must not appear as the cluster's refusal.
func getRefusalMessage(err error) string {
	if refusal, ok := errors.AsType[*protocol.Refusal](err); ok {
		return refusal.Message
	}
	return err.Error()
}

// CreateRun starts a production run with every member. attachments are the files that specification names: its coordinate map.
func (o *Operator) CreateRun(ctx context.Context, name string, settings protocol.RunSettings, specification protocol.Specification, values []float32, attachments ...[]byte) (protocol.RunID, error) {
	initial := adapter.Version{Specification: specification, Values: values}
	if len(attachments) > 0 {
		initial.CoordinateMap = attachments[0]
	}
	return o.SubmitRun(ctx, protocol.RunRequest{Run: protocol.NewRunID(), Name: name, Settings: settings}, initial)
}

// SubmitRun starts the run of request, whose version 0 is initial. It sets the request's digests.
func (o *Operator) SubmitRun(ctx context.Context, request protocol.RunRequest, initial adapter.Version) (protocol.RunID, error) {
	encodedSpecification, err := json.Marshal(initial.Specification)
	if err != nil {
		return protocol.RunID{}, fmt.Errorf("encode specification: %w", err)
	}
	checkpoint := bytes.NewBuffer(make([]byte, 0, weights.GetCheckpointSize(len(initial.Values))))
	if err := weights.WriteCheckpoint(checkpoint, initial.Values); err != nil {
		return protocol.RunID{}, err
	}
	specificationBlob, checkpointBlob := stageBlob(encodedSpecification), stageBlob(checkpoint.Bytes())
	request.Specification, request.Checkpoint = specificationBlob.Digest, checkpointBlob.Digest
	blobs := []client.StagedBlob{specificationBlob, checkpointBlob}
	if len(initial.CoordinateMap) > 0 {
		blobs = append(blobs, stageBlob(initial.CoordinateMap))
	}
	return request.Run, o.Client.CreateRun(ctx, request, blobs...)
}

// CheckRunRequest returns the refusals of request that the status shows, before any upload or change.
func (o *Operator) CheckRunRequest(ctx context.Context, request protocol.RunRequest) error {
	if err := request.ValidateFields(); err != nil {
		return errors.New(getRefusalMessage(err))
	}
	status, err := o.Client.GetRunState(ctx, "")
	if err != nil {
		return err
	}
	if status.OtherRuns == nil && (request.IsExperiment || len(request.Members) > 0) { // They would start a production run with every member.
		return errors.New("--experiment and --members need coordinators of release 0.6.0 or later; upgrade them")
	}
	for _, run := range status.ListRuns() {
		if !run.IsArchived && run.Name == request.Name && run.Experiment != request.GetExperiment() {
			return protocol.NewNameConflict(request.Name)
		}
	}
	for _, name := range request.Members {
		if _, err := findMember(status.Members, name); err != nil {
			return err
		}
	}
	return nil
}

// WaitForLastResult logs the wait that the creation of a run would otherwise make silently, and that an interruption would
// restart. It ignores errors, because the cluster enforces the wait.
func (o *Operator) WaitForLastResult(ctx context.Context, experiment string) {
	run, err := o.FindRun(ctx, experiment)
	if err != nil || run.State != protocol.RunFinished {
		return
	}
	_, _ = o.WaitForResult(ctx, run, "waiting for the result of the previous run")
}

// WaitForResult returns the result of run once it is not pending, and logs message if that takes over a second.
func (o *Operator) WaitForResult(ctx context.Context, run protocol.RunStatus, message string) (protocol.RunResult, error) {
	defer time.AfterFunc(time.Second, func() { slog.Info(message, "run", run.Name, "last_version", run.Version) }).Stop()
	return o.Client.WaitForResult(ctx, run.ID)
}

// StartChoice names the version from which a run continues. If it is zero, that is the version of the result.
type StartChoice struct {
	Version *uint32
	IsLast  bool
	// Objective replaces that of the previous run unless it is empty.
	Objective string
}

// ContinueRun finishes previous unless it has ended, and starts the run of request, whose version 0 is exactly the returned source.Version.
// source.IsUndecided is true if that is the fallback of an undecided result.
func (o *Operator) ContinueRun(ctx context.Context, previous protocol.RunID, start StartChoice, request protocol.RunRequest) (id protocol.RunID, source protocol.RunResult, err error) {
	if err := o.checkContinuation(ctx, previous, request); err != nil { // Stopping a run cannot be undone.
		return id, source, err
	}
	if start.Objective != "" {
		specification, _, err := o.Client.GetSpecification(ctx, previous)
		if err := cmp.Or(err, specification.SetObjective(start.Objective)); err != nil {
			return id, source, err
		}
	}
	var initial adapter.Version
	if start.Version != nil { // The publication that follows the stop can delete that version.
		if initial, err = o.downloadStart(ctx, previous, *start.Version, start.Objective); err != nil {
			return id, source, err
		}
	}
	o.RecordContinuation(request.GetExperiment(), previous)
	if err := o.Client.ControlRun(ctx, previous, protocol.ActionStop); err != nil {
		return id, source, err
	}
	if source, err = o.selectSource(ctx, previous, start); err == nil && start.Version == nil {
		initial, err = o.downloadStart(ctx, previous, source.Version, start.Objective)
	}
	if err == nil {
		id, err = o.SubmitRun(ctx, request, initial)
	}
	if protocol.GetCode(err) == protocol.CodeGone { // No repetition restores the weights.
		return id, source, fmt.Errorf("%w; run %s is stopped", err, previous)
	}
	if err != nil {
		// Without --run, a repetition would stop the new run if that was created.
		return id, source, fmt.Errorf("%w; run %s is stopped, so repeat the command with --run %[2]s", err, previous)
	}
	return id, source, nil
}

// checkContinuation returns the refusal that the cluster would give after the stop of previous, and changes no run.
func (o *Operator) checkContinuation(ctx context.Context, previous protocol.RunID, request protocol.RunRequest) error {
	if err := o.CheckRunRequest(ctx, request); err != nil {
		return err
	}
	newest, err := o.FindRun(ctx, request.GetExperiment())
	if err == nil && newest.ID != previous && !HasEnded(newest) {
		return protocol.NewRefusal(protocol.CodeConflict, "the newer run %q (%s) is %s; stop it with `sparsemerge run stop --run %[2]s` first", newest.Name, newest.ID, newest.State)
	}
	return err
}

// HasObjective reports whether the specification of run has objective.
func (o *Operator) HasObjective(ctx context.Context, run protocol.RunID, objective string) (bool, error) {
	_, encoded, err := o.Client.GetSpecification(ctx, run)
	if err != nil {
		return false, err
	}
	subject, err := protocol.ParseSubject(encoded)
	return subject.Objective == objective, err
}

// HasEnded reports whether run has finished or was restored.
func HasEnded(run protocol.RunStatus) bool {
	return run.State == protocol.RunFinished || run.State == protocol.RunRestored
}

func (o *Operator) selectSource(ctx context.Context, previous protocol.RunID, start StartChoice) (protocol.RunResult, error) {
	const publicationTimeout = 3 * time.Minute // It outlasts the loss of a server during the merge.
	publicationContext, cancel := context.WithTimeoutCause(ctx, publicationTimeout,
		fmt.Errorf("the last round was not published within %s, and `sparsemerge status` shows the cause: %w", publicationTimeout, context.DeadlineExceeded))
	defer cancel()
	run, err := o.WaitForRun(publicationContext, previous)
	if err != nil {
		return protocol.RunResult{}, err
	}
	source, err := o.WaitForResult(ctx, run, "waiting for the result of the previous run")
	if start.IsLast {
		start.Version = &source.LastVersion
	}
	if start.Version != nil {
		source = protocol.RunResult{Version: *start.Version, LastVersion: source.LastVersion}
	}
	// The next run would end a vote that can still confirm the best version. A restored run has had no vote at all.
	if err == nil && (source.UnconfirmedVersion > 0 || (source.IsUndecided && run.State == protocol.RunRestored)) {
		cause := "too few members have evaluated the exact versions; their trainers can still do so"
		if run.State == protocol.RunRestored {
			cause = "the backup was taken before the members' vote"
		}
		err = protocol.NewRefusal(protocol.CodeConflict, "the result is undecided, because %s. %s", cause,
			DescribeVersionChoices(source.Version, source.UnconfirmedVersion))
	}
	return source, err
}

// DescribeVersionChoices lists the flags that replace an undecided result with these fields.
func DescribeVersionChoices(version, unconfirmedVersion uint32) string {
	choices := "Name a version: "
	if version == 0 || version != unconfirmedVersion {
		choices += fmt.Sprintf("--version %d is no worse than the start, ", version)
	}
	if unconfirmedVersion > 0 {
		choices += fmt.Sprintf("--version %d is the best but unverified, ", unconfirmedVersion)
	}
	return choices + "and --last is unverified"
}

func (o *Operator) downloadStart(ctx context.Context, previous protocol.RunID, version uint32, objective string) (adapter.Version, error) {
	source, err := o.openRun(ctx, previous)
	if err != nil {
		return adapter.Version{}, err
	}
	initial, err := source.downloadVersion(ctx, version)
	if err != nil {
		return initial, err
	}
	run, err := o.FindRun(ctx, previous.String())
	if err != nil {
		return initial, err
	}
	specification := &initial.Specification
	if specification.SetSourceRun(previous); !run.Settings.Privacy.IsRequired() { // A private round learns far less.
		specification.EarlierRoundCount += min(version, uint32(run.TrainedRoundCount))
	}
	if objective == "" {
		return initial, nil
	}
	if objective != source.subject.Objective {
		specification.EarlierRoundCount = 0
	}
	return initial, specification.SetObjective(objective)
}

func stageBlob(content []byte) client.StagedBlob {
	reference := protocol.BlobReference{Digest: digest.ComputeSHA256(content), Size: int64(len(content))}
	return client.StagedBlob{BlobReference: reference, Content: bytes.NewReader(content)}
}

// FindRun returns the newest run whose name is selector or whose id starts with it. An empty selector means the production run.
func (o *Operator) FindRun(ctx context.Context, selector string) (protocol.RunStatus, error) {
	status, err := o.Client.GetRunState(ctx, selector)
	switch run, exists := status.GetSelectedRun(); {
	case err != nil || exists:
		return run, err
	case len(status.OtherRuns) > 0:
		return run, protocol.NewRefusal(protocol.CodeNotFound, "the cluster has no production run; select an experiment of `sparsemerge run list` with --run")
	default:
		return run, protocol.NewRefusal(protocol.CodeNotFound, "the cluster has no run; start one with `sparsemerge run create`")
	}
}

// ControlRun applies action to the selected run and returns the run's status once the action has had its effect.
func (o *Operator) ControlRun(ctx context.Context, selector string, action protocol.RunAction) (protocol.RunStatus, error) {
	run, err := o.FindRun(ctx, selector)
	if err != nil {
		return run, err
	}
	if action == protocol.ActionDeleteWeights && selector != run.ID.String() { // A name or a prefix can match several runs.
		return run, fmt.Errorf("--run is %q, expected the whole id of a replaced run from `sparsemerge run list`", selector)
	}
	if err := o.Client.ControlRun(ctx, run.ID, action); err != nil {
		return run, err
	}
	return o.WaitForRun(ctx, run.ID)
}

// UpdateRun replaces the settings of run, from its next round on, and returns the run's status afterwards.
func (o *Operator) UpdateRun(ctx context.Context, run protocol.RunStatus, settings protocol.RunSettings) (protocol.RunStatus, error) {
	if err := o.Client.UpdateRun(ctx, run.ID, protocol.RunUpdate{Previous: run.Settings, Settings: settings}); err != nil {
		return run, err
	}
	return o.WaitForRun(ctx, run.ID)
}

// WaitForRun returns the status of a run once the leader has published its last round, or opened its pending one.
// A run that waits for its members to join or to prepare is returned as waiting.
func (o *Operator) WaitForRun(ctx context.Context, id protocol.RunID) (run protocol.RunStatus, err error) {
	const openingTimeout = 3 * time.Second
	start := time.Now()
	err = waitUntilSuccess(ctx, func() error {
		status, err := o.Client.GetRunState(ctx, id.String())
		if err != nil {
			return err
		}
		run, _ = status.GetSelectedRun()
		isOpening := run.State == protocol.RunWaiting && health.DescribeMissingMembers(status) == "" && time.Since(start) < openingTimeout
		if run.State == protocol.RunStopping || isOpening {
			return fmt.Errorf("run %q is still %s", run.Name, run.State)
		}
		return nil
	})
	return run, err
}

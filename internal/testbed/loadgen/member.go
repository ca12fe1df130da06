package loadgen

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/model"
	"sparsemerge/internal/client/schedule"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/testbed/history"
)

const (
	// maximumDownloadAttempts bounds the downloads of one version that end in wrong bytes or a conclusive refusal.
	maximumDownloadAttempts = 20
	downloadRetryInterval   = 500 * time.Millisecond
	// The first resenderCount members keep their first update and resend it in about one round of resendPeriod.
	resenderCount = 8
	resendPeriod  = 10
)

// member is a simulated member. It has no residual: each update is drawn from the round's profile.
type member struct {
	workload *Workload
	index    int
	id       uint32
	key      ed25519.PrivateKey
	http     *http.Client
	client   *client.Client
	random   *rand.Rand

	// isScheduled selects planner in place of fixedTrainingTime. Config describes the three kinds of member.
	isScheduled, isDelaying, isInCohort bool
	planner                             schedule.Planner
	fixedTrainingTime                   time.Duration
	// isOldClient marks a member that follows the protocol of 0.5.0.
	isOldClient bool
	// isAbsent is the member's shift, and isWithdrawn what it has announced.
	isAbsent    atomic.Bool
	isWithdrawn bool
	// model is nil for a member that verifies the digests of its downloads and discards the bytes.
	model *model.Model

	// version belongs to the download in progress, which publishes it in heldVersion.
	version     uint32
	heldVersion atomic.Uint32
	view        atomic.Pointer[timedView]
	// changes announces a new view or heldVersion.
	changes wait.Broadcaster
	// A pipelined member trains on from submissionTime until pauseTime.
	submissionTime, pauseTime time.Time
	lastSavedRound            uint32
	// uploadedRound is that of the member's last update, which is unansweredUpload until it has a reply.
	uploadedRound                 uint32
	firstUpload, unansweredUpload *upload
}

// upload is a signed update with its record in the history.
type upload struct {
	round      uint32
	content    []byte
	submission *history.Submission
}

func (m *member) getLinkMbit() float64 { return m.workload.config.GetMemberLink(m.index).Mbit }

// readView reads a view through reader and records it.
func (w *Workload) readView(ctx context.Context, reader *client.Client, tag string, readiness protocol.Readiness) (client.View, error) {
	read := w.Checker.BeginRead()
	view, err := reader.PollView(ctx, tag, readiness)
	if err != nil {
		return view, fmt.Errorf("read the view: %w", err)
	}
	w.Checker.RecordView(read, view.View, view.Round)
	w.recorder.recordView(view)
	reader.SetCoordinators(view.Coordinators)
	return view, nil
}

// waitForView returns the first view that satisfies condition.
func (w *Workload) waitForView(ctx context.Context, reader *client.Client, condition func(client.View) bool) (view client.View, err error) {
	for {
		if view, err = w.readView(ctx, reader, view.Tag, protocol.ReadinessUnreported); err != nil || condition(view) {
			return view, err
		}
	}
}

// canContribute reports whether view shows an open round with the member in its roster.
func canContribute(view client.View) bool { return view.RoundOpen && view.Member.Weight > 0 }

func (m *member) generateUpdate(view client.View) (generatedUpdate, protocol.UpdateHeader, error) {
	w, descriptor := m.workload, view.Round
	subject := updateSubject{descriptor.Plan, descriptor.Round, m.id, view.Member.Weight, w.memberContractCounts[m.id], 0}
	if m.index >= len(w.members) {
		subject.variant = m.random.Uint64()
	}
	update, err := w.generator.drawUpdate(subject, true)
	stepSeconds := w.config.StepSeconds
	if m.isDelaying {
		stepSeconds = descriptor.DeadlineSeconds
	}
	return update, protocol.UpdateHeader{
		Run: w.Run, Member: m.id, Round: descriptor.Round, PreviousRound: m.lastSavedRound, Weight: view.Member.Weight,
		Magnitude: update.Magnitude, Norm: update.Norm, StepSeconds: float32(stepSeconds),
	}, err
}

// prepareUpload generates and signs the member's update for the open round of view.
func (m *member) prepareUpload(view client.View) (*upload, error) {
	update, header, err := m.generateUpdate(view)
	if err != nil {
		return nil, err
	}
	content, err := protocol.SignUpdate(m.key, header, update.Payload)
	return &upload{header.Round, content, history.NewSubmission(history.Update{
		Member: m.id, Round: header.Round, Content: content, Fingerprint: history.ComputeFingerprint(update.Entries), Segments: update.segments,
	})}, err
}

// sendUpload sends the update until it gets a receipt or a conclusive refusal, and records the reply.
// The outcome is empty after a refusal.
func (m *member) sendUpload(ctx context.Context, update *upload) (client.UploadResult, error) {
	checker := m.workload.Checker
	checker.BeginSubmission(update.submission)
	result, err := m.client.SubmitTimedUpdate(ctx, m.workload.Run, update.content)
	if ctx.Err() == nil && update == m.unansweredUpload {
		m.unansweredUpload = nil
	}
	if refusal, ok := errors.AsType[*protocol.Refusal](err); ok && !errors.Is(err, client.ErrUnreachable) {
		checker.RecordRefusal(update.submission, refusal)
		m.workload.recorder.addCount(countRefusals)
		return client.UploadResult{}, nil
	} else if err != nil {
		return client.UploadResult{}, fmt.Errorf("submit the update of member %d for round %d: %w", m.id, update.round, err)
	}
	receipt := result.Receipt
	checker.RecordReceipt(update.submission, receipt)
	if receipt.Outcome == protocol.OutcomeSaved {
		m.lastSavedRound = max(m.lastSavedRound, receipt.Round)
	}
	return result, nil
}

// sendTimedUpload is sendUpload with measurements.
func (m *member) sendTimedUpload(ctx context.Context, update *upload) (transferTime time.Duration, err error) {
	recorder := m.workload.recorder
	var sentTime atomic.Pointer[time.Time] // of the last byte of the first complete attempt
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(info httptrace.WroteRequestInfo) {
		if info.Err == nil {
			sentTime.CompareAndSwap(nil, new(time.Now()))
		}
	}})
	var sentBytes atomic.Int64
	recorder.beginUpload(update)
	result, err := m.sendUpload(context.WithValue(ctx, uploadCounterKey{}, &sentBytes), update)
	if err != nil {
		recorder.abandonUpload(update)
		return 0, err
	}
	recorder.endUpload(update, result.Receipt.Outcome, sentTime.Load(), sentBytes.Load(), m.getLinkMbit())
	if m.firstUpload == nil && m.index < resenderCount {
		m.firstUpload = update
	}
	return result.TransferTime, nil
}

// resendFirstUpload sends the member's first update again. The history checks that its receipt has not changed.
func (m *member) resendFirstUpload(ctx context.Context) error {
	if m.firstUpload == nil {
		return nil
	}
	m.workload.recorder.addCount(countResends)
	_, err := m.sendUpload(ctx, m.firstUpload)
	return err
}

// downloadVersion brings the member to the preview of version or of a later one.
func (m *member) downloadVersion(ctx context.Context, version uint32) error {
	startTime := time.Now()
	for m.version < version {
		if err := m.workload.retryDownload(ctx, version, func() error { return m.downloadStep(ctx, version) }); err != nil {
			return err
		}
		m.heldVersion.Store(m.version)
		m.changes.NotifySubscribers()
	}
	m.workload.recorder.recordDownload(version, startTime, m.model != nil, m.getLinkMbit())
	return nil
}

// downloadStep makes the requests of an agent on its way to version. Without a model, it verifies the digests but keeps no bytes.
func (m *member) downloadStep(ctx context.Context, version uint32) error {
	source := recordingSource{m.client, m.workload.Checker}
	if m.isOldClient {
		return m.discardVersions(ctx, version)
	}
	if m.model != nil {
		err := m.model.SynchronizePreview(ctx, source, m.version+1, version)
		if protocol.GetCode(err) == protocol.CodeGone {
			err = m.model.SynchronizeVersion(ctx, source, version)
		}
		if err == nil {
			m.version = m.model.Version
		}
		return err
	}
	step, err := model.FindPreviewStep(ctx, source, m.workload.Run, &m.version, version)
	if protocol.GetCode(err) == protocol.CodeGone {
		return m.discardVersions(ctx, version)
	}
	if err == nil && step.Blob.Size > 0 {
		reader, openError := m.client.OpenDownload(ctx, m.workload.Run, step.Blob)
		if openError == nil {
			m.workload.recorder.recordFirstByte(step.Version)
		}
		err = discardDownload(reader, openError)
	}
	if err == nil {
		m.version = step.Version
	}
	return err
}

// retryDownload repeats a download that received wrong bytes, as an agent does.
func (w *Workload) retryDownload(ctx context.Context, version uint32, download func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := download()
		if err == nil || ctx.Err() != nil {
			return err
		}
		w.recorder.addCount(countFailedDownloads)
		slog.Warn("download failed", "version", version, "error", err)
		if attemptCount == maximumDownloadAttempts {
			return fmt.Errorf("download version %d, attempt %d: %w", version, attemptCount, err)
		}
		wait.SleepForDuration(ctx, downloadRetryInterval)
	}
}

// discardVersions makes the requests of model.SynchronizeVersion and verifies the digests, but keeps no bytes.
func (m *member) discardVersions(ctx context.Context, version uint32) error {
	run := m.workload.Run
	if version > m.version+1 {
		plan, err := m.client.GetPlan(ctx, run, version, &m.version)
		if err == nil && !plan.Checkpoint.Digest.IsZero() {
			if err = discardDownload(m.client.OpenCheckpoint(ctx, run, plan)); err == nil {
				m.version = plan.BaseVersion
			}
		}
		if err != nil {
			return err
		}
	}
	for ; m.version < version; m.version++ {
		manifest, _, err := recordingSource{m.client, m.workload.Checker}.GetManifest(ctx, run, m.version+1)
		if err == nil && manifest.HasDelta() {
			err = discardDownload(m.client.OpenDelta(ctx, manifest))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func discardDownload(reader io.ReadCloser, err error) error {
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, reader)
	return errors.Join(err, reader.Close())
}

// recordingSource records the manifests that a client receives.
type recordingSource struct {
	*client.Client
	checker *history.Checker
}

// GetManifest implements model.Source.
func (s recordingSource) GetManifest(ctx context.Context, run protocol.RunID, version uint32) (protocol.Manifest, digest.Digest, error) {
	manifest, manifestDigest, err := s.Client.GetManifest(ctx, run, version)
	if err == nil {
		s.checker.RecordManifest(version, manifestDigest)
	}
	return manifest, manifestDigest, err
}

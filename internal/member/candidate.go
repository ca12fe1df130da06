package member

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/adapter"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const (
	routeCandidate protocol.Route = "GET /v1/candidate"
	// candidatePollInterval is the time after which a download checks again that the cluster needs it.
	candidatePollInterval = 2 * time.Second
)

var (
	errCandidateObsolete  = errors.New("the cluster no longer needs an earlier version from this member")
	errCandidatePostponed = errors.New("the download of the last version needs the link")
)

type downloadedVersion struct {
	run     protocol.RunID
	number  uint32
	content adapter.Version
}

// GetCandidate returns an earlier version that the trainer must evaluate, or no values.
func (c *TrainerClient) GetCandidate(ctx context.Context, run protocol.RunID) (vector Vector, err error) {
	err = c.sendRequest(ctx, routeCandidate, "?run_id="+run.String(), nil, &vector)
	return vector, err
}

// handleCandidate leaves the link to the last version of a finished run, which every vote needs and from which the best is cheap.
func (f *resultFetcher) handleCandidate(request *http.Request) (any, error) {
	run, err := parseRunID(request)
	if err != nil {
		return nil, err
	}
	for f.store.waitUntil(request.Context(), func() bool { return !f.isLastVersionMissing(run) }) {
		if vector, err := f.downloadCandidate(request.Context(), run); !errors.Is(err, errCandidatePostponed) {
			return vector, err
		}
	}
	return nil, request.Context().Err()
}

// isLastVersionMissing reports whether run has finished with a version that the agent has yet to download.
func (f *resultFetcher) isLastVersionMissing(run protocol.RunID) bool {
	view, local := f.store.view.Load(), f.store.getState().Run.Version
	return view != nil && view.Run == run && view.RunState == protocol.RunFinished && (local == nil || local.IsPreview || local.Number < view.Version)
}

//nolint:nilnil // No candidate is a regular result.
func (f *resultFetcher) downloadCandidate(ctx context.Context, run protocol.RunID) (any, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if err := f.evaluations.waitForEvaluations(ctx); err != nil {
		return nil, err
	}
	candidate, err := f.cluster.GetCandidate(ctx, run)
	if errors.Is(err, client.ErrUnknownRoute) { // The coordinators are upgraded one at a time.
		return nil, nil
	}
	if err != nil || candidate.Version == nil {
		return nil, convertMissingRun(run, err)
	}
	go f.watchCandidate(ctx, run, cancel)
	go func() {
		if f.store.waitUntil(ctx, func() bool { return f.isLastVersionMissing(run) }) {
			cancel(errCandidatePostponed)
		}
	}()
	f.store.logger.Info("downloading a version for evaluation", "version", *candidate.Version)
	version, err := f.downloadEarlierVersion(ctx, run, *candidate.Version)
	if errors.Is(context.Cause(ctx), errCandidateObsolete) {
		return nil, nil
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), convertMissingRun(run, err))
	}
	if view := f.store.view.Load(); view != nil && view.RunState == protocol.RunFinished {
		f.finalCandidate.Store(&downloadedVersion{run, *candidate.Version, version})
	}
	vector := &startPoint{version: *candidate.Version, weights: newSharedVector(version.Values)}
	vector.weights.addReader()
	return vector, nil
}

// watchCandidate cancels a download, which can take minutes, once the other members' evaluations suffice.
func (f *resultFetcher) watchCandidate(ctx context.Context, run protocol.RunID, cancel context.CancelCauseFunc) {
	for wait.SleepForDuration(ctx, candidatePollInterval) {
		if candidate, err := f.cluster.GetCandidate(ctx, run); err == nil && candidate.Version == nil {
			cancel(errCandidateObsolete)
		}
	}
}

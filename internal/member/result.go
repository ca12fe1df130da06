package member

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/adapter"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/platform/durable"
)

const (
	routeResult  protocol.Route = "GET /v1/result"
	routeAdapter protocol.Route = "GET /v1/adapter"
)

const (
	// lastParameter requests the last version in place of the best one if the result is undecided.
	lastParameter = "last_if_undecided"
	// heldParameter names a version that the trainer has, and of which it therefore needs no file.
	heldParameter  = "held_version"
	resultFileName = "result.f32"
	// The trainer renames this directory: see python/sparsemerge/training/result_directory.py.
	stagedAdapterName = "adapter.new"
)

// Result is the version that a finished run delivers. The local version remains the last one.
type Result struct {
	protocol.RunResult
	// VersionPath holds Version. It is empty if the request's heldParameter names that version.
	VersionPath string `json:"version_path"`
}

// GetResult waits for the result of run, and for its download.
func (c *TrainerClient) GetResult(ctx context.Context, run protocol.RunID) (result Result, err error) {
	err = c.sendRequest(ctx, routeResult, "?run_id="+run.String(), nil, &result)
	return result, err
}

// adapterResult is a result as an ordinary PEFT adapter. AdapterPath is empty if it is undecided, or the trainer has it.
type adapterResult struct {
	protocol.RunResult
	AdapterPath string `json:"adapter_path"`
}

// resultFetcher downloads the candidates and the result of a run.
type resultFetcher struct {
	store       *runStore
	evaluations *evaluationReporter
	startPoints *startPointSource
	cluster     *client.Client
	resumable   *resumableDownloads
	getActivity func() activity

	// finalCandidate is the last candidate of a finished run, until the result is known, which it may be.
	finalCandidate atomic.Pointer[downloadedVersion]
	// servedEnd is the last version of the current run, once a trainer has waited for its result.
	servedEnd atomic.Pointer[runVersion]
}

func (f *resultFetcher) hasServedResult(run protocol.RunID, lastVersion uint32) bool {
	served := f.servedEnd.Load()
	return served != nil && *served == runVersion{run, lastVersion}
}

// handleResult also serves a run that the agent has left, whose finished task the trainer may have missed.
func (f *resultFetcher) handleResult(request *http.Request) (any, error) {
	run, selected, err := f.waitForResult(request)
	if err != nil {
		return nil, err
	}
	defer f.finalCandidate.Store(nil)
	if selected.IsUndecided && request.URL.Query().Has(lastParameter) {
		selected.Version = selected.LastVersion
	}
	if isVersionHeld(request, selected.Version) {
		return Result{RunResult: selected}, nil
	}
	result := Result{RunResult: selected, VersionPath: filepath.Join(f.store.tensorDirectory, resultFileName)}
	if local := f.findLocalVersion(run, selected.Version); local != nil {
		defer local.releaseVectors()
		return result, writeRecomputable(result.VersionPath, local.writeValues)
	}
	version, err := f.downloadResult(request.Context(), run, selected)
	if err != nil {
		return nil, convertMissingRun(run, err)
	}
	return result, writeRecomputableContent(result.VersionPath, weights.ViewBytes(version.Values))
}

func isVersionHeld(request *http.Request, version uint32) bool {
	return request.URL.Query().Get(heldParameter) == strconv.FormatUint(uint64(version), 10)
}

// findLocalVersion returns nil unless the agent holds the exact version of run, and can read it.
func (f *resultFetcher) findLocalVersion(run protocol.RunID, version uint32) *startPoint {
	f.store.transitionMutex.Lock()
	defer f.store.transitionMutex.Unlock()
	current, local := &f.store.getState().Run, f.startPoints.versions.verified.Load()
	if current.ID != run || local == nil || local != current.Version || local.Number != version || local.IsPreview {
		return nil
	}
	start, _ := f.startPoints.createStartPoint(local, false) // A download replaces an unreadable file.
	return start
}

// handleAdapter serves a trainer that has no model of the run.
func (f *resultFetcher) handleAdapter(request *http.Request) (any, error) {
	defer f.finalCandidate.Store(nil)
	run, selected, err := f.waitForResult(request)
	if err != nil || selected.IsUndecided || isVersionHeld(request, selected.Version) {
		return adapterResult{RunResult: selected}, err
	}
	version, err := f.downloadResult(request.Context(), run, selected)
	if err == nil && version.Specification.HasCoordinateMap() {
		version.CoordinateMap, err = f.cluster.ReadCoordinateMap(request.Context(), run, version.Specification)
	}
	if err != nil {
		return nil, convertMissingRun(run, err)
	}
	result := adapterResult{RunResult: selected, AdapterPath: filepath.Join(f.store.runDirectory, stagedAdapterName)}
	if err := os.RemoveAll(result.AdapterPath); err != nil {
		return nil, err
	}
	return result, adapter.WriteVersion(durable.WriteWithDirectory, result.AdapterPath, version)
}

// waitForResult returns the result of the request's run.
func (f *resultFetcher) waitForResult(request *http.Request) (run protocol.RunID, selected protocol.RunResult, err error) {
	f.store.trainer.resetReadiness()
	if run, err = parseRunID(request); err != nil {
		return run, selected, err
	}
	if err := f.evaluations.checkDelivery(request.Context()); err != nil {
		return run, selected, err
	}
	if selected, err = f.cluster.WaitForResult(request.Context(), run); err != nil {
		return run, selected, convertMissingRun(run, err)
	}
	view, err := f.cluster.PollView(request.Context(), "", f.getActivity().readiness)
	if err != nil {
		return run, selected, err
	}
	if view.Run == run {
		f.servedEnd.Store(&runVersion{run, selected.LastVersion})
	}
	return run, selected, checkResult(run, selected, view.View)
}

func parseRunID(request *http.Request) (run protocol.RunID, err error) {
	if err := run.UnmarshalText([]byte(request.URL.Query().Get("run_id"))); err != nil {
		return run, protocol.NewRefusal(protocol.CodeMalformed, "run_id: %v", err)
	}
	return run, nil
}

// checkResult takes a view that was requested after selected. Both reads are linearizable, so the view is not the older one.
func checkResult(run protocol.RunID, selected protocol.RunResult, view protocol.View) error {
	if view.Run == run && (view.RunState != protocol.RunFinished || view.Version != selected.LastVersion) {
		return protocol.NewRefusal(protocol.CodeConflict, "run %s is not finished or was extended; get a task", run)
	}
	return nil
}

// convertMissingRun keeps the cluster's status 404 from the trainer, to which it means an unknown route.
func convertMissingRun(run protocol.RunID, err error) error {
	if code := protocol.GetCode(err); code == protocol.CodeNotFound || code == protocol.CodeGone {
		return protocol.NewRefusal(protocol.CodeConflict, "the cluster no longer has the result of run %s: %v", run, err)
	}
	return err
}

// downloadResult returns the verified result without its coordinate map.
func (f *resultFetcher) downloadResult(ctx context.Context, run protocol.RunID, selected protocol.RunResult) (adapter.Version, error) {
	if local := f.finalCandidate.Load(); local != nil && local.run == run && local.number == selected.Version {
		return local.content, nil
	}
	f.store.logger.Warn("downloading the run's result", "version", selected.Version, "last_version", selected.LastVersion)
	return f.downloadEarlierVersion(ctx, run, selected.Version)
}

// copyLastVersion gives earlier the exact last version of its finished run, from which a backward refinement may lead to version.
func (f *resultFetcher) copyLastVersion(earlier *model.Model, version uint32) {
	if view := f.store.view.Load(); view != nil && view.RunState == protocol.RunFinished && version < view.Version {
		if last := f.findLocalVersion(earlier.Run, view.Version); last != nil {
			defer last.releaseVectors()
			copy(earlier.Values, last.weights.values)
			earlier.Valid, earlier.Version = true, last.version
		}
	}
}

// downloadEarlierVersion leaves the local version unchanged.
func (f *resultFetcher) downloadEarlierVersion(ctx context.Context, run protocol.RunID, version uint32) (adapter.Version, error) {
	specification, _, err := f.cluster.GetSpecification(ctx, run)
	if err != nil {
		return adapter.Version{}, err
	}
	earlier, err := model.NewModel(run, specification.ParameterCount)
	if err != nil {
		return adapter.Version{}, err
	}
	f.copyLastVersion(earlier, version)
	err = f.resumable.runDownload(run, version, func(source model.PreviewSource) error {
		return earlier.SynchronizeVersion(ctx, source, version)
	})
	if err != nil {
		return adapter.Version{}, fmt.Errorf("download version %d: %w", version, err)
	}
	return adapter.Version{Specification: specification, Values: earlier.Values}, nil
}

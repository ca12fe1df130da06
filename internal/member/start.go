package member

import (
	"io"
	"net/http"
	"slices"
	"strconv"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/learning/sparsify"
)

// The response headers of a startPoint give its version, and say whether it is made from that version's preview.
const headerVersion, headerPreview = "Sparsemerge-Version", "Sparsemerge-Preview"

// startPoint is where training continues: a version or its preview, plus the step ahead by the member's mass that the version lacks.
// It is a reader of both vectors until releaseVectors.
type startPoint struct {
	version   uint32
	isPreview bool
	weights   *sharedVector
	// residual is nil if the start point is the version. entries is the update that the version has taken from it.
	residual   *sharedVector
	entries    codec.Entries
	levelValue float64
	plan       recipe.Plan
}

// startPointSource combines the version and the residual of a run for its trainer.
type startPointSource struct {
	store     *runStore
	residuals *residualStore
	versions  *versionStore
}

// createStartPoint returns the local version with or without the step ahead, or nil if the next version is replacing it in
// memory. The caller holds transitionMutex.
func (p *startPointSource) createStartPoint(local *localVersion, hasStepAhead bool) (start *startPoint, err error) {
	run := &p.store.getState().Run
	start = &startPoint{version: local.Number, isPreview: local.IsPreview, weights: local.vector}
	if start.weights == nil {
		start.weights = newSharedVector(allocateVector(run.ParameterCount))
		if err := readVector(p.store.getPath(run, local.getCheckpointKind(), uint64(local.Number)), start.weights.values); err != nil {
			p.versions.setVerifiedVersion(nil)
			return nil, err
		}
	}
	if hasStepAhead && run.hasStepAhead() {
		start.plan = run.Task.Descriptor.Plan
		if start.residual, err = p.residuals.recoverResidual(); err != nil {
			return nil, err
		}
		if update := p.store.getState().Run.Update; update != nil && update.Round <= local.Number && (update.IsSaved || update.Round == p.store.view.Load().Member.LastSavedRound) {
			start.levelValue = p.store.getState().Run.GetStoredLevelValue()
			start.entries, err = decodeEntries(update.Content, run.ParameterCount)
		}
	}
	if err != nil || !start.weights.addReader() {
		return nil, err
	}
	if start.residual != nil {
		start.residual.addReader() // This succeeds, because the writer of the residual needs transitionMutex.
	}
	return start, nil
}

func (s *startPoint) releaseVectors() {
	if s.weights.removeReader(); s.residual != nil {
		s.residual.removeReader()
	}
}

// writeStartFile replaces the start_path of the round's task, whose version has a checkpoint. The caller holds transitionMutex.
func (p *startPointSource) writeStartFile(version, round uint32) error {
	isPreview := !isFilePresent(p.store.getPath(&p.store.getState().Run, kindVersion, uint64(version)))
	start, err := p.createStartPoint(&localVersion{Number: version, IsPreview: isPreview}, true)
	if err != nil {
		return err
	}
	defer start.releaseVectors()
	return writeRecomputable(p.store.getPath(&p.store.getState().Run, kindStart, uint64(round)), start.writeValues)
}

func (s *startPoint) writeValues(writer io.Writer) error {
	start, buffer, residual := 0, []float32(nil), []float32(nil)
	for chunk := range slices.Chunk(s.weights.values, chunkLength) {
		if s.residual != nil {
			buffer, residual = append(buffer[:0], chunk...), append(residual[:0], s.residual.values[start:start+len(chunk)]...)
			sparsify.SubtractEntries(residual, start, s.entries, s.levelValue)
			sparsify.AddStepAhead(buffer, residual, s.plan)
			chunk = buffer
		}
		if _, err := writer.Write(weights.ViewBytes(chunk)); err != nil {
			return err
		}
		start += len(chunk)
	}
	return nil
}

func (s *startPoint) writeResponse(writer http.ResponseWriter) {
	defer s.releaseVectors()
	header := writer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.Itoa(4*len(s.weights.values)))
	header.Set(headerVersion, strconv.FormatUint(uint64(s.version), 10))
	if s.isPreview {
		header.Set(headerPreview, "true")
	}
	_ = s.writeValues(writer) // The trainer repeats a request whose response it did not get.
}

// waitForStartPoint returns nil if the request ends before the agent holds the query's minimum_version.
func (p *startPointSource) waitForStartPoint(request *http.Request, route protocol.Route) (start *startPoint, err error) {
	query := request.URL.Query()
	minimumVersion, err := strconv.ParseUint(query.Get("minimum_version"), 10, 32)
	if err != nil {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "minimum_version is %.40q, expected a version number", query.Get("minimum_version"))
	}
	if route == routeVersion {
		p.store.trainer.setNeedsVersions(true)
		p.store.changes.NotifySubscribers()
	}
	p.store.trainer.countStartRequests(1)
	defer p.store.trainer.countStartRequests(-1)
	p.store.waitUntil(request.Context(), func() bool {
		p.store.transitionMutex.Lock()
		defer p.store.transitionMutex.Unlock()
		if run, local := &p.store.getState().Run, p.versions.verified.Load(); run.ID.String() != query.Get("run_id") {
			// A recreated or restored state names no run or an earlier one, until the agent has entered the view's.
			if view := p.store.view.Load(); view != nil && view.Run == run.ID {
				err = protocol.NewRefusal(protocol.CodeConflict, "run_id is %.40q, but the current run is %s", query.Get("run_id"), run.ID)
			}
		} else if local != nil && local == run.Version && uint64(local.Number) >= minimumVersion && (route != routeVersion || !local.IsPreview) {
			start, err = p.createStartPoint(local, route == routeStart)
		}
		return start != nil || err != nil
	})
	return start, err
}

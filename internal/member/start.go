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

// createStartPoint returns the held version with or without the step ahead, or nil if the next version is replacing it in
// memory. The caller holds transitionMutex.
func (a *agent) createStartPoint(held *heldVersion, hasStepAhead bool) (start *startPoint, err error) {
	run := &a.state.Load().Run
	start = &startPoint{version: held.Number, isPreview: held.IsPreview, weights: held.vector}
	if start.weights == nil {
		start.weights = newSharedVector(allocateVector(run.ParameterCount))
		if err := readVector(a.getPath(run, held.getCheckpointKind(), uint64(held.Number)), start.weights.values); err != nil {
			a.setVerifiedVersion(nil)
			return nil, err
		}
	}
	if hasStepAhead && run.hasStepAhead() {
		start.plan = run.Task.Descriptor.Plan
		if start.residual, err = a.recoverResidual(); err != nil {
			return nil, err
		}
		if update := a.state.Load().Run.Update; update != nil && update.Round <= held.Number && (update.IsSaved || update.Round == a.view.Load().Member.LastSavedRound) {
			start.levelValue = update.LevelValue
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
func (a *agent) writeStartFile(version, round uint32) error {
	isPreview := !isFilePresent(a.getPath(&a.state.Load().Run, kindVersion, uint64(version)))
	start, err := a.createStartPoint(&heldVersion{Number: version, IsPreview: isPreview}, true)
	if err != nil {
		return err
	}
	defer start.releaseVectors()
	return writeRecomputable(a.getPath(&a.state.Load().Run, kindStart, uint64(round)), start.writeValues)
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
func (a *agent) waitForStartPoint(request *http.Request, route protocol.Route) (start *startPoint, err error) {
	query := request.URL.Query()
	minimumVersion, err := strconv.ParseUint(query.Get("minimum_version"), 10, 32)
	if err != nil {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "minimum_version is %.40q, expected a version number", query.Get("minimum_version"))
	}
	if route == routeVersion {
		a.trainer.setNeedsVersions(true)
		a.changes.NotifySubscribers()
	}
	a.trainer.countStartRequests(1)
	defer a.trainer.countStartRequests(-1)
	a.waitUntil(request.Context(), func() bool {
		a.transitionMutex.Lock()
		defer a.transitionMutex.Unlock()
		if run, held := &a.state.Load().Run, a.verifiedVersion.Load(); run.ID.String() != query.Get("run_id") {
			// A recreated or restored state names no run or an earlier one, until the agent has entered the view's.
			if view := a.view.Load(); view != nil && view.Run == run.ID {
				err = protocol.NewRefusal(protocol.CodeConflict, "run_id is %.40q, but the current run is %s", query.Get("run_id"), run.ID)
			}
		} else if held != nil && held == run.Version && uint64(held.Number) >= minimumVersion && (route != routeVersion || !held.IsPreview) {
			start, err = a.createStartPoint(held, route == routeStart)
		}
		return start != nil || err != nil
	})
	return start, err
}

package coordinator

import (
	"context"
	"encoding/binary"
	"net/http"
	"slices"
	"strconv"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
)

func parseQueryInteger(request *http.Request, name string, minimum, maximum int) (int, error) {
	text := request.URL.Query().Get(name)
	value, err := strconv.Atoi(text)
	if err != nil || value < minimum || value > maximum {
		return 0, protocol.NewRefusal(protocol.CodeMalformed, "%s is %.40q, expected an integer from %d to %d", name, text, minimum, maximum)
	}
	return value, nil
}

// handleWeights streams the newest version from the weights cache, so a response holds the memory of one segment.
func (d *downloadService) handleWeights(call *apiCall) (any, error) {
	var start, end int
	if err := d.readRequestedVersion(call, func(run *round.Run, _ uint32) (err error) {
		if start, err = parseQueryInteger(call.request, "start", 0, run.ParameterCount-1); err == nil {
			end, err = parseQueryInteger(call.request, "end", start+1, run.ParameterCount)
		}
		return err
	}); err != nil {
		return nil, err
	}
	ctx, id := call.request.Context(), call.run
	firstVersion, values, err := d.copySegment(ctx, id, start)
	if err != nil {
		return nil, err
	}
	call.response.Header().Set("Content-Type", "application/octet-stream")
	err = binary.Write(call.response, binary.LittleEndian, firstVersion)
	for version := firstVersion; err == nil && version == firstVersion; version, values, err = d.copySegment(ctx, id, start) {
		segment, writeError := weights.EncodeSegment(values)
		if start += len(values); writeError == nil {
			_, writeError = call.response.Write(segment)
		}
		if writeError != nil || start >= end {
			break
		}
	}
	return nil, nil //nolint:nilnil // The client continues a response that ends early, and its next request gets the error.
}

// copySegment returns the newest published version's number and its segment at start.
func (d *downloadService) copySegment(ctx context.Context, id protocol.RunID, start int) (version uint32, values []float32, err error) {
	if !d.machine.progress.WaitUntil(ctx, func() bool {
		version, values, err = d.copyPublishedSegment(ctx, id, start)
		return values != nil || err != nil
	}) {
		err = ctx.Err()
	}
	return version, values, err
}

// copyPublishedSegment returns no values while the cache holds a version that is not published yet.
func (d *downloadService) copyPublishedSegment(ctx context.Context, id protocol.RunID, start int) (version uint32, values []float32, err error) {
	parameterCount := 0
	d.machine.readState(func(state *round.State) {
		if run, err := state.FindRun(id); err == nil {
			version, parameterCount = run.GetVersion(), run.ParameterCount
		}
	})
	cache := d.runs.findWeights(id)
	if cache == nil {
		return 0, nil, protocol.NewRefusal(protocol.CodeGone, "the weights of run %s are not in memory; request a download plan", id)
	}
	// A client that disconnects must not interrupt a delta, which would invalidate the cache.
	synchronizeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), viewTimeout)
	defer cancel()
	err = cache.readVersion(synchronizeContext, id, parameterCount, version, func(newest *model.Model) error {
		values = slices.Clone(newest.Values[start:min(start+weights.SegmentLength, parameterCount)])
		return nil
	})
	return version, values, err
}

// handleDeltaPrefix answers with the whole delta, which has every prefix.
func (d *downloadService) handleDeltaPrefix(call *apiCall) (any, error) {
	if err := d.readRequestedVersion(call, func(run *round.Run, _ uint32) error {
		_, err := parseQueryInteger(call.request, "length", 1, run.ParameterCount)
		return err
	}); err != nil {
		return nil, err
	}
	return d.handleDelta(call)
}

package member

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
)

const routeResult protocol.Route = "GET /v1/result"

const resultFileName = "result.f32"

// Result is the version that a finished run delivers. The held version remains the last one.
type Result struct {
	protocol.RunResult
	// VersionPath holds Version. It is empty if the finished task provides that version.
	VersionPath string `json:"version_path"`
}

// GetResult waits for the result of run, and for its download.
func (c *TrainerClient) GetResult(ctx context.Context, run protocol.RunID) (result Result, err error) {
	err = c.sendRequest(ctx, routeResult, "?run_id="+run.String(), nil, &result)
	return result, err
}

// handleResult also serves a run that the agent has left, whose finished task the trainer may have missed.
func (a *agent) handleResult(request *http.Request) (any, error) {
	var run protocol.RunID
	if err := run.UnmarshalText([]byte(request.URL.Query().Get("run_id"))); err != nil {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "run_id: %v", err)
	}
	a.trainer.beginTaskRequest(a.trainer.getProfile().Mode) // This ends the preparation that the trainer announced for its last evaluation.
	a.trainer.endTaskRequest(nil)
	selected, err := a.cluster.WaitForResult(request.Context(), run)
	if protocol.GetCode(err) == protocol.CodeNotFound {
		return nil, protocol.NewRefusal(protocol.CodeConflict, "the cluster no longer has run %s", run)
	}
	if err != nil || (selected.Version == selected.LastVersion && a.state.Load().Run.ID == run) {
		return Result{RunResult: selected}, err
	}
	result := Result{RunResult: selected, VersionPath: filepath.Join(a.tensorDirectory, resultFileName)}
	return result, a.downloadResult(request.Context(), run, result)
}

func (a *agent) downloadResult(ctx context.Context, run protocol.RunID, result Result) error {
	a.logger.Warn("downloading the run's result", "version", result.Version, "last_version", result.LastVersion)
	specification, _, err := a.cluster.GetSpecification(ctx, run)
	if err != nil {
		return err
	}
	best, err := model.NewModel(run, specification.ParameterCount)
	if err != nil {
		return err
	}
	if err := best.SynchronizeVersion(ctx, a.cluster, result.Version); err != nil {
		return fmt.Errorf("download version %d: %w", result.Version, err)
	}
	return writeRecomputableContent(result.VersionPath, weights.ViewBytes(best.Values))
}

package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// Routes of the trainer socket.
const (
	routeRun        protocol.Route = "GET /v1/run"
	routeTask       protocol.Route = "GET /v1/task"
	routeStart      protocol.Route = "GET /v1/start"
	routeVersion    protocol.Route = "GET /v1/version"
	routePreview    protocol.Route = "GET /v1/preview"
	routeStatus     protocol.Route = "GET /v1/status"
	routeUpdate     protocol.Route = "GET /v1/update"
	routeDelta      protocol.Route = "POST /v1/delta"
	routeEvaluation protocol.Route = "POST /v1/evaluation"
	routeWithdrawal protocol.Route = "POST /v1/withdrawal"
)

const (
	// observerParameter marks a status request that does not show that a trainer is attached.
	observerParameter = "observer"
	// scanningParameter marks a task request of the trainer that scans the contracts at each start.
	scanningParameter = "scanning"
	// previewsParameter marks a task request of a trainer that takes previews in place of versions.
	previewsParameter = "previews"
	socketFileName    = "agent.sock"
	// maximumSocketPathLength fits sockaddr_un on Linux and macOS.
	maximumSocketPathLength = 103
	maximumRequestSize      = 64 << 10

	pollTimeout     = 20 * time.Second
	shutdownTimeout = time.Minute
)

// EvaluationRequest is the trainer's loss for one version of a run.
type EvaluationRequest struct {
	Run protocol.RunID `json:"run_id"`
	protocol.Evaluation
}

// WithdrawalRequest takes the member out of the roster of every later round of a run.
type WithdrawalRequest struct {
	Run protocol.RunID `json:"run_id"`
	protocol.Withdrawal
}

// serveTrainer answers the trainer until ctx ends, and then completes the requests in progress.
func (a *agent) serveTrainer(ctx context.Context, onListen func(socketPath string)) error {
	socketPath, err := createSocketPath(a.store.directory)
	if err != nil {
		return err
	}
	if socketDirectory := filepath.Dir(socketPath); socketDirectory != a.store.directory {
		defer func() { _ = os.Remove(socketDirectory) }()
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "unix", socketPath)
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	if err := os.Chmod(socketPath, 0o600); err != nil {
		return err
	}
	addressPath := filepath.Join(a.store.directory, addressFileName)
	_ = os.Remove(addressPath) // It exists only after a crash.
	if err := writeRecomputableContent(addressPath, []byte(socketPath)); err != nil {
		return err
	}
	defer func() { _ = os.Remove(addressPath) }()
	a.logger.Info("agent started", "member", a.config.Load().Name, "socket", socketPath)
	if onListen != nil {
		onListen(socketPath)
	}

	server := &http.Server{Handler: a.newHandler(ctx), ReadHeaderTimeout: time.Minute, BaseContext: func(net.Listener) context.Context { return ctx }}
	go func() { a.store.stop(server.Serve(listener)) }()
	<-ctx.Done()
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	return server.Shutdown(shutdownContext)
}

// createSocketPath returns an unused path in directory or, if that is too long, in a private temporary directory.
func createSocketPath(directory string) (string, error) {
	if path := filepath.Join(directory, socketFileName); len(path) <= maximumSocketPathLength {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		return path, nil
	}
	pattern := fmt.Sprintf("sparsemerge-%.16s-*", digest.ComputeSHA256([]byte(directory)))
	parent := os.TempDir()
	if len(parent) > maximumSocketPathLength/2 {
		parent = "/tmp"
	}
	staleNames, _ := fs.Glob(os.DirFS(parent), pattern) // The pattern is valid.
	for _, name := range staleNames {
		_ = os.RemoveAll(filepath.Join(parent, name))
	}
	socketDirectory, err := os.MkdirTemp(parent, pattern)
	return filepath.Join(socketDirectory, socketFileName), err
}

// newHandler serves the routes of the production run, and below its prefix those of each experiment. An agent of an
// earlier release thus answers an experiment's trainer with 404, and not with a task of the production run.
func (a *agent) newHandler(ctx context.Context) http.Handler {
	serveRun := func(writer http.ResponseWriter, request *http.Request) {
		experiment := request.PathValue("experiment")
		if run, err := a.startRun(ctx, experiment); err != nil {
			writeResponse(writer, nil, err)
		} else {
			http.StripPrefix(formatPathPrefix(experiment), run.handler).ServeHTTP(writer, request)
		}
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/", serveRun)
	mux.HandleFunc(formatPathPrefix("{experiment}")+"/", serveRun)
	return mux
}

func formatPathPrefix(experiment string) string {
	if experiment == "" {
		return ""
	}
	return "/experiments/" + experiment
}

func (a *runAgent) newHandler(ctx context.Context) http.Handler {
	mux := http.NewServeMux()
	handle := func(route protocol.Route, respond func(*http.Request) (any, error)) {
		mux.HandleFunc(string(route), func(writer http.ResponseWriter, request *http.Request) {
			request.Body = http.MaxBytesReader(writer, request.Body, maximumRequestSize)
			result, err := respond(request)
			if err != nil && protocol.GetCode(err) == "" {
				a.retries.reportError(err)
			}
			writeResponse(writer, result, err)
		})
	}
	// handlePoll answers with no content if poll finds nothing within pollTimeout.
	handlePoll := func(route protocol.Route, poll func(request *http.Request, previousID string) (result any, isFound bool, err error)) {
		handle(route, func(request *http.Request) (any, error) {
			pollContext, cancel := context.WithTimeout(request.Context(), pollTimeout)
			defer cancel()
			if result, isFound, err := poll(request.WithContext(pollContext), request.URL.Query().Get("after")); isFound || err != nil {
				return result, err
			}
			if cause := context.Cause(ctx); protocol.GetCode(cause) == protocol.CodeRevoked {
				return nil, cause
			}
			return nil, nil //nolint:nilnil // No content.
		})
	}
	handle(routeStatus, func(request *http.Request) (any, error) {
		if !request.URL.Query().Has(observerParameter) && a.store.getState().Run.Task != nil {
			a.store.trainer.recordRequest(false)
		}
		return a.getStatus(), nil
	})
	handlePoll(routeRun, func(request *http.Request, previousID string) (any, bool, error) {
		a.store.trainer.recordRunRequest(previousID)
		a.store.changes.NotifySubscribers()
		var run *RunDescription
		var err error
		isFound := a.store.waitUntil(request.Context(), func() bool { run, err = a.tasks.describeRun(previousID); return run != nil })
		return run, isFound, err
	})
	handlePoll(routeTask, func(request *http.Request, previousID string) (any, bool, error) {
		if err := protocol.CheckLevel(request.Header.Get(protocol.HeaderProtocol), protocol.CodeMalformed); err != nil {
			return nil, false, err
		}
		a.store.trainer.recordPreviousTask(previousID)
		a.barrier.isTrainerScanning.Store(request.URL.Query().Has(scanningParameter))
		a.store.trainer.setNeedsVersions(!request.URL.Query().Has(previewsParameter))
		task, err := a.tasks.waitForTask(request.Context(), previousID, parseTrainerMode(request.URL.Query()))
		return task, task != nil, err
	})
	handle(routeResult, a.results.handleResult)
	handle(routeAdapter, a.results.handleAdapter)
	handle(routeCandidate, a.results.handleCandidate)
	for _, route := range []protocol.Route{routeStart, routeVersion, routePreview} {
		handlePoll(route, func(request *http.Request, _ string) (any, bool, error) {
			start, err := a.startPoints.waitForStartPoint(request, route)
			return start, start != nil, err
		})
	}
	handle(routeWithdrawal, func(request *http.Request) (any, error) {
		withdrawal, err := decodeRequest[WithdrawalRequest](request)
		if err != nil {
			return nil, err
		}
		callContext, cancel := context.WithTimeout(request.Context(), pollTimeout)
		defer cancel()
		return struct{}{}, a.cluster.WithdrawFromRun(callContext, withdrawal.Run, withdrawal.Withdrawal)
	})
	handle(routeAbsence, func(request *http.Request) (any, error) {
		return struct{}{}, a.handleAbsence(request.URL.Query().Get("cause"))
	})
	handle(routeUpdate, func(*http.Request) (any, error) { return a.store.getUpdateEntries() })
	handle(routeDelta, func(request *http.Request) (any, error) {
		delta, err := decodeRequest[DeltaRequest](request)
		if err == nil {
			a.store.trainer.recordRequest(true)
			err = a.deltas.confirmDelta(request.Context(), delta)
		}
		return DeltaResponse{AcceptedSequence: delta.Sequence}, err
	})
	handle(routeEvaluation, func(request *http.Request) (any, error) {
		evaluation, err := decodeRequest[EvaluationRequest](request)
		if err == nil {
			err = a.evaluations.forwardEvaluation(ctx, evaluation)
		}
		return struct{}{}, err
	})
	return mux
}

func parseTrainerMode(query url.Values) TrainerMode {
	for _, mode := range []TrainerMode{ModePipelined, ModeLockstep} {
		if query.Has(string(mode)) {
			return mode
		}
	}
	return ModeBlocking
}

func decodeRequest[T any](request *http.Request) (message T, err error) {
	decoder := json.NewDecoder(request.Body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&message); err != nil {
		return message, protocol.NewRefusal(protocol.CodeMalformed, "decode request: %v", err)
	}
	return message, nil
}

// writeResponse sends result, or no content if it is nil. An error other than a refusal is retryable.
func writeResponse(writer http.ResponseWriter, result any, err error) {
	status := http.StatusOK
	if err != nil {
		refusal := &protocol.Refusal{Code: protocol.GetCode(err), Message: err.Error()}
		if errors.Unwrap(err) == nil {
			errors.As(err, &refusal)
		}
		if refusal.Code == "" {
			refusal.Code = protocol.CodeUnavailable
		}
		status, result = refusal.Code.GetHTTPStatus(), refusal
	} else if start, isStartPoint := result.(*startPoint); isStartPoint {
		start.writeResponse(writer)
		return
	} else if result == nil {
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(result) // The trainer repeats a request whose response it did not get.
}

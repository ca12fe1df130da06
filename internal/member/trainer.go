package member

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
)

// ErrAgentNotRunning reports that no agent listens on a member directory's socket.
var ErrAgentNotRunning = errors.New("no agent is running")

// TrainerClient calls the socket of a member directory's agent. It does not retry; refusals are of type *protocol.Refusal.
type TrainerClient struct {
	// Level is the protocol level that the client declares; 0 declares none.
	Level int
	Mode  TrainerMode
	// TakesPreviews admits previews in place of versions.
	TakesPreviews bool
	experiment    string
	http          *http.Client
}

// NewTrainerClient returns a client that finds the socket anew for each request, and so outlives agent restarts.
func NewTrainerClient(directory string) *TrainerClient {
	return &TrainerClient{Level: protocol.CurrentLevel, http: &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (connection net.Conn, err error) {
			socketPath, err := os.ReadFile(filepath.Join(directory, addressFileName))
			if err == nil {
				connection, err = new(net.Dialer).DialContext(ctx, "unix", string(socketPath))
			}
			if err != nil {
				return nil, fmt.Errorf("%w: %w", ErrAgentNotRunning, err)
			}
			return connection, nil
		},
	}}}
}

// SelectExperiment returns a client of an experiment, or of the production run if the name is empty.
func (c *TrainerClient) SelectExperiment(name string) *TrainerClient {
	selected := *c
	selected.experiment = name
	return &selected
}

// GetRun waits up to 20 seconds for a run other than previous, and returns nil if there is none.
func (c *TrainerClient) GetRun(ctx context.Context, previous protocol.RunID) (run *RunDescription, err error) {
	err = c.sendRequest(ctx, routeRun, "?after="+previous.String(), nil, &run)
	return run, err
}

// WithdrawFromRun returns once the cluster has recorded the withdrawal.
func (c *TrainerClient) WithdrawFromRun(ctx context.Context, request WithdrawalRequest) error {
	return c.sendRequest(ctx, routeWithdrawal, "", request, new(struct{}))
}

// AnnounceAbsence takes the member out of the roster until the next request for a task.
func (c *TrainerClient) AnnounceAbsence(ctx context.Context, cause string) error {
	return c.sendRequest(ctx, routeAbsence, "?cause="+url.QueryEscape(cause), nil, new(struct{}))
}

// GetTask waits up to 20 seconds for a task whose id differs from previousID, and returns nil if there is none.
func (c *TrainerClient) GetTask(ctx context.Context, previousID string) (task *Task, err error) {
	query := "?after=" + url.QueryEscape(previousID) + "&" + string(c.Mode)
	if c.TakesPreviews {
		query += "&" + previewsParameter
	}
	err = c.sendRequest(ctx, routeTask, query, nil, &task)
	return task, err
}

// Vector is a version, its preview or its start point.
type Vector struct {
	Version   uint32
	IsPreview bool
	Values    []float32
}

// GetVector waits up to 20 seconds for minimumVersion. It returns the local version or its start point, or no values.
func (c *TrainerClient) GetVector(ctx context.Context, run protocol.RunID, minimumVersion uint32, hasStepAhead bool) (vector Vector, err error) {
	route := routeVersion
	if hasStepAhead {
		route = routeStart
	} else if c.TakesPreviews {
		route = routePreview
	}
	err = c.sendRequest(ctx, route, fmt.Sprintf("?run_id=%s&minimum_version=%d", run, minimumVersion), nil, &vector)
	return vector, err
}

// GetStatus returns the agent's status.
func (c *TrainerClient) GetStatus(ctx context.Context) (status Status, err error) {
	err = c.sendRequest(ctx, routeStatus, "?"+observerParameter, nil, &status)
	return status, err
}

// SubmitDelta submits the file at the task's ResultPath. After an unknown outcome, call it again.
func (c *TrainerClient) SubmitDelta(ctx context.Context, task *Task, stepCount int) error {
	return c.SubmitDeltaRequest(ctx, DeltaRequest{Run: task.Run, Round: task.Round, Sequence: task.Sequence, StepCount: stepCount})
}

// SubmitDeltaRequest is SubmitDelta with every field of the request.
func (c *TrainerClient) SubmitDeltaRequest(ctx context.Context, request DeltaRequest) error {
	return c.sendRequest(ctx, routeDelta, "", request, new(DeltaResponse))
}

// SubmitEvaluation reports the loss of a version.
func (c *TrainerClient) SubmitEvaluation(ctx context.Context, request EvaluationRequest) error {
	return c.sendRequest(ctx, routeEvaluation, "", request, new(struct{}))
}

func (c *TrainerClient) sendRequest(ctx context.Context, route protocol.Route, query string, input, output any) error {
	var body bytes.Buffer
	if input != nil {
		if err := json.NewEncoder(&body).Encode(input); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, route.GetMethod(), "http://agent"+formatPathPrefix(c.experiment)+route.FormatPath()+query, &body)
	if err != nil {
		return err
	}
	if c.Level > 0 {
		request.Header.Set(protocol.HeaderProtocol, strconv.Itoa(c.Level))
	}
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	switch response.StatusCode {
	case http.StatusNoContent:
		return nil
	case http.StatusOK:
		if vector, isVector := output.(*Vector); isVector {
			vector.Values, vector.IsPreview = make([]float32, response.ContentLength/4), response.Header.Get(headerPreview) != ""
			if _, err = io.ReadFull(response.Body, weights.ViewBytes(vector.Values)); err == nil {
				_, err = fmt.Sscan(response.Header.Get(headerVersion), &vector.Version)
			}
			return err
		}
		return json.NewDecoder(response.Body).Decode(output)
	}
	refusal := new(protocol.Refusal)
	if err := json.NewDecoder(response.Body).Decode(refusal); err != nil {
		return fmt.Errorf("decode the agent's response with status %s: %w", response.Status, err)
	}
	return refusal
}

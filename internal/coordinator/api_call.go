package coordinator

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

const (
	maximumMemberMessageSize   = 4 << 10
	maximumOperatorMessageSize = 256 << 20
)

// apiCall is one request and its response.
type apiCall struct {
	response http.ResponseWriter
	request  *http.Request
	peer     identity.Peer
	// member is the id of the authenticated member, or 0.
	member uint32
	// run is the id in the request's path, or zero.
	run         protocol.RunID
	barrierTime time.Duration
	// isRefusalLogged is true once the request's refusal is recorded or counted.
	isRefusalLogged bool
}

func (a *apiCall) writeJSON(status int, value any) {
	a.response.Header().Set("Content-Type", "application/json")
	a.response.Header().Set("X-Content-Type-Options", "nosniff")
	a.response.WriteHeader(status)
	_ = json.NewEncoder(a.response).Encode(value) // The client has gone or will retry.
}

func (a *apiCall) readJSON(destination any) error {
	limit := int64(maximumMemberMessageSize)
	if a.peer.Role == identity.RoleOperator {
		limit = maximumOperatorMessageSize
	}
	if a.request.ContentLength > limit {
		return protocol.NewRefusal(protocol.CodeTooLarge, "request body has %d bytes, above the limit of %d", a.request.ContentLength, limit)
	}
	content, err := io.ReadAll(io.LimitReader(a.request.Body, limit))
	if err != nil {
		return fmt.Errorf("read request body: %w", err)
	}
	if err := json.Unmarshal(content, destination); err != nil {
		return protocol.NewRefusal(protocol.CodeMalformed, "decode request body: %v", err)
	}
	return nil
}

// parseRun sets a.run.
func (a *apiCall) parseRun() error {
	if text := a.request.PathValue("run"); text != "" {
		if err := a.run.UnmarshalText([]byte(text)); err != nil {
			a.run = protocol.RunID{}
			return protocol.NewRefusal(protocol.CodeMalformed, "%v", err)
		}
	}
	return nil
}

// decodeBody passes the request's JSON body to serve.
func decodeBody[Body any](serve func(*apiCall, Body) (any, error)) handler {
	return func(call *apiCall) (any, error) {
		var body Body
		if err := call.readJSON(&body); err != nil {
			return nil, err
		}
		return serve(call, body)
	}
}

func (a *apiCall) checkProtocolLevel() error {
	return protocol.CheckLevel(a.request.Header.Get(protocol.HeaderProtocol), protocol.CodeForbidden)
}

func parseVersion(text string) (uint32, error) {
	version, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, protocol.NewRefusal(protocol.CodeMalformed, "version %.40q is not a 32-bit unsigned integer", text)
	}
	return uint32(version), nil
}

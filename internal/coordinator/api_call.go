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
	member      uint32
	barrierTime time.Duration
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

func (a *apiCall) parseRun() (run protocol.RunID, err error) {
	if err := run.UnmarshalText([]byte(a.request.PathValue("run"))); err != nil {
		return run, protocol.NewRefusal(protocol.CodeMalformed, "%v", err)
	}
	return run, nil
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

// readRunRequest returns the run in the path and decodes the body into destination.
func (a *apiCall) readRunRequest(destination any) (protocol.RunID, error) {
	run, err := a.parseRun()
	if err != nil {
		return run, err
	}
	return run, a.readJSON(destination)
}

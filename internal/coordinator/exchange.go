package coordinator

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

const (
	maximumMemberMessageSize   = 4 << 10
	maximumOperatorMessageSize = 256 << 20
)

// exchange is one request and its response.
type exchange struct {
	response *response
	request  *http.Request
	peer     identity.Peer
	// member is the id of the authenticated member, or 0.
	member uint32
}

func (e *exchange) writeJSON(status int, value any) {
	e.response.Header().Set("Content-Type", "application/json")
	e.response.Header().Set("X-Content-Type-Options", "nosniff")
	e.response.WriteHeader(status)
	_ = json.NewEncoder(e.response).Encode(value) // The client has gone or will retry.
}

func (e *exchange) readJSON(destination any) error {
	limit := int64(maximumMemberMessageSize)
	if e.peer.Role == identity.RoleOperator {
		limit = maximumOperatorMessageSize
	}
	if e.request.ContentLength > limit {
		return protocol.Refuse(protocol.CodeTooLarge, "request body has %d bytes, above the limit of %d", e.request.ContentLength, limit)
	}
	content, err := io.ReadAll(io.LimitReader(e.request.Body, limit))
	if err != nil {
		return fmt.Errorf("read request body: %w", err)
	}
	if err := json.Unmarshal(content, destination); err != nil {
		return protocol.Refuse(protocol.CodeMalformed, "decode request body: %v", err)
	}
	return nil
}

func (e *exchange) parseRun() (run protocol.RunID, err error) {
	if err := run.UnmarshalText([]byte(e.request.PathValue("run"))); err != nil {
		return run, protocol.Refuse(protocol.CodeMalformed, "%v", err)
	}
	return run, nil
}

func (e *exchange) getProtocolLevel() int {
	return protocol.ParseLevel(e.request.Header.Get(protocol.HeaderProtocol))
}

func parseVersion(text string) (uint32, error) {
	version, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, protocol.Refuse(protocol.CodeMalformed, "version %.40q is not a 32-bit unsigned integer", text)
	}
	return uint32(version), nil
}

// readRunRequest returns the run in the path and decodes the body into destination.
func (e *exchange) readRunRequest(destination any) (protocol.RunID, error) {
	run, err := e.parseRun()
	if err != nil {
		return run, err
	}
	return run, e.readJSON(destination)
}

package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// Code is the machine-readable reason of a refusal.
type Code string

// Refusal codes.
const (
	CodeMalformed       Code = "malformed"
	CodeTooLarge        Code = "too_large"
	CodeBadSignature    Code = "bad_signature"
	CodeReplay          Code = "replay"
	CodeNormBound       Code = "norm_bound"
	CodeEntryBound      Code = "entry_bound"
	CodeWeightMismatch  Code = "weight_mismatch"
	CodePreviousRound   Code = "previous_round_mismatch"
	CodeNotInRoster     Code = "not_in_roster"
	CodeUnknownRound    Code = "unknown_round"
	CodeIncomplete      Code = "incomplete_upload"
	CodeUnauthenticated Code = "unauthenticated"
	CodeRevoked         Code = "revoked"
	CodeForbidden       Code = "forbidden"
	CodeBadInvitation   Code = "bad_invitation"
	CodeNotFound        Code = "not_found"
	CodeGone            Code = "gone"
	CodeConflict        Code = "conflict"
	CodeUnavailable     Code = "unavailable"
	CodeOutdatedCount   Code = "outdated_count"
	// CodePolicy is given only by an agent to its trainer, so ListCodes omits it.
	CodePolicy Code = "policy"
)

// ListCodes returns every refusal code of the cluster.
func ListCodes() []Code {
	return []Code{
		CodeMalformed, CodeTooLarge, CodeBadSignature, CodeReplay, CodeNormBound, CodeEntryBound, CodeWeightMismatch,
		CodePreviousRound, CodeNotInRoster, CodeUnknownRound, CodeIncomplete, CodeUnauthenticated, CodeRevoked, CodeForbidden,
		CodeBadInvitation, CodeNotFound, CodeGone, CodeConflict, CodeUnavailable, CodeOutdatedCount,
	}
}

// Refusal is the body of every error response. A refusal never resolves an agent's outbox.
type Refusal struct { //nolint:errname // It is a wire message first, and an error second.
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// RetrySeconds, unless 0, is the least time before the client repeats the request at the same server, which is busy.
	RetrySeconds float64 `json:"retry_seconds,omitempty"`
	// IsCutOff marks the CodeUnavailable of an aggregator that reaches no majority of the coordinators, and so serves nobody.
	IsCutOff bool `json:"is_cut_off,omitzero"`
}

// NewRefusal returns a refusal with a formatted message.
func NewRefusal(code Code, format string, arguments ...any) *Refusal {
	return &Refusal{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewBusyRefusal returns a refusal that asks for a retry at the same server after retryDelay, which must be positive.
func NewBusyRefusal(retryDelay time.Duration, format string, arguments ...any) *Refusal {
	return &Refusal{Code: CodeUnavailable, Message: fmt.Sprintf(format, arguments...), RetrySeconds: retryDelay.Seconds()}
}

// GetCode returns the code of the refusal in err's chain, or "" if there is none.
func GetCode(err error) Code {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal.Code
	}
	return ""
}

// IsConclusive reports whether err is nil or a refusal that no retry and no other replica changes.
func IsConclusive(err error) bool {
	code := GetCode(err)
	return err == nil || (code != "" && !code.IsRetryable())
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("%s (%s)", r.Message, r.Code)
}

// IsRetryable reports whether the same request may succeed later or on another replica.
func (c Code) IsRetryable() bool {
	return c == CodeUnavailable || c == CodeUnknownRound || c == CodeIncomplete || c == CodeOutdatedCount
}

// GetHTTPStatus returns the status that accompanies the code.
func (c Code) GetHTTPStatus() int {
	switch c {
	case CodeMalformed:
		return http.StatusBadRequest
	case CodeUnauthenticated:
		return http.StatusUnauthorized
	case CodeRevoked, CodeForbidden, CodeBadInvitation, CodeNotInRoster:
		return http.StatusForbidden
	case CodeNotFound:
		return http.StatusNotFound
	case CodeIncomplete:
		return http.StatusRequestTimeout
	case CodeReplay, CodePreviousRound, CodeUnknownRound, CodeConflict, CodeOutdatedCount:
		return http.StatusConflict
	case CodeGone:
		return http.StatusGone
	case CodeTooLarge:
		return http.StatusRequestEntityTooLarge
	case CodeUnavailable:
		return http.StatusServiceUnavailable
	default:
		return http.StatusUnprocessableEntity
	}
}

// ConvertToRefusal returns the refusal in err's chain. Any other error is the server's own, so a retry may succeed.
func ConvertToRefusal(err error) *Refusal {
	refusal, _ := errors.AsType[*Refusal](err)
	return cmp.Or(refusal, NewRefusal(CodeUnavailable, "%v", err))
}

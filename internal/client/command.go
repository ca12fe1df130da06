package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"sparsemerge/internal/format/protocol"
)

// errKeyExpired ends the retries of a command whose idempotency key the cluster may no longer retain.
var errKeyExpired = fmt.Errorf("%w: more than %d commands have taken effect since an earlier attempt, so a retry could apply it twice",
	ErrUnreachable, protocol.RecentKeyLimit)

// commandCounts are the counts that the attempts of one command have named.
type commandCounts struct {
	// latest is the latest count. No attempt with an earlier count has taken effect.
	latest uint64
	// current is nil until the next attempt reads it.
	current *uint64
}

// sendCommand posts an operator's command. Each attempt names the count of the commands before it, so an attempt that
// the network delays cannot take effect after a later command. A retry keeps that count until it is refused as outdated,
// which proves that no earlier attempt took effect within the last protocol.RecentKeyLimit commands.
func (c *Client) sendCommand(ctx context.Context, command request, input any) error {
	content, err := json.Marshal(input)
	if err != nil {
		return fmt.Errorf("encode %T: %w", input, err)
	}
	command.setContent(content)
	counts := command.counts
	return c.retryAttempts(ctx, func(address string, stallTimeout time.Duration) error {
		attempt := command
		var count uint64
		err := c.callReplica(ctx, address, stallTimeout, newRequest(protocol.RouteCommandCount), func(content []byte) error { return json.Unmarshal(content, &count) })
		if errors.Is(err, ErrUnknownRoute) || (err == nil && count == 0) { // That release would ignore the fields that it does not know.
			return protocol.NewRefusal(protocol.CodeConflict, "this request needs every coordinator to run the new release; upgrade the one at %s", address)
		}
		if err != nil {
			return err
		}
		if counts.current == nil {
			if counts.latest > 0 && count > counts.latest+protocol.RecentKeyLimit {
				return errKeyExpired
			}
			counts.latest, counts.current = count, &count
		}
		attempt.path += fmt.Sprintf("?%s=%d", protocol.QueryCommandCount, *counts.current)
		err = c.callReplica(ctx, address, stallTimeout, attempt, ignoreContent)
		if protocol.GetCode(err) == protocol.CodeOutdatedCount {
			counts.current = nil
		}
		return err
	})
}

// RevokeMemberUnordered names no command count, so many calls can succeed at once. A delayed attempt could revoke the member
// again after a later command, so the caller must never invite name again.
func (c *Client) RevokeMemberUnordered(ctx context.Context, name, reason string) error {
	return c.postMessage(ctx, newCommand(protocol.RouteChangeMember), protocol.MemberChange{Name: name, Action: protocol.ActionRevoke, Reason: reason})
}

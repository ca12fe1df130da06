package client

import (
	"cmp"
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
	// latest is the latest count above 0. No attempt with an earlier count has taken effect.
	latest uint64
	// current is nil until the next attempt reads it. 0 is kept too, because the upgrade can complete between two attempts.
	current *uint64
}

// sendCommand posts an operator's command. Each attempt names the count of the commands before it, so an attempt that
// the network delays cannot take effect after a later command. A retry keeps that count until it is refused as outdated,
// which proves that no earlier attempt took effect within the last protocol.RecentKeyLimit commands. The last number is
// therefore the one that the command got.
//
// A replica of an earlier release has no such count, and ignores the fields that it does not know. With hasSettings,
// that could drop a safeguard such as privacy, so the command is refused.
func (c *Client) sendCommand(ctx context.Context, command request, input any, hasSettings bool) error {
	content, err := json.Marshal(input)
	if err != nil {
		return fmt.Errorf("encode %T: %w", input, err)
	}
	command.setContent(content)
	counts := command.counts
	return c.retryAttempts(ctx, func(address string, stallTimeout time.Duration) error {
		attempt := command
		var count, number uint64
		err := c.callReplica(ctx, address, stallTimeout, newRequest(protocol.RouteCommandCount), func(content []byte) error { return json.Unmarshal(content, &count) })
		switch {
		case err == nil:
		case !errors.Is(err, ErrUnknownRoute):
			return err
		case hasSettings:
			return protocol.NewRefusal(protocol.CodeConflict, "this request needs every coordinator to run the new release; upgrade the one at %s", address)
		}
		if counts.current == nil {
			if counts.latest > 0 && count > counts.latest+protocol.RecentKeyLimit {
				return errKeyExpired
			}
			counts.latest, counts.current = cmp.Or(count, counts.latest), &count
		}
		attempt.path += fmt.Sprintf("?%s=%d", protocol.QueryCommandCount, *counts.current)
		if *counts.current > 0 {
			number = *counts.current + 1
		}
		notifyCommandObserver(ctx, number)
		err = c.callReplica(ctx, address, stallTimeout, attempt, func([]byte) error { return nil })
		if protocol.GetCode(err) == protocol.CodeOutdatedCount {
			counts.current = nil
		}
		return err
	})
}

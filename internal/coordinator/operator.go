package coordinator

import (
	"errors"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/replica"
)

// executeOperatorCommand executes command at most once per idempotency key.
func (c *coordinator) executeOperatorCommand(exchange *exchange, command *round.Command, blobs ...replica.Blob) (any, error) {
	command.IdempotencyKey = exchange.request.Header.Get(protocol.HeaderIdempotencyKey)
	_, err := c.execute(exchange.request.Context(), command, blobs...)
	return acknowledged, err
}

func (c *coordinator) handleControlRun(exchange *exchange) (any, error) {
	var control protocol.RunControl
	run, err := exchange.readRunRequest(&control)
	if err != nil {
		return nil, err
	}
	return c.executeOperatorCommand(exchange, &round.Command{ControlRun: &round.ControlRun{Run: run, Action: control.Action}})
}

func (c *coordinator) handleUpdateRun(exchange *exchange) (_ any, err error) {
	var command round.UpdateRun
	if command.Run, err = exchange.readRunRequest(&command.Update); err != nil {
		return nil, err
	}
	if err := command.Update.Settings.Validate(); err != nil {
		return nil, err
	}
	return c.executeOperatorCommand(exchange, &round.Command{UpdateRun: &command})
}

func (c *coordinator) handleInvite(exchange *exchange) (any, error) {
	var invite round.Invite
	if err := exchange.readJSON(&invite.Invitations); err != nil {
		return nil, err
	}
	return c.executeOperatorCommand(exchange, &round.Command{Invite: &invite})
}

func (c *coordinator) handleChangeMember(exchange *exchange) (any, error) {
	var change round.ChangeMember
	if err := exchange.readJSON(&change); err != nil {
		return nil, err
	}
	return c.executeOperatorCommand(exchange, &round.Command{ChangeMember: &change})
}

func (c *coordinator) handleReplaceReplica(exchange *exchange) (any, error) {
	var replacement protocol.ReplicaReplacement
	if err := exchange.readJSON(&replacement); err != nil {
		return nil, err
	}
	err := c.node.ReplaceVoter(exchange.request.Context(), replacement.OldID, replacement.NewID, replacement.Address)
	if errors.Is(err, replica.ErrInvalidReplacement) {
		return nil, protocol.Refuse(protocol.CodeConflict, "%v", err)
	}
	return acknowledged, err
}

func (c *coordinator) handleOverrideRecovery(*exchange) (any, error) {
	if err := c.node.OverrideRecovery(); err != nil {
		return nil, protocol.Refuse(protocol.CodeConflict, "%v", err)
	}
	return acknowledged, nil
}

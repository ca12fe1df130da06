package coordinator

import (
	"encoding/json"
	"errors"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/replica"
)

// executeOperatorCommand executes command at most once per idempotency key.
func (c *coordinator) executeOperatorCommand(call *apiCall, command *round.Command, blobs ...replica.Blob) (_ any, err error) {
	if command.Number, err = call.parseCommandNumber(); err != nil {
		return nil, err
	}
	command.IdempotencyKey = call.request.Header.Get(protocol.HeaderIdempotencyKey)
	_, err = c.log.executeCommand(call.request.Context(), command, blobs...)
	if err == nil { // Otherwise the operator may repeat the command.
		for _, staged := range blobs {
			c.stagedPins.releasePin(staged.Digest)
		}
	}
	return acknowledged, err
}

func (c *coordinator) handleControlRun(call *apiCall) (any, error) {
	var control protocol.RunControl
	run, err := call.readRunRequest(&control)
	if err != nil {
		return nil, err
	}
	return c.executeOperatorCommand(call, &round.Command{ControlRun: &round.ControlRun{Run: run, Action: control.Action}})
}

func (c *coordinator) handleUpdateRun(call *apiCall) (_ any, err error) {
	var command round.UpdateRun
	if command.Run, err = call.readRunRequest(&command.Update); err != nil {
		return nil, err
	}
	if err := command.Update.Settings.ValidateFields(); err != nil {
		return nil, err
	}
	return c.executeOperatorCommand(call, &round.Command{UpdateRun: &command})
}

func (c *coordinator) handleInvite(call *apiCall) (any, error) {
	var invite round.Invite
	if err := call.readJSON(&invite.Invitations); err != nil {
		return nil, err
	}
	return c.executeOperatorCommand(call, &round.Command{Invite: &invite})
}

func (c *coordinator) handleChangeMember(call *apiCall) (any, error) {
	var change round.ChangeMember
	if err := call.readJSON(&change); err != nil {
		return nil, err
	}
	return c.executeOperatorCommand(call, &round.Command{ChangeMember: &change})
}

func (c *coordinator) handleReplaceReplica(call *apiCall) (any, error) {
	var replacement protocol.ReplicaReplacement
	if err := call.readJSON(&replacement); err != nil {
		return nil, err
	}
	err := c.node.ReplaceVoter(call.request.Context(), replacement.OldID, replacement.NewID, replacement.Address)
	if errors.Is(err, replica.ErrInvalidReplacement) {
		return nil, protocol.NewRefusal(protocol.CodeConflict, "%v", err)
	}
	return acknowledged, err
}

func (c *coordinator) handleOverrideRecovery(call *apiCall) (any, error) {
	if call.peer.Name != identity.OverrideName {
		return nil, protocol.NewRefusal(protocol.CodeForbidden,
			"a recovering coordinator cannot check certificate %q for revocation; run `sparsemerge cluster override-recovery` with authority/ in the cluster directory", call.peer.Name)
	}
	// The override replaces the lease, so only the operator can tell this replica which peers are revoked.
	if header := call.request.Header.Get(protocol.HeaderRevocations); header != "" {
		var revocations protocol.Revocations
		if err := json.Unmarshal([]byte(header), &revocations); err != nil {
			return nil, protocol.NewRefusal(protocol.CodeMalformed, "header %s: %v", protocol.HeaderRevocations, err)
		}
		c.Credentials.AddRevocations(revocations)
	}
	if err := c.node.OverrideRecovery(); err != nil {
		return nil, protocol.NewRefusal(protocol.CodeConflict, "%v", err)
	}
	return acknowledged, nil
}

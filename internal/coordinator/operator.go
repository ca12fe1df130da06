package coordinator

import (
	"encoding/json"
	"errors"
	"strconv"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/replica"
)

// operatorService turns the operator's requests into commands.
type operatorService struct {
	credentials *identity.Credentials
	machine     *machine
	node        *replica.Node
	log         *commandLog
	peers       *peerSet
	keys        *keyring
	versions    *versionSource
	results     *resultService
	stagedPins  stagedPins
}

// executeOperatorCommand executes command at most once per idempotency key.
func (o *operatorService) executeOperatorCommand(call *apiCall, command *round.Command, blobs ...replica.Blob) (_ any, err error) {
	if command.Number, err = call.parseCommandNumber(); err != nil {
		return nil, err
	}
	command.IdempotencyKey = call.request.Header.Get(protocol.HeaderIdempotencyKey)
	_, err = o.log.executeCommand(call.request.Context(), command, blobs...)
	if err == nil { // Otherwise the operator may repeat the command.
		for _, staged := range blobs {
			o.stagedPins.releasePin(staged.Digest)
		}
	}
	return acknowledged, err
}

func (o *operatorService) handleControlRun(call *apiCall, control protocol.RunControl) (any, error) {
	return o.executeOperatorCommand(call, &round.Command{ControlRun: &round.ControlRun{Run: call.run, Action: control.Action}})
}

func (o *operatorService) handleUpdateRun(call *apiCall, update protocol.RunUpdate) (any, error) {
	if err := update.Settings.ValidateFields(); err != nil {
		return nil, err
	}
	return o.executeOperatorCommand(call, &round.Command{UpdateRun: &round.UpdateRun{Run: call.run, Update: update}})
}

func (o *operatorService) handleInvite(call *apiCall, invitations []protocol.InvitationRequest) (any, error) {
	return o.executeOperatorCommand(call, &round.Command{Invite: &round.Invite{Invitations: invitations}})
}

func (o *operatorService) handleChangeMember(call *apiCall, change round.ChangeMember) (any, error) {
	return o.executeOperatorCommand(call, &round.Command{ChangeMember: &change})
}

func (o *operatorService) handleReplaceReplica(call *apiCall, replacement protocol.ReplicaReplacement) (any, error) {
	err := o.node.ReplaceVoter(call.request.Context(), replacement.OldID, replacement.NewID, replacement.Address)
	if errors.Is(err, replica.ErrInvalidReplacement) {
		return nil, protocol.NewRefusal(protocol.CodeConflict, "%v", err)
	}
	return acknowledged, err
}

func (o *operatorService) handleOverrideRecovery(call *apiCall) (any, error) {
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
		o.credentials.AddRevocations(revocations)
	}
	if err := o.node.OverrideRecovery(); err != nil {
		return nil, protocol.NewRefusal(protocol.CodeConflict, "%v", err)
	}
	return acknowledged, nil
}

func (o *operatorService) handleCommandCount(*apiCall) (any, error) {
	var count uint64
	o.machine.readState(func(state *round.State) { count = state.CommandCount })
	return count, nil
}

// parseCommandNumber returns the successor of protocol.QueryCommandCount, or 0 if the request has none.
func (a *apiCall) parseCommandNumber() (uint64, error) {
	query := a.request.URL.Query()
	if !query.Has(protocol.QueryCommandCount) {
		return 0, nil
	}
	count, err := strconv.ParseUint(query.Get(protocol.QueryCommandCount), 10, 63)
	if err != nil {
		return 0, protocol.NewRefusal(protocol.CodeMalformed, "%s: %v", protocol.QueryCommandCount, err)
	}
	return count + 1, nil
}

// handleDrainStore marks an aggregator's store as leaving. It does nothing for any other name.
func (o *operatorService) handleDrainStore(call *apiCall) (any, error) {
	var directory placement.Directory
	o.machine.readState(func(state *round.State) { directory = state.Stores })
	listed, isFound := directory.FindStore(call.request.PathValue("name"))
	if !isFound || listed.IsLeaving || listed.IsCoordinator() {
		return acknowledged, nil
	}
	return o.log.executeRequest(call, &round.Command{SetStores: &round.SetStores{Directory: directory.PlanRemoval(listed.Name)}})
}

package client

import (
	"context"
	"fmt"
	"io"
	"net/url"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// StagedBlob is content that a command refers to by digest.
type StagedBlob struct {
	protocol.BlobReference
	Content io.ReaderAt
}

// GetStatus returns the status of the cluster and of the production run.
func (c *Client) GetStatus(ctx context.Context) (protocol.Status, error) {
	return c.GetRunStatus(ctx, "")
}

// GetRunStatus is GetStatus for the run that selector, a value of protocol.ParameterRun, names.
func (c *Client) GetRunStatus(ctx context.Context, selector string) (protocol.Status, error) {
	return c.requestStatus(ctx, selector, url.Values{})
}

// GetRunState is GetRunStatus without the servers, and without the members' readiness and contacts. It waits for no silent server.
func (c *Client) GetRunState(ctx context.Context, selector string) (protocol.Status, error) {
	return c.requestStatus(ctx, selector, url.Values{protocol.ParameterStateOnly: {""}})
}

func (c *Client) requestStatus(ctx context.Context, selector string, query url.Values) (protocol.Status, error) {
	query.Set(protocol.ParameterRun, selector)
	message := newRequest(protocol.RouteStatus)
	message.path += "?" + query.Encode()
	status, err := callJSON[protocol.Status](ctx, c, message, nil)
	if run, _ := status.GetSelectedRun(); err == nil && selector != "" && !protocol.MatchesRun(selector, run.Name, run.ID) {
		return status, fmt.Errorf("select run %q: %w", selector, ErrUnknownRoute)
	}
	return status, err
}

// CheckReadiness returns nil if a replica has a quorum and has caught up.
func (c *Client) CheckReadiness(ctx context.Context) error {
	_, err := callJSON[struct{}](ctx, c, newRequest(protocol.RouteReadiness), nil)
	return err
}

// GetReplicaReport asks the replica at address about itself, once. It needs no quorum.
func (c *Client) GetReplicaReport(ctx context.Context, address string) (protocol.ReplicaReport, error) {
	return callJSON[protocol.ReplicaReport](ctx, c.SelectReplica(address, 1), newRequest(protocol.RouteReplicaStatus), nil)
}

// ReadAudit passes each audit record with a sequence number above after to visit, in order.
func (c *Client) ReadAudit(ctx context.Context, after uint64, visit func(protocol.AuditRecord) error) error {
	return c.readAuditPages(ctx, after, false, visit)
}

// ReadRemainingAudit is ReadAudit without the records that every coordinator has lost.
func (c *Client) ReadRemainingAudit(ctx context.Context, after uint64, visit func(protocol.AuditRecord) error) error {
	return c.readAuditPages(ctx, after, true, visit)
}

func (c *Client) readAuditPages(ctx context.Context, after uint64, skipsLost bool, visit func(protocol.AuditRecord) error) error {
	for {
		message := newRequest(protocol.RouteAudit)
		message.path += fmt.Sprintf("?after=%d", after)
		if skipsLost {
			message.path += "&" + protocol.QuerySkipLost
		}
		records, err := callJSON[[]protocol.AuditRecord](ctx, c, message, nil)
		if err != nil || len(records) == 0 {
			return err
		}
		for _, record := range records {
			if err := visit(record); err != nil {
				return err
			}
			after = record.Sequence
		}
	}
}

// OpenBlob streams any retained blob, such as a saved update. The last Read fails if the digest differs.
func (c *Client) OpenBlob(ctx context.Context, name digest.Digest) (io.ReadCloser, error) {
	return c.openDownload(ctx, newRequest(protocol.RouteGetBlob, name), protocol.BlobReference{Digest: name, Size: unknownSize})
}

// CreateRun starts a run. blobs are the specification and the checkpoint that runRequest names.
func (c *Client) CreateRun(ctx context.Context, runRequest protocol.RunRequest, blobs ...StagedBlob) error {
	return c.postWithBlobs(ctx, newCommand(protocol.RouteCreateRun), runRequest, blobs)
}

// RestoreBackup loads a backup into an empty cluster. blobs are those that backup lists.
func (c *Client) RestoreBackup(ctx context.Context, backup protocol.Backup, blobs ...StagedBlob) error {
	return c.postWithBlobs(ctx, newCommand(protocol.RouteRestore), backup, blobs)
}

// ControlRun pauses, resumes or stops run.
func (c *Client) ControlRun(ctx context.Context, run protocol.RunID, action protocol.RunAction) error {
	return c.sendCommand(ctx, newCommand(protocol.RouteControlRun, run), protocol.RunControl{Action: action})
}

// InviteMembers registers all of the invitations, or none.
func (c *Client) InviteMembers(ctx context.Context, invitations []protocol.InvitationRequest) error {
	return c.sendCommand(ctx, newCommand(protocol.RouteInvite), invitations)
}

// ChangeMember revokes, suspends or reinstates a member, or sets its weight.
func (c *Client) ChangeMember(ctx context.Context, change protocol.MemberChange) error {
	return c.sendCommand(ctx, newCommand(protocol.RouteChangeMember), change)
}

// GetBackup returns the replicated state.
func (c *Client) GetBackup(ctx context.Context) (protocol.Backup, error) {
	return c.getBackup(ctx, "")
}

// getBackup adds the blobs of the state to a lease on the replica that answers.
func (c *Client) getBackup(ctx context.Context, leaseID string) (protocol.Backup, error) {
	message := newRequest(protocol.RouteBackup)
	message.path += "?" + protocol.QueryLease + "=" + leaseID
	return callJSON[protocol.Backup](ctx, c, message, nil)
}

// ReplaceReplica replaces a voter permanently.
func (c *Client) ReplaceReplica(ctx context.Context, replacement protocol.ReplicaReplacement) error {
	return c.postMessage(ctx, newRequest(protocol.RouteReplaceReplica), replacement)
}

// OverrideRecovery makes the recovering replica at address stop waiting for unreachable peers.
func (c *Client) OverrideRecovery(ctx context.Context, address string) error {
	return c.SelectReplica(address, 1).postMessage(ctx, newRequest(protocol.RouteOverrideRecovery), nil)
}

package operator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

// Invitee is a member to invite.
type Invitee struct {
	Name          string `json:"name"`
	ContractCount uint32 `json:"contract_count"`
}

// InvitationOptions apply to every invitation of one call.
type InvitationOptions struct {
	Lifetime time.Duration
	// Reinvite replaces the key or invitation of existing members. A ContractCount of 0 then keeps the current count.
	Reinvite bool
}

// Invitation is an issued invitation. Text is a secret that the cluster does not store.
type Invitation struct {
	Invitee
	Text      string    `json:"invitation"`
	ExpiresAt time.Time `json:"expires_at"`
}

// InviteMembers registers an invitation for every invitee, or for none.
func (o *Operator) InviteMembers(ctx context.Context, invitees []Invitee, options InvitationOptions) ([]Invitation, error) {
	var suspensions []protocol.MemberChange
	if options.Reinvite {
		var err error
		if suspensions, err = o.checkReinvitation(ctx, invitees); err != nil {
			return nil, markUnsent(err)
		}
	}
	expiry := identity.GetWallTime().Add(options.Lifetime).Truncate(time.Second)
	invitations := make([]Invitation, len(invitees))
	requests := make([]protocol.InvitationRequest, len(invitees))
	changes := make([]protocol.MemberChange, len(invitees))
	for index, invitee := range invitees {
		token := protocol.NewInvitationToken()
		text, err := protocol.Invitation{
			Coordinators: o.Cluster.ListCoordinators(), Authority: o.Credentials.AuthorityDigest, ClusterKey: o.Credentials.ClusterKey, Token: token,
		}.EncodeText()
		if err != nil {
			return nil, err
		}
		invitations[index] = Invitation{Invitee: invitee, Text: text, ExpiresAt: expiry}
		changes[index] = protocol.MemberChange{Name: invitee.Name, Action: protocol.ActionInvalidateKey, ContractCount: invitee.ContractCount}
		requests[index] = protocol.InvitationRequest{
			Name: invitee.Name, ContractCount: invitee.ContractCount, TokenDigest: digest.ComputeSHA256([]byte(token)), ExpiresAt: expiry, Reinvite: options.Reinvite,
		}
	}
	err := o.sendRecordedCommand(ctx, memberRecord{Changes: changes, AddsMembers: !options.Reinvite}, func(ctx context.Context) error {
		return o.Client.InviteMembers(ctx, requests)
	})
	if errors.Is(err, errNotRecorded) && !options.Reinvite {
		slog.Warn("the invitations are valid, but not recorded in the cluster directory", "error", err)
	} else if err != nil {
		return nil, err
	}
	for _, suspension := range suspensions { // Nobody has the invitation yet, so the member cannot enrol in between.
		if err := o.SendMemberChange(ctx, suspension); err != nil {
			return nil, fmt.Errorf("the earlier keys and invitations are invalid, but the suspension of member %q is not confirmed; repeat the command: %w", suspension.Name, err)
		}
	}
	return invitations, nil
}

// checkReinvitation refuses a suspended invitee until the upgrade is complete, because the earlier state format would end
// the suspension. Other invitees are accepted, so that a stolen key can be replaced during an upgrade.
// It returns the invitees' suspensions that only the records still have.
func (o *Operator) checkReinvitation(ctx context.Context, invitees []Invitee) (suspensions []protocol.MemberChange, _ error) {
	records, recordError := o.readRecords()
	overwritten := findOverwrittenSuspensions(records)
	isUpgraded, err := o.Client.IsUpgraded(ctx)
	if err != nil || (isUpgraded && recordError == nil && len(overwritten) == 0) {
		return nil, err
	}
	status, err := o.Client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	for _, invitee := range invitees {
		member, _ := findMember(status.Members, invitee.Name) // The cluster refuses an unknown invitee.
		needsRecords := member.State == protocol.MemberRevoked || member.State == protocol.MemberInvited
		if needsRecords && recordError != nil {
			return nil, fmt.Errorf("cannot check whether member %q is suspended; repair the record or move it away: %w", invitee.Name, recordError)
		}
		suspension, isOverwritten := overwritten[invitee.Name]
		isOverwritten = isOverwritten && needsRecords
		if !isUpgraded && (isOverwritten || member.State == protocol.MemberSuspended) {
			return nil, protocol.NewRefusal(protocol.CodeConflict, "member %q is suspended, and a reinvitation would end the suspension until every "+
				"coordinator runs the new release; complete the upgrade, and repeat the command", invitee.Name)
		}
		if isOverwritten {
			suspensions = append(suspensions, suspension)
		}
	}
	return suspensions, nil
}

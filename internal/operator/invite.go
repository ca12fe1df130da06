package operator

import (
	"context"
	"fmt"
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
	expiry := identity.GetWallTime().Add(options.Lifetime).Truncate(time.Second)
	invitations := make([]Invitation, len(invitees))
	requests := make([]protocol.InvitationRequest, len(invitees))
	for index, invitee := range invitees {
		token := protocol.NewInvitationToken()
		text, err := protocol.Invitation{
			Coordinators: o.Cluster.ListMemberAddresses(), Authority: o.Credentials.AuthorityDigest, Token: token,
			ClusterKey: o.Credentials.Keys.ClusterKey, KeyEpoch: o.Client.GetKeyChain().GetNewestEpoch().Number,
		}.EncodeText()
		if err != nil {
			return nil, err
		}
		invitations[index] = Invitation{Invitee: invitee, Text: text, ExpiresAt: expiry}
		requests[index] = protocol.InvitationRequest{
			Name: invitee.Name, ContractCount: invitee.ContractCount, TokenDigest: digest.ComputeSHA256([]byte(token)), ExpiresAt: expiry, Reinvite: options.Reinvite,
		}
	}
	newNames, err := o.repeatMissedSuspensions(ctx, invitees)
	if err != nil {
		return nil, err
	}
	if err := o.Client.InviteMembers(ctx, requests); err != nil {
		return nil, err
	}
	for _, name := range newNames {
		if _, err := o.repeatRestriction(ctx, name, protocol.ActionSuspend); err != nil {
			return nil, fmt.Errorf("member %q is not suspended again; run `sparsemerge member suspend`, and repeat this command with --reinvite: %w", name, err)
		}
	}
	for _, invitee := range invitees {
		o.clearRestriction(invitee.Name, protocol.ActionRevoke)
	}
	return invitations, nil
}

// ListUnjoinedMembers returns the members that are invited and have no key, as all but the revoked ones are after a restore.
// It revokes and omits those whose revocation a restore has missed.
func (o *Operator) ListUnjoinedMembers(ctx context.Context) (invitees []Invitee, _ error) {
	status, err := o.Client.GetRunState(ctx, "")
	if err != nil {
		return nil, err
	}
	for _, member := range status.Members {
		if member.State != protocol.MemberInvited {
			continue
		}
		isRevoked := false
		if member.IsAwaitingInvitation() {
			if isRevoked, err = o.repeatRestriction(ctx, member.Name, protocol.ActionRevoke); err != nil {
				return nil, err
			}
		}
		if !isRevoked {
			invitees = append(invitees, Invitee{Name: member.Name, ContractCount: member.ContractCount})
		}
	}
	if invitees == nil {
		return nil, protocol.NewRefusal(protocol.CodeConflict, "every member has joined or is revoked, so nobody was invited")
	}
	return invitees, nil
}

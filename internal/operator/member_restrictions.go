package operator

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

const (
	// restrictionDirectory, in the cluster directory, has a file for each suspension and revocation of a member that is in force.
	restrictionDirectory     = "member-restrictions"
	restrictionFormatVersion = 1
)

type restrictionRecord struct {
	FormatVersion int `json:"format_version"`
	protocol.MemberChange
}

func (o *Operator) getRestrictionPath(name string, action protocol.MemberAction) string {
	return filepath.Join(o.Directory, restrictionDirectory, digest.ComputeSHA256([]byte(name)).String()+"."+string(action)+".json")
}

// recordMemberChange follows the commit of change. A read-only cluster directory fails no command.
func (o *Operator) recordMemberChange(change protocol.MemberChange) {
	if change.Action == protocol.ActionReinstate {
		o.clearRestriction(change.Name, protocol.ActionSuspend)
	}
	if change.Action != protocol.ActionSuspend && change.Action != protocol.ActionRevoke {
		return
	}
	if err := durable.WriteWithDirectory(o.getRestrictionPath(change.Name, change.Action), func(writer io.Writer) error {
		return json.NewEncoder(writer).Encode(restrictionRecord{restrictionFormatVersion, change})
	}); err != nil {
		slog.Warn("the change is not stored in the cluster directory; repeat it after a restore of an earlier backup", "error", err)
	}
}

func (o *Operator) clearRestriction(name string, action protocol.MemberAction) {
	path := o.getRestrictionPath(name, action)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return
	}
	if err := os.Remove(path); err != nil {
		slog.Warn("the cluster directory keeps a restriction that has ended, and a restore would repeat it", "member", name, "error", err)
	}
}

// repeatRestrictions applies the stored suspensions and revocations to a restored cluster, whose backup may predate them.
func (o *Operator) repeatRestrictions(ctx context.Context) error {
	status, err := o.Client.GetRunState(ctx, "")
	if err != nil {
		return err
	}
	for _, member := range status.Members {
		for _, action := range []protocol.MemberAction{protocol.ActionSuspend, protocol.ActionRevoke} { // A revoked member cannot be suspended.
			if member.State == protocol.MemberRevoked {
				continue
			}
			if _, err := o.repeatRestriction(ctx, member.Name, action); err != nil {
				return err
			}
		}
	}
	return nil
}

// repeatMissedSuspensions precedes an invitation, because a restore can be interrupted before repeatRestrictions, and leaves no
// key valid. It returns the suspended invitees that the cluster lacks or has revoked, which it can suspend only after their
// invitation. For other members, the cluster is newer than the records.
func (o *Operator) repeatMissedSuspensions(ctx context.Context, invitees []Invitee) (newNames []string, _ error) {
	invitees = slices.DeleteFunc(slices.Clone(invitees), func(invitee Invitee) bool {
		_, err := os.Stat(o.getRestrictionPath(invitee.Name, protocol.ActionSuspend))
		return errors.Is(err, fs.ErrNotExist)
	})
	if len(invitees) == 0 {
		return nil, nil
	}
	status, err := o.Client.GetRunState(ctx, "")
	if err != nil {
		return nil, err
	}
	for _, invitee := range invitees {
		index := slices.IndexFunc(status.Members, func(member protocol.MemberStatus) bool { return member.Name == invitee.Name })
		if index < 0 || status.Members[index].State == protocol.MemberRevoked {
			newNames = append(newNames, invitee.Name)
		} else if status.Members[index].IsAwaitingInvitation() {
			if _, err := o.repeatRestriction(ctx, invitee.Name, protocol.ActionSuspend); err != nil {
				return nil, err
			}
		}
	}
	return newNames, nil
}

// repeatRestriction applies action to a member if the cluster directory has its record.
func (o *Operator) repeatRestriction(ctx context.Context, name string, action protocol.MemberAction) (isStored bool, _ error) {
	record, err := durable.ReadIndexFile[restrictionRecord](o.getRestrictionPath(name, action), "sparsemerge member "+string(action), restrictionFormatVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	if err := o.Client.ChangeMember(ctx, record.MemberChange); err != nil {
		return false, err
	}
	slog.Info("repeated a restriction of the cluster directory", "member", name, "action", action)
	return true, nil
}

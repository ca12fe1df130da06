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
	status, err := o.Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, member := range status.Members {
		for _, action := range []protocol.MemberAction{protocol.ActionSuspend, protocol.ActionRevoke} { // A revoked member cannot be suspended.
			record, err := durable.ReadIndexFile[restrictionRecord](o.getRestrictionPath(member.Name, action), "sparsemerge member "+string(action), restrictionFormatVersion)
			if errors.Is(err, fs.ErrNotExist) || member.State == protocol.MemberRevoked {
				continue
			}
			if err != nil {
				return err
			}
			if err := o.Client.ChangeMember(ctx, record.MemberChange); err != nil {
				return err
			}
			slog.Info("repeated a restriction of the cluster directory", "member", member.Name, "action", action)
		}
	}
	return nil
}

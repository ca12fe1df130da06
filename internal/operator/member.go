package operator

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"sparsemerge/internal/format/protocol"
)

// NormalizeName returns the form in which a member's name is stored: NFC, with single spaces between words.
// A name then matches however a spreadsheet or a terminal spelled it.
func NormalizeName(name string) string {
	return norm.NFC.String(strings.Join(strings.Fields(name), " "))
}

// ChangeMember applies change and returns the member's status afterwards.
func (o *Operator) ChangeMember(ctx context.Context, change protocol.MemberChange) (protocol.MemberStatus, error) {
	if err := o.Client.ChangeMember(ctx, change); err != nil {
		return protocol.MemberStatus{}, err
	}
	o.recordMemberChange(change)
	status, err := o.Client.GetStatus(ctx)
	if err != nil {
		return protocol.MemberStatus{}, err
	}
	return findMember(status.Members, change.Name)
}

func findMember(members []protocol.MemberStatus, name string) (protocol.MemberStatus, error) {
	index := slices.IndexFunc(members, func(member protocol.MemberStatus) bool { return member.Name == name })
	if index < 0 {
		return protocol.MemberStatus{}, protocol.NewRefusal(protocol.CodeNotFound, "no member is named %q; see `sparsemerge member list`", name)
	}
	return members[index], nil
}

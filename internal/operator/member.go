package operator

import (
	"context"
	"regexp"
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

// invisibleCharacters lacks the joiners U+200C and U+200D, which are part of the spelling in several scripts.
var invisibleCharacters = regexp.MustCompile(`[\x{ad}\x{200b}\x{200e}\x{200f}\x{202a}-\x{202e}\x{2060}\x{2066}-\x{2069}\x{feff}]`)

func getVisibleName(name string) string {
	return NormalizeName(invisibleCharacters.ReplaceAllString(name, ""))
}

// ResolveNames replaces each of names with that of the member that it equals, or else looks like. Releases before 0.7.0
// have stored invisible characters. A name that selects no member loses them.
func (o *Operator) ResolveNames(ctx context.Context, names ...*string) error {
	status, err := o.Client.GetRunState(ctx, "")
	if err != nil {
		return err
	}
	storedNames := map[string][]string{}
	for _, member := range status.Members {
		visibleName := getVisibleName(member.Name)
		storedNames[visibleName] = append(storedNames[visibleName], member.Name)
	}
	for _, name := range names {
		switch matches := storedNames[getVisibleName(*name)]; {
		case slices.Contains(matches, *name):
		case len(matches) == 0:
			*name = getVisibleName(*name)
		case len(matches) == 1:
			*name = matches[0]
		default:
			return protocol.NewRefusal(protocol.CodeConflict, "the members %q differ from %q only in invisible characters; copy one from `sparsemerge member list --json`", matches, *name)
		}
	}
	return nil
}

// ChangeMember applies change and returns the member's status afterwards.
func (o *Operator) ChangeMember(ctx context.Context, change protocol.MemberChange) (protocol.MemberStatus, error) {
	err := o.Client.ChangeMember(ctx, change)
	if name := change.Name; protocol.GetCode(err) == protocol.CodeNotFound {
		if err := o.ResolveNames(ctx, &change.Name); err != nil {
			return protocol.MemberStatus{}, err
		}
		if change.Name != name {
			err = o.Client.ChangeMember(ctx, change)
		}
	}
	if err != nil {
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

package operator

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/spreadsheet"
	"sparsemerge/internal/platform/config"
)

var (
	nameHeadings     = []string{"name", "member name", "firm name", "member", "firm"}
	contractHeadings = []string{"contracts", "contract count", "number of contracts"}
	totalPattern     = regexp.MustCompile(`(?i)^(grand |sub)?(total|sum)s?:?$`)
)

// ReadInvitees reads the members to invite from a spreadsheet's CSV file. Errors name every invalid line.
func ReadInvitees(path string) ([]Invitee, error) {
	const reportedErrorLimit = 20
	content, err := config.ReadText(path)
	if err != nil {
		return nil, err
	}
	table, err := spreadsheet.ReadTable(content, nameHeadings, contractHeadings)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, row := range table.TitleRows {
		if invitee, err := parseInvitee(row, table.Delimiter); err == nil {
			return nil, fmt.Errorf("%s:%d: %q with %d contracts is above the header row, so nobody was invited; move the header to the top, or delete the line if it is a title",
				path, row.Line, invitee.Name, invitee.ContractCount)
		}
	}
	if count := len(table.Rows); count == 0 || count > protocol.MaximumMemberCount {
		return nil, fmt.Errorf("%s has %d rows below its header, expected 1 to %d", path, count, protocol.MaximumMemberCount)
	}
	var invitees []Invitee
	var problems []error
	lines := map[string]int{}
	for _, row := range table.Rows {
		invitee, err := parseInvitee(row, table.Delimiter)
		if earlier, found := lines[getVisibleName(invitee.Name)]; found && err == nil {
			err = fmt.Errorf("name %q is also on line %d", invitee.Name, earlier)
		}
		if err != nil && len(problems) < reportedErrorLimit {
			problems = append(problems, fmt.Errorf("%s:%d: %w", path, row.Line, err))
		}
		invitees, lines[getVisibleName(invitee.Name)] = append(invitees, invitee), row.Line
	}
	if len(problems) > 0 {
		return nil, fmt.Errorf("nobody was invited; correct these lines:\n%w", errors.Join(problems...))
	}
	return invitees, nil
}

func parseInvitee(row spreadsheet.Row, delimiter rune) (invitee Invitee, err error) {
	invitee.Name = NormalizeName(row.Cells[0])
	if err := protocol.ValidateName(getVisibleName(invitee.Name)); err != nil {
		return invitee, errors.New(getRefusalMessage(err))
	}
	if strings.ContainsRune(invitee.Name, unicode.ReplacementChar) {
		return invitee, fmt.Errorf(`name %q has an undecodable character; save the file as "CSV UTF-8"`, invitee.Name)
	}
	if totalPattern.MatchString(getVisibleName(invitee.Name)) {
		return invitee, fmt.Errorf("%q looks like a sum of other rows; delete the row, or invite a member of that name by itself", invitee.Name)
	}
	if invitee.ContractCount, err = spreadsheet.ParseCount(row.Cells[1], delimiter); err != nil {
		return invitee, fmt.Errorf("contracts of %q: %w", invitee.Name, err)
	}
	return invitee, nil
}

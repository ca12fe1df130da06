package operator

import (
	"context"
	"encoding/json"
	"math"
	"regexp"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

// revocationDelayLimit bounds the requests that precede a revocation.
const revocationDelayLimit = 5 * time.Second

// format1ScreeningReason matches the whole reason of each automatic suspension of state format 1, which has no SuspensionEnd.
// Any other text, also one that quotes such a reason, is the operator's.
var format1ScreeningReason = regexp.MustCompile(`^updates (were empty or nearly empty|repeated those of other members|opposed those of the other members)` +
	` in several rounds: the last has \d+ sampled entries \(median \d+\) and sign agreement -?[\d.]+ \(median -?[\d.]+\)$`)

// recordRestrictions records the cluster's revocations and suspensions that have no record, such as those of 0.4.0.
func (o *Operator) recordRestrictions(ctx context.Context) error {
	status, err := o.Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	records, err := o.readRecords()
	if err != nil {
		return err
	}
	// GetBackup pins blobs for some minutes, so it is called only if the status has a restriction without a record.
	current := stateHeader{FormatVersion: countingStateFormat, CommandCount: math.MaxUint64, Members: status.Members}
	if len(current.listUnrecordedRestrictions(records, time.Time{})) == 0 {
		return nil
	}
	backupTime := identity.GetWallTime()
	backup, err := o.Client.GetBackup(ctx)
	if err != nil {
		return err
	}
	var state stateHeader
	if err := json.Unmarshal(backup.State, &state); err != nil {
		return err
	}
	return o.writeRestrictions(state, records, backupTime)
}

// recordRestoredRestrictions records the restrictions of encodedState, whose restore the cluster has confirmed.
// Otherwise `cluster wait` would record them as later than a newer backup, which may have their end.
func (o *Operator) recordRestoredRestrictions(encodedState []byte, backupTime time.Time) error {
	var state stateHeader
	if err := json.Unmarshal(encodedState, &state); err != nil {
		return err
	}
	records, err := o.readRecords()
	if err != nil {
		return err
	}
	return o.writeRestrictions(state, records, backupTime)
}

// writeRestrictions records the restrictions of state that records lack. The record has the count and the time of state,
// so it precedes every command that state lacks, and only the restore of an earlier backup repeats it.
func (o *Operator) writeRestrictions(state stateHeader, records []memberRecord, backupTime time.Time) error {
	changes := state.listUnrecordedRestrictions(records, backupTime)
	if len(changes) == 0 {
		return nil
	}
	return writeRecord(o.newRecordPath(), memberRecord{Number: state.CommandCount, Time: backupTime.Add(-time.Nanosecond), Changes: changes})
}

// listUnrecordedRestrictions returns the operator's revocations and suspensions in s that do not result from the records up to s.
func (s stateHeader) listUnrecordedRestrictions(records []memberRecord, backupTime time.Time) (changes []protocol.MemberChange) {
	isRevoked, isSuspended := map[string]bool{}, map[string]bool{}
	for _, record := range records {
		if !record.isInBackup(s, backupTime) || !record.isRepeatable() {
			continue
		}
		for _, change := range record.Changes {
			switch change.Action {
			case protocol.ActionRevoke, protocol.ActionInvalidateKey:
				isRevoked[change.Name] = change.Action == protocol.ActionRevoke
			case protocol.ActionSuspend, protocol.ActionReinstate:
				isSuspended[change.Name] = change.Action == protocol.ActionSuspend
			}
		}
	}
	for _, member := range s.Members {
		isAutomatic := member.SuspensionEnd != 0 || (s.FormatVersion == 1 && format1ScreeningReason.MatchString(member.StateReason))
		change := protocol.MemberChange{Name: member.Name, ContractCount: member.ContractCount, Reason: member.StateReason}
		switch {
		case member.State == protocol.MemberRevoked && !isRevoked[member.Name]:
			change.Action = protocol.ActionRevoke
		case member.State == protocol.MemberSuspended && !isSuspended[member.Name] && !isAutomatic:
			change.Action = protocol.ActionSuspend
		default:
			continue
		}
		changes = append(changes, change)
	}
	return changes
}

// recordBeforeRevocation records the suspensions that a revocation would overwrite, as it does until the upgrade is complete.
// Until then, it also reports whether the member name is active.
func (o *Operator) recordBeforeRevocation(ctx context.Context, name string) (isActive bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, revocationDelayLimit)
	defer cancel()
	if isUpgraded, err := o.Client.IsUpgraded(ctx); err != nil || isUpgraded {
		return false, err
	}
	status, err := o.Client.GetStatus(ctx)
	if err != nil {
		return false, err
	}
	if member, _ := findMember(status.Members, name); member.State != protocol.MemberSuspended {
		return member.State == protocol.MemberActive, nil
	}
	return false, o.recordRestrictions(ctx)
}

// findOverwrittenSuspensions returns, by member name, the suspensions that a revocation before the upgrade has removed from the state.
func findOverwrittenSuspensions(records []memberRecord) map[string]protocol.MemberChange {
	current, overwritten := map[string]protocol.MemberChange{}, map[string]protocol.MemberChange{}
	for _, record := range records {
		if !record.isRepeatable() {
			continue
		}
		for _, change := range record.Changes {
			if change.Action == protocol.ActionSuspend || change.Action == protocol.ActionReinstate || record.RevokesActiveMember {
				current[change.Name] = change
				delete(overwritten, change.Name)
			} else if last := current[change.Name]; change.Action == protocol.ActionRevoke && record.Number == 0 && last.Action == protocol.ActionSuspend {
				overwritten[change.Name] = last
			}
		}
	}
	return overwritten
}

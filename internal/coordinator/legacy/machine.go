package legacy

import (
	"encoding/json"
	"fmt"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// Machine applies the log entries of every earlier release. Exactly one of its states is set: the first command of
// format6.FormatVersion converts state to format6State.
type Machine struct {
	state        *State
	format6State *format6.State
}

// NewMachine returns the machine of a new cluster.
func NewMachine() *Machine {
	return &Machine{state: NewState()}
}

func readFormatVersion(content []byte) int {
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if json.Unmarshal(content, &header) != nil {
		return 0
	}
	return header.FormatVersion
}

// IsEarlierFormat reports whether content is a snapshot or a command that this package reads.
func IsEarlierFormat(content []byte) bool {
	version := readFormatVersion(content)
	return version >= BaseFormatVersion && version <= format6.FormatVersion
}

// ParseMachine decodes a snapshot of an earlier release.
func ParseMachine(content []byte) (_ *Machine, err error) {
	var machine Machine
	if readFormatVersion(content) == format6.FormatVersion {
		machine.format6State, err = format6.ParseState(content)
	} else {
		machine.state, err = ParseState(content)
	}
	return &machine, err
}

// ApplyCommand executes an encoded command of an earlier release. isRestore reports whether it may have replaced the state.
func (m *Machine) ApplyCommand(content []byte) (isRestore bool, _ error) {
	if readFormatVersion(content) == format6.FormatVersion {
		command, err := parseCommand[format6.Command](content)
		if err == nil {
			err = m.convertToFormat6()
		}
		if err != nil {
			return false, err
		}
		m.format6State.ApplyCommand(command)
		return command.Restore != nil, nil
	}
	command, err := parseCommand[Command](content)
	if err != nil || m.state == nil { // Release 0.6.0 ignores the earlier commands that follow its own.
		return false, err
	}
	m.state.ApplyCommand(command)
	return command.Restore != nil, nil
}

func parseCommand[T any, P interface {
	*T
	IsSupported() bool
}](content []byte) (P, error) {
	command := P(new(T))
	if err := json.Unmarshal(content, command); err != nil {
		return nil, fmt.Errorf("decode command: %w", err)
	}
	if !command.IsSupported() {
		return nil, fmt.Errorf("format version %d has no such command", readFormatVersion(content))
	}
	return command, nil
}

func (m *Machine) convertToFormat6() (err error) {
	if m.state != nil {
		m.format6State, err = m.state.convertToFormat6()
		m.state = nil
	}
	return err
}

// GetRevocations returns the committed revocations.
func (m *Machine) GetRevocations() protocol.Revocations {
	if m.state != nil {
		return m.state.Revocations
	}
	return m.format6State.Revocations
}

// EncodeSnapshot returns the state in the format of the release that has last changed it.
func (m *Machine) EncodeSnapshot() ([]byte, error) {
	if m.state != nil {
		return json.Marshal(m.state)
	}
	return json.Marshal(m.format6State)
}

// TakeSnapshot returns the encoded state and the blobs that it refers to, which include those of the converted state.
func (m *Machine) TakeSnapshot() ([]byte, []digest.Digest, error) {
	content, err := m.EncodeSnapshot()
	if err != nil {
		return nil, nil, err
	}
	copied, err := ParseMachine(content)
	if err == nil {
		err = copied.convertToFormat6()
	}
	if err != nil {
		return nil, nil, err
	}
	return content, copied.format6State.ListBlobs(), nil
}

// ConvertState returns the state in round.FormatVersion, and leaves m unusable.
func (m *Machine) ConvertState() (*round.State, error) {
	if err := m.convertToFormat6(); err != nil {
		return nil, err
	}
	return convertFormat6(m.format6State)
}

// ConvertState returns the state in round.FormatVersion, and leaves s unusable.
func (s *State) ConvertState() (*round.State, error) {
	return (&Machine{state: s}).ConvertState()
}

// ParseBackup returns the state in a backup of any release.
func ParseBackup(content []byte) (*round.State, error) {
	if !IsEarlierFormat(content) {
		return round.ParseState(content)
	}
	machine, err := ParseMachine(content)
	if err != nil {
		return nil, err
	}
	return machine.ConvertState()
}

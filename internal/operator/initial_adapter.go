package operator

import (
	"encoding/json"
	"os"
	"path/filepath"

	"sparsemerge/internal/format/adapter"
	"sparsemerge/internal/format/protocol"
)

// ReadInitialAdapter returns the adapter in directory. If that is labelled as a version of a run, it is the source run.
func ReadInitialAdapter(directory string) (adapter.Version, error) {
	initial, err := adapter.ReadVersion(directory)
	if err != nil {
		return initial, err
	}
	var label struct {
		Run *protocol.RunID `json:"run_id"`
	}
	// The label is optional, and another tool can write a file of that name.
	content, err := os.ReadFile(filepath.Join(directory, labelFileName))
	if err == nil && json.Unmarshal(content, &label) == nil && label.Run != nil {
		initial.Specification.SetSourceRun(*label.Run)
	}
	return initial, nil
}

package protocol

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
)

// DefaultObjective is what trainers train in a run that declares none.
const DefaultObjective = "text"

// BuiltInObjectives are those that sparsemerge-train trains. "+" joins several kinds of records.
var BuiltInObjectives = []string{"text", "completion", "chat", "text+completion", "text+chat", "completion+chat", "text+completion+chat"}

// Subject is what a run's specification makes a member train.
type Subject struct {
	BaseModel string `json:"base_model" toml:"base_model"`
	// Revision is empty if members load the model's newest commit, or a local copy.
	Revision  string `json:"revision,omitempty" toml:"revision,omitempty"`
	Objective string `json:"objective"  toml:"objective"`
}

// ParseSubject reads the keys of an encoded specification as the trainer does. A struct would also match them in another letter case.
func ParseSubject(encodedSpecification []byte) (Subject, error) {
	var specification map[string]json.RawMessage
	if err := json.Unmarshal(encodedSpecification, &specification); err != nil {
		return Subject{}, fmt.Errorf("decode the specification: %w", err)
	}
	getText := func(table, key string) string {
		var fields map[string]any
		if json.Unmarshal(specification[table], &fields) != nil || fields[key] == nil { // Both tables are optional.
			return ""
		}
		return fmt.Sprint(fields[key])
	}
	return Subject{
		BaseModel: getText("adapter_config", "base_model_name_or_path"), Revision: getText("adapter_config", "revision"),
		Objective: cmp.Or(getText("trainer", "objective"), DefaultObjective),
	}, nil
}

// FormatBaseModel returns NAME@REVISION, or NAME without a revision.
func (s Subject) FormatBaseModel() string {
	if s.Revision == "" {
		return s.BaseModel
	}
	return s.BaseModel + "@" + s.Revision
}

// SetObjective replaces the objective among the trainer settings, and keeps the others. It refuses "chat" if they state
// that the base model has no chat template, which those of release 0.5.0 do not.
func (s *Specification) SetObjective(objective string) (err error) {
	fields := map[string]any{"format_version": 2} // the first version of sparsemerge.json that has an objective
	var stored map[string]json.RawMessage
	var baseConfig map[string]any
	if len(s.Trainer) > 0 {
		if err := json.Unmarshal(s.Trainer, &stored); err != nil {
			return fmt.Errorf("decode the trainer settings: %w", err)
		}
	}
	if json.Unmarshal(stored["base_model_config"], &baseConfig) == nil && baseConfig["has_chat_template"] == false && strings.Contains(objective, "chat") {
		return fmt.Errorf("the objective is %q, but the run's base model has no chat template; use \"completion\" in place of \"chat\"", objective)
	}
	for key, value := range stored {
		if key != "format_version" || string(value) != "1" {
			fields[key] = value
		}
	}
	fields["objective"] = objective
	s.Trainer, err = json.Marshal(fields)
	return err
}

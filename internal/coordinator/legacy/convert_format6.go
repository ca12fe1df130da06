package legacy

import (
	"encoding/json"
	"fmt"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/coordinator/round"
)

// convertFormat6 leaves state unusable. Fields carry over by their JSON names. The result refers to no further blob.
func convertFormat6(state *format6.State) (*round.State, error) {
	state.FormatVersion = round.FormatVersion
	content, err := json.Marshal(state)
	if err != nil {
		return nil, fmt.Errorf("encode the converted state: %w", err)
	}
	converted, err := round.ParseState(content)
	if err != nil {
		return nil, err
	}
	convertDeclines(converted)
	convertRoundTerms(state, converted)
	convertActivity(state, converted)
	for index, run := range converted.Runs {
		convertSelection(converted, run, state.Runs[index].Evaluation.BestVersion)
	}
	return converted, nil
}

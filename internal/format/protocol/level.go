package protocol

import (
	"encoding/json"
	"strconv"
)

// Protocol levels. A client states its level in HeaderProtocol.
const (
	// BaseLevel is the level of a client that does not send HeaderProtocol.
	BaseLevel = 1
	// CurrentLevel adds coordinate maps, partition periods, required privacy and objectives other than plain text.
	CurrentLevel = 2
)

// ParseLevel returns the level that a value of HeaderProtocol states.
func ParseLevel(header string) int {
	level, err := strconv.Atoi(header)
	if err != nil {
		return BaseLevel
	}
	return max(level, BaseLevel)
}

// ListLevelFeatures names the features of a run that need CurrentLevel. A client of BaseLevel would ignore them, and
// so train on the wrong coordinates, without noise or with the wrong loss.
func ListLevelFeatures(settings RunSettings, specification Specification) (features []string, err error) {
	var trainer struct {
		Objective string `json:"objective"`
	}
	if len(specification.Trainer) > 0 {
		if err := json.Unmarshal(specification.Trainer, &trainer); err != nil {
			return nil, NewRefusal(CodeMalformed, "decode the objective in sparsemerge.json: %v", err)
		}
	}
	if specification.HasCoordinateMap() {
		features = append(features, "a coordinate map")
	}
	if settings.Learning.PartitionPeriod > 1 {
		features = append(features, "a partition period")
	}
	if settings.Privacy.IsRequired() {
		features = append(features, "differential privacy")
	}
	if trainer.Objective != "" && trainer.Objective != "text" {
		features = append(features, "the objective "+strconv.Quote(trainer.Objective))
	}
	return features, nil
}

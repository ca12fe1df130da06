package protocol

import (
	"sparsemerge/internal/format/codec"
)

// CheckUpdateSize refuses a payload size that puts the signed update above the byte limit of plan.
func CheckUpdateSize(plan Plan, payloadSize int64) error {
	if size := int64(UpdateOverhead) + payloadSize; size > int64(plan.ByteLimit) {
		return NewRefusal(CodeTooLarge, "update has %d bytes, above the round's limit of %d", size, plan.ByteLimit)
	}
	return nil
}

// CheckBounds is the admission check of a payload, shared by coordinators and agents. It decodes the whole payload
// and compares it with the limits of plan for a member of the given weight. Errors are of type *Refusal.
func CheckBounds(partitioning *codec.Partitioning, plan Plan, weight uint32, payload []byte) (codec.Summary, error) {
	if err := CheckUpdateSize(plan, int64(len(payload))); err != nil {
		return codec.Summary{}, err
	}
	summary, err := codec.InspectUpdate(partitioning, payload)
	if err != nil {
		return summary, NewRefusal(CodeMalformed, "decode payload: %v", err)
	}
	partitions, _ := codec.ListOccupiedPartitions(partitioning, payload) // InspectUpdate has parsed the same frame.
	for _, partition := range partitions {
		if !plan.AdmitsPartition(partition) {
			return summary, NewRefusal(CodeMalformed, "update has entries in partition %d, but the round admits only partitions %d modulo %d",
				partition, plan.PartitionPhase, plan.PartitionPeriod)
		}
	}
	maximumLevel, maximumSquaredNorm := plan.GetLevelLimits(weight)
	switch {
	case summary.EntryCount > plan.EntryLimit:
		return summary, NewRefusal(CodeTooLarge, "update has %d entries, above the round's limit of %d", summary.EntryCount, plan.EntryLimit)
	case summary.MaximumLevel > maximumLevel:
		return summary, NewRefusal(CodeEntryBound, "largest level is %d, above the limit of %d for weight %d", summary.MaximumLevel, maximumLevel, weight)
	case summary.SquaredNorm > maximumSquaredNorm:
		return summary, NewRefusal(CodeNormBound, "squared norm of the levels is %d, above the limit of %d for weight %d",
			summary.SquaredNorm, maximumSquaredNorm, weight)
	}
	return summary, nil
}

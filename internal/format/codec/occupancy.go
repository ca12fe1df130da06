package codec

// GetStripePartition returns the partition of the flat indices from stripe * StripeLength on.
func (p *Partitioning) GetStripePartition(stripe int) int {
	return int(p.stripeLocations[stripe].partition)
}

// ListOccupiedPartitions returns the partitions for which payload has a segment, without decoding it.
func ListOccupiedPartitions(p *Partitioning, payload []byte) (partitions []int, err error) {
	frame, err := parseUpdateFrame(p, payload)
	for partition := range len(frame.offsets) - 1 {
		if frame.offsets[partition+1] > frame.offsets[partition] {
			partitions = append(partitions, partition)
		}
	}
	return partitions, err
}

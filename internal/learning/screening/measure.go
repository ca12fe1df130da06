// Package screening finds members whose updates stay inside the bounds but persistently oppose the others',
// are empty, or repeat those of accomplices.
//
// It never changes a merge: its only result is a reversible suspension from later rounds. Only the leader calls it,
// after publication, and its results are replicated. docs/learning.md lists what it does and does not stop.
package screening

import (
	"fmt"
	"slices"

	"sparsemerge/internal/format/codec"
)

const (
	// sampleLength is the number of parameters that one round's measurement covers, if the adapter has that many.
	sampleLength = 1 << 21
	// sampleBudget bounds the sample length times the update count, and with it time and memory.
	sampleBudget = 256 * sampleLength
)

// Update is one saved update of a published round.
type Update struct {
	Member, Weight uint32
	// ReadPayload returns the codec payload. It is called once.
	ReadPayload func() ([]byte, error)
}

// Score compares one update with the other updates of its round, on a sample of the parameters.
type Score struct {
	Member, Weight uint32
	// EntryCount is the number of the update's entries in the sample.
	EntryCount int
	// Margin counts the entries whose sign is that of the other members' majority, minus those with the opposite sign.
	Margin int
}

// Measure scores each update. seed selects the sampled partitions, and members must not know it before they submit.
// Each member has one vote per parameter, whatever its weight and level.
func Measure(p *codec.Partitioning, seed uint64, updates []Update) ([]Score, error) {
	length := min(sampleLength, sampleBudget/max(1, len(updates)))
	partitionCount := min(max(1, length/max(1, p.GetPartitionLength(0))), p.GetPartitionCount())
	firstPartition := int(seed % uint64(p.GetPartitionCount()-partitionCount+1))

	samples := make([]codec.Entries, len(updates))
	votes := make(voteTable, (p.GetParameterCount()+codec.StripeLength-1)/codec.StripeLength)
	for i, update := range updates {
		sample, err := readSample(p, update, firstPartition, firstPartition+partitionCount)
		if err != nil {
			return nil, fmt.Errorf("read the update of member %d: %w", update.Member, err)
		}
		for j, index := range sample.Indices {
			*votes.getCounter(index) += getSign(sample.Levels[j])
		}
		samples[i] = sample
	}

	scores := make([]Score, len(updates))
	for i, sample := range samples {
		scores[i] = Score{Member: updates[i].Member, Weight: updates[i].Weight, EntryCount: len(sample.Indices)}
		for j, index := range sample.Indices {
			sign := getSign(sample.Levels[j])
			scores[i].Margin += int(sign * getSign(*votes.getCounter(index)-sign))
		}
	}
	return scores, nil
}

// voteTable holds the sum of the signs at each flat index. Only the sampled stripes are allocated.
type voteTable []*[codec.StripeLength]int32

func (t voteTable) getCounter(index uint32) *int32 {
	stripe := &t[index/codec.StripeLength]
	if *stripe == nil {
		*stripe = new([codec.StripeLength]int32)
	}
	return &(*stripe)[index%codec.StripeLength]
}

func getSign(value int32) int32 { return min(max(value, -1), 1) }

// readSample returns the entries of update in partitions first to end-1.
func readSample(p *codec.Partitioning, update Update, first, end int) (codec.Entries, error) {
	payload, err := update.ReadPayload()
	if err != nil {
		return codec.Entries{}, err
	}
	parts, err := codec.SliceUpdate(p, payload, first, end)
	if err != nil {
		return codec.Entries{}, err
	}
	return codec.DecodeUpdate(p, slices.Concat(parts...))
}

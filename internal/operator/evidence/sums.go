package evidence

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/parallel"
	"sparsemerge/internal/format/protocol"
)

// verifySums checks that each manifest's delta is exactly the sum of the signed updates that it lists.
func (v *verifier) verifySums(ctx context.Context, manifests []protocol.Manifest) error {
	if len(manifests) == 0 {
		return nil
	}
	sums := make([]int32, v.partitioning.GetParameterCount())
	for _, manifest := range manifests {
		if len(manifest.Updates) == 0 {
			continue
		}
		if err := v.computeSums(ctx, manifest, sums); err != nil {
			return fmt.Errorf("round %d: %w", manifest.Version, err)
		}
		if err := v.compareDelta(ctx, manifest, sums); err != nil {
			return fmt.Errorf("round %d: %w", manifest.Version, err)
		}
	}
	return nil
}

// computeSums overwrites sums with the sum of the manifest's updates. It adds one partition at a time, in cache.
func (v *verifier) computeSums(ctx context.Context, manifest protocol.Manifest, sums []int32) error {
	updates := make([]*codec.Update, len(manifest.Updates))
	err := parallel.RunTasks(len(updates), func(_ *struct{}, index int) (err error) {
		saved := manifest.Updates[index]
		if updates[index], err = v.readUpdate(manifest, saved); err != nil {
			return fmt.Errorf("update of member %d: %w", saved.Member, err)
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return parallel.RunTasks(v.partitioning.GetPartitionCount(), func(decoder *codec.SegmentDecoder, partition int) error {
		local := make([]int32, v.partitioning.GetPartitionLength(partition))
		for _, update := range updates {
			if _, err := decoder.AddSegment(local, update, partition); err != nil {
				return err
			}
		}
		v.partitioning.ScatterPartition(partition, sums, local)
		return nil
	})
}

// readUpdate repeats the admission checks of a saved update.
func (v *verifier) readUpdate(manifest protocol.Manifest, saved protocol.SavedUpdate) (*codec.Update, error) {
	content, err := readVerifiedFile(v.getUpdatePath(saved.Update), saved.Update)
	if err != nil {
		return nil, err
	}
	header, payload, err := protocol.ParseUpdate(content)
	if err != nil {
		return nil, err
	}
	if header.Run != manifest.Run || header.Round != manifest.Version || header.Member != saved.Member || header.Weight != saved.Weight {
		return nil, fmt.Errorf("it was signed for run %s, round %d, member %d and weight %d, but is merged with weight %d",
			header.Run, header.Round, header.Member, header.Weight, saved.Weight)
	}
	if _, err := protocol.CheckBounds(v.partitioning, manifest.Plan, saved.Weight, payload); err != nil {
		return nil, err
	}
	return codec.ParseUpdate(v.partitioning, payload)
}

func (v *verifier) compareDelta(ctx context.Context, manifest protocol.Manifest, sums []int32) error {
	delta, err := v.OpenDelta(ctx, manifest)
	if err != nil {
		return err
	}
	defer delta.Close()
	var differs atomic.Bool
	err = codec.ReadDelta(v.partitioning, delta, func(start int, block []int32) {
		if !slices.Equal(block, sums[start:start+len(block)]) {
			differs.Store(true)
		}
	})
	if err == nil && differs.Load() {
		return fmt.Errorf("the published delta is not the sum of the %d saved updates", len(manifest.Updates))
	}
	return err
}

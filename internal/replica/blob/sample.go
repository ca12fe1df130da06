package blob

import (
	"context"

	"sparsemerge/internal/platform/durable"
)

// sampleSlots bounds the threads that WriteSample blocks on a hung disk.
var sampleSlots = make(chan struct{}, 32)

// WriteSample writes, syncs and deletes a file of size bytes. PollHealth reports neither its duration nor its failure.
func (s *Store) WriteSample(ctx context.Context, size int64) error {
	select {
	case sampleSlots <- struct{}{}:
		defer func() { <-sampleSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	file, err := durable.CreateTemporary(s.getSubdirectory(0))
	if err != nil {
		return err
	}
	defer file.DiscardFile()
	if _, err := file.Write(make([]byte, size)); err != nil {
		return err
	}
	return durable.SyncOpenFile(file.File)
}

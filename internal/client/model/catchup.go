package model

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/platform/durable"
)

const (
	// maximumChainFraction is the size of a delta chain, relative to the dense size, above which CatchUp transfers less
	// when a delta takes 0.8 of a round.
	maximumChainFraction = 1.0 / 3
	// A progress file is progressMagic, a uint32 version number, and the first values of that version.
	progressMagic      = "SMP1"
	progressHeaderSize = len(progressMagic) + 4
)

// CatchUpSource also provides parts of versions and deltas.
type CatchUpSource interface {
	Source
	OpenWeights(ctx context.Context, run protocol.RunID, start, end int) (io.ReadCloser, error)
	OpenDeltaPrefix(ctx context.Context, run protocol.RunID, version uint32, length int) (io.ReadCloser, error)
}

// IsChainTooLarge reports whether the deltas from next through version, estimated from next's, cost more than CatchUp.
func (m *Model) IsChainTooLarge(next protocol.Manifest, version uint32) bool {
	return version > next.Version && float64(version-next.Version+1)*float64(next.Delta.Size) > maximumChainFraction*4*float64(m.Partitioning.GetParameterCount())
}

// CatchUp moves the model from any state to a version that is the newest when its last segment is sent. It needs no
// old content, so retention cannot interrupt it. It keeps its progress in the file at progressPath, from which a later
// call continues; the caller deletes the file once it has stored the version. onProgress receives the count of values held.
// If the deltas alone take all of the link, it ends only with an error of source.
func (m *Model) CatchUp(ctx context.Context, source CatchUpSource, progressPath string, onProgress func(version uint32, valueCount int)) error {
	m.Valid = false
	held := &prefix{model: m, source: source, path: progressPath, onProgress: onProgress, requestSegmentCount: 1}
	if err := held.loadProgress(); err != nil {
		held.length = 0 // The file is recomputable.
	}
	for held.length < len(m.Values) {
		if err := held.downloadSegments(ctx); err != nil {
			return err
		}
	}
	manifest, _, err := source.GetManifest(ctx, m.Run, held.version)
	if err != nil {
		return err
	}
	if err := m.ValidateWeights(manifest); err != nil {
		return errors.Join(err, os.Remove(progressPath))
	}
	return nil
}

// prefix is the first length values of a version, in the model's Values and in the progress file.
type prefix struct {
	model      *Model
	source     CatchUpSource
	path       string
	onProgress func(version uint32, valueCount int)

	version uint32
	length  int
	// requestSegmentCount keeps a response to about a quarter of a round. Network buffers would otherwise hold so much of one
	// version that the deltas after it leave retention before they are requested.
	requestSegmentCount int
}

func (p *prefix) loadProgress() error {
	file, err := os.Open(p.path)
	if err != nil {
		return err
	}
	defer file.Close()
	header := make([]byte, progressHeaderSize)
	if _, err := io.ReadFull(file, header); err != nil || string(header[:len(progressMagic)]) != progressMagic {
		return err
	}
	count, err := io.ReadFull(file, weights.ViewBytes(p.model.Values))
	if err != nil {
		count -= count % (4 * weights.SegmentLength)
	}
	p.version, p.length = binary.LittleEndian.Uint32(header[len(progressMagic):]), count/4
	return os.Truncate(p.path, int64(progressHeaderSize+count))
}

// storeProgress replaces the file atomically. It needs no fsync, because the weights digest reveals any damage.
func (p *prefix) storeProgress() error {
	file, err := durable.CreateTemporary(filepath.Dir(p.path))
	if err != nil {
		return err
	}
	defer file.DiscardFile()
	for _, part := range [][]byte{binary.LittleEndian.AppendUint32([]byte(progressMagic), p.version), weights.ViewBytes(p.model.Values[:p.length])} {
		if _, err := file.Write(part); err != nil {
			return err
		}
	}
	return file.RenameFile(p.path)
}

// downloadSegments extends the prefix by one response, or fails if that has no complete segment.
func (p *prefix) downloadSegments(ctx context.Context) error {
	response, err := p.source.OpenWeights(ctx, p.model.Run, p.length, min(p.length+p.requestSegmentCount*weights.SegmentLength, len(p.model.Values)))
	if err != nil {
		return err
	}
	defer response.Close()
	var version uint32
	if err := binary.Read(response, binary.LittleEndian, &version); err != nil {
		return fmt.Errorf("read the version of the weights: %w", err)
	}
	if version == p.version {
		p.requestSegmentCount += max(1, p.requestSegmentCount/4)
	} else if version > p.version {
		p.requestSegmentCount = max(1, p.requestSegmentCount/2/int(version-p.version))
	}
	start := p.length
	if err := p.followVersion(ctx, version); err != nil || p.length != start {
		return err
	}
	file, err := os.OpenFile(p.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for values := p.model.Values; p.length < len(values); {
		segment := values[p.length:min(p.length+weights.SegmentLength, len(values))]
		if err := weights.ReadSegment(response, segment); err != nil && p.length == start {
			return fmt.Errorf("read the weights at index %d: %w", start, err)
		} else if err != nil {
			break
		}
		if _, err := file.Write(weights.ViewBytes(segment)); err != nil {
			return err
		}
		p.length += len(segment)
		p.onProgress(p.version, p.length)
	}
	return nil
}

// followVersion advances the prefix to version, or empties it if a new prefix is cheaper.
func (p *prefix) followVersion(ctx context.Context, version uint32) error {
	switch {
	case p.length == 0:
		p.version = version
		return p.storeProgress()
	case p.version == version:
		return nil
	}
	err := p.advanceToVersion(ctx, version)
	if protocol.GetCode(err) == protocol.CodeGone {
		p.length, err = 0, nil
	}
	return err
}

// advanceToVersion applies the prefix of each delta up to version. It fails with CodeGone if a new prefix is cheaper.
func (p *prefix) advanceToVersion(ctx context.Context, version uint32) error {
	if p.version > version {
		return protocol.NewRefusal(protocol.CodeGone, "the partial download has version %d, but the newest is %d", p.version, version)
	}
	for ; p.version < version; p.version++ {
		manifest, _, err := p.source.GetManifest(ctx, p.model.Run, p.version+1)
		if err != nil {
			return err
		}
		if p.model.IsChainTooLarge(manifest, version) {
			return protocol.NewRefusal(protocol.CodeGone, "the partial download has version %d, too far behind %d", p.version, version)
		}
		if err := p.applyDelta(ctx, manifest); err != nil {
			return fmt.Errorf("apply the first %d values of delta %d: %w", p.length, manifest.Version, err)
		}
	}
	return p.storeProgress()
}

func (p *prefix) applyDelta(ctx context.Context, manifest protocol.Manifest) error {
	if !manifest.HasDelta() {
		return nil
	}
	response, err := p.source.OpenDeltaPrefix(ctx, manifest.Run, manifest.Version, p.length)
	if err != nil {
		return err
	}
	defer response.Close()
	length, delta, err := codec.ReadDeltaLength(response)
	if err != nil {
		return err
	}
	if length < p.length || length > len(p.model.Values) {
		return fmt.Errorf("the response is for %d values, expected %d to %d", length, p.length, len(p.model.Values))
	}
	partitioning, err := codec.NewPartitioning(length)
	if err != nil {
		return err
	}
	values := p.model.Values[:length] // Segments overwrite those after p.length.
	_, err = weights.ApplyDelta(partitioning, values, values, delta, manifest.GetFactor())
	return err
}

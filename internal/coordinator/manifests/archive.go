// Package manifests reads the signed manifests of published versions, and packs old ones into archives, so that the
// replicated state and the number of blobs do not grow with every round.
package manifests

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/replica/consensus"
)

const (
	// archiveComment is the ZIP comment of an archive, and states its format version. Each file is named after its version.
	archiveComment = "sparsemerge manifests 1"
	// An archive is due at archiveManifestCount manifests, or at archiveByteCount before compression.
	archiveManifestCount = 512
	archiveByteCount     = 32 << 20
	// recentManifestCount manifests stay outside the archives, because members still request them.
	recentManifestCount = 64
)

// SelectDueManifests returns the oldest of run.Manifests if they fill an archive, and otherwise nil.
func (s *Store) SelectDueManifests(run *round.Run) []digest.Digest {
	var byteCount int64
	for index, name := range run.Manifests[:max(0, len(run.Manifests)-recentManifestCount)] {
		if byteCount += s.getSize(name); index+1 == archiveManifestCount || byteCount >= archiveByteCount {
			return append([]digest.Digest(nil), run.Manifests[:index+1]...)
		}
	}
	return nil
}

// BuildArchive packs the manifests from firstVersion on, up to the first one that every replica has lost. If that leaves
// fewer than two, the result is the blob of firstVersion itself and has no content, so a lost manifest is still reported.
func (s *Store) BuildArchive(ctx context.Context, firstVersion uint32, names []digest.Digest) (_ round.ManifestBlob, content []byte, _ error) {
	blob := round.ManifestBlob{FirstVersion: firstVersion, LastVersion: firstVersion, Digest: names[0]}
	var buffer bytes.Buffer
	writer := zip.NewWriter(&buffer)
	for index, name := range names {
		manifest, err := s.blobs.ReadBlob(ctx, name)
		if errors.Is(err, consensus.ErrNoCopy) {
			break
		} else if err != nil {
			return blob, nil, fmt.Errorf("read manifest %s: %w", name, err)
		}
		blob.LastVersion = firstVersion + uint32(index)
		file, err := writer.Create(formatFileName(blob.LastVersion))
		if err != nil {
			return blob, nil, err
		}
		if _, err := file.Write(manifest); err != nil {
			return blob, nil, err
		}
	}
	if err := errors.Join(writer.SetComment(archiveComment), writer.Close()); err != nil || !blob.IsArchive() {
		return blob, nil, err
	}
	blob.Digest = digest.ComputeSHA256(buffer.Bytes())
	return blob, buffer.Bytes(), nil
}

func formatFileName(version uint32) string { return strconv.FormatUint(uint64(version), 10) }

func (s *Store) readArchivedManifest(ctx context.Context, name digest.Digest, version uint32) ([]byte, error) {
	file, err := s.blobs.OpenBlob(ctx, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	archive, err := zip.NewReader(file, info.Size())
	if err != nil {
		return nil, err
	}
	if archive.Comment != archiveComment {
		return nil, fmt.Errorf("the archive's format is %q, expected %q", archive.Comment, archiveComment)
	}
	manifest, err := archive.Open(formatFileName(version))
	if err != nil {
		return nil, err
	}
	defer manifest.Close()
	return io.ReadAll(manifest)
}

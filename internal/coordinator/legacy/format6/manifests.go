package format6

import (
	"slices"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// ManifestBlob names the blob that holds the signed manifests from FirstVersion to LastVersion. The blob of a single
// version is the manifest itself, and any other is an archive.
type ManifestBlob struct {
	FirstVersion uint32        `json:"first_version"`
	LastVersion  uint32        `json:"last_version"`
	Digest       digest.Digest `json:"digest"`
}

// GetVersion returns the newest published version.
func (r *Run) GetVersion() uint32 {
	return r.GetArchivedManifestCount() + uint32(len(r.Manifests)) - 1
}

// GetArchivedManifestCount returns the version of Manifests[0].
func (r *Run) GetArchivedManifestCount() uint32 {
	if len(r.ArchivedManifests) == 0 {
		return 0
	}
	return r.ArchivedManifests[len(r.ArchivedManifests)-1].LastVersion + 1
}

// GetLastManifest returns the digest of the newest version's manifest.
func (r *Run) GetLastManifest() digest.Digest { return r.Manifests[len(r.Manifests)-1] }

// ArchiveManifests replaces the oldest of a run's Manifests with the blob that holds them. The newest one always stays.
type ArchiveManifests struct {
	Run protocol.RunID `json:"run"`
	ManifestBlob
}

func (c *ArchiveManifests) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || c.FirstVersion != run.GetArchivedManifestCount() || c.LastVersion >= run.GetVersion() {
		return decision{}, err
	}
	return newEffect(func(auditor) {
		run.Manifests = slices.Clone(run.Manifests[c.LastVersion-c.FirstVersion+1:])
		run.ArchivedManifests = append(run.ArchivedManifests, c.ManifestBlob)
	}), nil
}

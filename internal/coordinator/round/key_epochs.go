package round

import (
	"fmt"
	"slices"

	"sparsemerge/internal/format/protocol"
)

// KeyEpoch is an epoch of the signing key. The state never has a private key.
type KeyEpoch struct {
	protocol.KeyEpoch
	Signed protocol.SignedKeyEpoch `json:"signed"`
}

// GetKeyEpoch returns the newest epoch, which is zero before the first rotation.
func (s *State) GetKeyEpoch() protocol.KeyEpoch {
	if len(s.KeyEpochs) == 0 {
		return protocol.KeyEpoch{}
	}
	return s.KeyEpochs[len(s.KeyEpochs)-1].KeyEpoch
}

// ListLastManifests returns the last manifest of each run of which the current key has signed one. Every member reads the
// epochs, so it masks those of the runs that only some may see.
func (s *State) ListLastManifests() (manifests []protocol.ManifestReference) {
	for _, run := range s.Runs {
		last := protocol.ManifestReference{Run: run.ID, Version: run.GetVersion(), Digest: run.GetLastManifest()}
		if slices.ContainsFunc(s.KeyEpochs, func(epoch KeyEpoch) bool { stated, _ := epoch.FindLastManifest(run.ID); return stated == last }) {
			continue
		}
		if run.IsMasked {
			last = protocol.MaskReference(last, s.GetKeyEpoch().Key)
		}
		manifests = append(manifests, last)
	}
	return manifests
}

// AddKeyEpoch replaces the signing key. The proposer has verified the authority's signature.
type AddKeyEpoch struct {
	Epoch KeyEpoch `json:"epoch"`
}

func (c *AddKeyEpoch) computeDecision(s *State, _ *Command) (decision, error) {
	current := s.GetKeyEpoch()
	_, hasLaterRevocation := c.Epoch.Revocations.ComputeUnion(s.Revocations)
	switch {
	case slices.ContainsFunc(s.KeyEpochs, func(epoch KeyEpoch) bool { return epoch.Key.Equal(c.Epoch.Key) }):
		return decision{}, nil
	case !c.Epoch.PreviousKey.Equal(current.Key) || c.Epoch.Number <= current.Number:
		return decision{}, protocol.NewRefusal(protocol.CodeConflict, "epoch %d does not follow the newest epoch %d", c.Epoch.Number, current.Number)
	case !slices.Equal(c.Epoch.LastManifests, s.ListLastManifests()):
		return decision{}, protocol.NewRefusal(protocol.CodeConflict, "last_manifests lacks the newest version")
	case hasLaterRevocation:
		return decision{}, protocol.NewRefusal(protocol.CodeConflict, "a certificate was revoked after the key was sent")
	}
	return newEffect(func(log auditor) {
		s.KeyEpochs, s.IsKeyRotationDue = append(s.KeyEpochs, c.Epoch), false
		record := protocol.AuditRecord{Event: protocol.EventSigningKeyRotated, Detail: fmt.Sprintf("epoch %d, key %x", c.Epoch.Number, c.Epoch.Key)}
		if run := s.GetCurrentRun(""); run != nil && run.Ending == "" {
			record.Run, record.Round = run.ID, run.GetVersion()+1
		}
		log(record)
	}), nil
}

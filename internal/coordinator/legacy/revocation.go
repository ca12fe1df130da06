package legacy

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/format/protocol"
)

// RevokeCertificates adds to State.Revocations. Nothing removes a revocation.
type RevokeCertificates format6.RevokeCertificates

func (c *RevokeCertificates) executeOn(s *State, log auditor) outcome {
	union, isChanged := s.Revocations.ComputeUnion(c.Revocations)
	if !isChanged {
		return outcomeUnchanged
	}
	s.Revocations = union
	for _, name := range slices.Sorted(maps.Keys(c.Revocations)) {
		log(protocol.AuditRecord{
			Event:  protocol.EventCertificatesRevoked,
			Detail: fmt.Sprintf("%s: every certificate valid from before %s", name, union[name].UTC().Format(time.RFC3339)),
		})
	}
	return outcomeApplied
}

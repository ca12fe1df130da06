package format6

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
)

// RevokeCertificates adds to State.Revocations. Nothing removes a revocation.
type RevokeCertificates struct {
	Revocations protocol.Revocations `json:"revocations"`
}

func (c *RevokeCertificates) computeDecision(s *State, _ *Command) (decision, error) {
	union, isChanged := s.Revocations.ComputeUnion(c.Revocations)
	if !isChanged {
		return decision{}, nil
	}
	return decision{effect: func(log auditor) {
		for name, cutoff := range union {
			s.IsKeyRotationDue = s.IsKeyRotationDue || (protocol.IsCoordinatorName(name) && cutoff.After(s.Revocations[name]))
		}
		s.Revocations = union
		for _, name := range slices.Sorted(maps.Keys(c.Revocations)) {
			log(protocol.AuditRecord{
				Event:  protocol.EventCertificatesRevoked,
				Detail: fmt.Sprintf("%s: every certificate valid from before %s", name, union[name].UTC().Format(time.RFC3339)),
			})
		}
	}}, nil
}

package placement

import (
	"maps"
	"slices"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// RoundRange is the rounds from First to Last of a run. It is empty if First exceeds Last.
type RoundRange struct {
	Run   protocol.RunID `json:"run"`
	First uint32         `json:"first"`
	Last  uint32         `json:"last"`
}

// Retention has at least one range for every run that exists.
type Retention []RoundRange

// IsExpired reports whether the payloads of a round may be deleted. It is false for a run that the Retention lacks, so
// neither an outdated Retention nor that of a coordinator without its disk deletes a payload that is still needed.
func (r Retention) IsExpired(run protocol.RunID, round uint32) bool {
	return slices.ContainsFunc(r, func(kept RoundRange) bool { return kept.Run == run }) && !r.hasRound(run, round)
}

func (r Retention) hasRound(run protocol.RunID, round uint32) bool {
	return slices.ContainsFunc(r, func(kept RoundRange) bool { return kept.Run == run && kept.First <= round && round <= kept.Last })
}

// Listing has the digests of all retained payloads of the published rounds from First to Last, whichever stores have them.
type Listing struct {
	First  uint32                   `json:"first"`
	Last   uint32                   `json:"last"`
	Rounds map[digest.Digest]uint32 `json:"rounds,omitempty"`
}

// NewListing takes all payloads of a run from firstRound on, and its newest version.
func NewListing(payloads []Payload, firstRound, version uint32) Listing {
	listing := Listing{First: firstRound, Last: version, Rounds: map[digest.Digest]uint32{}}
	for _, payload := range payloads {
		if payload.Round <= version {
			listing.Rounds[payload.Digest] = payload.Round
		}
	}
	return listing
}

// References is what a store has learnt from its assignments about the payloads that the log or a lease refers to.
// A published round gains no payload, so assignments may be outdated, repeated or lost. The zero value keeps every payload.
type References struct {
	retention, leases Retention
	// listings start at round 0.
	listings map[protocol.RunID]Listing
	// versions are those of the latest assignment. An overridden recovery can lose a publication.
	versions map[protocol.RunID]uint32
}

// AddAssignment ignores a listing that leaves a gap after the known rounds.
func (r *References) AddAssignment(assignment Assignment) {
	if r.retention, r.leases = assignment.Retention, assignment.Leases; r.listings == nil {
		r.listings, r.versions = map[protocol.RunID]Listing{}, map[protocol.RunID]uint32{}
	}
	for run, added := range assignment.Listings {
		r.versions[run] = added.Last
		if known := r.listings[run]; added.First <= known.Last+1 {
			if known.Last = max(known.Last, added.Last); known.Rounds == nil {
				known.Rounds = map[digest.Digest]uint32{}
			}
			maps.Copy(known.Rounds, added.Rounds)
			r.listings[run] = known
		}
	}
	for run, known := range r.listings {
		maps.DeleteFunc(known.Rounds, func(_ digest.Digest, round uint32) bool { return r.retention.IsExpired(run, round) })
	}
}

// IsNeeded reports whether the log or a lease may refer to a payload, now or after a later command.
func (r *References) IsNeeded(name digest.Digest, run protocol.RunID, round uint32) bool {
	listing := r.listings[run]
	_, isListed := listing.Rounds[name]
	return r.leases.hasRound(run, round) || !r.retention.IsExpired(run, round) && (isListed || round > min(listing.Last, r.versions[run]))
}

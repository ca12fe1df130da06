// Package history records what clients send to a cluster and what they get back, and checks the record against the
// guarantees in docs/guarantees.md. It shares no code with the round state machine or the merge.
//
// The check is incremental. A round's record is released when its version has been checked, and only the manifest
// digest remains, so memory is proportional to the unchecked rounds and not to the length of the run.
package history

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// maximumReportedViolations bounds the violations that are kept; all are counted.
const maximumReportedViolations = 100

// Guarantee names a property that a history can violate.
type Guarantee string

// The guarantees that a Checker verifies.
const (
	ExactlyOnce     Guarantee = "exactly_once"
	StableReceipts  Guarantee = "stable_receipts"
	VersionOrder    Guarantee = "version_order"
	WeightedSum     Guarantee = "weighted_sum"
	Preview         Guarantee = "preview"
	RoundClose      Guarantee = "round_close"
	LateUpdates     Guarantee = "late_updates"
	Admission       Guarantee = "admission"
	AuditLog        Guarantee = "audit_log"
	Conservation    Guarantee = "conservation"
	StateLossReport Guarantee = "state_loss_report"
	Inclusion       Guarantee = "inclusion"
	MinimumUpdates  Guarantee = "minimum_updates"
	Availability    Guarantee = "availability"
)

// Violation is one observation that contradicts a guarantee.
type Violation struct {
	Guarantee Guarantee `json:"guarantee"`
	Detail    string    `json:"detail"`
}

// Config describes the run under observation.
type Config struct {
	Run            protocol.RunID
	Partitioning   *codec.Partitioning
	QuorumPercent  int
	MinimumUpdates int
	WeightCapRatio float64
	// StartTime is a time before the run was created.
	StartTime time.Time
	// MaximumOverrun, if positive, is how long a round may stay open after its deadline. Leave it 0 if the cluster can
	// lose its quorum, because a round cannot close without one.
	MaximumOverrun time.Duration
	// IsPartial means that other processes record the opaque members, and may stop the run. Their updates come from
	// Version.RepeatUpdate, because reading them would load the cluster. Weights and scales are then not checked.
	IsPartial bool
	// OnViolation, if set, is called for each reported violation. It must not call the Checker.
	OnViolation func(Violation)
}

// Member is what the operator registered about a member.
type Member struct {
	ID        uint32
	Weight    uint32 // before Config.WeightCapRatio
	PublicKey ed25519.PublicKey
	// IsOpaque marks a member whose submissions are not recorded, such as an agent process. The Checker reads its
	// saved updates from the cluster.
	IsOpaque bool
	// IsHonest marks a member that uploads in every round that it sees open, unless that round closes first.
	IsHonest bool
	// IsAlwaysOnline marks an honest member that calls RecordAttempt in every round, unless it waits for the cluster.
	IsAlwaysOnline bool
}

// Checker checks one run. It is safe for concurrent use.
type Checker struct {
	config Config
	now    func() time.Time

	mutex          sync.Mutex
	members        map[uint32]*memberRecord
	rounds         map[uint32]*roundRecord
	manifests      map[uint32]digest.Digest
	newestVersion  uint32
	checkedVersion uint32
	// auditedVersion is that of the last publication that RecordAuditRecord has received.
	auditedVersion uint32
	// stoppedRound is the first round that the operator may have closed early, or 0.
	stoppedRound uint32
	// lastDeadlineRound is the last checked round that may have reached its deadline.
	lastDeadlineRound uint32
	violations        []Violation
	violationCount    int

	// Only CheckVersion uses these.
	previousValues []float32
	previousGrids  []float32
	sums           []int32
}

type memberRecord struct {
	Member
	lastSavedRound uint32
	// excludedRounds describes the rounds since lastSavedRound in which the member was live.
	excludedRounds []string
	// hasDelta is true once the member's agent has confirmed a delta.
	hasDelta         bool
	isAlwaysEligible bool
	refusalCounts    map[protocol.Code]uint64
	// blockedTime is the close of the first of the consecutive rounds that the member could not attempt, or zero.
	blockedTime time.Time
	// limitedRounds are the rounds in which the audit log allows a limited weight.
	limitedRounds []roundRange
}

// NewChecker returns a Checker with an empty history.
func NewChecker(config Config) *Checker {
	return newCheckerWithClock(config, time.Now)
}

func newCheckerWithClock(config Config, now func() time.Time) *Checker {
	return &Checker{
		config: config, now: now,
		members:   map[uint32]*memberRecord{},
		rounds:    map[uint32]*roundRecord{0: {openAfter: config.StartTime}},
		manifests: map[uint32]digest.Digest{},
	}
}

// RegisterMember adds a member to the expected roster.
func (c *Checker) RegisterMember(member Member) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.members[member.ID] = &memberRecord{Member: member, refusalCounts: map[protocol.Code]uint64{}}
}

// ExpectStop must be called before the operator stops the run, which closes the open round early.
func (c *Checker) ExpectStop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stoppedRound = c.newestVersion + 1; c.config.IsPartial {
		c.stoppedRound = c.checkedVersion + 1
	}
}

// ReportViolation records a violation that the caller detected.
func (c *Checker) ReportViolation(guarantee Guarantee, format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addViolation(guarantee, format, arguments...)
}

// GetViolations returns the first violations and the count of all.
func (c *Checker) GetViolations() (violations []Violation, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.violations), c.violationCount
}

// addViolation requires c.mutex.
func (c *Checker) addViolation(guarantee Guarantee, format string, arguments ...any) {
	c.violationCount++
	if len(c.violations) == maximumReportedViolations {
		return
	}
	violation := Violation{Guarantee: guarantee, Detail: fmt.Sprintf(format, arguments...)}
	c.violations = append(c.violations, violation)
	if c.config.OnViolation != nil {
		c.config.OnViolation(violation)
	}
}

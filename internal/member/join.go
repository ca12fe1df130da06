package member

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/wait"
)

// Identity describes an enrolled member.
type Identity struct {
	Member    uint32    `json:"member"`
	Name      string    `json:"name"`
	PublicKey PublicKey `json:"public_key"`
}

func (c Config) getIdentity(key ed25519.PrivateKey) Identity {
	return Identity{Member: c.Member, Name: c.Name, PublicKey: PublicKey(key[ed25519.SeedSize:])}
}

// JoinOptions configure JoinCluster.
type JoinOptions struct {
	// Proxy keeps the directory's setting if it is empty.
	Proxy string
	// IsLedgerComplete is the member's statement that its privacy ledger lacks no update of its own. See disownPrivacyMarks.
	IsLedgerComplete bool
}

// JoinCluster enrols directory with an invitation. The key is generated here and stored before the cluster learns it, so the call
// can be repeated after any failure. A directory whose key has stopped working keeps its residual and gets a new key.
func JoinCluster(ctx context.Context, directory string, invitation protocol.Invitation, options JoinOptions) (Identity, error) {
	proxy := options.Proxy
	if err := checkProxy(proxy); err != nil {
		return Identity{}, err
	}
	if err := durable.MakeDirectory(directory); err != nil {
		return Identity{}, err
	}
	lock, err := lockDirectory(directory)
	if err != nil {
		return Identity{}, err
	}
	defer func() { _ = lock.Close() }()

	joined, err := LoadConfig(directory)
	isNew := errors.Is(err, ErrNotJoined)
	if err != nil && !isNew {
		return Identity{}, err
	}
	if !isNew && joined.ClusterKey != PublicKey(invitation.ClusterKey) {
		return Identity{}, fmt.Errorf("%s belongs to member %q of another cluster; join with a new --directory", directory, joined.Name)
	}
	joined.FormatVersion, joined.Coordinators = formatVersion, invitation.Coordinators
	joined.Authority, joined.ClusterKey = invitation.Authority, PublicKey(invitation.ClusterKey)
	if proxy != "" {
		joined.Proxy = proxy
	}
	key, isPending, err := selectEnrolmentKey(ctx, directory, joined)
	if err != nil {
		return Identity{}, err
	}
	var hasUnansweredAttempt atomic.Bool
	enrolmentOptions := clientOptions{attemptLimit: commandAttemptLimit, lockedDirectory: directory, onFailure: func(string, error) { hasUnansweredAttempt.Store(true) }}
	cluster, err := joined.newClient(key, enrolmentOptions)
	if err != nil {
		return Identity{}, err
	}
	enrolment, err := cluster.EnrolMember(ctx, invitation.Token)
	if isPending && protocol.GetCode(err) == protocol.CodeBadInvitation { // An earlier attempt may have taken effect.
		if acceptedKey, keyError := selectAcceptedPendingKey(ctx, directory, joined); keyError == nil {
			key = acceptedKey
			if cluster, err = joined.newClient(key, enrolmentOptions); err == nil {
				enrolment, err = cluster.EnrolMember(ctx, invitation.Token)
			}
		}
	}
	if err != nil {
		if isPending {
			discardRefusedKey(ctx, directory, joined, err, hasUnansweredAttempt.Load())
		}
		return Identity{}, explainError(err)
	}
	if err := cluster.FetchKeyEpochs(ctx, invitation.KeyEpoch); err != nil {
		return Identity{}, explainError(err)
	}
	joined.Member, joined.Name = enrolment.Member, enrolment.Name
	if isNew {
		if err := createDatabase(directory, state{}); err != nil {
			return Identity{}, err
		}
	}
	if err := joined.saveConfig(directory); err != nil {
		return Identity{}, err
	}
	if isPending && options.IsLedgerComplete {
		if err := disownPrivacyMarks(ctx, cluster, directory); err != nil {
			return Identity{}, err
		}
	} else if options.IsLedgerComplete {
		return Identity{}, protocol.NewRefusal(protocol.CodeConflict,
			"the member has already joined with this invitation; --ledger-is-complete needs a new one from `sparsemerge member invite --reinvite`")
	}
	if isPending {
		err = promotePendingKey(directory)
	}
	return joined.getIdentity(key), err
}

// commandAttemptLimit outlasts a leader election, and still reports an unreachable cluster within seconds.
const commandAttemptLimit = 30

// selectEnrolmentKey returns the directory's key while the cluster accepts it, so that a working key is never replaced.
func selectEnrolmentKey(ctx context.Context, directory string, joined Config) (key ed25519.PrivateKey, isPending bool, err error) {
	key, err = readKey(filepath.Join(directory, KeyFileName))
	if err == nil {
		err = probeKey(ctx, joined, key)
	}
	if isKeyUnusable(err) {
		key, err = loadPendingKey(ctx, directory, joined)
		return key, true, err
	}
	return key, false, explainError(err)
}

// probeKey returns nil if the cluster accepts key.
func probeKey(ctx context.Context, joined Config, key ed25519.PrivateKey) error {
	cluster, err := joined.newClient(key, clientOptions{attemptLimit: commandAttemptLimit})
	if err == nil {
		_, err = cluster.PollView(ctx, "", protocol.ReadinessIdle)
	}
	return err
}

// RotateKey replaces the member's key. It can be repeated after any failure, and then completes the same rotation.
func RotateKey(ctx context.Context, directory string) (Identity, error) {
	lock, err := lockDirectory(directory)
	if err != nil {
		return Identity{}, err
	}
	defer func() { _ = lock.Close() }()
	joined, oldKey, err := loadIdentity(directory)
	if err != nil {
		return Identity{}, err
	}
	var hasUnansweredAttempt atomic.Bool
	cluster, err := joined.newClient(oldKey, clientOptions{attemptLimit: commandAttemptLimit, onFailure: func(string, error) { hasUnansweredAttempt.Store(true) }})
	if err != nil {
		return Identity{}, err
	}
	submitOutboxes(ctx, directory)
	newKey, err := loadPendingKey(ctx, directory, joined)
	if err != nil {
		return Identity{}, err
	}
	err = cluster.RotateKey(ctx, protocol.NewKeyRotation(ed25519.PublicKey(oldKey[ed25519.SeedSize:]), newKey))
	if protocol.GetCode(err) == protocol.CodeUnauthenticated { // An earlier attempt may have taken effect.
		if newKey, err = selectAcceptedPendingKey(ctx, directory, joined); err == nil {
			// No answer has confirmed that the caches refuse the old key, so their leases must end first.
			wait.SleepForDuration(ctx, identity.LeaseDuration)
		}
	}
	if err != nil {
		discardRefusedKey(ctx, directory, joined, err, hasUnansweredAttempt.Load())
		return Identity{}, explainError(err)
	}
	return joined.getIdentity(newKey), promotePendingKey(directory)
}

// submitOutboxes sends the pending updates while their key is still valid. A failure costs only that round: the agent learns
// the outcome from the cluster, and returns an update that was not saved to the residual.
func submitOutboxes(ctx context.Context, directory string) {
	a, err := openAgent(AgentOptions{Directory: directory, Logger: slog.New(slog.DiscardHandler)}, func(error) {})
	if err != nil {
		return
	}
	for experiment, stored := range a.store.current.Load().listRuns() {
		if run, err := a.openRun(experiment); err == nil && stored.GetOutbox() != nil {
			run.submitOutbox(ctx)
		}
	}
}

func (a *runAgent) submitOutbox(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	polled, err := a.cluster.PollView(ctx, "", protocol.ReadinessIdle)
	if err != nil || a.publishView(ctx, polled, nil) != nil {
		return
	}
	view := a.store.view.Load()
	if checkRollback(a.store.getState(), view) != nil || a.marks.listMissingMarks() != nil {
		return
	}
	_ = a.uploads.uploadOutbox(ctx, view)
	_ = a.store.changeState(string(EventReturned), func(next *state) []LedgerRecord {
		if update := next.Run.getDueUpdate(polled.View, a.key); update != nil && next.Run.IsOutboxUnsent && view.Member.LastSavedRound < update.Round {
			return []LedgerRecord{next.Run.retractOutbox()} // It cannot be sent after the rotation.
		}
		return nil
	})
}

package faults

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"sparsemerge/internal/platform/identity"
)

const (
	// maximumRecoveryOverlap bounds the delay from the start of a recovery to the next fault. A recovery takes about as long.
	maximumRecoveryOverlap = 800 * time.Millisecond
	// Links flap flapCount times, each for up to maximumFlapDuration, which exceeds the election timeout.
	flapCount           = 6
	maximumFlapDuration = 1500 * time.Millisecond
)

func (i injection) sleepRandomly(maximum time.Duration) {
	time.Sleep(time.Duration(i.random.Int64N(int64(maximum))))
}

// injectOldDisk rolls the target back by at least two rounds. In half of the cases its machine also reboots.
func injectOldDisk(ctx context.Context, i injection) (func() error, error) {
	rollBack, err := i.CopyDisk(i.target)
	if err == nil {
		err = i.WaitForRecovery(context.WithoutCancel(ctx))
	}
	if err != nil {
		return nil, err
	}
	i.load.WaitForRound(ctx)
	i.load.WaitForRound(ctx)
	restart, err := rollBack()
	if i.random.IntN(2) == 0 {
		err = errors.Join(err, os.RemoveAll(i.target.RuntimeDirectory))
	}
	return restart, err
}

// injectWrongClock restarts the target with its wall clock an hour off. The clock stays wrong.
func injectWrongClock(_ context.Context, i injection) (func() error, error) {
	prefix := identity.ClockOffsetVariable + "="
	i.target.Environment = slices.DeleteFunc(i.target.Environment, func(variable string) bool { return strings.HasPrefix(variable, prefix) })
	i.target.Environment = append(i.target.Environment, prefix+[]string{"-1h", "1h"}[i.random.IntN(2)])
	return func() error { return nil }, KillTargets(i.target)()
}

// injectEmptyDiskWithLaggingPeers is the schedule in which plain Raft loses acknowledged entries. A minority misses a round. Then the rest
// is killed, and one of those comes back with an empty disk, which gives the lagging minority a majority of votes.
func injectEmptyDiskWithLaggingPeers(ctx context.Context, i injection) (func() error, error) {
	coordinators := i.shuffleCoordinators()
	current, lagging := coordinators[:len(coordinators)/2+1], coordinators[len(coordinators)/2+1:]
	restartLagging := KillTargets(lagging...)
	i.load.WaitForRound(ctx)
	restartCurrent := KillTargets(current[:len(current)-1]...)
	restartErased, err := EraseDisk(current[len(current)-1])
	return restartCurrent, errors.Join(err, restartErased(), restartLagging())
}

// beginRecovery restarts a random coordinator with an empty disk, and returns at a random point of its recovery.
func (i injection) beginRecovery() (*Target, error) {
	target := i.Coordinators[i.random.IntN(len(i.Coordinators))]
	restart, err := EraseDisk(target)
	err = errors.Join(err, restart())
	i.sleepRandomly(maximumRecoveryOverlap)
	return target, err
}

// injectKillDuringRecovery kills the former leader, and in half of the cases the recovering replica too.
func injectKillDuringRecovery(_ context.Context, i injection) (func() error, error) {
	recovering, err := i.beginRecovery()
	return KillTargets(slices.Compact([]*Target{i.leader, recovering}[:1+i.random.IntN(2)])...), err
}

func injectPowerLossDuringRecovery(_ context.Context, i injection) (func() error, error) {
	if _, err := i.beginRecovery(); err != nil {
		return nil, err
	}
	return i.CutPower(i.Coordinators...)
}

// injectFlappingLinks repeatedly breaks a random half of the directed links between coordinators.
func injectFlappingLinks(_ context.Context, i injection) (func() error, error) {
	for range flapCount {
		rules := slices.DeleteFunc(i.ListReplicationRules(), func(Rule) bool { return i.random.IntN(2) == 0 })
		for index := range rules {
			rules[index].Effect = []Effect{HoldTraffic, DropReplies}[i.random.IntN(2)]
		}
		heal := i.Network.AddRules(rules...)
		i.sleepRandomly(maximumFlapDuration)
		heal()
	}
	return func() error { return nil }, nil
}

// injectKeyRotation replaces the signing key while the target is down, so it must get the new key from its peers.
// In half of the cases the target also loses its disk.
func injectKeyRotation(ctx context.Context, i injection) (restart func() error, err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recoveryTimeout)
	defer cancel()
	if i.random.IntN(2) == 0 {
		restart = KillTargets(i.target)
	} else if restart, err = EraseDisk(i.target); err != nil {
		return nil, err
	}
	_, err = i.Cluster.Operator.RotateSigningKey(ctx)
	return restart, err
}

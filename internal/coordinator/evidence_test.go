package coordinator_test

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/evidence"
	"sparsemerge/internal/testbed/knownbug"
)

// pathTransport calls onPath before it sends a request for path.
type pathTransport struct {
	http.RoundTripper
	path   string
	onPath func()
}

func (p pathTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == p.path {
		p.onPath()
	}
	return p.RoundTripper.RoundTrip(request)
}

// publishVersion completes the round of version with an update of the first member.
func (f *fixture) publishVersion(version uint32) {
	member := f.members[0]
	f.submitUpdate(member.Client, f.signUpdate(member.key, f.createHeader(member, version), 10+int(version), 1), protocol.OutcomeSaved)
	f.waitForRound(member, version+1)
}

// trainUntilExpired publishes the versions after newest until expiring is not retained, and returns the last one.
func (f *fixture) trainUntilExpired(newest, expiring uint32) uint32 {
	for {
		newest++
		f.publishVersion(newest)
		if _, err := f.members[0].GetPlan(f.getContext(), f.run, expiring, nil); protocol.GetCode(err) == protocol.CodeGone {
			return newest
		}
	}
}

func TestEvidenceIsCompleteIfItsVersionExpiresWhileOldManifestsAreDownloaded(t *testing.T) {
	f := startRun(t, 1, func(settings *protocol.RunSettings) {
		settings.Rounds, settings.CheckpointInterval, settings.VersionRetention = 10_000, 2, 2
	})
	member, version := f.members[0], f.trainUntilExpired(0, 1)
	options := evidence.ExportOptions{Run: f.run, Version: version, RoundCount: 1, Member: 1}
	slow := f.connectMember(member.key, func(transport http.RoundTripper) http.RoundTripper {
		return pathTransport{transport, protocol.RouteManifest.FormatPath(f.run, 1), sync.OnceFunc(func() { version = f.trainUntilExpired(version, version) })}
	})
	directory := t.TempDir()
	index, err := evidence.ExportEvidence(f.getContext(), slow.Client, directory, options)
	require.NoError(t, err)
	require.Greater(t, version, options.Version)
	_, err = evidence.VerifyEvidence(t.Context(), directory, index, f.cluster.Operator.Credentials.Keys)
	require.NoError(t, err)
}

func TestEvidenceOfMoreRoundsThanAreRetainedCompletesWhileTheRunContinues(t *testing.T) {
	const versionCount, planRequestsPerRound = 64, 4
	f := startRun(t, 1, func(settings *protocol.RunSettings) {
		settings.Rounds, settings.CheckpointInterval, settings.VersionRetention = 10_000, 2, 10
	})
	member, version := f.members[0], uint32(0)
	trainRound := func() {
		version++
		f.publishVersion(version)
	}
	for range versionCount {
		trainRound()
	}
	requestCount := 0
	slow := f.connectMember(member.key, func(transport http.RoundTripper) http.RoundTripper {
		for planVersion := range versionCount + 1 {
			transport = pathTransport{transport, protocol.RoutePlan.FormatPath(f.run, planVersion), func() {
				if requestCount++; requestCount%planRequestsPerRound == 0 {
					trainRound()
				}
			}}
		}
		return transport
	})
	directory := t.TempDir()
	index, err := evidence.ExportEvidence(f.getContext(), slow.Client, directory, evidence.ExportOptions{Run: f.run, Version: versionCount, RoundCount: 10_000, Member: 1})
	require.NoError(t, err)
	require.Greater(t, version, uint32(versionCount))
	require.LessOrEqual(t, index.BaseVersion, version-10+1, "every version that is still retained is covered")
	_, err = evidence.VerifyEvidence(t.Context(), directory, index, f.cluster.Operator.Credentials.Keys)
	require.NoError(t, err)
}

// The coordinate map is downloaded with the specification.
func TestEvidenceHasItsUpdatesAlthoughTheSpecificationOutlastsTheirRetention(t *testing.T) {
	f := startRun(t, 1, func(settings *protocol.RunSettings) { settings.Rounds, settings.PayloadRetention = 10_000, 1 })
	f.publishVersion(1)
	operator := f.cluster.Operator
	operator.CoordinatorHTTP.Transport = pathTransport{operator.CoordinatorHTTP.Transport, protocol.RouteSpecification.FormatPath(f.run), sync.OnceFunc(func() {
		f.publishVersion(2)
	})}
	index, err := evidence.ExportEvidence(f.getContext(), operator.Client, t.TempDir(), evidence.ExportOptions{Run: f.run, Version: 1, RoundCount: 1, IncludesUpdates: true})
	require.NoError(t, err)
	require.Zero(t, index.LastUnsummedRound)
}

func TestEvidenceMovesToALaterVersionIfItsOwnExpires(t *testing.T) {
	f := startRun(t, 1, func(settings *protocol.RunSettings) {
		settings.Rounds, settings.CheckpointInterval, settings.VersionRetention = 10_000, 2, 4
	})
	newest := f.trainUntilExpired(0, 2)
	options := evidence.ExportOptions{Run: f.run, Version: 2, RoundCount: 1, IncludesUpdates: true, GetNewestVersion: func(context.Context) (uint32, error) { return newest, nil }}
	exportAndVerify := func(source *client.Client) evidence.Index {
		directory := t.TempDir()
		index, err := evidence.ExportEvidence(f.getContext(), source, directory, options)
		require.NoError(t, err)
		_, err = evidence.VerifyEvidence(t.Context(), directory, index, f.cluster.Operator.Credentials.Keys)
		require.NoError(t, err)
		return index
	}
	index := exportAndVerify(f.cluster.Operator.Client)
	require.Equal(t, []uint32{newest, newest - 1}, []uint32{index.Version, index.LastUnsummedRound})

	// Each delta of this member expires before its request arrives. Every version that it learns of has no checkpoint.
	var mutex sync.Mutex
	slow := f.connectMember(f.members[0].key, func(transport http.RoundTripper) http.RoundTripper {
		for version := range uint32(200) {
			transport = pathTransport{transport, protocol.RouteDelta.FormatPath(f.run, version), sync.OnceFunc(func() {
				mutex.Lock()
				defer mutex.Unlock()
				newest = f.trainUntilExpired(newest, newest)
			})}
		}
		return transport
	})
	options.IncludesUpdates, options.Member = false, 1
	options.GetNewestVersion = func(ctx context.Context) (uint32, error) {
		mutex.Lock()
		defer mutex.Unlock()
		for {
			if plan, err := slow.GetPlan(ctx, f.run, newest, nil); err != nil || plan.BaseVersion < newest {
				return newest, err
			}
			newest++
			f.publishVersion(newest)
		}
	}
	require.Greater(t, exportAndVerify(slow.Client).Version, index.Version)
}

func TestEvidenceOutlastsVersionsThatExpireBeforeTheirPlanIsRequested(t *testing.T) {
	f := startRun(t, 1, func(settings *protocol.RunSettings) {
		settings.Rounds, settings.CheckpointInterval, settings.VersionRetention = 10_000, 2, 2
	})
	newest := f.trainUntilExpired(0, 1)
	exportAfterExpiries := func(expiryCount int) error {
		directory := t.TempDir()
		index, err := evidence.ExportEvidence(f.getContext(), f.members[0].Client, directory, evidence.ExportOptions{
			Run: f.run, Version: 1, RoundCount: 1, Member: 1,
			GetNewestVersion: func(context.Context) (uint32, error) {
				version := newest
				if expiryCount--; expiryCount >= 0 {
					newest = f.trainUntilExpired(newest, newest)
				}
				return version, nil
			},
		})
		if protocol.GetCode(err) == protocol.CodeGone {
			return err
		}
		require.NoError(t, err)
		_, err = evidence.VerifyEvidence(t.Context(), directory, index, f.cluster.Operator.Credentials.Keys)
		require.NoError(t, err)
		return nil
	}
	require.NoError(t, exportAfterExpiries(3))
	knownbug.ExpectFailure(t, "`evidence` ends with `gone` if every request outlasts the retention", exportAfterExpiries(100))
}

package mergepool

import (
	"strconv"
	"testing"
	"time"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/shard"

	"github.com/stretchr/testify/require"
)

func createWorker(index int) worker {
	return worker{name: strconv.Itoa(index), address: strconv.Itoa(index)}
}

func TestOnlyAnOutlierOrAStalledSessionIsLate(t *testing.T) {
	// Each duration is the time since the last frame, the last progress, and the save of the oldest update that is not merged.
	type ages struct{ frame, progress, save time.Duration }
	const second, millisecond = time.Second, time.Millisecond
	punctual := ages{10 * millisecond, 10 * millisecond, 100 * millisecond}
	for name, testCase := range map[string]struct {
		subject ages
		others  []ages
		isLate  bool
	}{
		"silent":                 {ages{650 * millisecond, 650 * millisecond, 0}, []ages{punctual, punctual}, true},
		"briefly silent":         {ages{550 * millisecond, 550 * millisecond, 0}, []ages{punctual, punctual}, false},
		"silent alone":           {ages{650 * millisecond, 650 * millisecond, 0}, nil, true},
		"silent with its region": {ages{650 * millisecond, 0, 0}, []ages{{frame: second}, {frame: second}, punctual, punctual}, true},
		"all silent":             {ages{2 * second, 2 * second, 2 * second}, []ages{{2 * second, 2 * second, 2 * second}}, false},
		"slow":                   {ages{0, 0, 1250 * millisecond}, []ages{punctual, punctual}, true},
		"all slow":               {ages{0, 0, 20 * second}, []ages{{0, 0, 15 * second}, {0, 0, 18 * second}}, false},
		"all lost":               {ages{3100 * millisecond, 0, 0}, []ages{{frame: 4 * second}}, true},
		"all stalled":            {ages{0, 11 * second, 11 * second}, []ages{{0, 11 * second, 11 * second}}, true},
		"idle":                   {ages{0, time.Minute, 0}, []ages{{0, time.Minute, 0}}, false},
	} {
		now := time.Now()
		m := &merge{pool: NewPool(PoolConfig{})}
		for index, ages := range append([]ages{testCase.subject}, testCase.others...) {
			m.saveTimes = append(m.saveTimes, now.Add(-ages.save))
			m.sessions = append(m.sessions, &session{
				merge: m, worker: createWorker(index), startTime: now.Add(-time.Hour), mergedCount: index, frameTime: now.Add(-ages.frame), progressTime: now.Add(-ages.progress),
			})
		}
		require.Equal(t, testCase.isLate, m.sessions[0].isLate(now, 1), name)
	}
}

func TestSessionsThatHaveCaughtUpDoNotMakeTheRestOutliers(t *testing.T) {
	start := time.Now().Add(-2 * time.Second)
	m := &merge{pool: NewPool(PoolConfig{}), payloads: make([]placement.Payload, 1), saveTimes: []time.Time{start}}
	for index, mergedCount := range []int64{0, 1, 1} {
		m.sessions = append(m.sessions, &session{merge: m, worker: createWorker(index), startTime: start, frameTime: time.Now()})
		_, err := m.sessions[index].recordFrame(shard.Frame{Partition: shard.FrameProgress, Count: mergedCount}, nil)
		require.NoError(t, err)
	}
	require.False(t, m.sessions[0].isLate(m.sessions[0].frameTime, 1))
}

// In an overload every session is at times later than the others.
func TestOnlyAThirdOfTheSessionsAreReplacedAsOutliers(t *testing.T) {
	now := time.Now()
	m := &merge{pool: NewPool(PoolConfig{}), ranges: make([][]int, 3)}
	for index := range 3 {
		m.sessions = append(m.sessions, &session{merge: m, worker: createWorker(index), frameTime: now})
	}
	m.sessions[0].frameTime = now.Add(-2 * time.Second)
	require.True(t, m.sessions[0].isLate(now, 1))
	m.sessions[1].isReplaced = true
	require.False(t, m.sessions[0].isLate(now, 1))
	require.True(t, m.sessions[0].isLate(now.Add(2*time.Second), 1), "it is lost")
	m.sessions[1].longestSilence, m.sessions[2].longestSilence = time.Second, time.Second
	require.False(t, m.sessions[0].isLate(now.Add(2*time.Second), 1), "the others have ended long silences")
}

func TestBackoffDoublesAndOnePunctualMergeDoesNotResetIt(t *testing.T) {
	registry := &NewPool(PoolConfig{}).registry
	var backoffs []float64
	for _, isLate := range []bool{true, true, true, true, false, true, true, true, true} {
		backoffs = append(backoffs, registry.recordSpeed("aggregator:1", isLate, false).Seconds())
	}
	require.Equal(t, []float64{0, 15, 30, 60, 0, 60, 120, 240, 240}, backoffs)
}

func TestOvertakenAggregatorStaysSlowWithoutHeartbeats(t *testing.T) {
	pool := NewPool(PoolConfig{})
	_, err := pool.registry.recordHeartbeat(createCertificate("aggregator-1"), shard.Heartbeat{Address: "aggregator:1"}, time.Second)
	require.NoError(t, err)
	pool.registry.recordSpeed("aggregator-1", true, true)
	require.Equal(t, []string{"aggregator:1"}, pool.ListSlowAddresses())
	pool.timeouts.liveness = -time.Second
	require.Equal(t, []string{"aggregator:1"}, pool.ListSlowAddresses())
}

// Each sends the sums of one partition just within the stall timeout.
func TestSessionsThatTrickleTogetherAreLate(t *testing.T) {
	for _, test := range []struct {
		hasFinishedPeer bool
		elapsed         time.Duration
		isLate          bool
	}{{true, 9 * time.Second, false}, {true, 13 * time.Second, true}, {false, 50 * time.Second, false}, {false, 61 * time.Second, true}} {
		now := time.Now()
		m := &merge{pool: NewPool(PoolConfig{}), ranges: make([][]int, 3), closeTime: now.Add(-test.elapsed)}
		for index := range 3 {
			m.sessions = append(m.sessions, &session{merge: m, worker: createWorker(index), startTime: m.closeTime, frameTime: now, progressTime: now})
		}
		if m.sessions[1].isReplaced = true; test.hasFinishedPeer {
			m.sessions[2].endTime = m.closeTime.Add(time.Second)
		}
		require.Equal(t, test.isLate, m.sessions[0].isLate(now, 1), "%+v", test)
	}
}

func TestFloodOfProgressFramesIsMalformed(t *testing.T) {
	s := &session{merge: &merge{}, startTime: time.Now()}
	var err error
	for count := 0; err == nil; count++ {
		require.Less(t, count, 10_000)
		_, err = s.recordFrame(shard.Frame{Partition: shard.FrameProgress}, nil)
	}
	require.ErrorIs(t, err, codec.ErrMalformed)
}

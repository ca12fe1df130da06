package tcp

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"sparsemerge/internal/testbed/knownbug"
)

type countingConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

func (c countingConnection) Write(content []byte) (int, error) {
	c.byteCount.Add(int64(len(content)))
	return len(content), nil
}

func TestLargeWritesStayBelowTheLinkAndSmallOnesDoNotWait(t *testing.T) {
	for _, linkMbit := range []float64{1, 80, 1000} {
		synctest.Test(t, func(t *testing.T) {
			const connectionCount, seconds = 10, 20
			linkBytesPerSecond := linkMbit * bytesPerMegabit
			content := make([]byte, int(linkBytesPerSecond)/connectionCount/10+pacedWriteSize)
			pacer, startTime := NewPacer(linkMbit), time.Now()
			var byteCount atomic.Int64
			connect := func() net.Conn {
				connection, err := pacer.paceConnection(countingConnection{byteCount: &byteCount}, nil)
				require.NoError(t, err)
				return connection
			}
			var writers sync.WaitGroup
			defer writers.Wait()
			for range connectionCount {
				writers.Go(func() {
					for connection := connect(); time.Since(startTime) < seconds*time.Second; {
						_, _ = connection.Write(content)
						time.Sleep(time.Millisecond)
					}
				})
			}
			for second := 1; second <= seconds; second++ {
				time.Sleep(time.Second)
				_, err := connect().Write(make([]byte, 2000))
				require.NoError(t, err)
				require.Equal(t, time.Duration(second)*time.Second, time.Since(startTime))
			}
			require.InDelta(t, 0.9, float64(byteCount.Load())/linkBytesPerSecond/seconds, 0.02)
		})
	}
}

func TestWritesWithPriorityAndOthersDoNotStarveEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 10
		pacer, startTime := NewPacer(8), time.Now()
		var byteCounts [2]atomic.Int64
		connect := func(hasPriority bool) net.Conn {
			connection, _ := pacer.paceConnection(countingConnection{byteCount: &byteCounts[map[bool]int{true: 1}[hasPriority]]}, nil)
			if revoke := GrantPriority(tls.Client(connection, nil)); !hasPriority {
				revoke()
			}
			return connection
		}
		var writers sync.WaitGroup
		defer writers.Wait()
		for index := range 12 {
			writers.Go(func() {
				for connection := connect(index < 2); time.Since(startTime) < seconds*time.Second; time.Sleep(time.Millisecond) {
					_, _ = connection.Write(make([]byte, pacedWriteSize))
				}
			})
		}
		time.Sleep(seconds * time.Second)
		_, _ = connect(true).Write(make([]byte, 200))
		require.Equal(t, seconds*time.Second, time.Since(startTime), "heartbeat")
		require.InEpsilon(t, 0.25*900_000, byteCounts[0].Load()/seconds, 0.25)
		require.InEpsilon(t, 0.75*900_000, byteCounts[1].Load()/seconds, 0.05)
	})
}

func TestManySmallWritesDelayOtherConnectionsLikeALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer(8)
		splitting, _ := pacer.paceConnection(countingConnection{byteCount: new(atomic.Int64)}, nil)
		other, _ := pacer.paceConnection(countingConnection{byteCount: new(atomic.Int64)}, nil)
		for range 1000 {
			_, _ = splitting.Write(make([]byte, 7000))
		}
		startTime := time.Now()
		_, _ = other.Write(make([]byte, pacedWriteSize))
		require.Less(t, time.Since(startTime), 50*time.Millisecond)
	})
}

type countingListener struct {
	net.Listener
	byteCount *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	return countingConnection{byteCount: l.byteCount}, nil
}

func TestNewConnectionsOfOneMemberDelayOthersOnlyBriefly(t *testing.T) {
	for _, responseSize := range []int{0, 4000, pacedWriteSize} {
		synctest.Test(t, func(t *testing.T) {
			pacer := NewPacer(8)
			listener := pacer.PaceListener(countingListener{byteCount: new(atomic.Int64)})
			measureWrite := func(connection net.Conn, size int) time.Duration {
				startTime := time.Now()
				_, _ = connection.Write(make([]byte, size))
				return time.Since(startTime)
			}
			var writers sync.WaitGroup
			defer writers.Wait()
			for range 2000 { // The handshakes alone exceed the link, and the member awaits no response.
				writers.Go(func() {
					connection, _ := listener.Accept()
					measureWrite(connection, 2000)
					IdentifyClient(connection, []byte("member"))
					measureWrite(connection, responseSize)
				})
				time.Sleep(time.Millisecond)
			}
			server, _ := listener.Accept()
			require.Zero(t, measureWrite(server, 2000), "handshake")
			IdentifyClient(server, nil)
			require.Zero(t, measureWrite(server, 200), "heartbeat")
			require.Less(t, measureWrite(server, pacedWriteSize), 200*time.Millisecond, "response size %d", responseSize)
			require.Greater(t, measureWrite(server, 900_000), 900*time.Millisecond)
		})
	}
}

func TestManyMembersTogetherDelayAServerOnlyBriefly(t *testing.T) {
	for _, responseSize := range []int{4000, pacedWriteSize} {
		synctest.Test(t, func(t *testing.T) {
			const seconds = 20
			byteCount, startTime := new(atomic.Int64), time.Now()
			listener := NewPacer(8).PaceListener(countingListener{byteCount: byteCount})
			connect := func(memberKey []byte) net.Conn {
				connection, _ := listener.Accept()
				IdentifyClient(connection, memberKey)
				return connection
			}
			var writers sync.WaitGroup
			defer writers.Wait()
			for member := range 400 {
				writers.Go(func() {
					for time.Since(startTime) < seconds*time.Second {
						_, _ = connect(fmt.Append(nil, member)).Write(make([]byte, responseSize))
					}
				})
			}
			for server := connect(nil); time.Since(startTime) < seconds*time.Second; {
				time.Sleep(time.Millisecond)
				writeTime := time.Now()
				_, _ = server.Write(make([]byte, pacedWriteSize))
				require.Less(t, time.Since(writeTime), 4*memberDebtTime, "response size %d", responseSize)
			}
			require.InDelta(t, 900_000, float64(byteCount.Load())/time.Since(startTime).Seconds(), 20_000)
		})
	}
}

// queuedConnection shares a link's queue with others, and has a window of unacknowledged bytes.
type queuedConnection struct {
	net.Conn
	link   *rate.Limiter
	delays *[]time.Duration
	window chan struct{}
}

func (c queuedConnection) Write(content []byte) (int, error) {
	c.window <- struct{}{}
	delay := c.link.ReserveN(time.Now(), len(content)).Delay()
	if time.AfterFunc(delay, func() { <-c.window }); c.delays != nil {
		*c.delays = append(*c.delays, delay)
	}
	return len(content), nil
}

func TestHeartbeatsCrossASaturatedLinkWithinTheElectionTimeout(t *testing.T) {
	measureDelay := func(actualMbit float64) (longest time.Duration) {
		synctest.Test(t, func(*testing.T) {
			pacer, link, startTime := NewPacer(8), rate.NewLimiter(rate.Limit(actualMbit*bytesPerMegabit), pacedWriteSize), time.Now()
			var delays []time.Duration
			var writers sync.WaitGroup
			for index := range 20 {
				inner, size := queuedConnection{link: link, window: make(chan struct{}, 8)}, pacedWriteSize
				if index == 0 {
					inner.delays, size = &delays, 200
				}
				connection, _ := pacer.paceConnection(inner, nil)
				writers.Go(func() {
					for ; time.Since(startTime) < 20*time.Second; time.Sleep(50 * time.Millisecond) {
						_, _ = connection.Write(make([]byte, size))
					}
				})
			}
			writers.Wait()
			longest = slices.Max(delays)
		})
		return longest
	}
	require.Less(t, measureDelay(8), 100*time.Millisecond)
	var err error
	if delay := measureDelay(4); delay > time.Second {
		err = fmt.Errorf("a heartbeat took %s", delay)
	}
	knownbug.ExpectFailure(t, "A saturated link that is slower than its `link_mbit` can cost elections", err)
}

// A replica that catches up reads 64 ranges at a time, and a follower reads a small delta on one connection.
func TestPublicationGetsItsShareBesideARecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, startTime := NewPacer(20), time.Now()
		writeBytes := func(size int) {
			connection, _ := pacer.paceConnection(countingConnection{byteCount: new(atomic.Int64)}, nil)
			_, _ = connection.Write(make([]byte, size))
		}
		var ranges sync.WaitGroup
		defer ranges.Wait()
		for range 64 {
			ranges.Go(func() { writeBytes(1 << 20) })
		}
		synctest.Wait()
		var err error
		if writeBytes(370_000); time.Since(startTime) > time.Second {
			err = fmt.Errorf("a delta for 0.2 s of the link took %s", time.Since(startTime))
		}
		knownbug.ExpectFailure(t, "On a slow link, a coordinator that catches up slows the rounds", err)
	})
}

package router_test

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// sharedLinkTimePerByte is that of 100 kbit/s.
const sharedLinkTimePerByte = 80 * time.Microsecond

// sharedLink serves one burst at a time. Other connections starve meanwhile, as they do in TCP's retransmission backoff.
type sharedLink struct {
	mutex     sync.Mutex
	busyUntil time.Time
}

// scheduleBurst returns the delay until the burst starts.
func (l *sharedLink) scheduleBurst(byteCount int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay := max(time.Until(l.busyUntil), 0)
	l.busyUntil = time.Now().Add(delay + time.Duration(byteCount)*sharedLinkTimePerByte)
	return delay
}

type sharedLinkConn struct {
	net.Conn
	link      *sharedLink
	burst     []byte
	closed    chan struct{}
	closeOnce sync.Once
}

func (c *sharedLinkConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// sleepUnlessClosed ends at Close, because virtual time stops while the closer holds a contended mutex.
func (c *sharedLinkConn) sleepUnlessClosed(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-c.closed:
	}
}

func (c *sharedLinkConn) Read(buffer []byte) (int, error) {
	const burstBytes, packetBytes = 64 << 10, 1400
	if len(c.burst) == 0 {
		burst := make([]byte, burstBytes)
		size, err := c.Conn.Read(burst)
		if err != nil {
			return 0, err
		}
		c.burst = burst[:size]
		c.sleepUnlessClosed(c.link.scheduleBurst(size))
	}
	size := copy(buffer, c.burst[:min(len(c.burst), packetBytes)])
	c.burst = c.burst[size:]
	c.sleepUnlessClosed(time.Duration(size) * sharedLinkTimePerByte)
	return size, nil
}

func TestKnownIssueHedgedReadsFailAtTimesOnASlowLink(t *testing.T) {
	testkit.SkipIfShort(t)
	link := &sharedLink{}
	config := fakecluster.Config{WrapDialed: func(conn net.Conn) net.Conn {
		return &sharedLinkConn{Conn: conn, link: link, closed: make(chan struct{})}
	}}
	runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.Load("a", string(make([]byte, 100_000)))
		repeatGet := func(options router.ReadOptions) (err error) {
			time.Sleep(link.scheduleBurst(0) + time.Minute)
			db := dialNode(t, cluster, 1)
			defer db.Close()
			for count := 0; count < 20 && err == nil; count++ {
				time.Sleep(3 * time.Second)
				_, err = db.Get(router.WithTimeout(t.Context(), time.Minute), []byte("a"), options)
			}
			return err
		}
		testkit.RequireNoError(t, repeatGet(strong))
		// Retry delays are random, and about one client in a hundred has a failed read.
		const maxClientCount = 2000
		var err error
		for count := 0; count < maxClientCount && err == nil; count++ {
			err = repeatGet(stale)
		}
		if err != nil {
			expectError(t, err, router.ErrUnavailable)
		}
		testkit.RequireKnownIssue(t, err)
	})
}

// One slow node looks like a slow link, which must not delay the calls that no hedge covers.
func TestSlowReplyDoesNotDelayTheFailoverOfAWrite(t *testing.T) {
	config := fakecluster.Config{WrapDialed: func(conn net.Conn) net.Conn {
		return &sharedLinkConn{Conn: conn, link: &sharedLink{}, closed: make(chan struct{})}
	}}
	runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.Load("a", string(make([]byte, 20_000)))
		cluster.MoveLease("a", 2)
		db := dialNode(t, cluster, 1)
		putKey(t, db, "b", "")
		time.Sleep(3 * time.Second)
		_, err := db.Get(t.Context(), []byte("a"), stale)
		testkit.RequireNoError(t, err)
		time.Sleep(time.Second)

		cluster.GetNode(2).SetPaused(true)
		defer cluster.GetNode(2).SetPaused(false)
		cluster.MoveLease("a", 3)
		_, err = db.Put(router.WithTimeout(t.Context(), 3*time.Second), []byte("b"), nil, router.WriteOptions{})
		testkit.RequireNoError(t, err)
	})
}

func TestFollowerReadsLeaveAPausedNodeOnASlowLink(t *testing.T) {
	for _, timeout := range []time.Duration{router.DefaultTimeout, time.Minute} {
		t.Run(timeout.String(), func(t *testing.T) {
			config := fakecluster.Config{WrapDialed: func(conn net.Conn) net.Conn {
				return &sharedLinkConn{Conn: conn, link: &sharedLink{}, closed: make(chan struct{})}
			}}
			runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
				cluster.Load("large", string(make([]byte, 20_000)))
				// On a real link, the queue of replies postpones the hedges.
				db, ctx := disableHedging(dialNode(t, cluster, 1)), router.WithTimeout(t.Context(), timeout)
				time.Sleep(4 * time.Second)
				_, err := db.Get(ctx, []byte("large"), stale)
				testkit.RequireNoError(t, err)

				cluster.GetNode(1).SetPaused(true)
				defer cluster.GetNode(1).SetPaused(false)
				firstResult := make(chan error, 1)
				go func() {
					_, err := db.Get(ctx, []byte("small"), stale)
					firstResult <- err
				}()
				time.Sleep(2 * time.Second)
				startedAt := time.Now()
				_, err = db.Get(ctx, []byte("small"), stale)
				testkit.RequireNoError(t, err)
				expectEqual(t, "a read that starts 2 s after the pause takes under 1 s", time.Since(startedAt) < time.Second, true)
				testkit.RequireNoError(t, <-firstResult)
			})
		})
	}
}

// The pause stands for TCP's backoff on all connections. It exceeds the silence that ends a read on a fast link.
func TestHedgedReadOutlastsStarvedConnectionsOnASlowLink(t *testing.T) {
	const starvationDuration = 7 * time.Second
	config := fakecluster.Config{WrapDialed: func(conn net.Conn) net.Conn {
		return &sharedLinkConn{Conn: conn, link: &sharedLink{}, closed: make(chan struct{})}
	}}
	runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.Load("a", string(make([]byte, 20_000)))
		db, ctx := dialNode(t, cluster, 1), router.WithTimeout(t.Context(), time.Minute)
		time.Sleep(4 * time.Second)
		_, err := db.Get(ctx, []byte("a"), stale)
		testkit.RequireNoError(t, err)

		setPaused := func(isPaused bool) {
			for nodeID := router.NodeID(1); nodeID <= 3; nodeID++ {
				cluster.GetNode(nodeID).SetPaused(isPaused)
			}
		}
		setPaused(true)
		defer setPaused(false)
		defer time.AfterFunc(starvationDuration, func() { setPaused(false) }).Stop()
		startedAt := time.Now()
		_, err = db.Get(ctx, []byte("a"), stale)
		testkit.RequireNoError(t, err)
		expectEqual(t, "the read has waited for the end of the pause", time.Since(startedAt) >= starvationDuration, true)
	})
}

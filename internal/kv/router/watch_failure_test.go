package router_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const lastWatchCursor = "last"

var errNodeStops = apiconvert.ToStatus(meta.NewError(meta.CodeUnavailable, "the node is shutting down"))

// handleAllWatches passes each stream of the first nodeCount nodes to handle, with its number from 1 on.
func handleAllWatches(cluster *fakecluster.Cluster, nodeCount router.NodeID, handle func(attempt int64, stream tidemarkv1.Changes_WatchServer) error) {
	var attemptCount atomic.Int64
	for nodeID := range nodeCount {
		cluster.GetNode(nodeID + 1).HandleWatches(func(_ *tidemarkv1.WatchRequest, stream tidemarkv1.Changes_WatchServer) error {
			return handle(attemptCount.Add(1), stream)
		})
	}
}

func sendCursor(stream tidemarkv1.Changes_WatchServer, cursor string) error {
	return stream.Send(&tidemarkv1.WatchResponse{ResolvedTimestamp: 1, Cursor: cursor})
}

// watchUntilLastCursor returns nil at lastWatchCursor.
func watchUntilLastCursor(t *testing.T, db *router.Client, request router.WatchRequest, timeout time.Duration) error {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	for batch, err := range db.Watch(ctx, request) {
		if err != nil || batch.Cursor == lastWatchCursor {
			return err
		}
	}
	return errors.New("the watch has ended without an error")
}

// The link carries 1 MB a second. The larger message exceeds the first bound on a transfer too.
func TestWatchReceivesALargeMessageOnASlowLink(t *testing.T) {
	for name, valueBytes := range map[string]int{"5 s": 5 << 20, "35 s": 35 << 20} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{Regions: fakecluster.ThreeRegions[:1]}, func(t *testing.T, cluster *fakecluster.Cluster) {
				db := dialNode(t, cluster, 1)
				cluster.GetNode(1).ThrottleDownloads()
				handleAllWatches(cluster, 1, func(_ int64, stream tidemarkv1.Changes_WatchServer) error {
					changes := apiconvert.EncodeChanges([]meta.Change{{Kind: meta.ChangePut, Key: []byte("a"), Value: make([]byte, valueBytes)}})
					return errors.Join(sendCursor(stream, "first"), stream.Send(&tidemarkv1.WatchResponse{Changes: changes, Cursor: lastWatchCursor}))
				})
				testkit.RequireNoError(t, watchUntilLastCursor(t, db, router.WatchRequest{}, 90*time.Second))
			})
		})
	}
}

func TestWatchEndsOnceAnotherClusterHasItsAddresses(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		handleAllWatches(cluster, 3, func(attempt int64, stream tidemarkv1.Changes_WatchServer) error {
			if attempt == 1 {
				return sendCursor(stream, "first")
			}
			return apiconvert.CheckClusterID(stream.Context(), "new")
		})
		expectError(t, watchUntilLastCursor(t, dialNode(t, cluster, 3), router.WatchRequest{}, testTimeout), router.ErrHistoryCollected)
	})
}

func TestWatchContinuesWhileAnotherClusterHasOneAddress(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		startedAt := time.Now()
		handleAllWatches(cluster, 2, func(_ int64, stream tidemarkv1.Changes_WatchServer) error {
			if time.Since(startedAt) > 20*time.Second {
				return sendCursor(stream, lastWatchCursor)
			}
			return sendCursor(stream, "first")
		})
		cluster.GetNode(3).HandleWatches(func(_ *tidemarkv1.WatchRequest, stream tidemarkv1.Changes_WatchServer) error {
			return apiconvert.CheckClusterID(stream.Context(), "new")
		})
		testkit.RequireNoError(t, watchUntilLastCursor(t, dialNode(t, cluster, 3), router.WatchRequest{}, testTimeout))
	})
}

func TestResumedWatchOutlastsAFailureBeforeItsNextCursor(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		handleAllWatches(cluster, 3, func(attempt int64, stream tidemarkv1.Changes_WatchServer) error {
			if attempt > 1 {
				return sendCursor(stream, lastWatchCursor)
			}
			for i := 0; i < 10 && stream.Send(&tidemarkv1.WatchResponse{}) == nil; i++ {
				time.Sleep(time.Second)
			}
			return errNodeStops
		})
		testkit.RequireNoError(t, watchUntilLastCursor(t, dialNode(t, cluster, 3), router.WatchRequest{Cursor: "saved"}, testTimeout))
	})
}

func TestWatchReturnsToTheOnlyReachableNode(t *testing.T) {
	const nodeCount = 9
	regions := make([]router.Region, nodeCount)
	for i := range regions {
		regions[i] = fakecluster.ThreeRegions[i%3]
	}
	runInVirtualTime(t, fakecluster.Config{Regions: regions}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := dialNode(t, cluster, 1)
		var failedAt atomic.Pointer[time.Time]
		// All nodes but that of the first stream stop answering.
		for nodeID := range router.NodeID(nodeCount) {
			cluster.GetNode(nodeID + 1).HandleWatches(func(_ *tidemarkv1.WatchRequest, stream tidemarkv1.Changes_WatchServer) error {
				if !failedAt.CompareAndSwap(nil, new(time.Now())) {
					return sendCursor(stream, lastWatchCursor)
				}
				for otherID := range router.NodeID(nodeCount) {
					cluster.GetNode(otherID + 1).SetPaused(otherID != nodeID)
				}
				return sendCursor(stream, "first")
			})
		}
		testkit.RequireNoError(t, watchUntilLastCursor(t, db, router.WatchRequest{}, 2*testTimeout))
		expectAtMost(t, "time to resume", time.Since(*failedAt.Load()), 5*time.Second)
	})
}

func TestWatchEndsOnceNoCertificateIsAccepted(t *testing.T) {
	var isRotated atomic.Bool
	config := fakecluster.Config{WrapDialed: func(conn net.Conn) net.Conn {
		if isRotated.Load() {
			return unverifiedConn{conn}
		}
		return conn
	}}
	runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
		handleAllWatches(cluster, 3, func(_ int64, stream tidemarkv1.Changes_WatchServer) error {
			isRotated.Store(true)
			return sendCursor(stream, "first")
		})
		expectError(t, watchUntilLastCursor(t, dialNode(t, cluster, 3), router.WatchRequest{}, testTimeout), router.ErrUnauthenticated)
	})
}

type unverifiedConn struct{ net.Conn }

func (unverifiedConn) Write([]byte) (int, error) {
	return 0, &tls.CertificateVerificationError{Err: x509.UnknownAuthorityError{}}
}

func TestWatchLeavesALargeRegionThatIsCutOff(t *testing.T) {
	const nodeCount = 20
	regions := slices.Concat(fakecluster.ThreeRegions, slices.Repeat(fakecluster.ThreeRegions[2:], nodeCount-3))
	runInVirtualTime(t, fakecluster.Config{Regions: regions}, func(t *testing.T, cluster *fakecluster.Cluster) {
		var refusalCount atomic.Int64
		handleAllWatches(cluster, nodeCount, func(int64, tidemarkv1.Changes_WatchServer) error {
			refusalCount.Add(1)
			return errNodeStops
		})
		handleAllWatches(cluster, 2, func(_ int64, stream tidemarkv1.Changes_WatchServer) error { return sendCursor(stream, lastWatchCursor) })
		testkit.RequireNoError(t, watchUntilLastCursor(t, dialNode(t, cluster, 3), router.WatchRequest{}, testTimeout))
		expectAtMost(t, "refusals", refusalCount.Load(), 3)
	})
}

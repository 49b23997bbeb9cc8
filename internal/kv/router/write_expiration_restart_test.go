package router_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

const gatewayClockOffset = 43 * time.Minute

// measureLifetimeAfterRestart returns how far a write's first expiration is ahead of the cluster time,
// if no node has that time for a second and the gateway's wall clock is ahead by gatewayClockOffset.
func measureLifetimeAfterRestart(t *testing.T, isConnected bool) time.Duration {
	t.Helper()
	var lifetime atomic.Int64
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		gateway := cluster.GetNode(3)
		setAccuracy := func(accuracy hlc.Reading) {
			for nodeID := range router.NodeID(3) {
				cluster.GetNode(nodeID+1).SetClockAccuracy(accuracy, 0)
			}
		}
		setAccuracy(hlc.Reading{})
		if isConnected {
			getKey(t, gateway.GetGateway(), "connect", strong)
		}
		gateway.SetClockOffset(gatewayClockOffset)
		defer time.AfterFunc(time.Second, func() {
			gateway.SetClockOffset(0)
			setAccuracy(hlc.Reading{StepID: 1})
		}).Stop()
		cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply applyFunc) (router.Timestamp, *meta.Error) {
			// The leaseholder refuses an expiration that is too far ahead, so only the first attempt has it.
			lifetime.CompareAndSwap(0, int64(write.Expiration)-time.Now().UnixNano())
			return apply()
		})
		putKey(t, gateway.GetGateway(), "a", "1")
	})
	return time.Duration(lifetime.Load())
}

func TestWriteOnAnEstablishedConnectionWaitsForTheClusterTime(t *testing.T) {
	if lifetime := measureLifetimeAfterRestart(t, true); lifetime <= 0 || lifetime > testTimeout {
		t.Errorf("the lifetime of the write is %v, expected above 0 and at most %v", lifetime, testTimeout)
	}
}

func TestWriteOnANewConnectionWaitsForTheClusterTime(t *testing.T) {
	if lifetime := measureLifetimeAfterRestart(t, false); lifetime <= 0 || lifetime > testTimeout {
		t.Errorf("the lifetime of the write is %v, expected above 0 and at most %v", lifetime, testTimeout)
	}
}

package router_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

// CheckExpiration is the leaseholder's check of a write that has been delayed on its way. putKey has a timeout of testTimeout.
func TestLeaseholderRefusesAWriteAfterItsTimeout(t *testing.T) {
	runOnBothClients(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		t.Helper()
		cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply func() (hlc.Timestamp, *meta.Error)) (hlc.Timestamp, *meta.Error) {
			if deadline := hlc.NewSystemSource().ReadWall().Add(testTimeout); write.CheckExpiration(deadline) == nil {
				t.Errorf("the write may be proposed until %v after its timeout", write.Expiration.Sub(deadline))
			}
			return apply()
		})
		putKey(t, db, "a", "1")
	})
}

// The cluster time loses 500 ms while the client is idle, as it does in 25 s of a slew.
func TestIdleClientRenewsItsClockBeforeAWrite(t *testing.T) {
	const timeout, loss = 5 * time.Second, 500 * time.Millisecond
	cluster := startCluster(t, fakecluster.Config{})
	db := dialNode(t, cluster, 3)
	putKey(t, db, "connect", "")
	time.Sleep(timeout + 4*time.Second)
	for nodeID := router.NodeID(1); nodeID <= 3; nodeID++ {
		cluster.GetNode(nodeID).SetClockOffset(-loss)
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply applyFunc) (hlc.Timestamp, *meta.Error) {
		if lifetime := write.Expiration.Sub(hlc.NewSystemSource().ReadWall().Add(-loss)); lifetime > timeout {
			t.Errorf("the write may be proposed for %v, with a timeout of %v", lifetime, timeout)
		}
		return apply()
	})
	_, err := db.Put(ctx, []byte("a"), nil, router.WriteOptions{})
	expectEqual(t, "error", err, nil)
}

func TestIdleClientsWriteFailsOverFromAnUnresponsiveLeaseholder(t *testing.T) {
	cluster := startCluster(t, fakecluster.Config{})
	db := dialNode(t, cluster, 3)
	putKey(t, db, "connect", "")
	const timeout = 15 * time.Second
	time.Sleep(timeout + 4*time.Second)
	cluster.GetNode(1).SetPaused(true)
	cluster.MoveLease("", 2)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := db.Put(ctx, []byte("a"), nil, router.WriteOptions{})
	expectEqual(t, "error", err, nil)
}

package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestNextWriteRevokesACanceledWrite(t *testing.T) {
	runFenceTest(t, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		release := delayWrites(cluster)
		expiration := putDelayedValue(newCanceledContext(t), t, db, router.WriteOptions{})
		expectEqual(t, "the next write commits below the expiration", putKey(t, db, "a", "next") < expiration, true)
		release()
		expectEqual(t, "value", string(getKey(t, db, "a", strong).Value), "next")
	})
}

func TestRevocationFindsTheCommitOfACanceledWrite(t *testing.T) {
	runFenceTest(t, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		released, committed := make(chan struct{}), make(chan router.Timestamp, 1)
		defer close(released)
		cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply applyFunc) (router.Timestamp, *meta.Error) {
			timestamp, err := apply()
			if string(write.Value) == delayedValue {
				committed <- timestamp
				<-released
			}
			return timestamp, err
		})
		expiration := putDelayedValue(newCanceledContext(t), t, db, router.WriteOptions{})
		timestamp := putKey(t, db, "a", "next")
		expectEqual(t, "the next write commits between the canceled one and its expiration", <-committed < timestamp && timestamp < expiration, true)
	})
}

func TestRefusedRevocationKeepsItsFence(t *testing.T) {
	runFenceTest(t, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		released := make(chan struct{})
		defer close(released)
		cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply applyFunc) (router.Timestamp, *meta.Error) {
			if write.IsDelete {
				return 0, meta.NewError(meta.CodeOverloaded, "the revocation is not admitted")
			}
			if string(write.Value) == delayedValue {
				<-released
			}
			return apply()
		})
		expiration := putDelayedValue(newCanceledContext(t), t, db, router.WriteOptions{})
		expectEqual(t, "the next write commits above the expiration", putKey(t, db, "a", "next") > expiration, true)
	})
}

// A revocation would record a refusal under the RequestID, and so fail the repeat of another caller of the gateway.
func TestKnownIssueCanceledWriteBlocksItsKey(t *testing.T) {
	runFenceTest(t, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		defer delayWrites(cluster)()
		putDelayedValue(newCanceledContext(t), t, db, router.WriteOptions{RequestID: "1"})
		var violation error
		if _, err := db.Put(router.WithTimeout(t.Context(), time.Second), []byte("a"), nil, router.WriteOptions{}); err != nil {
			expectError(t, err, router.ErrUnavailable)
			violation = fmt.Errorf("the next put has failed, although its range is available: %w", err)
		}
		testkit.RequireKnownIssue(t, violation)
	})
}

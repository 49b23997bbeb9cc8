package router_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const delayedValue = "delayed"

// delayWrites delays each write of delayedValue on its way to the leaseholder, until release is called.
func delayWrites(cluster *fakecluster.Cluster) (release func()) {
	released := make(chan struct{})
	cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply applyFunc) (router.Timestamp, *meta.Error) {
		if string(write.Value) == delayedValue {
			<-released
		}
		return apply()
	})
	return func() {
		close(released)
		time.Sleep(time.Millisecond)
	}
}

// putDelayedValue returns the expiration of a put of the key "a" whose outcome must be unknown.
func putDelayedValue(ctx context.Context, t *testing.T, db *router.Client, options router.WriteOptions) router.Timestamp {
	t.Helper()
	_, err := db.Put(ctx, []byte("a"), []byte(delayedValue), options)
	requestErr, _ := errors.AsType[*router.Error](err)
	if !errors.Is(err, router.ErrOutcomeUnknown) || requestErr.Timestamp == 0 {
		t.Fatalf("got %v, expected outcome_unknown with an expiration", err)
	}
	return requestErr.Timestamp
}

// newCanceledContext returns a context with a timeout of 3 s that is canceled after 50 ms.
func newCanceledContext(t *testing.T) context.Context {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	time.AfterFunc(50*time.Millisecond, cancel)
	return ctx
}

func runFenceTest(t *testing.T, test clientTest) {
	t.Helper()
	runWithBothConnectors(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
		t.Helper()
		db := connect()
		putKey(t, db, "connect", "")
		test(t, cluster, db)
	})
}

// The leaseholder's time lags, so it would accept the first write after its timeout. The longer pause lets a sweep run.
func TestTimedOutWriteDoesNotOverwriteTheNextOneAtALaggingLeaseholder(t *testing.T) {
	for _, pause := range []time.Duration{0, 2 * time.Second} {
		runFenceTest(t, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
			release := delayWrites(cluster)
			putDelayedValue(router.WithTimeout(t.Context(), 30*time.Millisecond), t, db, router.WriteOptions{})
			time.Sleep(pause)
			cluster.GetNode(1).SetClockOffset(-pause - 100*time.Millisecond)
			putKey(t, db, "a", "next")
			release()
			expectEqual(t, "value", string(getKey(t, db, "a", strong).Value), "next")
		})
	}
}

func TestCanceledWriteFencesOnlyItsKey(t *testing.T) {
	runFenceTest(t, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		release := delayWrites(cluster)
		expiration := putDelayedValue(newCanceledContext(t), t, db, router.WriteOptions{SkipRequestID: true})
		expectEqual(t, "another key commits below the expiration", putKey(t, db, "b", "1") < expiration, true)
		_, err := db.Put(router.WithTimeout(t.Context(), time.Second), []byte("a"), nil, router.WriteOptions{})
		expectEqual(t, "a write that ends before the expiration is unavailable", errors.Is(err, router.ErrUnavailable), true)
		expectEqual(t, "the key commits above the expiration", putKey(t, db, "a", "next") > expiration, true)
		release()
		expectEqual(t, "value", string(getKey(t, db, "a", strong).Value), "next")
	})
}

func TestReplyToACanceledWriteEndsItsFence(t *testing.T) {
	runFenceTest(t, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		time.AfterFunc(80*time.Millisecond, delayWrites(cluster))
		expiration := putDelayedValue(newCanceledContext(t), t, db, router.WriteOptions{SkipRequestID: true})
		expectEqual(t, "the key commits below the expiration", putKey(t, db, "a", "next") < expiration, true)
		expectEqual(t, "value", string(getKey(t, db, "a", strong).Value), "next")
	})
}

func TestRepeatWithTheSameRequestIDPassesItsFence(t *testing.T) {
	runFenceTest(t, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		defer delayWrites(cluster)()
		options := router.WriteOptions{RequestID: "1"}
		expiration := putDelayedValue(newCanceledContext(t), t, db, options)
		timestamp, err := db.Put(t.Context(), []byte("a"), nil, options)
		testkit.RequireNoError(t, err)
		expectEqual(t, "the repeat commits below the expiration", timestamp < expiration, true)
		expectEqual(t, "the next write commits below the expiration", putKey(t, db, "a", "next") < expiration, true)
	})
}

// The Python and Node.js clients cancel a write like this.
func TestRefusedRepeatEndsItsFence(t *testing.T) {
	runFenceTest(t, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		release := delayWrites(cluster)
		expiration := putDelayedValue(newCanceledContext(t), t, db, router.WriteOptions{RequestID: "1"})
		_, err := db.Delete(t.Context(), []byte("a"), router.WriteOptions{RequestID: "1", MaxTimestamp: 1})
		expectError(t, err, router.ErrTimestampRefused)
		expectEqual(t, "the next write commits below the expiration", putKey(t, db, "a", "next") < expiration, true)
		release()
		expectEqual(t, "value", string(getKey(t, db, "a", strong).Value), "next")
	})
}

func TestExpirationFencesAWriteThroughAnotherGateway(t *testing.T) {
	runFenceTest(t, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		release, other := delayWrites(cluster), cluster.GetNode(2).GetGateway()
		expiration := putDelayedValue(newCanceledContext(t), t, db, router.WriteOptions{})
		_, err := other.Put(t.Context(), []byte("a"), []byte("next"), router.WriteOptions{MinTimestamp: expiration})
		testkit.RequireNoError(t, err)
		expectEqual(t, "the write has waited for min_timestamp", other.ReadClock() >= expiration, true)
		release()
		expectEqual(t, "value", string(getKey(t, db, "a", strong).Value), "next")
	})
}

package router_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// These tests have the rules for abandoned writes. Those that need a real store are in package server.

// writeKinds each write the key "a". Increments are missing because the fake store has none.
var writeKinds = map[string]func(context.Context, *router.Client) error{
	"put": func(ctx context.Context, db *router.Client) error {
		_, err := db.Put(ctx, []byte("a"), nil, router.WriteOptions{})
		return err
	},
	"delete": func(ctx context.Context, db *router.Client) error {
		_, err := db.Delete(ctx, []byte("a"), router.WriteOptions{RequestID: "1"})
		return err
	},
	"batch": func(ctx context.Context, db *router.Client) error {
		results, err := db.WriteBatch(ctx, []router.Write{{Key: []byte("a")}, {Key: []byte("z")}})
		if err != nil {
			return err
		}
		return results[0].Err
	},
	"commit in one range": func(ctx context.Context, db *router.Client) error {
		_, err := db.Commit(ctx, router.CommitRequest{Writes: []router.CommitWrite{{Key: []byte("a")}, {Key: []byte("b")}}})
		return err
	},
	"commit across ranges": func(ctx context.Context, db *router.Client) error {
		_, err := db.Commit(ctx, router.CommitRequest{Writes: []router.CommitWrite{{Key: []byte("a")}, {Key: []byte("z")}}})
		return err
	},
	"delete range": func(ctx context.Context, db *router.Client) error {
		_, err := db.DeleteRange(ctx, router.DeleteRangeRequest{Prefix: []byte("a")})
		return err
	},
}

// interceptAttempts makes the leaseholders fail each write and step for which intercept returns an error.
// canCommit is false for the steps that only resolve an attempt, and for revocations.
func (c *commitTest) interceptAttempts(intercept func(canCommit bool) *meta.Error) {
	for nodeID := range router.NodeID(3) {
		node := c.cluster.GetNode(nodeID + 1)
		node.InterceptWrites(func(write *meta.Write, apply applyFunc) (router.Timestamp, *meta.Error) {
			if err := intercept(write.MaxTimestamp != 1); err != nil {
				return 0, err
			}
			return apply()
		})
		node.HandleSteps(func(request *meta.StepRequest) (meta.Vote, *meta.Error) {
			if err := intercept(request.HasPart()); err != nil {
				return meta.Vote{}, err
			}
			return c.handleStep(request)
		})
	}
}

func TestNoWriteStartsAfterItsCallHasEnded(t *testing.T) {
	for endingName, newEndingContext := range map[string]func(*testing.T) context.Context{
		"canceled during retries": newCanceledContext,
		"canceled before the call": func(t *testing.T) context.Context {
			t.Helper()
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			return ctx
		},
		"timed out": func(t *testing.T) context.Context {
			t.Helper()
			return router.WithTimeout(t.Context(), 50*time.Millisecond)
		},
	} {
		for kindName, write := range writeKinds {
			t.Run(endingName+"/"+kindName, func(t *testing.T) {
				runCommitTest(t, func(t *testing.T, test *commitTest) {
					var hasEnded atomic.Bool
					var lateCount atomic.Int64
					ctx := newEndingContext(t)
					hasEnded.Store(ctx.Err() != nil)
					test.interceptAttempts(func(canCommit bool) *meta.Error {
						if canCommit && hasEnded.Load() {
							lateCount.Add(1)
						}
						return meta.NewError(meta.CodeUnavailable, "the range has no leader")
					})
					expectEqual(t, "the call fails", write(ctx, test.db) != nil, true)
					time.Sleep(time.Microsecond) // The attempts that have been sent arrive.
					hasEnded.Store(true)
					time.Sleep(2 * router.DefaultTimeout)
					expectEqual(t, "lateCount", lateCount.Load(), 0)
				})
			})
		}
	}
}

func TestNextWriteCommitsAboveTheExpirationOfAnUnknownOutcome(t *testing.T) {
	for kindName, write := range writeKinds {
		t.Run(kindName, func(t *testing.T) {
			runCommitTest(t, func(t *testing.T, test *commitTest) {
				endDelay := test.delayAttempts(t)
				expiration := getErrorTimestamp(t, write(newCanceledContext(t), test.db), router.ErrOutcomeUnknown)
				endDelay()
				expectEqual(t, "the next write commits above a nonzero expiration", 0 < expiration && expiration < putKey(t, test.db, "a", "next"), true)
			})
		})
	}
}

func TestInterruptedDeletionIsRevoked(t *testing.T) {
	for name, hasCommitted := range map[string]bool{"delayed": false, "committed": true} {
		t.Run(name, func(t *testing.T) {
			runFenceTest(t, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
				attempts := make(chan meta.Write, 10)
				cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply applyFunc) (router.Timestamp, *meta.Error) {
					attempts <- *write
					switch {
					case len(attempts) == 2:
						return 0, meta.NewError(meta.CodePermissionDenied, "the first revocation fails")
					case !write.IsRangeDelete:
						return apply()
					case hasCommitted:
						_, _ = apply()
					}
					time.Sleep(lateReplyDelay)
					return 0, errLeaderChanged
				})
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				time.AfterFunc(lateReplyDelay/2, cancel)
				_, err := db.DeleteRange(ctx, router.DeleteRangeRequest{Prefix: []byte("a")})
				expiration := getErrorTimestamp(t, err, router.ErrOutcomeUnknown)
				timestamp, err := db.Put(t.Context(), []byte("a"), []byte("next"), router.WriteOptions{})
				testkit.RequireNoError(t, err)
				expectEqual(t, "the next write commits below the expiration", timestamp < expiration, true)
				deletion := <-attempts
				for _, revocation := range []meta.Write{<-attempts, <-attempts} {
					isRetry := revocation.IsRetry && revocation.Nonce == deletion.Nonce && revocation.Expiration == deletion.Expiration
					expectEqual(t, "the revocation is a retry that cannot commit", isRetry && revocation.MaxTimestamp == 1, true)
				}
				expectEqual(t, "value", string(getKey(t, db, "a", strong).Value), "next")
			})
		})
	}
}

func TestFenceEndsAtTheMaxTimestamp(t *testing.T) {
	key := []byte("a")
	for kindName, write := range map[string]func(context.Context, *router.Client, router.Timestamp) (router.Timestamp, error){
		"put": func(ctx context.Context, db *router.Client, bound router.Timestamp) (router.Timestamp, error) {
			return db.Put(ctx, key, nil, router.WriteOptions{MaxTimestamp: bound})
		},
		"commit": func(ctx context.Context, db *router.Client, bound router.Timestamp) (router.Timestamp, error) {
			return db.Commit(ctx, router.CommitRequest{Writes: []router.CommitWrite{{Key: key}, {Key: []byte("z")}}, MaxTimestamp: bound})
		},
		"delete range": func(ctx context.Context, db *router.Client, bound router.Timestamp) (router.Timestamp, error) {
			return db.DeleteRange(ctx, router.DeleteRangeRequest{Prefix: key, MaxTimestamp: bound})
		},
	} {
		t.Run(kindName, func(t *testing.T) {
			runCommitTest(t, func(t *testing.T, test *commitTest) {
				bound, endDelay := hlc.FromTime(time.Now()).Add(time.Second), test.delayAttempts(t)
				_, err := write(newCanceledContext(t), test.db, bound)
				expiration := getErrorTimestamp(t, err, router.ErrOutcomeUnknown)
				endDelay()
				next := putKey(t, test.db, "a", "next")
				expectEqual(t, "the next write commits between MaxTimestamp and the expiration", bound < next && next < expiration, true)
			})
		})
	}
}

// delayAttempts delays the writes and steps that arrive before the call of endDelay, and all revocations, until the end of the test.
func (c *commitTest) delayAttempts(t *testing.T) (endDelay func()) {
	t.Helper()
	var hasEnded atomic.Bool
	c.interceptAttempts(func(bool) *meta.Error {
		if !hasEnded.Load() {
			<-t.Context().Done()
		}
		return nil
	})
	return func() {
		hasEnded.Store(true)
		c.cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply applyFunc) (router.Timestamp, *meta.Error) {
			if write.MaxTimestamp == 1 {
				<-t.Context().Done()
			}
			return apply()
		})
	}
}

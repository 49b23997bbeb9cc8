package router_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

func TestCancellationAbortsAScheduledAttempt(t *testing.T) {
	runCommitTest(t, func(t *testing.T, test *commitTest) {
		const uploadDuration = meta.RecoveryDelay + meta.MaxExtraRecoveryDelay + time.Second
		ctx, cancel := context.WithCancel(router.WithTimeout(t.Context(), time.Minute))
		defer cancel()
		// The part of "z" is late until the coordinator schedules an attempt, whose parts wait for its start as in the store.
		for nodeID := range router.NodeID(2) {
			test.cluster.GetNode(nodeID + 1).HandleSteps(func(request *meta.StepRequest) (meta.Vote, *meta.Error) {
				switch startDelay := request.GetStartDelay(hlc.FromTime(time.Now())); {
				case startDelay > time.Second:
					time.AfterFunc(time.Second, func() {
						test.takeSteps()
						cancel()
					})
					time.Sleep(startDelay)
				case request.Kind == meta.StepPrepare && string(request.Header.Key) == "z":
					time.Sleep(uploadDuration)
					return meta.Vote{Kind: meta.VoteAborted}, nil
				case request.Kind == meta.StepQuery && string(request.Header.Key) == "z":
					return meta.Vote{Kind: meta.VoteAborted}, nil
				case request.Kind == meta.StepQuery:
					time.Sleep(time.Second)
					return meta.Vote{Kind: meta.VoteAborted}, nil
				}
				return test.handleStep(request)
			})
		}
		_, err := test.commitKeys(ctx)
		expectError(t, err, context.Canceled)
		expectEqual(t, "steps after the cancellation", test.takeSteps(), "abort a")
		time.Sleep(meta.MaxStartDelay)
		expectEqual(t, "steps after the start", test.takeSteps(), "prepare a, prepare z")
	})
}

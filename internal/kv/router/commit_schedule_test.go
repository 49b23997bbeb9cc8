package router_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestKnownIssueCancellationDoesNotStopAScheduledAttempt(t *testing.T) {
	runCommitTest(t, func(t *testing.T, test *commitTest) {
		const uploadDuration = meta.RecoveryDelay + meta.MaxExtraRecoveryDelay + time.Second
		ctx, cancel := context.WithCancel(router.WithTimeout(t.Context(), time.Minute))
		defer cancel()
		// The part of "z" is late until the coordinator schedules an attempt, whose parts wait for its start as in the store.
		for nodeID := range router.NodeID(2) {
			test.cluster.GetNode(nodeID + 1).HandleSteps(func(request *meta.StepRequest) (meta.Vote, *meta.Error) {
				if startDelay := request.GetStartDelay(hlc.FromTime(time.Now())); startDelay > time.Second {
					time.AfterFunc(time.Second, cancel)
					time.Sleep(startDelay)
				} else if request.Kind == meta.StepPrepare && string(request.Header.Key) == "z" {
					time.Sleep(uploadDuration)
					return meta.Vote{Kind: meta.VoteAborted}, nil
				}
				return test.handleStep(request)
			})
		}
		_, err := test.commitKeys(ctx)
		if ctx.Err() == nil {
			t.Fatalf("Commit has returned %v, expected a scheduled attempt", err)
		}
		if steps := test.takeSteps(); strings.Contains(steps, "commit") {
			t.Fatalf("the steps before the cancellation are %q, expected no commit", steps)
		}
		time.Sleep(meta.MaxStartDelay)
		var violation error
		if steps := test.takeSteps(); steps == committedSteps {
			violation = fmt.Errorf("the steps after the cancellation are %q", steps)
		}
		testkit.RequireKnownIssue(t, violation)
	})
}

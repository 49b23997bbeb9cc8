package router_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

// lateReplyDelay exceeds the delay after which newCanceledContext cancels.
const lateReplyDelay = 100 * time.Millisecond

var errLeaderChanged = meta.NewError(meta.CodeOutcomeUnknown, "the leader has changed")

// cancelCommit returns the expiration of a commit of keys that is canceled during an attempt.
func (c *commitTest) cancelCommit(t *testing.T, keys ...string) router.Timestamp {
	t.Helper()
	var request router.CommitRequest
	for _, key := range keys {
		request.Writes = append(request.Writes, router.CommitWrite{Key: []byte(key)})
	}
	_, err := c.db.Commit(newCanceledContext(t), request)
	expiration := getErrorTimestamp(t, err, router.ErrOutcomeUnknown)
	expectEqual(t, "the error has an expiration", expiration != 0, true)
	return expiration
}

func TestCanceledCommitFencesItsKeysUntilItsOutcomeIsKnown(t *testing.T) {
	refusal := &meta.Error{Code: meta.CodeOverloaded, Message: "low disk", Timestamp: hlc.MaxTimestamp}
	for name, testCase := range map[string]struct {
		secondKey, delayedStep string
		reply                  *meta.Error
		isFenced               bool
	}{
		"one range commits":         {"b", "single a", nil, false},
		"one range refuses":         {"b", "single a", refusal, false},
		"one range has no result":   {"b", "single a", errLeaderChanged, true},
		"two ranges commit":         {"z", "prepare z", nil, false},
		"one of two ranges refuses": {"z", "prepare z", refusal, false},
	} {
		for _, key := range []string{"a", testCase.secondKey} {
			t.Run(name+"/"+key, func(t *testing.T) {
				runCommitTest(t, func(t *testing.T, test *commitTest) {
					test.delayStep(testCase.delayedStep, lateReplyDelay, testCase.reply)
					expiration := test.cancelCommit(t, "a", testCase.secondKey)
					expectEqual(t, "the next write commits above the expiration", putKey(t, test.db, key, "next") > expiration, testCase.isFenced)
				})
			})
		}
	}
}

func TestCanceledCommitIsDecidedBelowTheNextWrite(t *testing.T) {
	runCommitTest(t, func(t *testing.T, test *commitTest) {
		commitTimestamp := hlc.FromTime(time.Now()).Add(2 * lateReplyDelay)
		test.cluster.GetNode(2).HandleSteps(func(request *meta.StepRequest) (meta.Vote, *meta.Error) {
			vote, err := test.handleStep(request)
			vote.Timestamp = commitTimestamp
			return vote, err
		})
		test.delayStep("prepare z", lateReplyDelay, nil)
		test.cancelCommit(t, "a", "z")
		expectEqual(t, "the next write commits above commitTimestamp", putKey(t, test.db, "a", "next") > commitTimestamp, true)
		expectEqual(t, "steps", test.takeSteps(), committedSteps)
	})
}

func TestCanceledCommitWithoutAVoteFencesAllItsKeys(t *testing.T) {
	for _, key := range []string{"a", "z"} {
		runCommitTest(t, func(t *testing.T, test *commitTest) {
			test.cluster.GetNode(2).HandleSteps(func(*meta.StepRequest) (meta.Vote, *meta.Error) {
				time.Sleep(lateReplyDelay)
				return meta.Vote{}, errLeaderChanged
			})
			expiration := test.cancelCommit(t, "a", "z")
			expectEqual(t, "the next write commits above the expiration", putKey(t, test.db, key, "next") > expiration, true)
		})
	}
}

func TestRefusalOfACanceledCommitKeepsTheFenceOfAnEarlierAttempt(t *testing.T) {
	runCommitTest(t, func(t *testing.T, test *commitTest) {
		var attemptCount atomic.Int64
		test.interceptStep("single a", func() *meta.Error {
			if attemptCount.Add(1) == 1 {
				return errLeaderChanged
			}
			time.Sleep(lateReplyDelay)
			return &meta.Error{Code: meta.CodeOverloaded, Message: "low disk", Timestamp: hlc.MaxTimestamp}
		})
		expiration := test.cancelCommit(t, "a")
		expectEqual(t, "the next write commits above the expiration", putKey(t, test.db, "a", "next") > expiration, true)
		expectEqual(t, "attemptCount", attemptCount.Load(), 2)
	})
}

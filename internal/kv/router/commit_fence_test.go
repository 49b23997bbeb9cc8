package router_test

import (
	"fmt"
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

// revocationTest is a commitTest whose leaseholder of "a" admits or refuses all revocations.
type revocationTest struct {
	*commitTest
	isAdmitted bool
	// commitTimestamp is the result of an admitted revocation. If it is zero, the range records a refusal.
	commitTimestamp router.Timestamp
}

func runRevocationTest(t *testing.T, run func(t *testing.T, test *revocationTest)) {
	t.Helper()
	for _, isAdmitted := range []bool{false, true} {
		t.Run(fmt.Sprintf("isAdmitted=%t", isAdmitted), func(t *testing.T) {
			runCommitTest(t, func(t *testing.T, test *commitTest) {
				t.Helper()
				run(t, &revocationTest{commitTest: test, isAdmitted: isAdmitted})
			})
		})
	}
}

// cancelCommit returns the expiration of a commit of keys that is canceled during an attempt.
func (c *revocationTest) cancelCommit(t *testing.T, keys ...string) router.Timestamp {
	t.Helper()
	c.cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply applyFunc) (router.Timestamp, *meta.Error) {
		if !write.IsDelete {
			return apply()
		}
		if !c.isAdmitted {
			return 0, meta.NewError(meta.CodeOverloaded, "the revocation is not admitted")
		}
		time.Sleep(lateReplyDelay) // A real store waits for the attempt's lock.
		if c.commitTimestamp != 0 {
			return c.commitTimestamp, nil
		}
		return apply()
	})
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
	refusal := meta.NewOverloadedError(meta.ReasonDiskSpace, "low disk")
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
				runRevocationTest(t, func(t *testing.T, test *revocationTest) {
					test.delayStep(testCase.delayedStep, lateReplyDelay, testCase.reply)
					if testCase.reply == nil {
						test.commitTimestamp = hlc.FromTime(time.Now()).Add(lateReplyDelay)
					}
					expiration := test.cancelCommit(t, "a", testCase.secondKey)
					expectEqual(t, "the next write commits above the expiration", putKey(t, test.db, key, "next") > expiration, testCase.isFenced && !test.isAdmitted)
				})
			})
		}
	}
}

func TestCanceledCommitIsDecidedBelowTheNextWrite(t *testing.T) {
	runRevocationTest(t, func(t *testing.T, test *revocationTest) {
		commitTimestamp := hlc.FromTime(time.Now()).Add(2 * lateReplyDelay)
		test.commitTimestamp = commitTimestamp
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
		runRevocationTest(t, func(t *testing.T, test *revocationTest) {
			test.cluster.GetNode(2).HandleSteps(func(*meta.StepRequest) (meta.Vote, *meta.Error) {
				time.Sleep(lateReplyDelay)
				return meta.Vote{}, errLeaderChanged
			})
			expiration := test.cancelCommit(t, "a", "z")
			expectEqual(t, "the next write commits above the expiration", putKey(t, test.db, key, "next") > expiration, !test.isAdmitted)
		})
	}
}

func TestRefusalOfACanceledCommitKeepsTheFenceOfAnEarlierAttempt(t *testing.T) {
	runRevocationTest(t, func(t *testing.T, test *revocationTest) {
		var attemptCount atomic.Int64
		test.interceptStep("single a", func() *meta.Error {
			if attemptCount.Add(1) == 1 {
				return errLeaderChanged
			}
			time.Sleep(lateReplyDelay)
			return meta.NewOverloadedError(meta.ReasonDiskSpace, "low disk")
		})
		expiration := test.cancelCommit(t, "a")
		expectEqual(t, "the next write commits above the expiration", putKey(t, test.db, "a", "next") > expiration, !test.isAdmitted)
		expectEqual(t, "attemptCount", attemptCount.Load(), 2)
	})
}

func TestRevocationOfADecidedCommitOrdersTheNextWrite(t *testing.T) {
	for _, key := range []string{"a", "b"} {
		runCommitTest(t, func(t *testing.T, base *commitTest) {
			test := revocationTest{base, true, hlc.FromTime(time.Now()).Add(4 * lateReplyDelay)}
			test.delayStep("single a", lateReplyDelay, errLeaderChanged)
			expiration := test.cancelCommit(t, "a", "b")
			timestamp := putKey(t, test.db, key, "next")
			expectEqual(t, "the next write commits between commitTimestamp and the expiration", test.commitTimestamp < timestamp && timestamp < expiration, true)
		})
	}
}

// cancelUnansweredCommit returns the header of the home part of a commit of "z" and "a" whose outcome stays unknown.
func (c *commitTest) cancelUnansweredCommit(t *testing.T, requestID string) meta.Write {
	t.Helper()
	headers := make(chan meta.Write, 1)
	c.cluster.GetNode(1).HandleSteps(func(request *meta.StepRequest) (meta.Vote, *meta.Error) {
		if request.HasPart() {
			headers <- request.Header
		}
		time.Sleep(lateReplyDelay)
		return meta.Vote{}, errLeaderChanged
	})
	_, err := c.db.Commit(newCanceledContext(t), router.CommitRequest{RequestID: requestID, Writes: []router.CommitWrite{{Key: []byte("z")}, {Key: []byte("a")}}})
	expectError(t, err, router.ErrOutcomeUnknown)
	return <-headers
}

func TestNextWriteRevokesACanceledCommitAtItsLowestKey(t *testing.T) {
	for _, keys := range [][]string{{"a", "z"}, {"z", "a"}} {
		runCommitTest(t, func(t *testing.T, test *commitTest) {
			header := test.cancelUnansweredCommit(t, "")
			var revocationCount atomic.Int64
			test.cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply applyFunc) (router.Timestamp, *meta.Error) {
				if string(write.Key) == "a" && write.IsRetry && write.Nonce == header.Nonce && write.Expiration == header.Expiration {
					time.Sleep(lateReplyDelay)
					revocationCount.Add(1)
				}
				return apply()
			})
			for _, key := range keys {
				expectEqual(t, "the next write commits below the expiration", putKey(t, test.db, key, "next") < header.Expiration, true)
				expectEqual(t, "revocationCount", revocationCount.Load(), 1)
			}
		})
	}
}

// The delete is how the Python and Node.js clients cancel a request ID.
func TestResultOfARequestIDSettlesAllKeysOfItsCommit(t *testing.T) {
	runCommitTest(t, func(t *testing.T, test *commitTest) {
		header := test.cancelUnansweredCommit(t, "1")
		_, err := test.db.Put(router.WithTimeout(t.Context(), time.Second), []byte("z"), nil, router.WriteOptions{})
		expectError(t, err, router.ErrUnavailable)
		_, err = test.db.Delete(t.Context(), []byte("a"), router.WriteOptions{RequestID: "1", MaxTimestamp: 1})
		expectError(t, err, router.ErrTimestampRefused)
		expectEqual(t, "the next write commits below the expiration", putKey(t, test.db, "z", "next") < header.Expiration, true)
	})
}

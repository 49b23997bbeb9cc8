package router_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// commitTest has the key "a" on node 1 and the key "z" on node 2. Their leaseholders prepare every part that intercept passes.
type commitTest struct {
	cluster *fakecluster.Cluster
	db      *router.Client

	mutex     sync.Mutex
	intercept func(name string) *meta.Error
	steps     []string
}

func runCommitTest(t *testing.T, run func(t *testing.T, test *commitTest)) {
	t.Helper()
	runWithBothConnectors(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
		t.Helper()
		cluster.Split("m")
		cluster.MoveLease("a", 1)
		cluster.MoveLease("z", 2)
		test := &commitTest{cluster: cluster, db: connect(), intercept: func(string) *meta.Error { return nil }}
		for nodeID := range router.NodeID(3) {
			cluster.GetNode(nodeID + 1).HandleSteps(test.handleStep)
		}
		putKey(t, test.db, "a", "")
		putKey(t, test.db, "z", "")
		run(t, test)
	})
}

func (c *commitTest) handleStep(request *meta.StepRequest) (meta.Vote, *meta.Error) {
	kindName := [...]string{"single", "prepare", "query", "abort"}[request.Kind]
	if request.CommitTimestamp != 0 {
		kindName = "commit"
	}
	name := fmt.Sprintf("%s %s", kindName, request.Header.Key)
	c.mutex.Lock()
	intercept := c.intercept
	c.steps = append(c.steps, name)
	c.mutex.Unlock()
	if requestErr := intercept(name); requestErr != nil {
		return meta.Vote{}, requestErr
	}
	return meta.Vote{Kind: meta.VotePrepared, Timestamp: max(hlc.FromTime(time.Now()), request.Header.PreviousCommit+1), ValidUntil: hlc.MaxTimestamp}, nil
}

func (c *commitTest) interceptStep(selected string, intercept func() *meta.Error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.intercept = func(name string) *meta.Error {
		if name != selected {
			return nil
		}
		return intercept()
	}
}

func (c *commitTest) delayStep(name string, delay time.Duration, result *meta.Error) {
	c.interceptStep(name, func() *meta.Error {
		time.Sleep(delay)
		return result
	})
}

// takeSteps returns the sorted names of the steps since its last call.
func (c *commitTest) takeSteps() string {
	time.Sleep(10 * time.Millisecond)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	names := slices.Sorted(slices.Values(c.steps))
	c.steps = nil
	return strings.Join(names, ", ")
}

func (c *commitTest) commitKeys(ctx context.Context) (router.Timestamp, error) {
	return c.db.Commit(ctx, router.CommitRequest{Writes: []router.CommitWrite{{Key: []byte("a")}, {Key: []byte("z")}}})
}

const committedSteps = "commit a, commit z, prepare a, prepare z"

func TestCommitQueriesAPrepareWithoutAnswer(t *testing.T) {
	runCommitTest(t, func(t *testing.T, test *commitTest) {
		test.delayStep("prepare z", 0, meta.NewError(meta.CodeOutcomeUnknown, "the leader has changed"))
		_, err := test.commitKeys(t.Context())
		testkit.RequireNoError(t, err)
		expectEqual(t, "steps", test.takeSteps(), committedSteps+", query z")
	})
}

func TestCommitPreparesNothingWhileARangeIsUnavailable(t *testing.T) {
	runCommitTest(t, func(t *testing.T, test *commitTest) {
		test.cluster.GetNode(2).Kill()
		time.Sleep(10 * time.Millisecond)
		_, err := test.commitKeys(router.WithTimeout(t.Context(), time.Second))
		expectError(t, err, router.ErrUnavailable)
		expectEqual(t, "steps without a leaseholder", test.takeSteps(), "")

		time.AfterFunc(time.Second, func() { test.cluster.MoveLease("z", 3) })
		_, err = test.commitKeys(t.Context())
		testkit.RequireNoError(t, err)
		expectEqual(t, "steps after the failover", test.takeSteps(), committedSteps)
	})
}

func TestRefusedCommitAbortsItsOtherParts(t *testing.T) {
	runCommitTest(t, func(t *testing.T, test *commitTest) {
		test.delayStep("prepare z", time.Millisecond, meta.NewOverloadedError(meta.ReasonDiskSpace, "low disk"))
		_, err := test.commitKeys(t.Context())
		expectError(t, err, router.ErrOverloaded)
		expectEqual(t, "steps", test.takeSteps(), "abort a, prepare a, prepare z")
	})
}

func TestCommitWaitsForTheFenceOfAnyWrittenKey(t *testing.T) {
	runCommitTest(t, func(t *testing.T, test *commitTest) {
		defer delayWrites(test.cluster)()
		expiration := putDelayedValue(newCanceledContext(t), t, test.db, router.WriteOptions{SkipRequestID: true})
		writes := []router.CommitWrite{{Key: []byte("0")}, {Key: []byte("a")}, {Key: []byte("z")}}
		if timestamp, err := test.db.Commit(t.Context(), router.CommitRequest{Writes: writes}); timestamp <= expiration {
			t.Errorf("got timestamp %d and error %v, expected a commit above the put's expiration %d", timestamp, err, expiration)
		}
	})
}

func TestInvalidCommitSendsNothing(t *testing.T) {
	one := []router.CommitWrite{{Key: []byte("a")}}
	listWrites := func(count, valueBytes int) (writes []router.CommitWrite) {
		for i := range count {
			writes = append(writes, router.CommitWrite{Key: []byte(formatKey(i)), Value: make([]byte, valueBytes)})
		}
		return writes
	}
	requests := map[string]router.CommitRequest{
		"no write":          {Checks: []router.Check{{Key: []byte("a")}}},
		`key "a" twice`:     {Writes: slices.Repeat(one, 2)},
		"no read_timestamp": {Writes: one, ReadKeys: convertToBytes("b")},
		"prefix excludes":   {Writes: one, ReadTimestamp: 1, ReadIntervals: []router.Interval{{Prefix: []byte("a"), End: []byte("b")}}},
		"not be negative":   {Writes: one, Checks: []router.Check{{Key: []byte("a"), IfTimestamp: -1}}},
		"10001 writes":      {Writes: listWrites(meta.MaxRequestKeys+1, 0)},
		"bytes of keys":     {Writes: listWrites(meta.MaxTransactionBytes/meta.MaxValueBytes, meta.MaxValueBytes)},
	}
	runCommitTest(t, func(t *testing.T, test *commitTest) {
		for message, request := range requests {
			if _, err := test.db.Commit(t.Context(), request); !errors.Is(err, router.ErrInvalidArgument) || !strings.Contains(err.Error(), message) {
				t.Errorf("got %v, expected invalid_argument with %q", err, message)
			}
		}
		expectEqual(t, "steps", test.takeSteps(), "")
	})
}

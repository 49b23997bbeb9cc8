package flowcontrol

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const readDuration = 10 * time.Millisecond

// testNode has one worker, and runs in virtual time.
type testNode struct {
	*Scheduler
	now     hlc.Instant
	pending []*testCall
	lastID  meta.OperationID
}

type testCall struct {
	id                 meta.OperationID
	turns              []*Turn
	startedAt, endedAt hlc.Instant
	finishedCount      int
	refusal            *meta.Error
}

func newTestNode() *testNode {
	node := &testNode{now: 1}
	node.Scheduler = NewScheduler(func() hlc.Instant { return node.now }, func() int { return 1 })
	return node
}

func (n *testNode) startCall(caller string, readCount int, description meta.Operation) *testCall {
	n.lastID++
	call := &testCall{id: n.lastID, startedAt: n.now}
	description.ID = call.id
	for range readCount {
		turn, refusal := n.RequestTurn(TurnRequest{Caller: caller, Operation: &description, ReceivedAt: n.now})
		if call.refusal = refusal; refusal == nil {
			call.turns = append(call.turns, turn)
		}
	}
	n.pending = append(n.pending, call)
	return call
}

// runRead lets readDuration pass, finishes the running read, and returns the calls that have ended.
func (n *testNode) runRead() (ended []*testCall) {
	n.now = n.now.Add(readDuration)
	for _, call := range n.pending {
		if index := slices.IndexFunc(call.turns, func(turn *Turn) bool { return turn.isDecided && turn.refusal == nil }); index >= 0 {
			call.turns[index].ReleaseWorker()
			call.turns[index].ReleaseBuffer()
			call.turns, call.finishedCount = slices.Delete(call.turns, index, index+1), call.finishedCount+1
			break
		}
	}
	n.pending = slices.DeleteFunc(n.pending, func(call *testCall) bool {
		call.turns = slices.DeleteFunc(call.turns, func(turn *Turn) bool {
			if turn.refusal != nil {
				call.refusal = turn.refusal
			}
			return turn.refusal != nil
		})
		if len(call.turns) == 0 {
			call.endedAt, ended = n.now, append(ended, call)
		}
		return len(call.turns) == 0
	})
	return ended
}

func (n *testNode) runAll() {
	for len(n.pending) > 0 {
		n.runRead()
	}
}

func TestConcurrentCountsAreFinishedOrRefusedUnstarted(t *testing.T) {
	const callCount, readCount, stepCount = 24, 20, 4000
	description := meta.Operation{IsLong: true, Timeout: 8 * readCount * readDuration}
	for name, callerCount := range map[string]int{"one gateway": 1, "separate clients": callCount} {
		node, successCount := newTestNode(), 0
		startCall := func() { node.startCall(string(rune('a'+int(node.lastID)%callerCount)), readCount, description) }
		for range callCount {
			startCall()
		}
		for range stepCount {
			for _, call := range node.runRead() {
				if startCall(); call.refusal == nil {
					successCount++
				} else if call.refusal.Code != meta.CodeOverloaded || call.finishedCount > 0 {
					t.Fatalf("%s: a call ended with %v after %d reads, expected overloaded before the first", name, call.refusal, call.finishedCount)
				}
			}
		}
		if expected := stepCount / readCount * 95 / 100; successCount < expected {
			t.Errorf("%s: %d calls succeeded, expected at least %d", name, successCount, expected)
		}
	}
}

func TestShortCallsDoNotWaitForTheEndOfLongOnes(t *testing.T) {
	node := newTestNode()
	for range 10 {
		node.startCall("analyst", 100, meta.Operation{IsLong: true})
	}
	for range 200 {
		node.startCall("exporter", 1, meta.Operation{})
	}
	page, count := node.startCall("dashboard", 1, meta.Operation{}), node.startCall("dashboard", 3, meta.Operation{IsLong: true})
	node.runAll()
	if pageDelay, countDelay := page.endedAt.Sub(page.startedAt), count.endedAt.Sub(count.startedAt); pageDelay > 12*readDuration || countDelay > 50*readDuration {
		t.Errorf("the page took %v and the count %v, expected at most 12 and 50 times %v", pageDelay, countDelay, readDuration)
	}
}

func TestAbandonedReadsNeverStart(t *testing.T) {
	const readCount = 50
	for name, test := range map[string]struct {
		timeout time.Duration
		abandon func(*testNode, *testCall)
	}{
		"deadline":     {readDuration, func(*testNode, *testCall) {}},
		"cancellation": {0, func(node *testNode, call *testCall) { node.CancelOperation("a", call.id) }},
		"disconnect":   {0, func(node *testNode, _ *testCall) { node.CancelCaller("a") }},
	} {
		node := newTestNode()
		call, other := node.startCall("a", readCount, meta.Operation{Timeout: test.timeout}), node.startCall("b", readCount, meta.Operation{})
		test.abandon(node, call)
		if node.runAll(); call.finishedCount != 1 || call.refusal != errAbandoned || other.finishedCount != readCount {
			t.Errorf("%s: %d reads ran before %v, and %d of another caller; expected 1 and %d", name, call.finishedCount, call.refusal, other.finishedCount, readCount)
		}
	}
}

func TestCanceledCallerStopsWaiting(t *testing.T) {
	node, canceled := newTestNode(), make(chan struct{})
	node.startCall("a", 1, meta.Operation{})
	turn := node.startCall("b", 1, meta.Operation{Canceled: canceled}).turns[0]
	close(canceled)
	if refusal := turn.WaitForStart(); refusal != errAbandoned {
		t.Errorf("WaitForStart returned %v, expected %v", refusal, errAbandoned)
	}
}

func TestFloodOfPagesIsRefusedWithTheDrainTime(t *testing.T) {
	node := newTestNode()
	node.startCall("flood", 200, meta.Operation{})
	node.runAll()
	node.startCall("flood", MinCallerQueue+1, meta.Operation{})
	refusal := node.startCall("flood", 1, meta.Operation{}).refusal
	if expected := MinCallerQueue * readDuration; refusal == nil || (refusal.RetryAfter-expected).Abs() > expected/100 {
		t.Fatalf("the refusal is %+v, expected a RetryAfter of %v", refusal, expected)
	}
	if refusal := node.startCall("flood", 1, meta.Operation{HasResults: true}).refusal; refusal != nil {
		t.Errorf("an operation with results got %v", refusal)
	}
	if refusal := node.startCall("other", 1, meta.Operation{}).refusal; refusal != nil {
		t.Errorf("another caller got %v", refusal)
	}
}

func TestEveryTurnEndsAndLeavesNoState(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		node, drawCaller := newTestNode(), rapid.SampledFrom([]string{"a", "b", "c", "d", "e", "f"})
		r.Repeat(map[string]func(*rapid.T){
			"start": func(r *rapid.T) {
				node.startCall(drawCaller.Draw(r, "caller"), rapid.IntRange(1, 6).Draw(r, "readCount"), meta.Operation{
					IsLong: rapid.Bool().Draw(r, "isLong"), HasResults: rapid.Bool().Draw(r, "hasResults"),
					Timeout: time.Duration(rapid.IntRange(0, 100).Draw(r, "timeout")) * readDuration,
				})
			},
			"run": func(*rapid.T) { node.runRead() },
			"cancel": func(r *rapid.T) {
				node.CancelOperation(drawCaller.Draw(r, "caller"), meta.OperationID(rapid.IntRange(0, int(node.lastID)).Draw(r, "id")))
			},
			"disconnect": func(r *rapid.T) { node.CancelCaller(drawCaller.Draw(r, "caller")) },
		})
		for remainingCount := 6*len(node.pending) + 1; len(node.pending) > 0; remainingCount-- {
			if node.runRead(); remainingCount == 0 {
				r.Fatalf("%d calls wait while the worker is idle", len(node.pending))
			}
		}
		for _, queue := range []*operationQueue{&node.cached.pages, &node.cached.longReads} {
			if len(queue.callers)+len(queue.admitted)+queue.queuedCount+node.cached.busyCount != 0 {
				r.Fatalf("an idle queue is %+v", queue)
			}
		}
	})
}

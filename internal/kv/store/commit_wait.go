package store

import (
	"container/heap"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// A write is stamped ahead of the cluster time at the start of a lease, or after a timestamp from a node whose time is ahead.
// A read with a staleness would miss it for that much longer, so it is acknowledged only once the cluster time has reached it.

// minCommitWait keeps the thread from spinning while the cluster time stands still for a correction.
const minCommitWait = time.Millisecond

// waitingCommit is a committed write whose acknowledgement waits for the cluster time. It keeps its admission.
type waitingCommit struct {
	meta.WriteResult
	sizeBytes int64
}

// commitHeap implements heap.Interface, with the lowest timestamp first.
type commitHeap []waitingCommit

func (h *commitHeap) Len() int           { return len(*h) }
func (h *commitHeap) Less(i, j int) bool { return (*h)[i].Timestamp < (*h)[j].Timestamp }
func (h *commitHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *commitHeap) Push(commit any)    { *h = append(*h, commit.(waitingCommit)) }

func (h *commitHeap) Pop() any {
	lastIndex := len(*h) - 1
	(*h)[lastIndex] = waitingCommit{}
	*h = (*h)[:lastIndex]
	return nil // The caller has read the first element, which saves an allocation.
}

// acknowledgeWrite answers a write that has committed at timestamp.
func (wr *writeResults) acknowledgeWrite(w *pendingWrite, timestamp hlc.Timestamp) {
	if timestamp > wr.acknowledgementLimit {
		wr.acknowledgementLimit = hlc.GetAcknowledgementLimit(wr.deps.Time, wr.now)
	}
	if timestamp > wr.acknowledgementLimit {
		commit := waitingCommit{sizeBytes: w.sizeBytes}
		w.fillResult(&commit.WriteResult, timestamp)
		heap.Push(&wr.waitingCommits, commit)
	} else {
		wr.finishWrite(w, timestamp, nil)
	}
}

// finishCommitWaits answers the writes that the cluster time has reached, and returns when it reaches the next.
func (wr *writeResults) finishCommitWaits() hlc.Instant {
	for ; len(wr.waitingCommits) > 0; heap.Pop(&wr.waitingCommits) {
		first := wr.waitingCommits[0]
		if lead := first.Timestamp.Sub(hlc.GetAcknowledgementLimit(wr.deps.Time, wr.now)); lead > 0 {
			return wr.now.Add(max(lead, minCommitWait))
		}
		*wr.addResult(first.sizeBytes) = first.WriteResult
	}
	return hlc.Never
}

// waitsForClusterTime reports whether a request for timestamp must wait, and if so wakes r in time.
// Moving the hybrid clock there would make all writes of the node wait instead.
func (rq *requestQueue) waitsForClusterTime(r *localReplica, timestamp hlc.Timestamp) bool {
	if timestamp <= rq.clock.GetHighWater() || rq.clock.IsBeyondBound(timestamp) {
		return false
	}
	delay := timestamp.Sub(hlc.ReadTime(rq.deps.Time)) - rq.config.MaxRequestedLead
	if delay > 0 {
		rq.scheduler.wakeAfter(r, delay)
	}
	return delay > 0
}

// getRequestedLowerBound includes the previous commit, which a gateway that has just restarted puts in the future.
func (w *pendingWrite) getRequestedLowerBound() hlc.Timestamp {
	lowerBound := max(w.write.MinTimestamp, w.write.PreviousCommit)
	if w.step != nil {
		return max(lowerBound, w.step.Part.ReadTimestamp)
	}
	return lowerBound
}

// postponeWrite takes a write out of its range's queue until the cluster time is near its requested lower bound.
func (wt *writer) postponeWrite(r *localReplica, pending pendingWrite) {
	pending.retainWrite()
	wt.waiting.addOperation(r, func() bool {
		if wt.waiting.waitsForClusterTime(r, pending.getRequestedLowerBound()) {
			return false
		}
		pending.admittedAt = wt.now // The wait is no sign of an overload.
		r.waiting.writes = append(r.waiting.writes, pending)
		return true
	}, func(requestErr *meta.Error) { wt.results.finishWrite(&pending, 0, requestErr) })
}

package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// maxRoundDelay bounds the wait of a round, and the age of the sync that it waits for, so that a slow disk refuses writes as promptly as ever.
const maxRoundDelay = 20 * time.Millisecond

// minBusyWriteCount is the number of writes per closing interval from which their buffers can take megabytes.
const minBusyWriteCount = 1024

// writeRounds takes the inbox's writes to their ranges. A round sorts them by range, and then stamps and logs those of a range
// in one visit, straight from the inbox. Only a write that must wait is copied (journal/write-rounds.md).
type writeRounds struct {
	// dueAt is when the inbox's notification arrived, or zero if it needs no round.
	dueAt hlc.Instant
	// writeCount is the number of writes taken in this closing interval. wasBusy is true if it reached minBusyWriteCount in the previous one.
	writeCount int
	wasBusy    bool

	// order has the low half of each write's range ID above its index in the round.
	order, spareOrder []uint64
	runs              []writeRun
	// borrowed and pending are the memory of one run's writes during its visit.
	borrowed []meta.Write
	pending  []pendingWrite
}

// writeRun is the part of writeRounds.order that belongs to one range.
type writeRun struct {
	rangeID    meta.RangeID
	start, end int32
}

func (wt *writer) requestRound() { wt.rounds.dueAt = wt.now }

// getRoundDeadline returns when the next round starts, unless the log becomes ready sooner.
func (wt *writer) getRoundDeadline() hlc.Instant {
	if wt.rounds.dueAt == 0 {
		return hlc.Never
	}
	return min(wt.rounds.dueAt, wt.now.Add(-wt.log.GetSyncAge(wt.now))).Add(maxRoundDelay)
}

// isRoundDue is usually false until the log is ready. No entry could be synced sooner, so the writes collect into fewer entries.
// A backlog already fills its entries, and is proposed during the sync, for which the thread would otherwise wait.
func (wt *writer) isRoundDue() bool {
	switch {
	case wt.now >= wt.getRoundDeadline():
		return true
	case wt.rounds.dueAt == 0 || len(wt.log.Durable.Items) > 0:
		return false
	}
	return !wt.log.IsSyncing() || wt.inbox.countWrites() >= wt.config.MaxWritesPerPass
}

// canProposeDuringSync reports whether the waiting writes of r, whose Ready is in the pipeline, become an entry of its next Ready.
// That saves their copies. Behind a slow sync they wait instead, because only a write without a timestamp can still be refused.
func (wt *writer) canProposeDuringSync(r *localReplica) bool {
	return r.waiting.writes[0].isBorrowed && r.leader != nil && !r.hasLocks() && wt.log.GetSyncAge(wt.now) < maxRoundDelay
}

// runRound runs a round if one is due.
func (wt *writer) runRound(process func(*localReplica)) {
	if !wt.isRoundDue() {
		return
	}
	rounds := &wt.rounds
	writes, hasMore := wt.inbox.takeWrites()
	if rounds.dueAt = 0; hasMore {
		wt.postTask(wt.requestRound)
	}
	rounds.writeCount += len(writes)
	wt.sortByRange(writes)
	prefetchedCount := 0
	getReplica := func(run *writeRun) *localReplica { return wt.replicas.GetReplica(run.rangeID) }
	for run := range visitPrefetched(rounds.runs, partsForMessages, getReplica) {
		prefetchedCount = rounds.prefetchWrites(writes, prefetchedCount, int(run.end))
		count := int(run.end - run.start)
		rounds.borrowed, rounds.pending = slices.Grow(rounds.borrowed[:0], count)[:count], slices.Grow(rounds.pending[:0], count)[:count]
		for i, position := range rounds.order[run.start:run.end] {
			writes[uint32(position)].convertToPending(&rounds.pending[i], &rounds.borrowed[i])
		}
		wt.serveRun(run.rangeID, rounds.pending, process)
		clear(rounds.borrowed)
		clear(rounds.pending)
	}
	wt.inbox.releaseWrites()
}

// releaseIdleBuffers runs once per closing interval, and drops the buffers of a burst that has ended. No budget counts them,
// so at a small --memory they would prolong the shortage for which the server holds or refuses writes.
func (wt *writer) releaseIdleBuffers() {
	rounds := &wt.rounds
	isBusy := rounds.writeCount >= minBusyWriteCount
	if isBusy || !rounds.wasBusy {
		rounds.writeCount, rounds.wasBusy = 0, isBusy
		return
	}
	*rounds, wt.command = writeRounds{dueAt: rounds.dueAt}, replica.Command{}
	wt.inbox.shrinkBuffers()
	wt.results.pending = append([]meta.WriteResult(nil), wt.results.pending...)
	wt.proposer.freeWrites, wt.waiting.free = freeList[pendingWrite]{}, freeList[waitingRequests]{}
}

// prefetchWrites continues from position start of order until well after end, and returns where it has stopped.
func (wr *writeRounds) prefetchWrites(writes []inboxWrite, start, end int) int {
	const distance = prefetch.GroupSize / 2
	for ; start < min(end+distance, len(writes)); start++ {
		if start+distance < len(writes) {
			prefetch.LoadObject(&writes[uint32(wr.order[start+distance])])
		}
		prefetch.LoadSlice(writes[uint32(wr.order[start])].content)
	}
	return start
}

// sortByRange fills order and runs. The writes of a range keep their order.
func (wt *writer) sortByRange(writes []inboxWrite) {
	rounds := &wt.rounds
	rounds.order, rounds.runs = rounds.order[:0], rounds.runs[:0]
	var allIDs meta.RangeID
	for i := range writes {
		w := &writes[i]
		if w.rangeID == 0 {
			if r := wt.replicas.findReplica(0, w.getKey()); r != nil {
				w.rangeID = r.getRangeID()
			}
		}
		rounds.order, allIDs = append(rounds.order, uint64(w.rangeID)<<32|uint64(i)), allIDs|w.rangeID
	}
	rounds.sortOrder()
	for i, position := range rounds.order {
		rangeID := meta.RangeID(position >> 32)
		if allIDs>>32 != 0 {
			rangeID = writes[uint32(position)].rangeID
		}
		if i == 0 || rangeID != rounds.runs[len(rounds.runs)-1].rangeID {
			rounds.runs = append(rounds.runs, writeRun{rangeID: rangeID, start: int32(i)})
		}
		rounds.runs[len(rounds.runs)-1].end = int32(i + 1)
	}
}

// sortOrder sorts order, whose low halves already ascend. A radix sort takes a fifth of the time for a large round.
func (wr *writeRounds) sortOrder() {
	const digitBits, minRadixCount = 10, 128
	if len(wr.order) < minRadixCount {
		slices.Sort(wr.order)
		return
	}
	for shift, highest := 32, slices.Max(wr.order); highest>>shift != 0; shift += digitBits {
		var starts [1<<digitBits + 1]int32
		for _, position := range wr.order {
			starts[position>>shift%(1<<digitBits)+1]++
		}
		for digit := range 1 << digitBits {
			starts[digit+1] += starts[digit]
		}
		sorted := slices.Grow(wr.spareOrder[:0], len(wr.order))[:len(wr.order)]
		for _, position := range wr.order {
			start := &starts[position>>shift%(1<<digitBits)]
			sorted[*start] = position
			*start++
		}
		wr.order, wr.spareOrder = sorted, wr.order
	}
}

// serveRun queues writes at their replica, and processes it. It retains neither the slice nor what the writes borrow.
func (wt *writer) serveRun(rangeID meta.RangeID, writes []pendingWrite, process func(*localReplica)) {
	r := wt.replicas.GetReplica(rangeID)
	if r == nil || !r.isInstalled() {
		requestErr := wt.replicas.newNoReplicaError(rangeID)
		for i := range writes {
			wt.results.finishWrite(&writes[i], 0, requestErr)
		}
		return
	}
	canBorrow := r.waiting == nil
	for i := range writes {
		canBorrow = canBorrow && writes[i].step == nil
	}
	waiting := wt.waiting.openWaiting(r)
	if !canBorrow {
		waiting.addWrites(writes)
		wt.scheduler.enqueueReplica(r)
		return
	}
	waiting.writes = writes
	if process(r); r.waiting != nil {
		remaining := r.waiting.writes
		r.waiting.writes = r.waiting.firstWrites[:0]
		r.waiting.addWrites(remaining)
	}
}

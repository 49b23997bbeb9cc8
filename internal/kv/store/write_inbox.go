package store

import (
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// maxWritesPerTask bounds one call of distributeWrites, so that other tasks run in between.
const maxWritesPerTask = 1024

// maxIdleInboxLength bounds the buffers that a writeInbox keeps after a burst.
const maxIdleInboxLength = 32 * maxWritesPerTask

// writeInbox carries admitted writes to the store's thread, which takes them in groups. Admission bounds it.
type writeInbox struct {
	mutex  sync.Mutex
	writes []addressedWrite
	// isPosted means that a call of distributeWrites will follow.
	isPosted bool
	// taken is the other buffer, which only the store's thread uses. Its first takenCount writes have been distributed.
	taken      []addressedWrite
	takenCount int
}

type addressedWrite struct {
	pendingWrite
	// rangeID is zero if the range is that of the key.
	rangeID meta.RangeID
}

// addWrite reports whether the caller must post distributeWrites. It is safe for concurrent use.
func (b *writeInbox) addWrite(write addressedWrite) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.writes = append(b.writes, write)
	wasPosted := b.isPosted
	b.isPosted = true
	return !wasPosted
}

// takeWrites returns the oldest writes, which are valid until the next call, and whether more remain.
func (b *writeInbox) takeWrites() (writes []addressedWrite, hasMore bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.takenCount == len(b.taken) {
		if cap(b.taken) > maxIdleInboxLength && len(b.writes) < maxWritesPerTask {
			b.taken = nil // A burst has ended.
		}
		b.taken, b.writes, b.takenCount = b.writes, b.taken[:0], 0
	}
	writes = b.taken[b.takenCount:min(b.takenCount+maxWritesPerTask, len(b.taken))]
	b.takenCount += len(writes)
	b.isPosted = b.takenCount < len(b.taken) || len(b.writes) > 0
	return writes, b.isPosted
}

// distributeWrites queues the inbox's writes at their replicas.
func (wt *writer) distributeWrites() {
	writes, hasMore := wt.inbox.takeWrites()
	if hasMore {
		wt.postTask(wt.distributeWrites)
	}
	getReplica := func(w *addressedWrite) *localReplica { return wt.replicas.GetReplica(w.rangeID) }
	for w := range visitPrefetched(writes, partLeadership, getReplica) {
		var key []byte // Reading it is a cache miss.
		if w.rangeID == 0 {
			key = w.write.Key
		}
		if r := wt.replicas.findReplica(w.rangeID, key); r != nil {
			waiting := wt.waiting.getWaiting(r)
			if w.isResolution() {
				waiting.resolutions = append(waiting.resolutions, w.pendingWrite)
			} else {
				waiting.writes = append(waiting.writes, w.pendingWrite)
			}
		} else {
			wt.results.finishWrite(&w.pendingWrite, 0, wt.replicas.newNoReplicaError(w.rangeID))
		}
	}
	clear(writes)
}

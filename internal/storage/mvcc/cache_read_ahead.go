package mvcc

import (
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// maxReadAheadCount bounds the queued requests, and the work of one background task.
	maxReadAheadCount = 32
	// scanReadAheadRunCount runs follow a scan's miss. With one, scans leave many short runs, and gaps that each cost a miss.
	scanReadAheadRunCount = 8
)

// StartTaskFunc arranges for task to run once, usually on another thread. It is called concurrently and must not block.
type StartTaskFunc func(task func())

// readAheadQueue warms an empty cache with the keys that follow each miss. That takes thirty times as long as
// the miss, so one background task does it, and requests beyond its pace are dropped.
type readAheadQueue struct {
	requests  chan readAheadRequest
	isRunning atomic.Bool
}

type readAheadRequest struct {
	key []byte
	at  hlc.Timestamp
	// isForScan asks for the list of keys even if their rows are cached.
	isForScan bool
}

func (s *Store) requestReadAhead(key []byte, at hlc.Timestamp, isForScan bool) {
	queue := &s.readAhead
	select {
	case queue.requests <- readAheadRequest{cloneKey(key), at, isForScan}:
	default:
	}
	if queue.isRunning.CompareAndSwap(false, true) {
		s.cache.startTask(s.runReadAhead)
	}
}

// runReadAhead may leave requests in the queue, for the task that the next miss starts.
func (s *Store) runReadAhead() {
	queue := &s.readAhead
	defer queue.isRunning.Store(false)
	for count := 0; count < maxReadAheadCount && len(queue.requests) > 0; count++ {
		s.loadRuns(<-queue.requests)
	}
}

// loadRuns loads adjacent runs from the request's key on, and stops at one that is cached.
func (s *Store) loadRuns(request readAheadRequest) {
	limits, runCount := runLimits{keyCount: maxRunKeyCount, deletedCount: maxRunDeletedCount}, scanReadAheadRunCount
	if !request.isForScan {
		limits.stopsAtCachedRows, runCount = s.cache, 1
	}
	for key, hasMore := request.key, true; hasMore; runCount-- {
		read := s.startCachedRead(request.at, 1)
		if hasMore = read.fillRun(meta.Span{Start: key}, limits) && runCount > 1 && s.cache.isWarming.Load(); hasMore {
			var loaded run
			if loaded, hasMore = s.cache.runs.findRun(s.cache.runs.published.Load(), key); hasMore {
				key = cloneKey(loaded.getSpan().End)
				hasMore = len(key) > 0
			}
		}
		_ = read.finishRead() // a failed fill caches nothing, so a read that needs the data meets the error itself
	}
}

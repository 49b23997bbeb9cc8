package mvcc

import (
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// maxReadAheadCount bounds the queued requests, and the work of one background task.
	maxReadAheadCount = 32
	// scanReadAheadRunCount runs follow a scan's miss. With few, scans leave many short runs, and gaps that each cost a miss.
	scanReadAheadRunCount = 32
	// maxReadAheadBackoff bounds the misses of point reads that are ignored after a read-ahead that found its rows cached.
	maxReadAheadBackoff = 1024
)

// readAheadQueue warms an empty cache with the keys that follow each miss. That takes thirty times as long as
// the miss, so one background task does it, and requests beyond its pace are dropped.
type readAheadQueue struct {
	requests  chan readAheadRequest
	isRunning atomic.Bool
	// A read-ahead makes the write buffer sort its keys, so the rare misses of a warm cache should not start one each.
	// remainingSkips counts down from backoff, which belongs to the task.
	remainingSkips atomic.Int64
	backoff        int64
}

type readAheadRequest struct {
	key []byte
	at  hlc.Timestamp
	// isForScan asks for the list of keys even if their rows are cached.
	isForScan bool
}

func (s *Store) requestReadAhead(key []byte, at hlc.Timestamp, isForScan bool) {
	queue := &s.readAhead
	if !isForScan && queue.remainingSkips.Add(-1) >= 0 {
		return
	}
	select {
	case queue.requests <- readAheadRequest{cloneKey(key), at, isForScan}:
	default:
	}
	if queue.isRunning.CompareAndSwap(false, true) {
		s.startTask(s.runReadAhead)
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

// loadRuns loads the run at the request's key, and for a scan also those of the next gaps.
// A failed fill caches nothing, so a read that needs the data meets the error itself.
func (s *Store) loadRuns(request readAheadRequest) {
	limits := runLimits{keyCount: maxRunKeyCount, stopsAtCachedRows: !request.isForScan}
	if !request.isForScan {
		if loaded, _ := s.fillRun(meta.Span{Start: request.key}, request.at, limits); loaded.isStarted {
			s.readAhead.adjustBackoff(loaded.isUseless)
		}
		return
	}
	for key, count := request.key, 0; count < scanReadAheadRunCount && s.cache.HasCapacity(); count++ {
		if key = s.cache.FindGap(key, request.at, scanReadAheadRunCount); key == nil {
			return
		}
		if loaded, err := s.fillRun(meta.Span{Start: key}, request.at, limits); err != nil || !loaded.isStarted {
			return
		}
	}
}

func (q *readAheadQueue) adjustBackoff(isUseless bool) {
	if isUseless {
		q.backoff = min(2*q.backoff+1, maxReadAheadBackoff)
	} else {
		q.backoff = 0
	}
	q.remainingSkips.Store(q.backoff)
}

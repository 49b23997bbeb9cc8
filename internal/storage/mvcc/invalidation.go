package mvcc

import (
	"cmp"
	"errors"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// maxInvalidationCount is the backlog from which snapshots wait, and the most that one task takes.
// The cursors of each span keep the write buffers of its time in memory.
const maxInvalidationCount = 32

// maxInvalidationTaskCount tasks read spans faster than snapshots arrive. One reads about 130 MB/s (journal/node-replacement.md).
const maxInvalidationTaskCount = 4

// replacedSpan is a span whose content a commit replaces.
type replacedSpan struct {
	span meta.Span
	// former and current, if not nil, read the span as it was before and right after the commit.
	// A later cursor would miss a key whose new tombstone has been collected since.
	former, current *history.Cursor
	// isVacant means that the cache has no row in span, as for the first snapshot of a range.
	isVacant bool
	// deletedAt is the timestamp of a range tombstone, or zero. Such a span has only the cursor deleted,
	// for the keys that existed just before: the tombstone changes no read of another key.
	deletedAt hlc.Timestamp
	deleted   *history.ScanCursor
	err       error
}

func (r replacedSpan) closeCursors() (err error) {
	if r.deleted != nil {
		err = errors.Join(err, r.deleted.Close())
	}
	for _, c := range []*history.Cursor{r.former, r.current} {
		if c != nil {
			err = errors.Join(err, c.Close())
		}
	}
	return err
}

// startedSpan is a replaced span that a task has taken. isFinished means that the cache has none of its rows.
type startedSpan struct {
	span                meta.Span
	isFinished, hasKeys bool
}

// invalidationQueue holds the spans that have a fence in the cache, oldest first. Background tasks read their keys,
// remove those rows and lift the fences in order, so that the writer reads nothing. The last task then loads their new rows.
type invalidationQueue struct {
	mutex sync.Mutex
	// started precedes spans. One that has failed stays in it, so no later fence is lifted.
	started []*startedSpan
	spans   []replacedSpan
	// coldSpans are the parts of former elements of spans that have not been loaded.
	coldSpans []meta.Span
	taskCount int
	err       error
}

func (s *Store) queueInvalidations(spans []replacedSpan) {
	for i := range spans {
		if replaced := &spans[i]; replaced.deletedAt != 0 {
			replaced.deleted, replaced.err = s.reader.OpenScanCursor(replaced.span, replaced.deletedAt-1)
		} else {
			replaced.current, replaced.err = s.reader.OpenStoredCursor(replaced.span)
		}
	}
	queue := &s.invalidations
	queue.mutex.Lock()
	queue.spans = append(queue.spans, spans...)
	addedCount := min(len(spans), maxInvalidationTaskCount-queue.taskCount)
	queue.taskCount += addedCount
	queue.mutex.Unlock()
	for range addedCount {
		s.startTask(s.runInvalidationStep)
	}
}

// runInvalidationStep invalidates the oldest spans or, if there is none, loads a part of a cold span.
func (s *Store) runInvalidationStep() {
	queue := &s.invalidations
	count := 0
	for count < maxInvalidationCount && s.invalidateOldestSpan() {
		count++
	}
	if count == 0 {
		if cold, isFound := popFirst(&queue.mutex, &queue.coldSpans); isFound {
			s.loadColdSpan(cold)
		}
	}

	queue.mutex.Lock()
	hasMore := queue.err == nil && (len(queue.spans) > 0 || len(queue.coldSpans) > 0 && queue.taskCount == 1)
	if !hasMore {
		queue.taskCount--
	}
	queue.mutex.Unlock()
	if hasMore {
		s.startTask(s.runInvalidationStep)
	}
}

// invalidateOldestSpan returns false if no span waits for a task.
func (s *Store) invalidateOldestSpan() bool {
	queue := &s.invalidations
	queue.mutex.Lock()
	if len(queue.spans) == 0 || queue.err != nil {
		queue.mutex.Unlock()
		return false
	}
	oldest, started := queue.spans[0], &startedSpan{span: queue.spans[0].span}
	queue.spans[0], queue.spans, queue.started = replacedSpan{}, queue.spans[1:], append(queue.started, started)
	queue.mutex.Unlock()
	hasKeys, err := s.invalidateSpan(oldest)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	started.isFinished, started.hasKeys, queue.err = err == nil, hasKeys, cmp.Or(queue.err, err)
	for ; len(queue.started) > 0 && queue.started[0].isFinished; queue.started = queue.started[1:] {
		if s.cache.LiftOldestFence(); queue.started[0].hasKeys {
			queue.coldSpans = append(queue.coldSpans, queue.started[0].span)
		}
	}
	return true
}

func (s *Store) countInvalidations() int {
	queue := &s.invalidations
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return len(queue.spans)
}

// HasInvalidationBacklog reports whether further replacements of spans should wait.
func (s *Store) HasInvalidationBacklog() bool { return s.countInvalidations() >= maxInvalidationCount }

func popFirst[T any](mutex *sync.Mutex, queue *[]T) (first T, isFound bool) {
	mutex.Lock()
	defer mutex.Unlock()
	if isFound = len(*queue) > 0; isFound {
		first, (*queue)[0], *queue = (*queue)[0], first, (*queue)[1:]
	}
	return first, isFound
}

func (s *Store) invalidateSpan(replaced replacedSpan) (hasKeys bool, _ error) {
	if replaced.isVacant {
		hasKeys = replaced.current != nil && replaced.current.SeekKey(nil)
		return hasKeys, cmp.Or(replaced.err, replaced.closeCursors())
	}
	_, formerErr := s.removeAllRows(replaced.former)
	hasKeys, currentErr := s.removeAllRows(replaced.current)
	if c := replaced.deleted; c != nil {
		hasKeys, currentErr = s.removeRows(c.Cursor, c.MoveToRow), c.Close()
	}
	return hasKeys, cmp.Or(replaced.err, formerErr, currentErr)
}

func (s *Store) addColdSpan(span meta.Span) {
	queue := &s.invalidations
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.coldSpans = append(queue.coldSpans, span)
}

// loadColdSpan loads one run, if that evicts nothing. After a failed load, a read that needs the data meets the error itself.
func (s *Store) loadColdSpan(span meta.Span) {
	if s.cache.HasCapacity() {
		if rest, hasRest, _ := s.LoadRun(span); hasRest {
			s.addColdSpan(rest)
		}
	}
}

// hasColdSpans reports whether reads of a replaced span would still miss the cache.
func (s *Store) hasColdSpans() bool {
	queue := &s.invalidations
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.taskCount > 0 || queue.err != nil
}

// removeAllRows removes the rows of the keys of c, which may be nil, and closes it.
func (s *Store) removeAllRows(c *history.Cursor) (hasKeys bool, err error) {
	if c == nil {
		return false, nil
	}
	return s.removeRows(c, func() bool { return c.IsValid }), c.Close()
}

// removeRows removes the rows of the keys at which selectKey stops. That may move c ahead, and returns c.IsValid.
func (s *Store) removeRows(c *history.Cursor, selectKey func() bool) (hasKeys bool) {
	var keys [prefetch.GroupSize][]byte
	for c.SeekKey(nil); c.IsValid; {
		count := 0
		for ; count < len(keys) && selectKey(); c.MoveToNextKey() {
			keys[count] = append(keys[count][:0], c.Key...)
			count, hasKeys = count+1, true
		}
		s.cache.RemoveRows(keys[:count])
	}
	return hasKeys
}

// Close releases the store's views of the engine, and returns the error of a background read. No task may run from then on.
func (s *Store) Close() error {
	err := s.invalidations.err
	for _, replaced := range s.invalidations.spans {
		err = errors.Join(err, replaced.closeCursors())
	}
	s.invalidations.spans = nil
	return err
}

package mvcc

import (
	"cmp"
	"errors"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// replacedSpan is a span whose content a commit replaces.
type replacedSpan struct {
	span meta.Span
	// former and current, if not nil, read the span as it was before and right after the commit.
	// A later cursor would miss a key whose new tombstone has been collected since.
	former, current *history.Cursor
	err             error
}

// invalidationQueue holds the spans that have a fence in the cache, oldest first. A background task reads their keys,
// removes those rows and lifts the fence, so that the writer reads nothing.
type invalidationQueue struct {
	mutex sync.Mutex
	spans []replacedSpan
	// hasTask stays true after an error, since the later fences can no longer be lifted.
	hasTask bool
	err     error
}

func (s *Store) queueInvalidations(spans []replacedSpan) {
	for i := range spans {
		spans[i].current, spans[i].err = s.versions.OpenCursor(spans[i].span)
	}
	queue := &s.invalidations
	queue.mutex.Lock()
	queue.spans = append(queue.spans, spans...)
	needsTask := !queue.hasTask
	queue.hasTask = true
	queue.mutex.Unlock()
	if needsTask {
		s.startTask(s.invalidateOldestSpan)
	}
}

func (s *Store) invalidateOldestSpan() {
	queue := &s.invalidations
	queue.mutex.Lock()
	oldest := queue.spans[0]
	queue.spans[0], queue.spans = replacedSpan{}, queue.spans[1:]
	queue.mutex.Unlock()

	err := cmp.Or(oldest.err, s.removeRows(oldest.former), s.removeRows(oldest.current))
	if err == nil {
		s.cache.LiftOldestFence()
	}

	queue.mutex.Lock()
	hasMore := err == nil && len(queue.spans) > 0
	queue.hasTask, queue.err = hasMore || err != nil, err
	queue.mutex.Unlock()
	if hasMore {
		s.startTask(s.invalidateOldestSpan)
	}
}

// removeRows removes the rows of the keys of c, which may be nil, and closes it.
func (s *Store) removeRows(c *history.Cursor) error {
	if c == nil {
		return nil
	}
	var keys [prefetch.GroupSize][]byte
	for c.SeekKey(nil); c.IsValid; {
		count := 0
		for ; count < len(keys) && c.IsValid; c.MoveToNextKey() {
			keys[count] = append(keys[count][:0], c.Key...)
			count++
		}
		s.cache.RemoveRows(keys[:count])
	}
	return c.Close()
}

// Close releases the store's views of the engine, and returns the error of a background read. No task may run from then on.
func (s *Store) Close() error {
	err := s.invalidations.err
	for _, replaced := range s.invalidations.spans {
		for _, c := range []*history.Cursor{replaced.former, replaced.current} {
			if c != nil {
				err = errors.Join(err, c.Close())
			}
		}
	}
	s.invalidations.spans = nil
	return err
}

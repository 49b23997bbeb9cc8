package history

import (
	"bytes"
	"sort"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

const (
	// maxChainLength is how many records of a hash bucket a lookup visits before it turns to the sorted runs.
	maxChainLength = 128
	// A run is requested from memory in groups of runPrefetchCount records, one group ahead. Most records have at most runPrefetchBytes.
	runPrefetchCount, runPrefetchBytes = 16, 320
)

// bufferLayer is a write buffer as of one commit.
type bufferLayer struct {
	*buffer
	cut *bufferCut
	// after makes openSource omit the runs that have no version above it. It is zero except in a cursor of changes.
	after hlc.Timestamp
}

func (l *bufferLayer) getFences() fenceSet { return l.cut.fences }

func (l *bufferLayer) getTombstones() *tombstoneTree { return l.cut.tombstones }

// getVisibleStart returns the position below which the buffer's own fences hide key.
func (l *bufferLayer) getVisibleStart(key []byte) position {
	if found, isFound := l.cut.fences.findFence(key); isFound {
		return found.position
	}
	return 0
}

// findVersion visits the whole bucket, because a snapshot adds a key's versions from the newest to the oldest.
func (l *bufferLayer) findVersion(v *view, key []byte, at hlc.Timestamp) (found Version) {
	if l.cut.end == 0 {
		return found
	}
	start, next := max(l.getVisibleStart(key), 1), position(l.getBucket(key).Load())
	for count := 0; next >= start; count++ {
		if count == maxChainLength {
			return findInSource(l.openSource(v, meta.Span{}), key, at)
		}
		r := l.getRecord(next)
		if timestamp := r.getTimestamp(); next < l.cut.end && timestamp <= at && timestamp > found.Timestamp && bytes.Equal(r.getKey(), key) {
			found = r.getVersion()
		}
		next = r.getPrevious()
	}
	return found
}

func (l *bufferLayer) openSource(v *view, span meta.Span) source {
	var sources []source
	if l.cut.end > 0 {
		for _, run := range l.getRuns(l.cut) {
			if run.newest > l.after {
				sources = append(sources, v.skipNewerBlocks(&runSource{layer: l, run: run.positions, span: span}, run.newest, run.getBlocks))
			}
		}
	}
	return mergeSources(sources)
}

// runSource reads one sorted run of a buffer.
type runSource struct {
	layer *bufferLayer
	run   []position
	span  meta.Span
	index int
	item
}

func (s *runSource) seek(key []byte, at hlc.Timestamp) *item {
	target := item{key: key, Version: Version{Timestamp: at}}
	return s.moveTo(sort.Search(len(s.run), func(index int) bool {
		r := s.layer.getRecord(s.run[index])
		return compareItems(&item{key: r.getKey(), Version: Version{Timestamp: r.getTimestamp()}}, &target) >= 0
	}))
}

func (s *runSource) next() *item { return s.moveTo(s.index + 1) }

func (s *runSource) skipTo(key []byte, at hlc.Timestamp) *item { return stepOrSeek(s, key, at) }

func (s *runSource) prefetchRecords(positions []position) {
	var batch prefetch.Batch
	for _, at := range positions {
		batch.AddBytes(unsafe.Pointer(&s.layer.getRecord(at)[0]), runPrefetchBytes)
	}
	batch.Load()
}

// moveTo moves to the first visible record from index on.
func (s *runSource) moveTo(index int) *item {
	for s.index = index; s.index < len(s.run); s.index++ {
		if s.index%runPrefetchCount == 0 {
			s.prefetchRecords(s.run[min(s.index+runPrefetchCount, len(s.run)):min(s.index+2*runPrefetchCount, len(s.run))])
		}
		at := s.run[s.index]
		r := s.layer.getRecord(at)
		if s.key = r.getKey(); !s.span.EndsAfter(s.key) {
			return nil
		}
		if at < s.layer.cut.end && at >= s.layer.getVisibleStart(s.key) {
			s.Version = r.getVersion()
			return &s.item
		}
	}
	return nil
}

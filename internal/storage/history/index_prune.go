package history

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// A cleared span of the base, a value without ExpiresAt and a discarded stage all leave orphans in the expiry index: entries
// without a version. Their sweep can be 100 years away, so a pass over the index removes them once they may be a large part of it.

const (
	// A pass starts once the orphans may be 1/orphanShareDivisor of the index. So it reads a bounded multiple of what has been changed.
	orphanShareDivisor = 8
	maxPruneStepBytes  = 8 << 20
	// A step looks up all its entries only if half of that share of orphanSampleCount of them are orphans.
	orphanSampleCount = 256
	// unknownOrphanBytes starts a pass whatever the size of the index.
	unknownOrphanBytes = math.MaxInt64 / 2
)

// indexPruner is the state of the passes. It is safe for concurrent use, except for nextEntry.
type indexPruner struct {
	// orphanBytes is an upper estimate of the orphans that have arisen since the last pass started.
	orphanBytes atomic.Int64
	// needsCheck is true if a pass may have become due.
	needsCheck atomic.Bool
	// nextEntry is the engine key at which the next step starts, or nil between passes. It belongs to the running step.
	nextEntry []byte

	// writerSpans maps each unfinished *Stage or *Flush that adds entries to a fenceSet with their keys.
	// Such an entry can precede its version, or equal an orphan.
	writerSpans sync.Map
	// mutex orders each addition to writerSpans before or after the commit of a step.
	mutex sync.Mutex
	// stepSpans has the spans of all writers since the running step started. It is nil between steps.
	stepSpans *fenceSet
}

func (p *indexPruner) addOrphanBytes(sizeBytes int64) {
	p.orphanBytes.Add(sizeBytes)
	p.needsCheck.Store(true)
}

// addWriter precedes writer's first commit of an entry. It blocks.
func (p *indexPruner) addWriter(writer any, spans fenceSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.writerSpans.Store(writer, spans); p.stepSpans != nil {
		*p.stepSpans = p.stepSpans.withFences(spans)
	}
}

// removeWriter follows the commit of writer's versions, or else takes the size of the entries that it has committed.
func (p *indexPruner) removeWriter(writer any, orphanBytes int64) {
	if _, isWriter := p.writerSpans.LoadAndDelete(writer); isWriter {
		p.addOrphanBytes(orphanBytes)
	}
}

// startStep precedes the step's view of the base. It returns the spans of the unfinished writers.
func (p *indexPruner) startStep() (spans fenceSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, added := range p.writerSpans.Range {
		spans = spans.withFences(added.(fenceSet))
	}
	p.stepSpans = new(spans)
	return spans
}

// estimateOrphanBytes precedes the ingestion that clears the base under fences. An entry is about as large as a row without a value.
func (s *Store) estimateOrphanBytes(fences fenceSet) (totalBytes int64, err error) {
	if s.getNextExpiry() == hlc.MaxTimestamp {
		return 0, nil
	}
	for f := range fences.listAll() {
		sizeBytes, err := s.storage.EstimateTableBytes(baseFormat{}.encodeSpan(f.Span))
		if err != nil {
			return 0, err
		}
		totalBytes += sizeBytes + 1
	}
	return totalBytes, nil
}

// IndexPrune is one step of a pass, and one atomic ingestion. It changes no version.
// It runs beside flushes and stages, and beside no merge, sweep or other step.
type IndexPrune struct {
	store   *Store
	orphans indexBatch
	// end is the next value of indexPruner.nextEntry.
	end []byte
}

// newIndexPrune returns the next step, or nil if no pass is in progress or can be due.
func (s *Store) newIndexPrune() *IndexPrune {
	p := &s.pruner
	if p.nextEntry == nil && (s.getNextExpiry() == hlc.MaxTimestamp || !p.needsCheck.Swap(false) || p.orphanBytes.Load() == 0) {
		return nil
	}
	return &IndexPrune{store: s}
}

// Write blocks, and may run on any goroutine. After engine.ErrNoSpace, the next step repeats this one.
func (w *IndexPrune) Write() error { return w.finishStep(w.findOrphans()) }

func (w *IndexPrune) findOrphans() (err error) {
	s, p := w.store, &w.store.pruner
	if p.nextEntry == nil {
		indexBytes, err := s.storage.EstimateTableBytes([]byte(indexPrefix), []byte{engine.PrefixSummary + 1})
		if err != nil || p.orphanBytes.Load() < indexBytes/orphanShareDivisor {
			return err
		}
		p.orphanBytes.Store(0)
		p.nextEntry = encodeIndexKey(0, nil)
	}
	entries, err := w.readEntries(p.startStep())
	if err != nil {
		return err
	}
	c, err := s.openBaseCursor()
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, c.Close()) }()
	stride, sampledOrphanCount := len(entries)/orphanSampleCount+1, 0
	for index := 0; index < len(entries); index += stride {
		if !c.seekIndexedVersion(entries[index]) {
			sampledOrphanCount++
		}
	}
	if stride > 1 && 2*orphanShareDivisor*sampledOrphanCount*stride < len(entries) {
		return c.err
	}
	sortByUserKey(entries)
	for _, entry := range entries {
		if !c.seekIndexedVersion(entry) {
			w.orphans.addChange(indexChange{engineKey: entry.engineKey, isRemoval: true})
		}
	}
	return c.err
}

// readEntries sets end. It leaves the entries in writerSpans to a later pass.
func (w *IndexPrune) readEntries(writerSpans fenceSet) ([]indexChange, error) {
	s := w.store
	var read indexBatch
	err := s.visitIndex(s.pruner.nextEntry, func(entry indexChange) bool {
		if read.isFull(&s.config) || read.sizeBytes > maxPruneStepBytes {
			w.end = bytes.Clone(entry.engineKey)
			return false
		}
		read.addChange(indexChange{engineKey: bytes.Clone(entry.engineKey)})
		return true
	})
	return slices.DeleteFunc(read.changes, func(entry indexChange) bool {
		_, hasWriter := writerSpans.findFence(entry.getKey())
		if hasWriter {
			s.pruner.orphanBytes.Add(int64(len(entry.engineKey)))
		}
		return hasWriter
	}), err
}

// finishStep takes the result of findOrphans. If a writer may have added one of the orphans since, the next step repeats this one.
func (w *IndexPrune) finishStep(err error) error {
	p := &w.store.pruner
	var ingestion engine.Ingestion
	if err == nil && len(w.orphans.changes) > 0 {
		ingestion = w.store.storage.NewOptionalIngestion()
		defer ingestion.Discard()
		ingestion.SetDeferrable(w.store.hasMergeBacklog)
		w.orphans.writeChanges(ingestion.NewTableWriter())
		err = ingestion.MakeRequired()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	writerSpans := p.stepSpans
	if p.stepSpans = nil; err != nil || slices.ContainsFunc(w.orphans.changes, func(entry indexChange) bool {
		_, hasWriter := writerSpans.findFence(entry.getKey())
		return hasWriter
	}) {
		return err
	}
	if ingestion != nil {
		err = ingestion.Commit()
	}
	if err == nil {
		p.nextEntry = w.end
	}
	return err
}

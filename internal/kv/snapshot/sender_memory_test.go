package snapshot

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// cloneCountingEngine counts the open clones of iterators. A cursor has one per layer, each with a block of a table in memory.
type cloneCountingEngine struct {
	engine.Engine
	openCount, peakCount int
}

type cloneCountingIterator struct {
	engine.Iterator
	engine  *cloneCountingEngine
	isClone bool
}

func (e *cloneCountingEngine) NewIterator(lower, upper []byte) (engine.Iterator, error) {
	iterator, err := e.Engine.NewIterator(lower, upper)
	return cloneCountingIterator{Iterator: iterator, engine: e}, err
}

func (i cloneCountingIterator) Clone(lower, upper []byte) (engine.Iterator, error) {
	i.engine.openCount++
	i.engine.peakCount = max(i.engine.peakCount, i.engine.openCount)
	clone, err := i.Iterator.Clone(lower, upper)
	return cloneCountingIterator{Iterator: clone, engine: i.engine, isClone: true}, err
}

func (i cloneCountingIterator) Close() error {
	if i.isClone {
		i.engine.openCount--
	}
	return i.Iterator.Close()
}

func TestTransfersKeepNoTableOpenBetweenReads(t *testing.T) {
	const rangeCount = 40
	p, storage := newPair(t, 16, 50<<20, 128<<20), &cloneCountingEngine{Engine: memengine.New()}
	var err error
	p.source, err = history.Open(storage, history.Config{BufferBytes: 1 << 20})
	testkit.RequireNoError(t, err)
	p.sender.MaxChunkBytes = 2 * valueBytes
	for rangeID := range meta.RangeID(rangeCount) {
		p.addRange(rangeID + 1)
	}
	testkit.RequireNoError(t, p.source.FlushNow())
	readCount, peakReadCount, runInBackground := 0, 0, p.sender.RunInBackground
	p.sender.RunInBackground = func(name string, work func() error, finish func()) {
		readCount++
		peakReadCount = max(peakReadCount, readCount)
		runInBackground(name, work, func() { readCount--; finish() })
	}
	p.runTransfers()
	// The test runs one read at a time, which has one clone for the versions and one for the request records.
	if len(p.received) != rangeCount || storage.peakCount > 2 || peakReadCount > 4 {
		t.Errorf("%d snapshots took up to %d open iterators and %d concurrent reads, expected %d, at most 2 and at most 4",
			len(p.received), storage.peakCount, peakReadCount, rangeCount)
	}
}

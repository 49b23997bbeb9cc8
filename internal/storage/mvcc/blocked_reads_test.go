package mvcc

import (
	"errors"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// blockingEngine ends one move of an attempt that may not wait with ErrWouldBlock, after remainingMoveCount others.
type blockingEngine struct {
	engine.Engine
	remainingMoveCount int
	// maxEstimatedCount makes the estimates too short, so that scans have several parts.
	maxEstimatedCount int
}

func (e *blockingEngine) NewIterator(lower, upper []byte) (engine.Iterator, error) {
	iterator, err := e.Engine.NewIterator(lower, upper)
	return &blockingIterator{Iterator: iterator, engine: e}, err
}

type blockingIterator struct {
	engine.Iterator
	engine *blockingEngine
	blocks *blockio.Set
	err    error
}

func (i *blockingIterator) tryMove() bool {
	if !i.blocks.MayWait() {
		if i.engine.remainingMoveCount--; i.engine.remainingMoveCount == -1 {
			i.err = blockio.ErrWouldBlock
		}
	}
	return i.err == nil
}

func (i *blockingIterator) SetBlocks(blocks *blockio.Set) { i.blocks = blocks }
func (i *blockingIterator) SeekGE(key []byte) bool        { return i.tryMove() && i.Iterator.SeekGE(key) }
func (i *blockingIterator) Next() bool                    { return i.tryMove() && i.Iterator.Next() }
func (i *blockingIterator) Err() error                    { return i.err }
func (i *blockingIterator) Close() error                  { return errors.Join(i.err, i.Iterator.Close()) }

func (i *blockingIterator) SeekLT(key []byte) bool { return i.tryMove() && i.Iterator.SeekLT(key) }

func (i *blockingIterator) EstimateKeyAt(key, limit []byte, entryOffset int) (estimate []byte, isKnown bool) {
	return i.Iterator.EstimateKeyAt(key, limit, max(-i.engine.maxEstimatedCount, min(entryOffset, i.engine.maxEstimatedCount)))
}

type blockingFileReader struct {
	engine.FileReader
	iterator *blockingIterator
}

func (i *blockingIterator) NewFileReader() engine.FileReader {
	return blockingFileReader{i.Iterator.NewFileReader(), &blockingIterator{engine: i.engine, blocks: i.blocks}}
}

func (r blockingFileReader) ReadBytes(extent engine.Extent, readAheadEnd uint64) ([]byte, error) {
	if !r.iterator.tryMove() {
		return nil, r.iterator.err
	}
	return r.FileReader.ReadBytes(extent, readAheadEnd)
}

func (i *blockingIterator) SeekPrefixGE(key []byte) bool {
	return i.tryMove() && i.Iterator.SeekPrefixGE(key)
}

func (i *blockingIterator) Clone(lower, upper []byte) (engine.Iterator, error) {
	clone, err := i.Iterator.Clone(lower, upper)
	return &blockingIterator{Iterator: clone, engine: i.engine, blocks: i.blocks}, err
}

// blockingMachine adds attempts that block anywhere. The other actions show whether one has left anything wrong in the cache.
type blockingMachine struct {
	*storeMachine
	engine *blockingEngine
	// blockedCount and answeredCount count the attempts that have reached the engine.
	// bookmarkCount counts those after which a get can skip a sorted run.
	blockedCount, answeredCount, bookmarkCount *int
}

func (m *blockingMachine) AttemptRead(t *rapid.T) {
	read, at := meta.Read{IsCacheOnly: true, Blocks: new(blockio.Set)}, m.drawReadTimestamp(t)
	moveCount := rapid.IntRange(0, 30).Draw(t, "moveCount")
	m.engine.remainingMoveCount = moveCount
	var actual, expected rowList
	var err error
	if rapid.Bool().Draw(t, "isScan") {
		read.Span, read.RowLimit = drawSpan(t), rapid.IntRange(1, 100).Draw(t, "rowLimit")
		read.IsReverse, m.engine.maxEstimatedCount = rapid.Bool().Draw(t, "isReverse"), rapid.IntRange(1, 20).Draw(t, "maxEstimatedCount")
		expected = arrangeRows(m.committed.readSpan(read.Span, at), &read)
		expected = expected[:min(len(expected), read.RowLimit)]
		_, _, err = m.store.ReadSpan(&read, at, &actual)
	} else {
		read.Keys = rapid.SliceOfN(keyGenerator, 1, 40).Draw(t, "keys")
		for _, key := range read.Keys {
			expected = append(expected, m.committed.readKey(key, at)...)
		}
		err = m.store.ReadKeys(&read, at, &actual)
	}
	if m.engine.remainingMoveCount < 0 && errors.Is(err, ErrNotCached) {
		*m.blockedCount++
		return
	}
	testkit.RequireNoError(t, err)
	if requireRows(t, actual, expected); m.engine.remainingMoveCount < moveCount {
		*m.answeredCount++
	}
}

// RepeatGet makes the attempts of one get share their blocks, with changes of the store between them.
func (m *blockingMachine) RepeatGet(t *rapid.T) {
	read := meta.Read{IsCacheOnly: true, Blocks: new(blockio.Set), Keys: [][]byte{keyGenerator.Draw(t, "key")}}
	read.Blocks.RecordPrefetch(nil, 0, 1) // Only a first attempt looks at the cache.
	for range 4 {
		var actual rowList
		at := m.drawReadTimestamp(t)
		m.engine.remainingMoveCount = rapid.IntRange(0, 2).Draw(t, "moveCount")
		if err := m.store.ReadKeys(&read, at, &actual); !errors.Is(err, ErrNotCached) {
			testkit.RequireNoError(t, err)
			requireRows(t, actual, m.committed.readKey(read.Keys[0], at))
		}
		if read.Blocks.Bookmark.Index > 0 {
			*m.bookmarkCount++
		}
		changes := []func(*rapid.T){func(*rapid.T) {}, m.WriteKeys, m.Flush, m.CollectGarbage}
		changes[rapid.IntRange(0, len(changes)-1).Draw(t, "change")](t)
	}
}

// AttemptReads makes attempts more frequent than the many other actions.
func (m *blockingMachine) AttemptReads(t *rapid.T) {
	m.Flush(t)
	for range 8 {
		m.AttemptRead(t)
	}
}

func TestBlockedAttemptsChangeNoAnswer(t *testing.T) {
	var blockedCount, answeredCount, bookmarkCount int
	rapid.Check(t, func(t *rapid.T) {
		storage := &blockingEngine{Engine: memengine.New(), maxEstimatedCount: 1}
		cacheBytes := rapid.SampledFrom([]int64{4 << 10, 32 << 10, 1 << 20}).Draw(t, "cacheBytes")
		// Without its background tasks, the cache gets only what the reads themselves load.
		store, err := NewCachedStore(openVersions(t, storage), cacheBytes, func(func()) {})
		testkit.RequireNoError(t, err)
		machine := &blockingMachine{newStoreMachine(store), storage, &blockedCount, &answeredCount, &bookmarkCount}
		for range 3 {
			t.Repeat(map[string]func(*rapid.T){
				"WriteKeys": machine.WriteKeys, "OverwriteKey": machine.OverwriteKey, "CollectGarbage": machine.CollectGarbage,
				"Get": machine.Get, "Scan": machine.Scan, "AttemptRead": machine.AttemptRead, "AttemptReads": machine.AttemptReads,
				"RepeatGet": machine.RepeatGet,
			})
		}
		machine.checkAllKeys(t)
	})
	if blockedCount == 0 || answeredCount == 0 || bookmarkCount == 0 {
		t.Errorf("%d attempts have blocked, %d have read the engine and %d have passed a sorted run, expected some of each", blockedCount, answeredCount, bookmarkCount)
	}
}

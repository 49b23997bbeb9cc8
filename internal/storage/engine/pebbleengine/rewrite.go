package pebbleengine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// Pebble compacts only when tables accumulate, can need as much scratch space as the whole database, and uses one block
// size for keys of any length. So the engine itself rewrites the spans that waste space, one slice at a time.

const (
	// A span is rewritten if deletions cover minDeletedShare of it, and minDeletedBytes of all such spans.
	// minUrgentDeletedShare is enough if they are worth 1/urgentFreeDivisor of the free space.
	minDeletedBytes                        = 1 << 20
	minDeletedShare, minUrgentDeletedShare = 1.0 / 8, 1.0 / 256
	urgentFreeDivisor                      = 16
	// maxTopLevelIndexBytes is more than any table of a tableWriter has. Every lookup in a table reads that block.
	maxTopLevelIndexBytes = 256 << 10
	// rewriteSliceBytes is the size of tables from which a slice takes no further one.
	rewriteSliceBytes = 8 << 20
	// rewriteDelay gives Pebble time to compute the statistics of new tables, and spaces the attempts on a full disk.
	rewriteDelay = time.Second
	// maxRewriteDelay is the period of checks while deletions are too few, in case the free space shrinks.
	maxRewriteDelay = 10 * time.Second
)

// rewritableSpan omits the store's own keys, which every checkpoint replaces, and the generations, which never change.
var rewritableSpan = pebble.KeyRange{Start: []byte{engine.PrefixRequest}, End: []byte{engine.PrefixHistory}}

// tableSpan is the part of a table in rewritableSpan.
type tableSpan struct {
	pebble.KeyRange
	info  *pebble.SSTableInfo
	level int
	// sizedDeletionBytes is the space of the rows that the table deletes, and excisedBytes its share of the unused part of its file.
	sizedDeletionBytes, excisedBytes uint64
}

func (t tableSpan) getDeletedBytes() uint64 {
	return max(t.info.TableStats.PointDeletionsBytesEstimate, t.sizedDeletionBytes) + t.info.TableStats.RangeDeletionsBytesEstimate + t.excisedBytes
}

func (t tableSpan) hasLongKeys() bool {
	return t.info.TableStats.RawKeySize > t.info.TableStats.NumEntries*maxShortKeyBytes
}

// runRewrites sleeps while no table changes and no deletion is left.
func (e *Engine) runRewrites() {
	for delay := rewriteDelay; e.pacer.sleepFor(delay); {
		nextDelay, err := e.rewriteNextSpan()
		if errors.Is(err, engine.ErrNoSpace) {
			nextDelay = rewriteDelay
		} else if e.checkError(err) != nil {
			return
		}
		var nextCheck <-chan time.Time
		if nextDelay >= 0 {
			nextCheck = time.After(nextDelay)
		}
		select {
		case <-e.closing:
			return
		case <-e.tableChanges:
			delay = max(rewriteDelay, e.getListingPause())
		case <-nextCheck:
			delay = 0
		}
	}
}

// rewriteNextSpan returns the time until the next check, which is negative if only a change of tables calls for one.
func (e *Engine) rewriteNextSpan() (time.Duration, error) {
	tables, err := e.listTables()
	if err != nil {
		return 0, err
	}
	span, hasDeletions, err := e.findDeletedSpan(tables, tableSpan.getDeletedBytes)
	var isSampled, hasHiddenRows bool
	if span.Start == nil && err == nil {
		isSampled, err = e.updateSamples(tables)
	}
	if span.Start == nil && err == nil {
		span, hasHiddenRows, err = e.findDeletedSpan(tables, e.getHiddenBytes)
	}
	if span.Start == nil && err == nil {
		span = e.findOversizedIndex(tables)
	}
	if span.Start == nil && err == nil {
		span, err = e.findSmallTables(tables)
	}
	if span.Start == nil && e.isDiskLow.Load() {
		if span = findAnyDeletions(tables); span.Start != nil {
			span.End = e.listSliceEnds(span, tables)[0] // It may free little, and must not delay a span that frees more.
		}
	}
	var hasMoved bool
	if span.Start == nil && err == nil {
		hasMoved, err = e.shrinkUpperLevels()
	}
	switch {
	case err != nil || hasMoved:
		return 0, err
	case span.Start != nil:
		return 0, e.rewriteSpan(span, tables)
	case !isSampled:
		return max(rewriteDelay, e.getListingPause()), nil
	case hasDeletions || hasHiddenRows:
		return maxRewriteDelay, nil
	case slices.ContainsFunc(tables, func(t tableSpan) bool {
		return t.info.TableStats.CompressionType == nil && t.info.TableStats.NumEntries == 0
	}):
		return max(rewriteDelay, e.getListingPause()), nil // Pebble has not computed these statistics yet.
	}
	return -1, nil
}

// listTables returns the tables of all levels, by their first key.
func (e *Engine) listTables() (tables []tableSpan, err error) {
	levels, err := e.db.SSTables()
	if err != nil {
		return nil, err
	}
	tables = selectRewritableTables(levels)
	if err := e.loadProperties(tables); err != nil {
		return nil, err
	}
	e.spanSizes = e.spanSizes.withTables(tables)
	e.measureSizedDeletions(tables)
	return tables, e.measureExcisedBytes(tables, levels)
}

// selectRewritableTables sorts its result by Start.
func selectRewritableTables(levels [][]pebble.SSTableInfo) (tables []tableSpan) {
	for levelNumber, level := range levels {
		for index := range level {
			bounds := getTableBounds(&level[index])
			span := pebble.KeyRange{
				Start: slices.MaxFunc([][]byte{bounds.Start, rewritableSpan.Start}, bytes.Compare),
				End:   slices.MinFunc([][]byte{bounds.End, rewritableSpan.End}, bytes.Compare),
			}
			if bytes.Compare(span.Start, span.End) < 0 {
				tables = append(tables, tableSpan{KeyRange: span, info: &level[index], level: levelNumber})
			}
		}
	}
	slices.SortFunc(tables, func(a, b tableSpan) int { return bytes.Compare(a.Start, b.Start) })
	return tables
}

func getTableBounds(info *pebble.SSTableInfo) pebble.KeyRange {
	if info.Largest.IsExclusiveSentinel() {
		return pebble.KeyRange{Start: info.Smallest.UserKey, End: info.Largest.UserKey}
	}
	return pebble.KeyRange{Start: info.Smallest.UserKey, End: slices.Concat(info.Largest.UserKey, []byte{0})}
}

// listOverlaps yields the indexes of all ordered pairs of overlapping tables, which include each table with itself.
// tables is sorted by Start.
func listOverlaps(tables []tableSpan) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for index, table := range tables {
			for otherIndex := index; otherIndex < len(tables) && bytes.Compare(tables[otherIndex].Start, table.End) < 0; otherIndex++ {
				if !yield(index, otherIndex) || otherIndex != index && !yield(otherIndex, index) {
					return
				}
			}
		}
	}
}

// findOversizedIndex finds the output of a compaction whose long keys differ only at their end, or returns the zero span.
func (e *Engine) findOversizedIndex(tables []tableSpan) pebble.KeyRange {
	for _, table := range tables {
		if !table.info.Virtual && table.hasLongKeys() && e.properties[table.info.FileNum].topLevelIndexBytes > maxTopLevelIndexBytes {
			return table.KeyRange
		}
	}
	return pebble.KeyRange{}
}

// listSliceEnds cuts span where tables start, so that each slice frees the files before it.
func (e *Engine) listSliceEnds(span pebble.KeyRange, tables []tableSpan) [][]byte {
	var ends [][]byte
	var sliceBytes uint64
	for _, table := range tables {
		if !table.OverlapsKeyRange(bytes.Compare, span) {
			continue
		}
		if sliceBytes >= uint64(min(rewriteSliceBytes, e.maxTableBytes)) && bytes.Compare(table.Start, span.Start) > 0 {
			ends, sliceBytes = append(ends, table.Start), 0
		}
		sliceBytes += table.info.Size
	}
	return slices.CompactFunc(append(ends, span.End), bytes.Equal)
}

// rewriteSpan pauses only between slices, because a checkpoint waits for the one in progress.
// It ends early after a wait for a compaction, which may have made the remaining slices unnecessary.
func (e *Engine) rewriteSpan(span pebble.KeyRange, tables []tableSpan) error {
	start := span.Start
	for _, end := range e.listSliceEnds(span, tables) {
		slice := pebble.KeyRange{Start: start, End: end}
		hasWaited := e.waitForCompactions(slice)
		startTime := time.Now()
		if err := e.rewriteSlice(slice); err != nil {
			return err
		}
		// The shortest pause lets a waiting ingestion take commitMutex.
		if !e.pacer.sleepFor(max(e.pacer.chargeWork(startTime, selectPriority(e.isDiskLow.Load())), time.Millisecond)) || hasWaited {
			return nil
		}
		start = end
	}
	return nil
}

// rewriteSlice atomically replaces the entries of all levels in slice by those that are visible.
func (e *Engine) rewriteSlice(slice pebble.KeyRange) error {
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	iterator, err := e.NewIterator(slice.Start, slice.End)
	if err != nil {
		return err
	}
	output := &ingestion{engine: e, category: diskspace.CategoryOptional, purpose: engine.PurposeRewrite}
	defer output.Discard()
	writer := output.NewTableWriter()
	for isValid := iterator.SeekGE(slice.Start); isValid && output.err == nil; isValid = iterator.Next() {
		writer.Set(iterator.Key(), iterator.Value())
	}
	if err := cmp.Or(iterator.Close(), output.closeTables()); err != nil {
		return err
	}
	e.rewriteCount.Add(1)
	return e.applyChange(func() error {
		if len(output.paths) == 0 {
			return e.db.Excise(context.Background(), slice)
		}
		_, err := e.db.IngestAndExcise(context.Background(), output.paths, nil, nil, slice)
		return err
	})
}

// GetRewriteCount returns the number of slices that have been rewritten since Open.
func (e *Engine) GetRewriteCount() uint64 { return e.rewriteCount.Load() }

package pebbleengine

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// The base has three levels: level 0, Pebble's level 5 as the first level, and the last level. Pebble bounds the upper two
// by a depth and by a fixed size, so they can be as large as the data. The engine bounds them by a share of it too.
// It also empties the levels in between, which releases up to cluster version 8 have used.

const (
	firstLevel, lastLevel = 5, 6
	// The upper levels may take maxUpperPercent of the last level's size, and a freeShareDivisor-th of the space
	// that would be free without them. They may always take a minUpperShareDivisor-th, or minUpperTableCount tables.
	maxUpperPercent, freeShareDivisor, minUpperShareDivisor = 32, 3, 16
	minUpperTableCount                                      = 4
	// A compaction that the engine requests reads at most maxCompactedTableCount tables of one level,
	// and needs space for at least minScratchTableCount.
	maxCompactedTableCount, minScratchTableCount = 256, 32
	// One that only frees space takes at most a scratchShareDivisor-th of the last level's size, or those minScratchTableCount tables.
	scratchShareDivisor = 16
	// maxShrinkDuration is the time after which the rewrites, which may free more space, get a turn.
	maxShrinkDuration = 5 * time.Second
)

// shrinkUpperLevels moves data to the last level while the upper ones hold too much. It reports whether it has moved any.
func (e *Engine) shrinkUpperLevels() (hasMoved bool, _ error) {
	for startedAt := time.Now(); time.Since(startedAt) < maxShrinkDuration && !e.isClosing(); hasMoved = true {
		if isFound, err := e.moveNextSpan(); err != nil || !isFound {
			return hasMoved, err
		}
	}
	return hasMoved, nil
}

// moveNextSpan takes the spans in key order, so that each has collected as many new rows as possible when it is rewritten.
// isFound is also true if it has only waited for readers.
func (e *Engine) moveNextSpan() (isFound bool, _ error) {
	levels, err := e.db.SSTables()
	if err != nil {
		return false, err
	}
	if span := findFormerLevelSpan(levels); span.Start != nil && e.canCompact(levels[0], span, maxCompactedTableCount) {
		return true, e.compactSpan(span)
	}
	if span := e.findChainedSpan(levels[0]); span.Start != nil && e.canCompact(levels[0], span, maxCompactedTableCount) {
		return true, e.compactSpan(span)
	}
	tables := selectRewritableTables(levels)
	if !e.areUpperLevelsTooLarge(tables) {
		return false, nil
	}
	upper := slices.DeleteFunc(slices.Clone(tables), func(t tableSpan) bool { return t.level == lastLevel })
	nextIndex := slices.IndexFunc(upper, func(t tableSpan) bool { return bytes.Compare(t.Start, e.nextMovedKey) >= 0 })
	span := extendToCoveredTables(upper[max(nextIndex, 0)].KeyRange, tables)
	_, lastBytes := sumLevelSizes(tables)
	maxTableCount := min(max(lastBytes/scratchShareDivisor/int64(e.maxTableBytes), minScratchTableCount), maxCompactedTableCount)
	// While a merge or a scan keeps the replaced tables, each further compaction would only add to the space.
	if e.db.Metrics().Table.ZombieSize >= uint64(maxTableCount)*uint64(e.maxTableBytes) {
		return e.pacer.sleepFor(max(rewriteDelay, e.getListingPause())), nil
	}
	if e.nextMovedKey = span.End; e.canCompact(levels[0], span, maxTableCount) {
		return true, e.compactSpan(span)
	}
	// A rewrite needs the space of one slice only.
	return true, e.rewriteSpan(span, tables)
}

// extendToCoveredTables adds the tables that end within the last-level table in which span ends.
// The compaction rewrites that one anyway, and would otherwise do so again for each small table above it.
func extendToCoveredTables(span pebble.KeyRange, tables []tableSpan) pebble.KeyRange {
	limit := span.End
	for _, table := range tables {
		if table.level == lastLevel && bytes.Compare(table.Start, span.End) < 0 && bytes.Compare(table.End, limit) > 0 {
			limit = table.End
		}
	}
	for _, table := range tables {
		if table.level != lastLevel && bytes.Compare(table.End, span.End) > 0 && bytes.Compare(table.End, limit) <= 0 {
			span.End = table.End
		}
	}
	return span
}

// findFormerLevelSpan returns one key of the highest table between level 0 and firstLevel, or the zero span.
// Pebble compacts level 0 into the highest level that has a table, and would let each of them grow beyond Config.FirstLevelBytes.
// The compaction of one key takes one table of each level, and about ten of the next.
func findFormerLevelSpan(levels [][]pebble.SSTableInfo) pebble.KeyRange {
	for _, level := range levels[1:firstLevel] {
		if len(level) > 0 {
			return makeKeySpan(level[0].Smallest.UserKey)
		}
	}
	return pebble.KeyRange{}
}

// findChainedSpan returns one key of the highest sublevel if there are too many while Pebble is idle, or the zero span.
// Tables that barely overlap, as those of ascending keys do, never reach compactionDepth.
// Each still adds a sublevel, which every read has to visit.
func (e *Engine) findChainedSpan(levelZero []pebble.SSTableInfo) pebble.KeyRange {
	tables := make([]table, len(levelZero))
	for index := range levelZero {
		bounds := getTableBounds(&levelZero[index])
		tables[index] = table{start: bounds.Start, end: bounds.End, isEndExclusive: true}
	}
	sublevels := packSublevels(tables)
	if len(sublevels) < urgentSublevelCount || e.db.Metrics().Compact.NumInProgress > 0 {
		return pebble.KeyRange{}
	}
	return makeKeySpan(sublevels[0].tables[0].start)
}

func makeKeySpan(key []byte) pebble.KeyRange {
	return pebble.KeyRange{Start: key, End: slices.Concat(key, []byte{0})}
}

func sumLevelSizes(tables []tableSpan) (upperBytes, lastBytes int64) {
	for _, table := range tables {
		if table.level == lastLevel {
			lastBytes += int64(table.info.Size)
		} else {
			upperBytes += int64(table.info.Size)
		}
	}
	return upperBytes, lastBytes
}

func (e *Engine) areUpperLevelsTooLarge(tables []tableSpan) bool {
	upperBytes, lastBytes := sumLevelSizes(tables)
	maxBytes := min(lastBytes*maxUpperPercent/100, e.GetFreeBytes()/freeShareDivisor+upperBytes/freeShareDivisor)
	return upperBytes > max(maxBytes, lastBytes/minUpperShareDivisor, int64(minUpperTableCount*e.maxTableBytes))
}

// canCompact reports whether the compaction of span has at most the size of maxTableCount tables, and fits into the free space.
// It takes each table of level 0 that overlaps span or another such table.
func (e *Engine) canCompact(levelZero []pebble.SSTableInfo, span pebble.KeyRange, maxTableCount int64) bool {
	bounds := make([]pebble.KeyRange, 0, len(levelZero)+1)
	for index := range levelZero {
		bounds = append(bounds, getTableBounds(&levelZero[index]))
	}
	bounds = append(bounds, span)
	slices.SortFunc(bounds, func(a, b pebble.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	connected := bounds[0]
	for _, next := range bounds[1:] {
		if bytes.Compare(next.Start, connected.End) < 0 {
			connected.End = slices.MaxFunc([][]byte{connected.End, next.End}, bytes.Compare)
		} else if bytes.Compare(next.Start, span.Start) <= 0 {
			connected = next
		}
	}
	sizeBytes, err := e.db.EstimateDiskUsage(connected.Start, connected.End)
	tableCount := int64(sizeBytes) / int64(e.maxTableBytes)
	return err == nil && tableCount <= maxTableCount &&
		e.GetFreeBytes()/2 >= max(tableCount, minScratchTableCount)*int64(e.maxTableBytes)
}

func (e *Engine) isClosing() bool {
	select {
	case <-e.closing:
		return true
	default:
		return false
	}
}

// compactSpan is paced like Pebble's own compactions. Close ends its wait.
func (e *Engine) compactSpan(span pebble.KeyRange) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-e.closing:
			cancel()
		case <-ctx.Done():
		}
	}()
	switch err := e.db.Compact(ctx, span.Start, span.End, false); {
	case diskspace.IsNoSpace(err):
		return engine.ErrNoSpace
	case errors.Is(err, context.Canceled):
		return nil
	default:
		return err
	}
}

package pebbleengine

import (
	"bytes"
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// This file measures the space that a rewrite would free. Pebble's own estimate misses most of it in common cases:
// it scales a table's deletions by that table's compression, and ignores the files that excises have left partly unused.

const (
	// smallTableCount neighbouring tables are joined if each has at most maxSmallTableBytes of keys and values.
	smallTableCount    = 64
	maxSmallTableBytes = 64 << 10

	minTablesPerDisk, minTableBytes, lowDiskTableDivisor = 256, 1 << 20, 4
)

// SetDiskLow makes the engine rewrite every span with deletions, whatever space they are known to free.
func (e *Engine) SetDiskLow(isLow bool) {
	e.isDiskLow.Store(isLow)
	sendSignal(e.tableChanges)
}

// chooseMaxTableBytes shrinks the tables with the reserve of a disk below 4 GiB. A merge or rewrite needs
// the space of one table per overlapping layer, because each file is freed only with its last key.
func chooseMaxTableBytes(config Config) int {
	if config.DiskBytes == 0 {
		return engine.MaxTableBytes
	}
	return int(min(max(config.DiskBytes/minTablesPerDisk, minTableBytes), engine.MaxTableBytes))
}

// getTableBytes is lower on a low disk, where compactions find no space and the layers accumulate.
func (e *Engine) getTableBytes() int {
	if e.isDiskLow.Load() {
		return e.maxTableBytes / lowDiskTableDivisor
	}
	return e.maxTableBytes
}

func (t tableSpan) getRawBytes() uint64 {
	return t.info.TableStats.RawKeySize + t.info.TableStats.RawValueSize
}

// measureSizedDeletions sets sizedDeletionBytes, at the compression of the tables that each one overlaps.
func (e *Engine) measureSizedDeletions(tables []tableSpan) {
	overlaps := make([]struct{ fileBytes, rawBytes uint64 }, len(tables))
	for index, otherIndex := range listOverlaps(tables) {
		overlaps[index].fileBytes += tables[otherIndex].info.Size
		overlaps[index].rawBytes += tables[otherIndex].getRawBytes()
	}
	for index, overlap := range overlaps {
		compressionRatio := min(float64(overlap.fileBytes)/float64(overlap.rawBytes+1), 1)
		tables[index].sizedDeletionBytes = uint64(float64(e.properties[tables[index].info.FileNum].deletedRawBytes) * compressionRatio)
	}
}

// measureExcisedBytes sets excisedBytes. A file stays until the last virtual table in it is gone, so they share its unused part.
// levels has the tables of all keys.
func (e *Engine) measureExcisedBytes(tables []tableSpan, levels [][]pebble.SSTableInfo) error {
	usedSizes := map[uint64]uint64{}
	for _, level := range levels {
		for index := range level {
			if info := &level[index]; info.Virtual {
				usedSizes[uint64(info.BackingSSTNum)] += info.Size
			}
		}
	}
	minShare := minDeletedShare
	if e.isDiskLow.Load() {
		minShare = minUrgentDeletedShare
	}
	for index, table := range tables {
		usedBytes := float64(usedSizes[uint64(table.info.BackingSSTNum)])
		if usedBytes == 0 {
			continue
		}
		file, err := e.config.FS.Stat(e.files.getPath(uint64(table.info.BackingSSTNum)))
		if errors.Is(err, os.ErrNotExist) {
			continue // A compaction has removed it since.
		} else if err != nil {
			return err
		}
		if fileBytes := float64(file.Size()); fileBytes-usedBytes >= minShare*fileBytes {
			tables[index].excisedBytes = uint64((fileBytes - usedBytes) * float64(table.info.Size) / usedBytes)
		}
	}
	return nil
}

// findAnyDeletions returns the span of the table with the most deleted bytes, or the zero span. A deletion knows
// only the size of its key's newest value, and a deleted range only what it covers outside level 0.
func findAnyDeletions(tables []tableSpan) (span pebble.KeyRange) {
	var highestBytes uint64
	for _, table := range tables {
		if deletedBytes := max(table.getDeletedBytes(), table.info.TableStats.NumDeletions); deletedBytes > highestBytes {
			span, highestBytes = table.KeyRange, deletedBytes
		}
	}
	return span
}

// findSmallTables returns a span of at most one slice with smallTableCount small tables, or the zero span.
// Pebble never joins the tables that it ingests below level 0, such as those of summaries or of ascending keys.
func (e *Engine) findSmallTables(tables []tableSpan) (pebble.KeyRange, error) {
	tables = slices.DeleteFunc(slices.Clone(tables), func(t tableSpan) bool {
		return t.info.TableStats.NumEntries == 0 || t.getRawBytes() > maxSmallTableBytes
	})
	for ; len(tables) >= smallTableCount; tables = tables[smallTableCount/4:] {
		last := slices.MaxFunc(tables[:smallTableCount], func(a, b tableSpan) int { return bytes.Compare(a.End, b.End) })
		span := pebble.KeyRange{Start: tables[0].Start, End: last.End}
		if sizeBytes, err := e.db.EstimateDiskUsage(span.Start, span.End); err != nil || sizeBytes <= rewriteSliceBytes {
			return span, err
		}
	}
	return pebble.KeyRange{}, nil
}

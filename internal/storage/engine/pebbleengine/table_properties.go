package pebbleengine

import (
	"cmp"
	"context"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2"
)

// tableProperties are those that the rewrites need. Pebble would return them only with a pass over all tables for each.
type tableProperties struct {
	// deletedRawBytes is the uncompressed size of the rows that the table's sized deletions cover.
	deletedRawBytes, topLevelIndexBytes uint64
	hasRangeDeletions                   bool
}

// loadProperties updates e.properties.
func (e *Engine) loadProperties(tables []tableSpan) (err error) {
	loaded := map[pebble.TableNum]tableProperties{}
	for _, table := range tables {
		if table.info.TableStats.NumDeletions == 0 && !table.hasLongKeys() {
			continue
		}
		properties, isCached := e.properties[table.info.FileNum]
		if !isCached {
			// A compaction may have removed the file since.
			if properties, err = e.readProperties(table.info); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		loaded[table.info.FileNum] = properties
	}
	e.properties = loaded
	return nil
}

func (e *Engine) readProperties(table *pebble.SSTableInfo) (tableProperties, error) {
	path := e.files.getPath(uint64(table.BackingSSTNum))
	file, err := e.config.FS.Open(path)
	if err != nil {
		return tableProperties{}, err
	}
	defer file.Close()
	reader, fileBytes, err := openTableReader(file, e.files.options)
	if err != nil {
		return tableProperties{}, newCorruptionError(path, err)
	}
	properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
	if err = cmp.Or(err, reader.Close()); err != nil {
		return tableProperties{}, newCorruptionError(path, err)
	}
	return tableProperties{
		deletedRawBytes:    properties.GetScaledProperties(uint64(fileBytes), table.Size).RawPointTombstoneValueSize,
		topLevelIndexBytes: properties.TopLevelIndexSize,
		hasRangeDeletions:  properties.NumRangeDeletions > 0,
	}, nil
}

package memengine

import (
	"encoding/binary"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// filePrefix starts the keys whose values are files. It is above all prefixes of package engine.
const filePrefix = 0xff

func encodeFileKey(id engine.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte{filePrefix}, uint64(id))
}

// ListFiles implements engine.Engine.
func (e *Engine) ListFiles() (ids []engine.FileID) {
	e.current.Load().AscendGreaterOrEqual(&entry{key: []byte{filePrefix}}, func(found *entry) bool {
		ids = append(ids, engine.FileID(binary.BigEndian.Uint64(found.key[1:])))
		return true
	})
	return ids
}

// RemoveFiles implements engine.Engine.
func (e *Engine) RemoveFiles(ids []engine.FileID) error {
	e.changeTree(func(next *tree) {
		for _, id := range ids {
			next.Delete(&entry{key: encodeFileKey(id)})
		}
	})
	return nil
}

// fileWriter is a table of one entry, once it is closed.
type fileWriter struct {
	table   engine.TableWriter
	id      engine.FileID
	content []byte
}

func (i *ingestion) CreateFile() engine.FileWriter {
	return &fileWriter{table: i.NewTableWriter(), id: engine.FileID(i.engine.lastFileID.Add(1))}
}

func (w *fileWriter) GetID() engine.FileID { return w.id }
func (*fileWriter) GetTargetBytes() int64  { return engine.MaxTableBytes }
func (w *fileWriter) Append(data []byte)   { w.content = append(w.content, data...) }
func (w *fileWriter) Close()               { w.table.Set(encodeFileKey(w.id), w.content) }

type fileReader struct{ view *tree }

func (i *iterator) NewFileReader() engine.FileReader { return fileReader{i.view} }

func (r fileReader) ReadBytes(extent engine.Extent, readAheadEnd uint64) ([]byte, error) {
	file, exists := r.view.Get(&entry{key: encodeFileKey(extent.File)})
	if end := max(extent.End, readAheadEnd); !exists || end > uint64(len(file.value)) {
		return nil, fmt.Errorf("file %d is missing, or ends before offset %d", extent.File, end)
	}
	return file.value[extent.Start:extent.End], nil
}

func (r fileReader) ReadIndex(extent engine.Extent, verify func(engine.Extent, []byte) error) ([]byte, error) {
	stored, err := r.ReadBytes(extent, 0)
	if err != nil {
		return nil, err
	}
	return stored, verify(extent, stored)
}

func (fileReader) ReportCorruption(file engine.FileID, cause error) error {
	return fmt.Errorf("file %d is corrupt: %w", file, cause)
}

func (fileReader) Close() {}

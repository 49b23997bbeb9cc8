package pebbleengine

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// GetWrittenBytes returns the size of the tables that were written for purpose since Open, including discarded ones.
func (e *Engine) GetWrittenBytes(purpose engine.Purpose) uint64 {
	return e.writtenBytes[purpose].Load()
}

type countedFile struct {
	vfs.File
	writtenBytes *atomic.Uint64
}

func (f countedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.writtenBytes.Add(uint64(count))
	return count, err
}

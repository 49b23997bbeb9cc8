package memengine

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

type scratchFile struct{ data []byte }

// CreateScratchFile implements engine.Engine.
func (e *Engine) CreateScratchFile() (engine.ScratchFile, error) { return &scratchFile{}, nil }

func (f *scratchFile) Append(data []byte) error {
	f.data = append(f.data, data...)
	return nil
}

func (f *scratchFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(buffer, offset)
}

func (f *scratchFile) Remove() error {
	f.data = nil
	return nil
}

package memengine

import (
	"bytes"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

type scratchFile struct {
	engine *Engine
	name   string
	data   []byte
}

// CreateScratchFile implements engine.Engine.
func (e *Engine) CreateScratchFile(name string) (engine.ScratchFile, error) {
	file := &scratchFile{engine: e, name: name}
	e.scratchFiles.Store(name, file)
	return file, nil
}

// OpenScratchFiles implements engine.Engine.
func (e *Engine) OpenScratchFiles() (map[string]engine.ScratchFile, error) {
	files := map[string]engine.ScratchFile{}
	for name, file := range e.scratchFiles.Range {
		files[name.(string)] = file.(*scratchFile)
	}
	return files, nil
}

// TruncateScratchFiles shortens each file to the size that chooseSize returns, as a power loss may.
func (e *Engine) TruncateScratchFiles(chooseSize func(sizeBytes int) int) {
	files, _ := e.OpenScratchFiles() // It cannot fail.
	for _, name := range slices.Sorted(maps.Keys(files)) {
		file := files[name].(*scratchFile)
		file.data = slices.Clip(file.data[:chooseSize(len(file.data))])
	}
}

func (e *Engine) copyScratchFiles(destination *Engine) {
	for name, file := range e.scratchFiles.Range {
		destination.scratchFiles.Store(name, &scratchFile{engine: destination, name: name.(string), data: slices.Clip(file.(*scratchFile).data)})
	}
}

func (f *scratchFile) Append(data []byte) error {
	f.data = append(f.data, data...)
	return nil
}

func (f *scratchFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(buffer, offset)
}

func (f *scratchFile) GetSizeBytes() int64 { return int64(len(f.data)) }

func (f *scratchFile) Remove() error {
	f.engine.scratchFiles.Delete(f.name)
	return nil
}

func (*scratchFile) Close() error { return nil }

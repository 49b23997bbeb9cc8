package engine

import "io"

// ScratchSpace holds files whose loss costs only time. Its errors leave the engine usable.
type ScratchSpace interface {
	// CreateScratchFile returns an empty file. name must be unused, and valid as the name of a file.
	CreateScratchFile(name string) (ScratchFile, error)
	// OpenScratchFiles returns, by name, the files that earlier processes have left. They take no further Append.
	// Nothing syncs them, so any may be missing or damaged.
	OpenScratchFiles() (map[string]ScratchFile, error)
}

// ScratchFile is used by one goroutine at a time. Its last call is Remove, or Close.
type ScratchFile interface {
	// Append fails instead of waiting while the disk is full. It may modify data.
	Append(data []byte) error
	io.ReaderAt
	GetSizeBytes() int64
	Remove() error
	Close() error
}

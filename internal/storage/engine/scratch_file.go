package engine

import "io"

// ScratchFile holds data that may be lost. One goroutine uses it at a time.
type ScratchFile interface {
	// Append fails instead of waiting while the disk is full. It may modify data.
	Append(data []byte) error
	io.ReaderAt
	// Remove frees the space. No call may follow it.
	Remove() error
}

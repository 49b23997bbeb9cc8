package pebbleengine

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errCheckpointCancelled = errors.New("the checkpoint is cancelled")

// CancelCheckpoints makes each ingestion of engine.PurposeCheckpoint fail at its next write, so that the process can exit.
// That does not fail the engine. It is safe for concurrent use.
func (e *Engine) CancelCheckpoints() { e.areCheckpointsCancelled.Store(true) }

type cancellableFile struct {
	vfs.File
	isCancelled *atomic.Bool
}

func (f cancellableFile) Write(data []byte) (int, error) {
	if f.isCancelled.Load() {
		return 0, errCheckpointCancelled
	}
	return f.File.Write(data)
}

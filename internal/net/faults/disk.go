package faults

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Disk simulates a stalled or full disk. The zero value is healthy. It is safe for concurrent use.
type Disk struct {
	mutex sync.Mutex
	// resumed is nil unless the disk is stalled, and is closed when the stall ends.
	resumed chan struct{}
	isFull  bool
}

// WrapFS returns a file system whose syncs block while the disk is stalled.
func (d *Disk) WrapFS(inner vfs.FS) vfs.FS {
	return stallableFS{Disk: d, FS: errorfs.Wrap(inner, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if kind := operation.Kind; kind == errorfs.OpFileSync || kind == errorfs.OpFileSyncData || kind == errorfs.OpFileSyncTo {
			d.WaitUntilResumed()
		}
		return nil
	}))}
}

// stallableFS offers WaitUntilResumed to the Raft log, whose asynchronous syncs bypass vfs.File.
type stallableFS struct {
	vfs.FS
	*Disk
}

// SetState replaces the disk's faults.
func (d *Disk) SetState(isStalled, isFull bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isFull = isFull
	if isStalled && d.resumed == nil {
		d.resumed = make(chan struct{})
	} else if !isStalled && d.resumed != nil {
		close(d.resumed)
		d.resumed = nil
	}
}

// IsFull reports whether the node should see no free space.
func (d *Disk) IsFull() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isFull
}

// WaitUntilResumed blocks while the disk is stalled.
func (d *Disk) WaitUntilResumed() {
	d.mutex.Lock()
	resumed := d.resumed
	d.mutex.Unlock()
	if resumed != nil {
		<-resumed
	}
}

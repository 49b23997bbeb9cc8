package faults

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxOperationBytes is the most that one disk operation writes.
const maxOperationBytes = 256 << 10

// DiskFaults degrade a node's disk. The zero value is a healthy disk.
type DiskFaults struct {
	// DiskStall blocks every sync.
	DiskStall bool `json:"disk_stall,omitempty"`
	// DiskFull makes the node see no free space. Writes to files still succeed.
	DiskFull bool `json:"disk_full,omitempty"`
	// These limit the syncs of all files together. A sync takes one operation per maxOperationBytes written since the last.
	DiskOperationsPerSecond int64 `json:"disk_operations_per_second,omitempty"`
	DiskBytesPerSecond      int64 `json:"disk_bytes_per_second,omitempty"`
	// DiskCloseDelay delays the close of each file that was opened for reading.
	DiskCloseDelay Duration `json:"disk_close_delay,omitempty"`
}

// Disk simulates a slow, stalled or full disk. The zero value is healthy. It is safe for concurrent use.
type Disk struct {
	device throttle

	mutex  sync.Mutex
	faults DiskFaults
	// resumed is nil unless the disk is stalled, and is closed when the stall ends.
	resumed chan struct{}
}

// SetFaults replaces the disk's faults.
func (d *Disk) SetFaults(faults DiskFaults) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.faults = faults
	if faults.DiskStall && d.resumed == nil {
		d.resumed = make(chan struct{})
	} else if !faults.DiskStall && d.resumed != nil {
		close(d.resumed)
		d.resumed = nil
	}
}

// IsFull reports whether the node should see no free space.
func (d *Disk) IsFull() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.faults.DiskFull
}

// WaitForSync blocks for as long as the faults add to a sync of byteCount bytes.
func (d *Disk) WaitForSync(byteCount int64) {
	for isFirst := true; isFirst || byteCount > 0; isFirst, byteCount = false, byteCount-maxOperationBytes {
		d.mutex.Lock()
		faults, resumed := d.faults, d.resumed
		d.mutex.Unlock()
		if resumed != nil {
			<-resumed
		}
		d.device.occupyFor(max(
			getServiceTime(1, faults.DiskOperationsPerSecond), getServiceTime(min(byteCount, maxOperationBytes), faults.DiskBytesPerSecond)))
	}
}

// WrapFS returns a file system whose syncs are subject to the disk's faults.
func (d *Disk) WrapFS(inner vfs.FS) vfs.FS { return faultyFS{inner, d} }

// faultyFS also offers WaitForSync to the Raft log, whose asynchronous syncs bypass vfs.File.
type faultyFS struct {
	vfs.FS
	*Disk
}

func (fs faultyFS) Unwrap() vfs.FS { return fs.FS }

func (fs faultyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrapFile(fs.FS.Create(name, category))
}

func (fs faultyFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readOnlyFile{File: file, disk: fs.Disk}, nil
}

func (fs faultyFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.wrapFile(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs faultyFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrapFile(fs.FS.ReuseForWrite(oldName, newName, category))
}

func (fs faultyFS) OpenDir(name string) (vfs.File, error) { return fs.wrapFile(fs.FS.OpenDir(name)) }

func (fs faultyFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &faultyFile{File: file, disk: fs.Disk}, nil
}

type readOnlyFile struct {
	vfs.File
	disk *Disk
}

func (f readOnlyFile) Close() error {
	f.disk.mutex.Lock()
	delay := f.disk.faults.DiskCloseDelay
	f.disk.mutex.Unlock()
	time.Sleep(time.Duration(delay))
	return f.File.Close()
}

type faultyFile struct {
	vfs.File
	disk          *Disk
	unsyncedBytes atomic.Int64
}

func (f *faultyFile) Write(data []byte) (int, error) {
	f.unsyncedBytes.Add(int64(len(data)))
	return f.File.Write(data)
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	f.unsyncedBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f *faultyFile) Sync() error {
	f.disk.WaitForSync(f.unsyncedBytes.Swap(0))
	return f.File.Sync()
}

func (f *faultyFile) SyncData() error {
	f.disk.WaitForSync(f.unsyncedBytes.Swap(0))
	return f.File.SyncData()
}

func (f *faultyFile) SyncTo(length int64) (isFullSync bool, err error) {
	f.disk.WaitForSync(f.unsyncedBytes.Swap(0))
	return f.File.SyncTo(length)
}

package pebbleengine

import (
	"bufio"
	"cmp"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableBufferBytes = 256 << 10

// bufferingFS enlarges the writes to table files. Pebble makes one system call per 4 KiB,
// which takes a third of the CPU time of flushes and compactions (journal/storage-engine.md).
type bufferingFS struct{ vfs.FS }

func (fs bufferingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return &bufferedTable{File: file, buffer: bufio.NewWriterSize(file, tableBufferBytes)}, nil
}

func (fs bufferingFS) Unwrap() vfs.FS { return fs.FS }

// bufferedTable relies on Pebble writing a table sequentially, and closing it before it is read.
type bufferedTable struct {
	vfs.File
	buffer *bufio.Writer
}

func (t *bufferedTable) Write(data []byte) (int, error) { return t.buffer.Write(data) }
func (t *bufferedTable) Sync() error                    { return cmp.Or(t.buffer.Flush(), t.File.Sync()) }
func (t *bufferedTable) SyncData() error                { return cmp.Or(t.buffer.Flush(), t.File.SyncData()) }
func (t *bufferedTable) Close() error                   { return cmp.Or(t.buffer.Flush(), t.File.Close()) }

func (t *bufferedTable) SyncTo(length int64) (isFullSync bool, err error) {
	if err := t.buffer.Flush(); err != nil {
		return false, err
	}
	return t.File.SyncTo(length)
}

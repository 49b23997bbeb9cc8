package dataservice

import (
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// reader is the part of a Store that uses the storage engine.
type reader interface {
	Read(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error)
}

var errServiceClosed = meta.NewError(meta.CodeUnavailable, "the node has shut down")

// closableReader serves the goroutines that can outlive a connection: those that the store starts when it completes
// a request, and a gateway's callers and timers. It is safe for concurrent use.
type closableReader struct {
	mutex sync.RWMutex
	// store is nil after closeReader.
	store reader
}

func (r *closableReader) Read(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.store == nil {
		return meta.ReadResult{}, errServiceClosed
	}
	return r.store.Read(read, rows)
}

// runIfOpen calls read, which uses the store, unless closeReader has been called.
func (r *closableReader) runIfOpen(read func()) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.store != nil {
		read()
	}
}

// closeReader waits for the reads in progress. Later ones are refused.
func (r *closableReader) closeReader() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.store = nil
}

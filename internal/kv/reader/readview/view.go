// Package readview lets any goroutine find out what a node's replicas can serve, while one thread changes them.
// The type parameter R is that of a replica, which the package only points to.
package readview

import (
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

// View is everything that a read needs to know about a replica, in three adjacent cache lines. Storage holds every
// version in Span from Threshold up to the closed timestamp. Only that timestamp changes; all else needs a new View.
type View[R any] struct {
	Closed closedts.SharedWatermark
	// isReplaced is set before the closed timestamp stops applying to Span, and before any of the view's data is deleted.
	isReplaced atomic.Bool
	Threshold  hlc.Timestamp
	Info       meta.RangeInfo
	Replica    *R
	// Span is that of Info.Descriptor. Its keys are in spanBytes if they fit.
	Span      meta.Span
	spanBytes [80]byte
}

// New returns a view for Index.ReplaceView.
func New[R any](replica *R, info meta.RangeInfo, threshold hlc.Timestamp, closed closedts.Watermark) *View[R] {
	v := &View[R]{Info: info, Threshold: threshold, Replica: replica, Span: info.Descriptor.Span}
	if startLength := len(v.Span.Start); startLength+len(v.Span.End) <= len(v.spanBytes) {
		keys := append(append(v.spanBytes[:0], v.Span.Start...), v.Span.End...)
		v.Span = meta.Span{Start: keys[:startLength], End: keys[startLength:]}
	}
	v.Closed.Store(closed)
	return v
}

// IsReplaced reports whether data that was read under the view may have been deleted.
func (v *View[R]) IsReplaced() bool { return v.isReplaced.Load() }

// GetClosed returns the closed timestamp, and false if the view has been replaced.
func (v *View[R]) GetClosed() (closed hlc.Timestamp, isCurrent bool) {
	closed = v.Closed.GetClosed()
	return closed, !v.isReplaced.Load()
}

// Pointer is the field of a replica that holds its current view. The zero value holds none.
type Pointer[R any] struct{ view atomic.Pointer[View[R]] }

// Load returns the current view, or nil.
func (p *Pointer[R]) Load() *View[R] { return p.view.Load() }

// LoadWithClosed returns the current view, or nil, and its closed timestamp.
func (p *Pointer[R]) LoadWithClosed() (*View[R], hlc.Timestamp) {
	for {
		v := p.Load()
		if v == nil {
			return nil, 0
		}
		if closed, isCurrent := v.GetClosed(); isCurrent {
			return v, closed
		}
	}
}

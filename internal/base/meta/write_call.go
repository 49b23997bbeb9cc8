package meta

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// WriteCall is one of the writes that a store receives together. Each is answered by itself.
type WriteCall struct {
	// RangeID is zero if the range is that of the key.
	RangeID RangeID
	Write
	Callback WriteCallback
}

// WriteCallback says who gets the result of a write. Unlike a closure, it needs no allocation or memory access per write.
type WriteCallback struct {
	Receiver WriteReceiver
	// Tag lets Receiver tell its writes apart.
	Tag uint64
}

// WriteReceiver gets the results of writes. Its dynamic type must be comparable.
type WriteReceiver interface {
	// FinishWrites may be called from any goroutine. It must not block, or retain the slice.
	FinishWrites(results []WriteResult)
}

// WriteResult is the answer to a WriteCall.
type WriteResult struct {
	Callback  WriteCallback
	Timestamp hlc.Timestamp
	// Sum is the value after an increment.
	Sum int64
	// AdmittedAt is when the store accepted the write.
	AdmittedAt hlc.Instant
	// Err is nil if the write has committed. Otherwise Key is that of the write.
	Err *Error
	Key []byte
}

// Deliver passes the result to its receiver.
func (r WriteResult) Deliver() { r.Callback.Receiver.FinishWrites([]WriteResult{r}) }

// Fail answers the call with requestErr.
func (c *WriteCall) Fail(requestErr *Error) {
	WriteResult{Callback: c.Callback, Err: requestErr, Key: slices.Clone(c.Key)}.Deliver()
}

// Intercept makes observe see the result of the call before its receiver does.
func (c *WriteCall) Intercept(observe func(WriteResult)) {
	callback := c.Callback
	c.Callback = NewWriteCallback(func(result WriteResult) {
		result.Callback = callback
		observe(result)
		result.Deliver()
	})
}

// NewWriteCallback returns a callback that calls done, which must not block.
func NewWriteCallback(done func(WriteResult)) WriteCallback {
	return WriteCallback{Receiver: (*funcReceiver)(&done)}
}

type funcReceiver func(WriteResult)

func (f *funcReceiver) FinishWrites(results []WriteResult) {
	for _, result := range results {
		(*f)(result)
	}
}

// Clone returns a write that shares no memory with w.
func (w *Write) Clone() *Write {
	clone, content := *w, slices.Concat(w.Key, w.EndKey, w.Value)
	for _, field := range [...]*[]byte{&clone.Key, &clone.EndKey, &clone.Value} {
		if length := len(*field); *field != nil {
			*field, content = content[:length:length], content[length:]
		}
	}
	return &clone
}

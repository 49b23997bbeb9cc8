package store

import (
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// maxWritesPerRound bounds the writes that the store's thread takes at once, so that other tasks run in between.
	maxWritesPerRound = 8192
	// maxIdleInboxLength bounds the buffers that a writeInbox keeps after a burst.
	maxIdleInboxLength = 4 * maxWritesPerRound
	// maxPlainBytes bounds the key and value of a plain write, which are copied under the inbox's mutex.
	maxPlainBytes   = 16 << 10
	inboxChunkBytes = 64 << 10
)

// isPlainWrite reports whether an inboxWrite can represent write: a small put or delete, without a condition, a bound or a request ID.
func isPlainWrite(write *meta.Write) bool {
	return len(write.Key)+len(write.Value) <= maxPlainBytes && !write.IsRangeDelete && !write.HasCondition && !write.IsIncrement &&
		!write.HasRequestID() && write.IfTimestamp|write.MinTimestamp|write.MaxTimestamp == 0
}

// inboxWrite is an admitted write on its way to the store's thread. A plain write has no object of its own before or after.
type inboxWrite struct {
	// rangeID is zero if the range is that of the key.
	rangeID meta.RangeID
	// general is nil for a plain write, which the other fields describe.
	general *pendingWrite

	callback   meta.WriteCallback
	admittedAt hlc.Instant
	// content is the key and then the value, in a chunk of the inbox.
	content                               []byte
	nonce                                 meta.Nonce
	previousCommit, expiration, expiresAt hlc.Timestamp
	ttl                                   time.Duration
	keyLength                             uint16
	isDelete, isRetry, isBelowFairShare   bool
}

func (w *inboxWrite) getKey() []byte {
	if w.general != nil {
		return w.general.write.Key
	}
	return w.content[:w.keyLength:w.keyLength]
}

// convertToPending sets pending to the write as its range queues it. A plain write borrows buffer and the inbox's chunk. Both arguments are zero.
func (w *inboxWrite) convertToPending(pending *pendingWrite, buffer *meta.Write) {
	if w.general != nil {
		*pending = *w.general
		return
	}
	buffer.Key, buffer.Value, buffer.IsDelete, buffer.IsRetry = w.getKey(), w.content[w.keyLength:], w.isDelete, w.isRetry
	buffer.Nonce, buffer.PreviousCommit, buffer.Expiration = w.nonce, w.previousCommit, w.expiration
	buffer.TTL, buffer.ExpiresAt, buffer.IsBelowFairShare = w.ttl, w.expiresAt, w.isBelowFairShare
	pending.write, pending.isBorrowed, pending.callback = buffer, true, w.callback
	pending.admittedAt, pending.sizeBytes = w.admittedAt, getAdmissionBytes(buffer)
}

// inboxBuffer holds writes in the order of their arrival, and the content of the plain ones.
type inboxBuffer struct {
	writes []inboxWrite
	chunks [][]byte
}

func (b *inboxBuffer) addPlainWrite(call *meta.WriteCall, admittedAt hlc.Instant) {
	last := len(b.chunks) - 1
	if last < 0 || cap(b.chunks[last])-len(b.chunks[last]) < len(call.Key)+len(call.Value) {
		b.chunks, last = append(b.chunks, bufferpool.TakeBuffer(inboxChunkBytes)), last+1
	}
	start := len(b.chunks[last])
	chunk := append(append(b.chunks[last], call.Key...), call.Value...)
	b.chunks[last] = chunk
	b.writes = append(b.writes, inboxWrite{
		rangeID: call.RangeID, callback: call.Callback, admittedAt: admittedAt, content: slices.Clip(chunk[start:]), nonce: call.Nonce,
		previousCommit: call.PreviousCommit, expiration: call.Expiration, expiresAt: call.ExpiresAt, ttl: call.TTL,
		keyLength: uint16(len(call.Key)), isDelete: call.IsDelete, isRetry: call.IsRetry, isBelowFairShare: call.IsBelowFairShare,
	})
}

// writeInbox carries admitted writes to the store's thread, which takes them in rounds. Admission bounds it.
type writeInbox struct {
	mutex sync.Mutex
	open  inboxBuffer
	// isPosted means that the store's thread will call takeWrites.
	isPosted bool

	// taken is the other buffer, which only the store's thread uses. Its first takenCount writes have been returned.
	taken      inboxBuffer
	takenCount int
}

// addWrites runs add under the mutex, and reports whether the caller must notify the store's thread. It is safe for concurrent use.
func (b *writeInbox) addWrites(add func(*inboxBuffer)) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	add(&b.open)
	mustPost := !b.isPosted && len(b.open.writes) > 0
	b.isPosted = b.isPosted || mustPost
	return mustPost
}

func (b *writeInbox) countWrites() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.taken.writes) - b.takenCount + len(b.open.writes)
}

// takeWrites returns the oldest writes, which are valid until releaseWrites, and whether the caller must take more without a notification.
func (b *writeInbox) takeWrites() (writes []inboxWrite, hasMore bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.taken.writes) == 0 {
		if cap(b.taken.writes) > maxIdleInboxLength && len(b.open.writes) < maxWritesPerRound/8 {
			b.taken.writes = nil // A burst has ended.
		}
		b.taken, b.open = b.open, b.taken
	}
	writes = b.taken.writes[b.takenCount:min(b.takenCount+maxWritesPerRound, len(b.taken.writes))]
	b.takenCount += len(writes)
	b.isPosted = b.takenCount < len(b.taken.writes) || len(b.open.writes) > 0
	return writes, b.isPosted
}

// shrinkBuffers drops the spare capacity. No result of takeWrites may be in use.
func (b *writeInbox) shrinkBuffers() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.open.writes, b.taken.writes = append([]inboxWrite(nil), b.open.writes...), append([]inboxWrite(nil), b.taken.writes...)
}

// releaseWrites follows the last use of a result of takeWrites.
func (b *writeInbox) releaseWrites() {
	if taken := &b.taken; b.takenCount == len(taken.writes) {
		for _, chunk := range taken.chunks {
			bufferpool.RecycleBuffer(chunk)
		}
		clear(taken.writes)
		clear(taken.chunks)
		taken.writes, taken.chunks, b.takenCount = taken.writes[:0], taken.chunks[:0], 0
	}
}

package budget

import (
	"context"
	"sync"
	"time"
)

const (
	// maxUnreservedStreamBytes is the largest message that needs no StreamReservation. The limit on the number of streams covers it.
	maxUnreservedStreamBytes = 64 << 10
	// While a stream waits for memory, a consumer that holds some is disconnected after stalledSweepCount sweeps without progress.
	// The timeout counts sweeps, so a pause of the node itself disconnects no consumer.
	streamSweepInterval = 500 * time.Millisecond
	stalledSweepCount   = 4
)

// StreamPool bounds the messages that a node holds for the consumers of its streams. It is safe for concurrent use.
//
// It is separate from the Pool of requests, because a consumer decides how long it holds a message, and must delay no request.
// A stream waits for memory in the order of arrival, where a request would be refused.
type StreamPool struct {
	memory Semaphore
	// snapshotMemory limits snapshot pages and the batches of slow streams to half of memory. They wait for it first,
	// so no batch of a fast stream queues behind them.
	snapshotMemory Semaphore
	// unverifiedMemory limits all but the batches of verified streams to three quarters of memory, in the same way.
	unverifiedMemory Semaphore

	mutex sync.Mutex
	// users counts the reservations of each stream that hold memory or wait for it.
	users       map[*Stream]int
	waiterCount int
	isSweeping  bool
	// hasRefusedPage is true if a snapshot page was refused since the last sweep, which counts as a waiter.
	hasRefusedPage bool
}

// NewStreamPool returns a pool of limitBytes. A larger message takes the whole pool.
func NewStreamPool(limitBytes int) *StreamPool {
	p := &StreamPool{users: map[*Stream]int{}}
	p.SetLimit(limitBytes)
	return p
}

// SetLimit replaces the limitBytes of NewStreamPool. The messages that are being sent keep their memory.
func (p *StreamPool) SetLimit(limitBytes int) {
	p.memory.SetLimit(int64(limitBytes))
	p.unverifiedMemory.SetLimit(int64(limitBytes / 4 * 3))
	p.snapshotMemory.SetLimit(int64(limitBytes / 2))
}

// Consumer is the receiving end of a Stream. Its functions must not block.
type Consumer struct {
	// GetProgress returns a number that changes when the consumer takes a part of a message.
	GetProgress func() int64
	// GetUnsentBytes, unless nil, returns how much of the finished sends still waits for the consumer.
	GetUnsentBytes func() int64
	// Disconnect makes the send in progress fail, and frees its message.
	Disconnect func()
	// CountEncodedBytes returns the size of data in a message. If it is nil, that is len(data).
	CountEncodedBytes func(data []byte) int
}

// Stream is the part of one consumer in a StreamPool. It is safe for concurrent use. A nil Stream has no limit.
type Stream struct {
	pool     *StreamPool
	consumer Consumer
	speed    streamSpeed

	mutex           sync.Mutex
	isSending       bool
	sampledProgress int64
	// idleSweepCount counts the sweeps since the send in progress began, or since sampledProgress changed.
	idleSweepCount int
}

// NewStream returns a stream that holds nothing.
func (p *StreamPool) NewStream(consumer Consumer) *Stream {
	return &Stream{pool: p, consumer: consumer, speed: streamSpeed{snapshotMemory: &p.snapshotMemory, getUnsentBytes: consumer.GetUnsentBytes}}
}

// CountEncodedBytes returns the size of data in a message of the stream.
func (s *Stream) CountEncodedBytes(data []byte) int {
	if s == nil || s.consumer.CountEncodedBytes == nil {
		return len(data)
	}
	return s.consumer.CountEncodedBytes(data)
}

// RunSend calls send, which waits for the consumer. The Consumer is disconnected only during such a call. Calls must not overlap.
func (s *Stream) RunSend(send func() error) error {
	if s != nil {
		s.setSending(true)
		defer s.setSending(false)
	}
	return send()
}

func (s *Stream) setSending(isSending bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isSending, s.idleSweepCount = isSending, 0
}

func (s *Stream) disconnectIfStalled() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isSending {
		return
	}
	if progress := s.consumer.GetProgress(); progress != s.sampledProgress {
		s.sampledProgress, s.idleSweepCount = progress, 0
	} else if s.idleSweepCount++; s.idleSweepCount == stalledSweepCount {
		s.consumer.Disconnect()
	}
}

// addUsers changes the number of the reservations of stream, and the number of those that wait.
func (p *StreamPool) addUsers(stream *Stream, userCount, waiterCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.users[stream] += userCount; p.users[stream] == 0 {
		delete(p.users, stream)
	}
	p.waiterCount += waiterCount
	p.scheduleSweepLocked()
}

func (p *StreamPool) recordRefusedPage() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasRefusedPage = true
	p.scheduleSweepLocked()
}

func (p *StreamPool) scheduleSweepLocked() {
	if (p.waiterCount > 0 || p.hasRefusedPage) && !p.isSweeping {
		p.isSweeping = true
		time.AfterFunc(streamSweepInterval, p.sweepStreams)
	}
}

func (p *StreamPool) sweepStreams() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isSweeping, p.hasRefusedPage = p.waiterCount > 0 || p.hasRefusedPage, false; !p.isSweeping {
		return
	}
	for stream := range p.users {
		stream.disconnectIfStalled()
	}
	time.AfterFunc(streamSweepInterval, p.sweepStreams)
}

// StreamReservation is the memory of one message at a time. One goroutine at a time may use it.
type StreamReservation struct {
	stream     *Stream
	held       streamCharge
	isSnapshot bool
	// isSlow and isVerified are from when the reservation asked for its first bytes, which it got at acquiredAt. A page is always slow.
	isSlow, isVerified bool
	acquiredAt         time.Time
}

// NewReservation returns an empty reservation.
func (s *Stream) NewReservation() *StreamReservation { return &StreamReservation{stream: s} }

// NewSnapshotReservation returns an empty reservation for the pages of a snapshot.
func (s *Stream) NewSnapshotReservation() *StreamReservation {
	return &StreamReservation{stream: s, isSnapshot: true}
}

// NewWindowReservation returns an empty reservation for the flow control window that fills behind a blocked batch.
// A probe keeps no memory for it, so it is charged like a page unless the stream is known to be fast.
func (s *Stream) NewWindowReservation() *StreamReservation {
	return &StreamReservation{stream: s, isSnapshot: s != nil && s.speed.isSlowOrProbing()}
}

// CountUnreservedItems returns how many of the itemCount items in a message of byteCount need no reservation, at their mean size.
func CountUnreservedItems(itemCount, byteCount int) int {
	return itemCount * maxUnreservedStreamBytes / byteCount
}

// getCharge returns what the reservation must have of each semaphore to hold byteCount bytes.
func (r *StreamReservation) getCharge(byteCount int64) streamCharge {
	charge, snapshotLimitBytes := streamCharge{totalTier: byteCount}, r.stream.pool.snapshotMemory.GetLimit()
	if r.isSlow {
		charge[snapshotTier] = min(byteCount, snapshotLimitBytes)
		charge[unverifiedTier] = charge[snapshotTier]
	} else if !r.isVerified { // The charge must fit beside those of slow streams. The difference can be negative during SetLimit.
		charge[unverifiedTier] = min(byteCount, max(r.stream.pool.unverifiedMemory.GetLimit()-snapshotLimitBytes, 0))
	}
	return charge
}

// getMissingBytes returns what the reservation lacks for a message of byteCount.
func (r *StreamReservation) getMissingBytes(byteCount int) int64 {
	if r.stream == nil || byteCount <= maxUnreservedStreamBytes {
		return 0
	}
	return max(min(int64(byteCount), r.stream.pool.memory.GetLimit())-r.held[totalTier], 0)
}

func (r *StreamReservation) beginMessage(hasBacklog bool) {
	r.isSlow = r.isSnapshot || r.stream.speed.beginBatch(hasBacklog)
	r.isVerified = !r.isSlow && r.stream.speed.isVerified()
}

func (r *StreamReservation) cancelMessageIfEmpty() {
	if r.held[totalTier] == 0 {
		r.stream.speed.cancelBatch(r.isSlow)
	}
}

// TryReserve makes the reservation hold at least byteCount bytes, or returns false. The caller then discards its message, and calls WaitForBytes.
func (r *StreamReservation) TryReserve(byteCount int) bool {
	missingBytes, heldBytes := r.getMissingBytes(byteCount), r.held[totalTier]
	if missingBytes == 0 {
		return true
	}
	if heldBytes == 0 {
		r.beginMessage(r.stream.speed.hasUnverifiedBacklog())
		r.acquiredAt = time.Now()
		defer r.cancelMessageIfEmpty()
	}
	pool, missing := r.stream.pool, r.getCharge(heldBytes+missingBytes)
	for tier := range missing {
		missing[tier] = max(missing[tier]-r.held[tier], 0)
	}
	if !pool.acquireCharge(missing, (*Semaphore).TryAcquire) {
		if r.isSlow {
			pool.recordRefusedPage()
		}
		return false
	}
	if heldBytes == 0 {
		pool.addUsers(r.stream, 1, 0)
	}
	for tier := range missing {
		r.held[tier] += missing[tier]
	}
	return true
}

// WaitForBytes returns once the reservation holds byteCount bytes, or ctx has ended. It holds no memory while it waits, so no wait is circular.
func (r *StreamReservation) WaitForBytes(ctx context.Context, byteCount int) error {
	r.ReleaseBytes()
	missingBytes := r.getMissingBytes(byteCount)
	if missingBytes == 0 {
		return nil
	}
	pool := r.stream.pool
	if !r.isSnapshot {
		r.stream.speed.waitForBacklog(ctx)
	}
	r.beginMessage(false)
	defer r.cancelMessageIfEmpty()
	pool.addUsers(r.stream, 1, 1)
	charge := r.getCharge(missingBytes)
	if !pool.acquireCharge(charge, func(memory *Semaphore, weight int64) bool { return memory.Acquire(ctx, weight) == nil }) {
		pool.addUsers(r.stream, -1, -1)
		return ctx.Err()
	}
	pool.addUsers(r.stream, 0, -1)
	r.held, r.acquiredAt = charge, time.Now()
	return nil
}

// The tiers are the semaphores of a StreamPool, in the order of acquisition.
const (
	snapshotTier = iota
	unverifiedTier
	totalTier
	tierCount
)

// streamCharge holds a number of bytes for each tier.
type streamCharge [tierCount]int64

// acquireCharge takes all of charge through acquire, or takes nothing and returns false.
func (p *StreamPool) acquireCharge(charge streamCharge, acquire func(*Semaphore, int64) bool) bool {
	tiers := [tierCount]*Semaphore{&p.snapshotMemory, &p.unverifiedMemory, &p.memory}
	for tier, byteCount := range charge {
		// A request for zero bytes would queue behind the waiters of its tier.
		if byteCount > 0 && !acquire(tiers[tier], byteCount) {
			for acquired := range tier {
				tiers[acquired].Release(charge[acquired])
			}
			return false
		}
	}
	return true
}

// ReleaseBytes empties the reservation.
func (r *StreamReservation) ReleaseBytes() {
	if r.held[totalTier] > 0 {
		pool := r.stream.pool
		pool.addUsers(r.stream, -1, 0)
		pool.memory.Release(r.held[totalTier])
		pool.unverifiedMemory.Release(r.held[unverifiedTier])
		if r.isSnapshot { // A page is much larger than a batch.
			pool.snapshotMemory.Release(r.held[snapshotTier])
		} else {
			r.stream.speed.finishBatch(r.isSlow, r.held[snapshotTier], time.Since(r.acquiredAt))
		}
		r.held = streamCharge{}
	}
}

type streamKey struct{}

// WithStream returns a context whose watch is charged to stream.
func WithStream(ctx context.Context, stream *Stream) context.Context {
	return context.WithValue(ctx, streamKey{}, stream)
}

// GetStream returns the stream of WithStream, or nil.
func GetStream(ctx context.Context) *Stream {
	stream, _ := ctx.Value(streamKey{}).(*Stream)
	return stream
}

package budget

import (
	"context"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// ErrExhausted is returned for a request whose Reservation cannot grow.
var ErrExhausted = meta.NewOverloadedError(meta.ReasonMemory, "the request or its reply exceeds this connection's share of the node's --memory")

// Reservation is the memory of one request, from its first byte to the last byte of its reply.
// It is safe for concurrent use. Only ReserveSpare waits.
type Reservation struct {
	mutex sync.Mutex
	// share is nil after Close.
	share       *Share
	heldBytes   int64
	class       class
	isOversized bool
	// isUnrestricted is true for the oversized request that has set Pool.hasOversized.
	isUnrestricted bool
	// isReading is true from BeginRead to EndRead. spareBytes is the part of heldBytes that is not in use.
	isReading  bool
	spareBytes int64
	// scanPool is the pool in whose scanCount the request is, also after Close, or nil.
	scanPool *Pool
	// rowBuffers holds the arguments of AddRowBuffer since BeginRead.
	rowBuffers [][]byte
}

// NewReservation returns an empty reservation. It is a value, so that a request can embed it.
func (s *Share) NewReservation() Reservation { return Reservation{share: s} }

// NewWaitingReservation is NewReservation followed by MarkWaiting.
func (s *Share) NewWaitingReservation() Reservation {
	return Reservation{share: s, class: classWaiting}
}

// GetShare returns the share of the request's connection, or nil after Close.
func (r *Reservation) GetShare() *Share {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.share
}

// Reserve takes byteCount more bytes, or takes nothing and returns false.
func (r *Reservation) Reserve(byteCount int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	takenBytes := min(int64(byteCount), r.spareBytes)
	if missingBytes := int64(byteCount) - takenBytes; (missingBytes > 0 || takenBytes == 0) && !r.reserveLocked(missingBytes) {
		return false
	}
	r.spareBytes -= takenBytes
	return true
}

func (r *Reservation) reserveLocked(byteCount int64) bool {
	switch {
	case r.share == nil:
		return false
	case !r.isOversized && r.share.reserveBytes(r.class, byteCount, r.heldBytes+byteCount <= GuaranteedBytes):
		r.setHeldLocked(r.heldBytes + byteCount)
		return true
	}
	return r.reserveOversizedLocked(byteCount)
}

// reserveOversizedLocked is for a request that would be most of its connection's memory. Any other is one request too many.
// It gets a small part of what such requests leave free, since their clients may have stalled. One at a time may take all of that.
func (r *Reservation) reserveOversizedLocked(byteCount int64) bool {
	pool, sizeBytes := r.share.pool, r.heldBytes+byteCount
	limitBytes := pool.limitBytes.Load() / 4 * 3
	if sizeBytes > limitBytes || !r.isOversized && sizeBytes <= int64(r.share.GetUsedBytes())-r.heldBytes {
		return false
	}
	pool.oversizedMutex.Lock()
	defer pool.oversizedMutex.Unlock()
	freeBytes := limitBytes - pool.oversizedBytes.Load() - sizeBytes
	if r.isOversized {
		freeBytes += r.heldBytes
	}
	if r.class == classWaiting && !r.fitsHeadroomLocked(sizeBytes) {
		pool.isContended.Store(true)
		return false
	}
	if freeBytes >= 0 && sizeBytes > freeBytes/oversizedDivisor && !r.isUnrestricted {
		r.isUnrestricted = pool.hasOversized.CompareAndSwap(false, true)
	}
	if freeBytes < 0 || sizeBytes > freeBytes/oversizedDivisor && !r.isUnrestricted {
		pool.isContended.Store(true)
		return false
	}
	r.addLocked(-r.heldBytes)
	r.isOversized = true
	r.addLocked(sizeBytes)
	return true
}

// fitsHeadroomLocked reports whether an oversized waiting request of sizeBytes is within the soft limit, or the only oversized one and over twice
// the size of all other large ones. A write is copied about ten times on its way to the log, so a small heap holds only one.
func (r *Reservation) fitsHeadroomLocked(sizeBytes int64) bool {
	pool := r.share.pool
	otherOversizedBytes, otherLargeBytes := pool.oversizedWaitingBytes.Load(), pool.largeBytes[classWaiting].Load()
	if r.isOversized {
		otherOversizedBytes -= r.heldBytes
	} else if r.heldBytes > GuaranteedBytes {
		otherLargeBytes -= r.heldBytes
	}
	if shortage := pool.shortage.Load(); shortage != nil && !r.isOversized && sizeBytes > shortage.MaxRequestBytes {
		shortage.OnRefusal()
		return false
	}
	isAlone := otherOversizedBytes == 0 && (r.isOversized || otherLargeBytes < sizeBytes/2)
	return isAlone || otherOversizedBytes+otherLargeBytes+sizeBytes <= pool.softLimitBytes.Load()
}

func (r *Reservation) setHeldLocked(heldBytes int64) {
	getLargeBytes := func(byteCount int64) int64 {
		if byteCount <= GuaranteedBytes || r.isOversized {
			return 0
		}
		return byteCount
	}
	if change := getLargeBytes(heldBytes) - getLargeBytes(r.heldBytes); change != 0 {
		r.share.largeBytes[r.class].Add(change)
		r.share.pool.largeBytes[r.class].Add(change)
	}
	r.heldBytes = heldBytes
}

func (r *Reservation) addLocked(byteCount int64) {
	r.setHeldLocked(r.heldBytes + byteCount)
	if r.isOversized {
		r.share.oversizedBytes.Add(byteCount)
		r.share.pool.oversizedBytes.Add(byteCount)
		if r.class == classWaiting {
			r.share.pool.oversizedWaitingBytes.Add(byteCount)
		}
	} else {
		r.share.addBytes(r.class, byteCount)
		r.share.pool.usedBytes[r.class].Add(byteCount)
	}
}

func (r *Reservation) releaseLocked(byteCount int64) {
	if r.share == nil {
		return
	}
	if min(byteCount, r.heldBytes) > GuaranteedBytes {
		defer r.share.pool.signalRelease()
	}
	if r.addLocked(-min(byteCount, r.heldBytes)); r.isOversized && r.heldBytes == 0 {
		if r.isUnrestricted {
			r.share.pool.hasOversized.Store(false)
		}
		r.isOversized, r.isUnrestricted = false, false
	}
}

// Charge takes bytes that are already in use, even beyond the limits.
func (r *Reservation) Charge(byteCount int) { r.Release(-byteCount) }

// Release returns a part of the reservation, or all that Resize or Reset has left of it.
func (r *Reservation) Release(byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	releasedBytes := int64(byteCount)
	if r.isReading {
		spareBytes := r.spareBytes + releasedBytes
		r.spareBytes, releasedBytes = min(max(spareBytes, 0), r.heldBytes), min(spareBytes, 0)
	}
	if releasedBytes != 0 {
		r.releaseLocked(releasedBytes)
	}
}

// Resize makes the reservation hold byteCount bytes, none of them spare, or keeps its size and returns false. Shrinking succeeds.
func (r *Reservation) Resize(byteCount int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.spareBytes = 0; int64(byteCount) > r.heldBytes {
		return r.reserveLocked(int64(byteCount) - r.heldBytes)
	}
	r.releaseLocked(r.heldBytes - int64(byteCount))
	return true
}

// MarkWaiting moves the request to the class of those that wait for a leaseholder, or returns false.
func (r *Reservation) MarkWaiting() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.share == nil || r.isOversized || r.class == classWaiting {
		return r.share != nil
	}
	heldBytes := r.heldBytes
	r.addLocked(-heldBytes)
	if r.class = classWaiting; r.reserveLocked(heldBytes) {
		return true
	}
	r.class = classImmediate
	r.addLocked(heldBytes)
	return false
}

// Reset releases all bytes, and makes the reservation ready for another request.
func (r *Reservation) Reset() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releaseLocked(r.heldBytes)
	r.class, r.spareBytes, r.rowBuffers = classImmediate, 0, nil
}

// Close releases all bytes. Afterwards Reserve fails, and the other methods have no effect.
func (r *Reservation) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releaseLocked(r.heldBytes)
	r.share, r.spareBytes = nil, 0
}

type reservationKey struct{}

// WithReservation returns a context whose calls to a gateway are charged to reservation.
func WithReservation(ctx context.Context, reservation *Reservation) context.Context {
	return context.WithValue(ctx, reservationKey{}, reservation)
}

// GetReservation returns the reservation of WithReservation, or nil.
func GetReservation(ctx context.Context) *Reservation {
	reservation, _ := ctx.Value(reservationKey{}).(*Reservation)
	return reservation
}

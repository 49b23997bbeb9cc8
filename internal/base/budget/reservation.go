package budget

import (
	"context"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// ErrExhausted is returned for a request whose Reservation cannot grow.
var ErrExhausted = meta.NewError(meta.CodeOverloaded, "the request or its reply exceeds this connection's share of the node's --memory")

// Reservation is the memory of one request, from its first byte to the last byte of its reply.
// It is safe for concurrent use, and never waits.
type Reservation struct {
	mutex sync.Mutex
	// share is nil after Close.
	share       *Share
	heldBytes   int64
	class       class
	isOversized bool
}

// NewReservation returns an empty reservation. It is a value, so that a request can embed it.
func (s *Share) NewReservation() Reservation { return Reservation{share: s} }

// NewWaitingReservation is NewReservation followed by MarkWaiting.
func (s *Share) NewWaitingReservation() Reservation {
	return Reservation{share: s, class: classWaiting}
}

// Reserve takes byteCount more bytes, or takes nothing and returns false.
func (r *Reservation) Reserve(byteCount int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reserveLocked(int64(byteCount))
}

func (r *Reservation) reserveLocked(byteCount int64) bool {
	switch {
	case r.share == nil:
		return false
	case !r.isOversized && r.share.reserveBytes(r.class, byteCount, r.heldBytes+byteCount <= GuaranteedBytes):
		r.setHeldLocked(r.heldBytes + byteCount)
		return true
	case r.heldBytes+byteCount > r.share.pool.limitBytes/4*3 || !r.isOversized && !r.becomeOversizedLocked(byteCount):
		return false
	}
	r.addLocked(byteCount)
	return true
}

// becomeOversizedLocked is for a request that would be most of its connection's memory. Any other is one request too many.
func (r *Reservation) becomeOversizedLocked(byteCount int64) bool {
	pool, heldBytes := r.share.pool, r.heldBytes
	if otherBytes := int64(r.share.GetUsedBytes()) - heldBytes; heldBytes+byteCount <= otherBytes {
		return false
	}
	if !pool.hasOversized.CompareAndSwap(false, true) {
		pool.isContended.Store(true)
		return false
	}
	r.addLocked(-heldBytes)
	r.isOversized = true
	r.addLocked(heldBytes)
	return true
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
	} else {
		r.share.addBytes(r.class, byteCount)
		r.share.pool.usedBytes[r.class].Add(byteCount)
	}
}

func (r *Reservation) releaseLocked(byteCount int64) {
	if r.share == nil {
		return
	}
	if r.addLocked(-min(byteCount, r.heldBytes)); r.isOversized && r.heldBytes == 0 {
		r.isOversized = false
		r.share.pool.hasOversized.Store(false)
	}
}

// Charge takes bytes that are already in use, even beyond the limits.
func (r *Reservation) Charge(byteCount int) { r.Release(-byteCount) }

// Release returns a part of the reservation, or all that Resize or Reset has left of it.
func (r *Reservation) Release(byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releaseLocked(int64(byteCount))
}

// Resize makes the reservation hold byteCount bytes, or changes nothing and returns false. Shrinking succeeds.
func (r *Reservation) Resize(byteCount int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if int64(byteCount) > r.heldBytes {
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
	r.class = classImmediate
}

// Close releases all bytes. Afterwards Reserve fails, and the other methods have no effect.
func (r *Reservation) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releaseLocked(r.heldBytes)
	r.share = nil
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

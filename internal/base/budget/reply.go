package budget

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
)

// ReplyKind separates the reads whose sizes do not predict each other.
type ReplyKind uint8

// The kinds of reply.
const (
	ReplyToGet ReplyKind = iota
	ReplyToScan
	replyKindCount
)

// rowSizes holds the bytes per requested row of the last reply of each kind, or zero.
type rowSizes [replyKindCount]atomic.Int32

// BeginRead precedes the reading of a reply's rows. Until EndRead, released bytes stay with the request as spare bytes, which Reserve
// takes first. So the memory passes from buffers to rows to their encoding, and no other request takes it in between.
// It returns the rowBytes of the connection's last EndRead, or for a new connection that of the previous new one.
func (r *Reservation) BeginRead(kind ReplyKind) (rowBytes int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isReading, r.rowBuffers = r.share != nil, nil; !r.isReading {
		return 0
	}
	if kind == ReplyToScan && r.scanPool == nil { // The concurrent scans of one request count once.
		r.scanPool = r.share.pool
		r.scanPool.scanCount.Add(1)
	}
	if rowBytes := r.share.rowSizes[kind].Load(); rowBytes != 0 {
		return int(rowBytes)
	}
	return int(r.share.pool.firstRowSizes[kind].Load())
}

// EndRead keeps up to keptBytes of the spare bytes for the reply, until Resize. A rowBytes of zero is not recorded.
func (r *Reservation) EndRead(kind ReplyKind, rowBytes, keptBytes int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.scanPool != nil {
		r.scanPool.scanCount.Add(-1)
	}
	if r.isReading, r.scanPool = false, nil; r.share == nil {
		return
	}
	if recorded := &r.share.rowSizes[kind]; rowBytes != 0 && int(recorded.Load()) != rowBytes && recorded.Swap(int32(rowBytes)) == 0 {
		r.share.pool.firstRowSizes[kind].Store(int32(rowBytes))
	}
	r.limitSpareLocked(keptBytes)
}

func (r *Reservation) limitSpareLocked(keptBytes int) {
	if excessBytes := r.spareBytes - int64(keptBytes); excessBytes > 0 {
		r.spareBytes -= excessBytes
		r.releaseLocked(excessBytes)
	}
}

// AddRowBuffer takes over a pooled buffer that the rows of the reply alias.
func (r *Reservation) AddRowBuffer(buffer []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rowBuffers = append(r.rowBuffers, buffer)
}

// RecycleRowBuffers may follow the last use of the reply's rows. Close does not do that, because a canceled request may still use them.
func (r *Reservation) RecycleRowBuffers() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, buffer := range r.rowBuffers {
		bufferpool.RecycleBuffer(buffer)
	}
	r.rowBuffers = nil
}

// GetBytesPerScan divides the pool's limit equally among the scans in progress, of which the request must be one.
func (r *Reservation) GetBytesPerScan() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.scanPool == nil {
		return 0
	}
	return int(r.scanPool.limitBytes.Load() / r.scanPool.scanCount.Load())
}

// GetSpareBytes returns what the request holds for a reply that is not encoded yet.
func (r *Reservation) GetSpareBytes() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return int(r.spareBytes)
}

// ReserveOptionalSpare takes byteCount spare bytes that the read may not need, or returns false.
// It leaves a part of the pool and of the connection's share to the requests whose sizes are known.
func (r *Reservation) ReserveOptionalSpare(byteCount int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.share != nil && !r.isOversized && r.share.admitsOptionalBytes(r.class, int64(byteCount)) && r.reserveSpareLocked(int64(byteCount))
}

// ReserveSpare takes byteCount spare bytes, or returns false. It waits up to timeout for other large requests to release them.
func (r *Reservation) ReserveSpare(ctx context.Context, byteCount int, timeout time.Duration) bool {
	share := r.GetShare()
	if share == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for !r.tryReserveSpare(int64(byteCount)) {
		if ctx.Err() != nil {
			return false
		}
		select {
		case <-share.pool.released:
		case <-ctx.Done():
		}
	}
	share.pool.signalRelease() // The release may suffice for the next waiter too.
	return true
}

func (r *Reservation) tryReserveSpare(byteCount int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reserveSpareLocked(byteCount)
}

func (r *Reservation) reserveSpareLocked(byteCount int64) bool {
	isReserved := r.reserveLocked(byteCount)
	if isReserved {
		r.spareBytes += byteCount
	}
	return isReserved
}

// admitsOptionalBytes is the check of reserveBytes with three quarters of the pool, and half of a connection's maximum.
func (s *Share) admitsOptionalBytes(c class, byteCount int64) bool {
	freeBytes := s.pool.softLimitBytes.Load()/4*3 - s.pool.usedBytes[c].Load() - byteCount
	return s.usedBytes[c].Load()+byteCount <= min(c.getMaxBytes(freeBytes), s.pool.limitBytes.Load()/6)
}

// signalRelease wakes the call of ReserveSpare that has been blocked for longest.
func (p *Pool) signalRelease() {
	select {
	case p.released <- struct{}{}:
	default:
	}
}

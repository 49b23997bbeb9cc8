package budget

// addBytes changes the bytes that the connection holds in a class.
func (s *Share) addBytes(c class, byteCount int64) {
	switch usedBytes := s.usedBytes[c].Add(byteCount); {
	case c != classWaiting || byteCount == 0:
	case usedBytes == byteCount:
		s.pool.waitingShareCount.Add(1)
	case usedBytes == 0:
		s.pool.waitingShareCount.Add(-1)
	}
}

// IsBelowFairShare reports whether the connection's waiting requests hold at most half of the mean of the connections that have any.
// Admitting those beyond a limit does not defeat the limit: the others' requests end, and the mean falls with them.
func (s *Share) IsBelowFairShare() bool {
	heldBytes := s.usedBytes[classWaiting].Load() + s.oversizedBytes.Load()
	return 2*heldBytes*max(s.pool.waitingShareCount.Load(), 1) <= s.pool.usedBytes[classWaiting].Load()
}

// GetOtherWaitingBytes returns what the other waiting requests of the same connection hold.
func (r *Reservation) GetOtherWaitingBytes() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.share == nil {
		return 0
	}
	byteCount := r.share.usedBytes[classWaiting].Load()
	if r.class == classWaiting && !r.isOversized {
		byteCount -= r.heldBytes
	}
	return int(byteCount)
}

// MaxSharedBytes bounds a request of ReserveWaiting, so that it is small and never oversized.
const MaxSharedBytes = GuaranteedBytes / 2

// ReserveWaiting is Reserve for waiting requests of at most MaxSharedBytes each, which then need no Reservation.
func (s *Share) ReserveWaiting(byteCount int) bool {
	return s.reserveBytes(classWaiting, int64(byteCount), true)
}

// ReleaseWaiting returns bytes of ReserveWaiting.
func (s *Share) ReleaseWaiting(byteCount int) {
	if byteCount > 0 {
		s.addBytes(classWaiting, -int64(byteCount))
		s.pool.usedBytes[classWaiting].Add(-int64(byteCount))
	}
}

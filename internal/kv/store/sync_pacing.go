package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// A sync, and the messages that follow it, cost far more CPU than the writes that they carry. So syncs
// are spaced out where that is hard to notice, or pays most (journal/wake-ups.md). A write to a quiet
// node never waits, because the pause counts from the start of the previous sync.
const (
	maxSyncPause = 4 * time.Millisecond
	// roundTripsPerSyncPause keeps the pause small beside the round trip that a write takes anyway.
	roundTripsPerSyncPause = 16
	// writeRateAtMaxPause is the rate of applied writes, per second, from which the pause is the longest.
	writeRateAtMaxPause = 20_000
)

type syncPacer struct {
	pause      time.Duration
	nextSyncAt hlc.Instant
	// writeCount is the number of writes applied in this interval.
	writeCount int
}

// updateSyncPause runs once per interval.
func (s *Store) updateSyncPause() {
	pacer := &s.pipeline.pacer
	var nearest time.Duration
	for _, p := range s.peers.all {
		if roundTrip := p.getRoundTrip(); p.isLive && roundTrip > 0 && (nearest == 0 || roundTrip < nearest) {
			nearest = roundTrip
		}
	}
	writeRate := float64(pacer.writeCount) / s.config.CloseInterval.Seconds()
	pauseForRate := time.Duration(float64(maxSyncPause) * writeRate / writeRateAtMaxPause)
	pacer.pause, pacer.writeCount = min(max(nearest/roundTripsPerSyncPause, pauseForRate), maxSyncPause), 0
}

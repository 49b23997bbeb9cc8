package reader

import (
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
)

// probeInterval is the time between the gets that are made to wait for the disk, so that it is timed.
const probeInterval = 20 * time.Millisecond

// readProbe times one uncached get of a single key at a time. Larger reads take long on a healthy disk too.
// It is safe for concurrent use.
type readProbe struct {
	// startedAt is the hlc.Instant of the read in progress, or zero. endedAt and lastDuration describe the one before it.
	startedAt, endedAt, lastDuration atomic.Int64
	// claimedAt is the hlc.Instant of the last successful tryClaim.
	claimedAt atomic.Int64
}

// tryClaim reports whether the caller's read, which may not wait, should be left to an attempt that does.
func (p *readProbe) tryClaim(clock *hlc.ClusterClock) bool {
	now, claimedAt := clock.ReadMonotonic(), p.claimedAt.Load()
	return now.Sub(hlc.Instant(claimedAt)) >= probeInterval && p.claimedAt.CompareAndSwap(claimedAt, int64(now))
}

// tryStart reports whether the caller's read is the one to be timed.
func (p *readProbe) tryStart(clock *hlc.ClusterClock) bool {
	return p.startedAt.Load() == 0 && p.startedAt.CompareAndSwap(0, int64(clock.ReadMonotonic()))
}

func (p *readProbe) finishRead(clock *hlc.ClusterClock) {
	now := int64(clock.ReadMonotonic())
	p.lastDuration.Store(now - p.startedAt.Load())
	p.endedAt.Store(now)
	p.startedAt.Store(0)
}

// MeasureDiskLatency returns the latency of an uncached get that is in progress, or zero.
func (rd *Reader[R]) MeasureDiskLatency(now hlc.Instant) time.Duration {
	p := &rd.probe
	startedAt := hlc.Instant(p.startedAt.Load())
	if startedAt == 0 {
		return 0
	}
	return peerhealth.EstimateDuration(startedAt, now, hlc.Instant(p.endedAt.Load()), time.Duration(p.lastDuration.Load()))
}

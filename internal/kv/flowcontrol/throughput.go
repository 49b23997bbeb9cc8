package flowcontrol

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// maxStandingLatency is the longest that a node lets writes queue. It is well above the longest round trip between regions.
const maxStandingLatency = 400 * time.Millisecond

// throughputMeter measures the size of a queue that takes maxStandingLatency to drain.
type throughputMeter struct {
	// intervalBytes have left the queue since updatedAt.
	intervalBytes int64
	updatedAt     hlc.Instant
	// averageBytes is a moving average of what leaves in maxStandingLatency.
	averageBytes int64
}

// finishInterval runs once per interval, which an overloaded node stretches.
func (m *throughputMeter) finishInterval(now hlc.Instant) {
	elapsedMilliseconds := max(now.Sub(m.updatedAt).Milliseconds(), 1)
	m.averageBytes += (m.intervalBytes*maxStandingLatency.Milliseconds()/elapsedMilliseconds - m.averageBytes) / 2
	m.intervalBytes, m.updatedAt = 0, now
}

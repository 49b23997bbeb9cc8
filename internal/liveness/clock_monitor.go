package liveness

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
)

// maxOverloadDuration is how long clocks that all look slow are attributed to queued messages.
const maxOverloadDuration = time.Minute

// ClockMonitor estimates the cluster's time as the median of the nodes' wall clocks, so that a step of
// the leader's own clock neither admits a far expiration nor refuses a correct one.
//
// A clock is represented by its origin: what it would have shown at this process's Instant zero.
// The origin is constant until the clock steps.
type ClockMonitor struct {
	maxOffset, sampleLifetime, disagreementTimeout time.Duration

	samples map[meta.NodeID]clockSample
	origins []hlc.Timestamp // scratch space of Update
	// confirmedOrigin is the local clock's origin at confirmedAt, the last Update at which it was near the median.
	confirmedOrigin hlc.Timestamp
	confirmedAt     hlc.Instant
	// agreedAt is the last Update at which the local clock was near the estimate of the cluster's time.
	agreedAt hlc.Instant
	// highestOrigin bounds the origins of acceptable clocks.
	highestOrigin hlc.Timestamp
}

type clockSample struct {
	origin     hlc.Timestamp
	receivedAt hlc.Instant
}

// NewClockMonitor returns a monitor that accepts nothing before its first Update.
func NewClockMonitor(maxOffset, sampleLifetime, disagreementTimeout time.Duration) *ClockMonitor {
	return &ClockMonitor{
		maxOffset:           maxOffset,
		sampleLifetime:      sampleLifetime,
		disagreementTimeout: disagreementTimeout,
		samples:             make(map[meta.NodeID]clockSample),
	}
}

// RecordSample notes the wall clock that another node had when it sent a message.
func (m *ClockMonitor) RecordSample(nodeID meta.NodeID, wall hlc.Timestamp, now hlc.Instant) {
	m.samples[nodeID] = clockSample{origin: getOrigin(wall, now), receivedAt: now}
}

// Update recomputes the median from the recent samples and the local wall clock. Unless isSoleVoter, it keeps
// the previous estimate while there is no sample, because the local clock would confirm itself.
func (m *ClockMonitor) Update(wall hlc.Timestamp, now hlc.Instant, isSoleVoter bool) {
	localOrigin := getOrigin(wall, now)
	m.origins = append(m.origins[:0], localOrigin)
	for nodeID, sample := range m.samples {
		if now.Sub(sample.receivedAt) > m.sampleLifetime {
			delete(m.samples, nodeID)
		} else {
			m.origins = append(m.origins, sample.origin)
		}
	}
	if len(m.samples) == 0 && !isSoleVoter {
		return
	}
	slices.Sort(m.origins)
	// A tie goes to the slower clock: a refusal is temporary, and a far expiration is permanent.
	reference := m.origins[(len(m.origins)-1)/2]
	if localOrigin.Sub(reference).Abs() <= m.maxOffset {
		m.confirmedOrigin, m.confirmedAt = localOrigin, now
	}
	// A queued message makes its clock look slow. While most are queued, a prompt one would look fast.
	if m.confirmedAt != 0 && now.Sub(m.confirmedAt) <= maxOverloadDuration {
		reference = max(reference, m.confirmedOrigin)
	}
	if localOrigin.Sub(reference).Abs() <= m.maxOffset {
		m.agreedAt = now
	}
	m.highestOrigin = reference.Add(m.maxOffset)
}

// IsTooFarAhead reports whether a wall clock that was read no later than now is beyond the clock bound.
func (m *ClockMonitor) IsTooFarAhead(wall hlc.Timestamp, now hlc.Instant) bool {
	return getOrigin(wall, now) > m.highestOrigin
}

// IsLocalClockWrong reports whether the local clock has been far from the cluster's time for the disagreement timeout.
func (m *ClockMonitor) IsLocalClockWrong(now hlc.Instant) bool {
	return m.agreedAt == 0 || now.Sub(m.agreedAt) > m.disagreementTimeout
}

func getOrigin(wall hlc.Timestamp, now hlc.Instant) hlc.Timestamp { return wall.Add(-now.Sub(0)) }

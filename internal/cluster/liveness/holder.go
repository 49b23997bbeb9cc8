package liveness

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// maxUnacknowledged covers more than a TTL of heartbeats. An older one could not make the epoch valid.
const maxUnacknowledged = 32

// Holder is one process's side of its node's liveness.
type Holder struct {
	incarnation Incarnation
	validity    time.Duration
	liveness    meta.Liveness
	// unacknowledged is in ascending order of counter.
	unacknowledged []sentHeartbeat
}

type sentHeartbeat struct {
	counter meta.DiskCounter
	sentAt  hlc.Instant
}

// NewHolder returns a holder with no epoch. It relies on each heartbeat for ttl minus clockRateMargin.
func NewHolder(incarnation Incarnation, ttl, clockRateMargin time.Duration) *Holder {
	return &Holder{incarnation: incarnation, validity: ttl - clockRateMargin}
}

// GetLiveness returns the acknowledged state.
func (h *Holder) GetLiveness() meta.Liveness { return h.liveness }

// CreateHeartbeat returns the heartbeat that follows the synced write with the given counter.
// Validity counts from now, however often the heartbeat is sent.
func (h *Holder) CreateHeartbeat(bootCounter, counter meta.DiskCounter, now hlc.Instant) Heartbeat {
	if len(h.unacknowledged) == maxUnacknowledged {
		h.unacknowledged = slices.Delete(h.unacknowledged, 0, 1)
	}
	h.unacknowledged = append(h.unacknowledged, sentHeartbeat{counter: counter, sentAt: now})
	return Heartbeat{Incarnation: h.incarnation, BootCounter: bootCounter, Counter: counter}
}

// Acknowledge takes a committed value of the node's record. It ignores one that is not live,
// belongs to another process, or is older than what the holder has seen.
func (h *Holder) Acknowledge(record Record) {
	if !record.IsLive || record.Incarnation != h.incarnation {
		return
	}
	index := slices.IndexFunc(h.unacknowledged, func(sent sentHeartbeat) bool { return sent.counter == record.Counter })
	if index < 0 {
		return
	}
	h.liveness = meta.Liveness{
		Epoch:      record.Epoch,
		Expiration: record.Expiration,
		ValidUntil: h.unacknowledged[index].sentAt.Add(h.validity),
	}
	h.unacknowledged = slices.Delete(h.unacknowledged, 0, index+1)
}

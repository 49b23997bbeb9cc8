package flowcontrol

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// A part counts as partOverheadBytes and partCopyCount times its size, which is logged when it is prepared and written when it is decided.
	partOverheadBytes, partCopyCount = 32 << 10, 2
	// minPartLimitBytes lets a quiet node take a burst, and is little work for a saturated one.
	minPartLimitBytes = 512 * partOverheadBytes
	// maxPartDelay is how long parts may queue, beyond the round trips of their prepare and their decision.
	// A longer queue would start their recoveries, after meta.RecoveryDelay.
	maxPartDelay = 300 * time.Millisecond
	// After maxPartAge a part no longer counts, so that those which wait for an unavailable range stop no others.
	maxPartAge = 2 * time.Second
	// These are the inverse weights of one interval in the rate of decisions. A stall lowers it only a little.
	// Few parts, as while callers wait for a failover, say almost nothing about the capacity that their backlog will need.
	risingSmoothing, fallingSmoothing, idleSmoothing = 2, 4, 32
)

// partLimit computes the limit of ClassPart: what the node has decided within maxPartDelay, whichever node or coordinator is the bottleneck.
// It applies at all times. A late part holds back its range's readers, and its recovery adds load, so an overload must be refused before it is prepared.
type partLimit struct {
	// held is in the order of age, and includes released ones.
	held []*HeldPart
	// decidedBytes covers the time since updatedAt.
	decidedBytes, bytesPerSecond int64
	updatedAt                    hlc.Instant
}

// HeldPart is one part's share of ClassPart.
type HeldPart struct {
	controller *Controller
	heldAt     hlc.Instant
	// sizeBytes is zero once the part is released.
	sizeBytes int64
}

// HoldPart counts a part that is being prepared. One that only waits for a lock does not count, so a hot key causes no refusals.
func (c *Controller) HoldPart(sizeBytes int, now hlc.Instant) *HeldPart {
	part := &HeldPart{controller: c, heldAt: now, sizeBytes: int64(partOverheadBytes + partCopyCount*sizeBytes)}
	c.classes[ClassPart].usedBytes.Add(part.sizeBytes)
	c.parts.held = append(c.parts.held, part)
	return part
}

// Release follows the decision of the part. It accepts nil, and may be repeated.
func (p *HeldPart) Release() {
	if p != nil {
		p.controller.parts.decidedBytes += p.removePart()
	}
}

func (p *HeldPart) removePart() (sizeBytes int64) {
	sizeBytes, p.sizeBytes = p.sizeBytes, 0
	p.controller.classes[ClassPart].usedBytes.Add(-sizeBytes)
	return sizeBytes
}

// HasManyParts reports whether the recoveries of the undecided parts could overload the node.
func (c *Controller) HasManyParts() bool {
	return c.classes[ClassPart].usedBytes.Load() >= minPartLimitBytes/2
}

func (l *partLimit) updateLimit(class *classState, now hlc.Instant, roundTrip time.Duration) {
	for ; len(l.held) > 0 && (l.held[0].sizeBytes == 0 || now.Sub(l.held[0].heldAt) >= maxPartAge); l.held[0], l.held = nil, l.held[1:] {
		l.held[0].removePart()
	}
	switch change := l.decidedBytes*1000/max(now.Sub(l.updatedAt).Milliseconds(), 1) - l.bytesPerSecond; {
	case change > 0:
		l.bytesPerSecond += change / risingSmoothing
	case 2*class.usedBytes.Load() > class.limitBytes.Load():
		l.bytesPerSecond += change / fallingSmoothing
	default:
		l.bytesPerSecond += change / idleSmoothing
	}
	l.decidedBytes, l.updatedAt = 0, now
	limitBytes := max(l.bytesPerSecond*(maxPartDelay+2*roundTrip).Milliseconds()/1000, minPartLimitBytes)
	class.setLimits(limitBytes, limitBytes, l.bytesPerSecond)
}

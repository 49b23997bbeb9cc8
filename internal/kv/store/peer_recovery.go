package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// failureGracePeriod is how long a failure may turn out to be a pause. It matches the time after which an epoch ends.
	failureGracePeriod = 3 * time.Second
	// A node that has returned gets no lease for minWarmUpDuration, in which reads fill its caches, nor while it is
	// catching up. After maxWarmUpDuration it is merely busy, which must not suspend lease preferences for good.
	minWarmUpDuration = 8 * time.Second
	maxWarmUpDuration = 2 * time.Minute
	// A node has caught up after catchUpQuietPeriod without a snapshot, and without an update that is maxUpdateDelay late.
	catchUpQuietPeriod = 3 * time.Second
	maxUpdateDelay     = 100 * time.Millisecond
)

// hasFailedRecently reports whether the peer was taken for failed within failureGracePeriod, even if it has returned since.
func (p *peer) hasFailedRecently(now hlc.Instant) bool {
	return p.failedAt != 0 && now.Sub(p.failedAt) < failureGracePeriod
}

// isWarmingUp reports whether a live peer should get only the leases that cannot stay where they are.
func (ps *peerSet) isWarmingUp(nodeID meta.NodeID) bool {
	p := ps.getPeer(nodeID)
	liveDuration := ps.now.Sub(p.liveSince)
	return liveDuration < minWarmUpDuration || ps.now < p.caughtUpAt && liveDuration < maxWarmUpDuration
}

// checkUpdateDelay notices a peer that is short of CPU or disk time. sentAt is on the peer's clock, so network delay has no effect.
func (ps *peerSet) checkUpdateDelay(p *peer, sentAt hlc.Instant) {
	if sentAt.Sub(p.status.sentAt) > ps.config.CloseInterval+maxUpdateDelay {
		p.extendCatchUp(ps.now)
	}
}

func (p *peer) extendCatchUp(now hlc.Instant) { p.caughtUpAt = now.Add(catchUpQuietPeriod) }

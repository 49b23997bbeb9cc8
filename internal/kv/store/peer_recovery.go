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
	// A node has caught up after catchUpQuietPeriod without a snapshot, and without a beacon that is maxBeaconDelay late.
	catchUpQuietPeriod = 3 * time.Second
	maxBeaconDelay     = 100 * time.Millisecond
)

// hasFailedRecently reports whether the peer was taken for failed within failureGracePeriod, even if it has returned since.
func (p *peer) hasFailedRecently(now hlc.Instant) bool {
	return p.failedAt != 0 && now.Sub(p.failedAt) < failureGracePeriod
}

// isWarmingUp reports whether a live peer should get only the leases that cannot stay where they are.
func (s *Store) isWarmingUp(nodeID meta.NodeID) bool {
	p := s.peers.getPeer(nodeID)
	liveDuration := s.now.Sub(p.liveSince)
	return liveDuration < minWarmUpDuration || s.now < p.caughtUpAt && liveDuration < maxWarmUpDuration
}

// checkBeaconDelay notices a peer that is short of CPU or disk time. sentAt is on the peer's clock, so network delay has no effect.
func (s *Store) checkBeaconDelay(p *peer, sentAt hlc.Instant) {
	if sentAt.Sub(p.status.sentAt) > s.config.CloseInterval+maxBeaconDelay {
		p.extendCatchUp(s.now)
	}
}

func (p *peer) extendCatchUp(now hlc.Instant) { p.caughtUpAt = now.Add(catchUpQuietPeriod) }

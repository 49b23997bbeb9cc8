package peerhealth

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// A node's verdict on itself needs the statuses of its peers, and its transfers need its own connections. A severe delay
// holds up both. So each node also judges its peers, and takes the leases of a late one (journal/late-leaseholders.md).

const (
	// lateDelay is the delay of a link from which its peer is late. The links to all other peers must have less than half of it.
	lateDelay = 500 * time.Millisecond
	// minLateIntervalCount excludes the single sample that a pause of either node falsifies.
	minLateIntervalCount = 2
)

// lateness is the state of the verdict on one peer.
type lateness struct {
	// intervalCount is the number of consecutive intervals in which only this peer has had lateDelay.
	intervalCount int
	// observedAt is the last interval in which intervalCount was at least minLateIntervalCount, or zero.
	observedAt hlc.Instant
	isLate     bool
}

// IsLate reports whether the peer's messages are so delayed that it should hold no lease. It still takes part in Raft.
func (p *Peer) IsLate() bool { return p.lateness.isLate }

// ResetLateness ends the verdict on a peer that DetectLatePeer no longer gets.
func (p *Peer) ResetLateness() { p.lateness = lateness{} }

func (l *lateness) wasObservedWithin(duration time.Duration, now hlc.Instant) bool {
	return l.observedAt != 0 && now.Sub(l.observedAt) < duration
}

// measureNetworkDelay returns the delay of the peer's slowest connection, without the part that its late timers explain.
func (p *Peer) measureNetworkDelay(now hlc.Instant) time.Duration {
	delay := p.RaftStream.overdueStatusAge
	if p.GetBaseline() > 0 && !p.HasTimedOut(now, 0) {
		delay = max(delay, p.RaftStream.GetDelay(), p.GetLastRoundTrip()-p.GetBaseline())
	}
	return delay - 2*p.Status.Service[CauseCPU]
}

// DetectLatePeer runs once per interval, and updates IsLate of all peers. At most one is late, and only while all others can serve,
// so every shared range has a majority without it. A delay of this node, or of a whole region, shows on several links.
func DetectLatePeer(peers []*Peer, now hlc.Instant) {
	isDelayed := func(p *Peer) bool { return 2*p.measureNetworkDelay(now) >= lateDelay }
	isUnfit := func(p *Peer) bool { return !p.IsServing() || p.Status.IsStarting }
	delayedCount, unfitCount := countPeers(peers, isDelayed), countPeers(peers, isUnfit)
	for _, p := range peers {
		verdict := &p.lateness
		isDispensable := len(peers) >= minPeerCount && (unfitCount == 0 || unfitCount == 1 && isUnfit(p))
		if verdict.intervalCount++; !isDispensable || delayedCount > 1 || p.measureNetworkDelay(now) < lateDelay {
			verdict.intervalCount = 0
		} else if verdict.intervalCount >= minLateIntervalCount && (!p.Status.IsSuspect || verdict.intervalCount >= 3*minLateIntervalCount) {
			verdict.observedAt = now
		}
		verdict.isLate = isDispensable && verdict.wasObservedWithin(FailureGracePeriod, now)
	}
}

func countPeers(peers []*Peer, isMatch func(*Peer) bool) (count int) {
	for _, p := range peers {
		if isMatch(p) {
			count++
		}
	}
	return count
}

package election

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// TickInterval is the period of a Pace.
	TickInterval = 25 * time.Millisecond
	// movesPerTick bounds the elections and transfers that a node starts without a request waiting.
	movesPerTick = 512
	// A transfer counts as several moves, which allows about 5,000 a second, or 32 per tick of a node that is short of CPU time.
	movesPerTransfer, movesPerStarvedTransfer = 4, 16
	// A thread that misses stalledTickCount ticks at a time no longer finishes its writes within their timeout.
	stalledTickCount = 12
	// campaignDuration is a generous estimate of the thread time, on all replicas, from a campaign until the range serves.
	campaignDuration = 500 * time.Microsecond
	// directCampaignDuration is the same without a Raft node.
	directCampaignDuration = 40 * time.Microsecond
	// exchangeDuration is the same for a restart check, or for bringing a follower up to date.
	exchangeDuration = 20 * time.Microsecond
	// maxOpenCampaignCount bounds the direct campaigns in progress, which are no moves. It fills three long round trips with work.
	maxOpenCampaignCount = 32 << 10
	// lostCampaignsPerTick is how many of those count as ended in each tick, because only a win is reported.
	lostCampaignsPerTick = 128
	// maxBurstBacklog is the work on campaigns behind which a message is still answered before it is repeated.
	maxBurstBacklog = 400 * time.Millisecond
)

// Pace spreads a node's mass elections and transfers over time. Ranges with waiting requests bypass it.
type Pace struct {
	// requestCount is the number of moves requested in this tick.
	requestCount int
	// isStalled is true if this tick has begun stalledTickCount or more after the one before it.
	isStalled bool
	// busyUntil estimates when the first campaigns of all ranges will have finished.
	busyUntil hlc.Instant
	// exchangesSince and exchangesUntil delimit the period of ExpectExchanges.
	exchangesSince, exchangesUntil hlc.Instant
	// openCampaignCount estimates the direct campaigns in progress.
	openCampaignCount int
}

// StartTick renews the allowance of moves, elapsedTickCount after its last call.
func (p *Pace) StartTick(elapsedTickCount int) {
	p.isStalled = elapsedTickCount >= stalledTickCount
	p.requestCount, p.openCampaignCount = 0, max(p.openCampaignCount-lostCampaignsPerTick, 0)
}

// GetCampaignCapacity returns how many more direct campaigns may start now.
func (p *Pace) GetCampaignCapacity() int { return max(maxOpenCampaignCount-p.openCampaignCount, 0) }

// RecordElection takes this node's vote or win in the election of an unserved range. While those are frequent the burst
// continues, so that it also covers nodes that are slower than the estimates.
func (p *Pace) RecordElection(now hlc.Instant, isWon bool) {
	if isWon {
		p.openCampaignCount = max(p.openCampaignCount-1, 0)
	}
	if p.busyUntil.Sub(now) < 2*maxBurstBacklog {
		p.addWork(now, campaignDuration)
	}
}

// RequestMove returns, if it refuses, the delay after which the requests before this one will have been granted.
func (p *Pace) RequestMove(hasWaitingRequests bool) (delay time.Duration, isGranted bool) {
	return p.requestMoves(1, hasWaitingRequests)
}

// RequestTransfer is RequestMove for a lease that is served meanwhile, and so can wait longer.
// On a node that is short of CPU time, only a stall lets waiting requests bypass it. One allowance per pass would then take minutes.
func (p *Pace) RequestTransfer(hasWaitingRequests, isShortOfCPU bool) (delay time.Duration, isGranted bool) {
	if isShortOfCPU {
		return p.requestMoves(movesPerStarvedTransfer, hasWaitingRequests && p.isStalled)
	}
	return p.requestMoves(movesPerTransfer, hasWaitingRequests)
}

func (p *Pace) requestMoves(count int, hasWaitingRequests bool) (delay time.Duration, isGranted bool) {
	if hasWaitingRequests {
		return 0, true
	}
	p.requestCount += count
	return time.Duration(p.requestCount/movesPerTick-1) * TickInterval, p.requestCount <= movesPerTick
}

func (p *Pace) addWork(now hlc.Instant, duration time.Duration) {
	p.busyUntil = max(p.busyUntil, now).Add(duration)
}

// ExpectExchanges follows an event after which rangeCount ranges each exchange a few messages, such as the return of a peer.
// Overlapping events share one period, so that a peer that keeps failing and returning cannot stop all retransmissions.
func (p *Pace) ExpectExchanges(now hlc.Instant, rangeCount int) {
	if now >= p.exchangesUntil {
		p.exchangesSince = now
	}
	p.exchangesUntil = max(p.exchangesUntil, p.exchangesSince.Add(time.Duration(rangeCount)*exchangeDuration))
}

// GetRetransmissionTime is GetBurstEnd for messages other than campaigns, which also wait for the expected exchanges.
func (p *Pace) GetRetransmissionTime(hasWaitingRequests bool) hlc.Instant {
	if hasWaitingRequests {
		return 0
	}
	return max(p.busyUntil, p.exchangesUntil).Add(-maxBurstBacklog)
}

// GetBurstEnd returns until when retries should wait. While thousands of campaigns are in progress,
// an unanswered message is queued, not lost, and repeating it would lengthen the queues.
func (p *Pace) GetBurstEnd(hasWaitingRequests bool) hlc.Instant {
	if hasWaitingRequests {
		return 0
	}
	return p.busyUntil.Add(-maxBurstBacklog)
}

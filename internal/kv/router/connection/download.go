package connection

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/routepolicy"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// A large reply takes long on a slow link, and a hedge would only share that link with it.
// So a read that waits for such a reply is judged by the reply's progress (journal/bugs/bulk-on-slow-link.md).
const (
	// minLargeFrameBytes is the size from which a request or a reply counts as large.
	minLargeFrameBytes = 16 << 10
	// assumedLinkRate applies while linkState.rate is zero.
	assumedLinkRate = 1 << 20
	// A download that is slowNodeFactor times slower than the link is limited by its node.
	slowNodeFactor = 8
	// hedgeRateDivisor lowers the link's rate while such downloads are hedged. A fast reply to a hedge restores it.
	hedgeRateDivisor = 4
	// Only another replica can show that the link is faster than it seems. Such trial hedges are at least minTrialInterval apart,
	// and repeat at most one of trialRatio bytes.
	minTrialInterval = time.Second
	trialRatio       = 20
	// starvationTimeout extends downTimeout for a download while others use the link. A lease takes longer than both to move.
	starvationTimeout = 2 * time.Second
	// maxDownloadGap is how long after the last progress a read with a progress timeout may expire.
	maxDownloadGap = 10 * time.Second
	// A frame that has been arriving for minSlowFrameDuration, at less than maxSlowLinkRate bytes per second, indicates a link
	// on which the replies to a read and its hedges starve each other for seconds (journal/bugs/hedges-on-slow-link.md).
	minSlowFrameDuration = 200 * time.Millisecond
	maxSlowLinkRate      = 32 << 10
)

// linkState describes the network link that all connections of a client share. It is safe for concurrent use.
type linkState struct {
	// rate is the highest at which a large reply has arrived, in bytes per second.
	rate atomic.Int64
	// progressAt is when a part of a large reply last arrived, and busyUntil until when one that uses most of the link
	// explains the silence of other connections. Both are values of hlc.Instant, or zero.
	progressAt, busyUntil atomic.Int64
	// Only the monitor uses these. nextTrialAt is zero until a read has waited for a download.
	nextTrialAt, rateLoweredAt hlc.Instant
	// slowUntil is maxDownloadGap after the last input below maxSlowLinkRate, or zero. Only the monitor uses it.
	slowUntil hlc.Instant
}

func (l *linkState) getRate() int64 { return cmp.Or(l.rate.Load(), assumedLinkRate) }

func (l *linkState) isBusy(now hlc.Instant) bool { return now < hlc.Instant(l.busyUntil.Load()) }

// ExtendDeadline returns the present deadline of a read with a progress timeout.
func (p *Pool) ExtendDeadline(deadline hlc.Instant) hlc.Instant {
	return p.monitor.link.extendDeadline(deadline)
}

func (l *linkState) extendDeadline(deadline hlc.Instant) hlc.Instant {
	if progressAt := hlc.Instant(l.progressAt.Load()); progressAt != 0 {
		return max(deadline, progressAt.Add(maxDownloadGap))
	}
	return deadline
}

func computeRate(byteCount int, duration time.Duration) int64 {
	return int64(float64(byteCount) / max(duration, time.Microsecond).Seconds())
}

// download is a sequence of large replies that a connection receives without a gap. The zero value means none.
type download struct {
	// callID, frameBytes and missingBytes belong to the incomplete reply.
	callID                   dataprotocol.CallID
	frameBytes, missingBytes int
	// receivedBytes covers the time from startedAt to receivedAt.
	receivedBytes         int
	startedAt, receivedAt hlc.Instant
}

// getTolerance returns the gap in the input that a lost packet explains. It grows with the duration, as the link's queue does.
func (d *download) getTolerance() time.Duration {
	return min(d.receivedAt.Sub(d.startedAt), downTimeout)
}

// recordLargeReplyLocked precedes the release of the reply's slot.
func (c *Conn) recordLargeReplyLocked(frame dataprotocol.Frame, now hlc.Instant) {
	link, roundTrip := &c.node.pool.monitor.link, c.node.GetRoundTrip()
	// The measured round trip may include a queue, so it is never subtracted in full.
	duration := max(now.Sub(c.slots[frame.CallID].timing.SentAt)-roundTrip, roundTrip/8)
	if rate := computeRate(len(frame.Body), duration); rate > link.getRate() && !c.node.IsInProcess {
		link.rate.Store(rate)
	}
}

// trackDownloadLocked follows each read of the stream, once its complete frames have been taken.
func (c *Conn) trackDownloadLocked(reader *dataprotocol.FrameReader, now hlc.Instant) {
	current, frameBytes := &c.health.download, reader.GetNextFrameBytes()
	if frameBytes < minLargeFrameBytes || c.node.IsInProcess {
		*current = download{}
		return
	}
	if current.missingBytes == 0 {
		current.startedAt = now
	}
	callID, missingBytes := reader.GetIncompleteFrame()
	if current.missingBytes == 0 || callID != current.callID {
		current.missingBytes += frameBytes
	}
	current.receivedBytes += current.missingBytes - missingBytes
	current.callID, current.frameBytes, current.missingBytes, current.receivedAt = callID, frameBytes, missingBytes, now
	link, duration := &c.node.pool.monitor.link, now.Sub(current.startedAt)
	link.progressAt.Store(int64(now))
	if duration >= routepolicy.MinHedgeDelay && !c.isNodeLimitingLocked() {
		link.busyUntil.Store(max(link.busyUntil.Load(), int64(now.Add(current.getTolerance()))))
	}
}

func (d *download) getRate() int64 {
	return computeRate(d.receivedBytes, d.receivedAt.Sub(d.startedAt))
}

func (c *Conn) isNodeLimitingLocked() bool {
	return slowNodeFactor*c.health.download.getRate() < c.node.pool.monitor.link.getRate()
}

// shouldAwaitDownloadLocked reports whether a read that is due for a hedge does better without one.
func (c *Conn) shouldAwaitDownloadLocked(waiting *Request, callID dataprotocol.CallID, now hlc.Instant) bool {
	current, link := &c.health.download, &c.node.pool.monitor.link
	isArriving := current.missingBytes > 0 && current.callID == callID
	if !isArriving && waiting.kind == KindShortRead || c.node.pool.isHedgingForced.Load() {
		return false
	}
	// The second half of its timeout belongs to another replica, unless the read's own reply will be complete well before its end.
	if remaining := waiting.expiresAt.Sub(now); !waiting.hasProgressTimeout && remaining < now.Sub(waiting.timing.SentAt) &&
		(!isArriving || current.getRate() < computeRate(current.missingBytes, remaining*3/4)) {
		return false
	}
	lastInput := routepolicy.Attempt{SentAt: current.receivedAt.Add(current.getTolerance())}
	if current.missingBytes == 0 || c.health.meter.GetTimeToHedge(lastInput, now) <= 0 {
		return link.isBusy(now)
	}
	if c.isNodeLimitingLocked() {
		// The link itself may have become slow, and the pages of an export are too large to repeat all of them.
		if waiting.hasProgressTimeout || now.Sub(link.rateLoweredAt) >= PingInterval {
			link.rate.Store(max(link.getRate()/hedgeRateDivisor, 1))
			link.rateLoweredAt = now
		}
		return false
	}
	return !isArriving || !link.startTrial(current, waiting, now)
}

// startTrial reports whether to hedge a read although its reply arrives. The read must have time for both replies to share the link.
func (l *linkState) startTrial(current *download, waiting *Request, now hlc.Instant) bool {
	l.nextTrialAt = cmp.Or(l.nextTrialAt, now.Add(minTrialInterval))
	transferTime := time.Duration(current.frameBytes) * time.Second / time.Duration(max(current.getRate(), 1))
	hasTime := waiting.hasProgressTimeout || waiting.expiresAt.Sub(now) > 4*transferTime
	if now < l.nextTrialAt || current.receivedAt.Sub(current.startedAt) < PingInterval || !hasTime {
		return false
	}
	l.nextTrialAt = now.Add(max(trialRatio*transferTime, minTrialInterval))
	return true
}

// getStarvationTimeoutLocked returns the silence that a saturated link explains: TCP backs off for seconds after repeated losses.
// If the node counted as down, its reads would be repeated although their replies still arrive.
func (c *Conn) getStarvationTimeoutLocked(now hlc.Instant) time.Duration {
	switch current := &c.health.download; {
	case c.canAwaitSlowLinkLocked(now):
		return maxDownloadGap
	case current.missingBytes == 0:
	case int(current.callID) < len(c.slots) && c.slots[current.callID].hasProgressTimeout:
		return maxDownloadGap
	case c.node.pool.monitor.link.isBusy(now):
		return starvationTimeout
	}
	return 0
}

// canAwaitSlowLinkLocked reports whether the link is slow, and no call in flight depends on a prompt outage.
// On such a link a hedge can start seconds late, so it covers only a read with a long timeout.
func (c *Conn) canAwaitSlowLinkLocked(now hlc.Instant) bool {
	hasShortTimeout := func(waiting Request) bool {
		return waiting.call != nil && waiting.expiresAt.Sub(waiting.timing.SentAt) <= maxDownloadGap
	}
	return now < c.node.pool.monitor.link.slowUntil && c.hasOnlyFollowerReadsLocked() && !slices.ContainsFunc(c.slots, hasShortTimeout)
}

func (c *Conn) hasOnlyFollowerReadsLocked() bool {
	readCount := int(c.followerReadCount.Load())
	return readCount > 0 && readCount == c.countInFlightLocked()
}

// frameInput describes the monitor's checks that have seen input since a connection's last complete frame.
// Unlike download, it follows the socket, and so sees the parts of a TLS record.
type frameInput struct {
	checkCount int
	// startedAt is the time of the second check, because the first may have seen the previous frame.
	startedAt hlc.Instant
}

// detectSlowLinkLocked follows each check that has seen input. A gateway is exempt, because an outage also starts its search for a relay.
func (c *Conn) detectSlowLinkLocked(now hlc.Instant) {
	input, pool := &c.health.frameInput, c.node.pool
	if input.checkCount++; input.checkCount <= 2 {
		input.startedAt = now
	}
	rate := computeRate(c.health.download.receivedBytes, now.Sub(c.health.download.startedAt))
	if now.Sub(input.startedAt) >= minSlowFrameDuration && rate < maxSlowLinkRate && pool.gateway == nil {
		pool.monitor.link.slowUntil = now.Add(maxDownloadGap)
	}
}

package routepolicy

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// Attempt is the timing of one request that a healthy node answers at once.
type Attempt struct {
	SentAt hlc.Instant
	// isLate is true once the attempt has been counted as late.
	isLate bool
	// deferralCount is how often its hedge has been deferred.
	deferralCount uint8
}

// DeferHedge doubles the age at which the attempt is due for a hedge.
func (a *Attempt) DeferHedge() {
	const maxDeferralCount = 16
	a.deferralCount = min(a.deferralCount+1, maxDeferralCount)
}

// observation summarizes attempts. Each is counted once: when it becomes late, or else when it is answered.
type observation struct {
	onTimeCount, lateCount int
	// replyCount also includes the replies to attempts that were counted as late before.
	replyCount int
	// The latencies cover the answered attempts, and are zero if there is none.
	totalLatency, worstLatency time.Duration
}

func (o *observation) addObservation(other observation) {
	o.onTimeCount, o.lateCount = o.onTimeCount+other.onTimeCount, o.lateCount+other.lateCount
	o.replyCount, o.totalLatency = o.replyCount+other.replyCount, o.totalLatency+other.totalLatency
	o.worstLatency = max(o.worstLatency, other.worstLatency)
}

// isSlow is also true if all replies were to attempts that had been counted as late before.
func (o *observation) isSlow() bool {
	return o.onTimeCount == 0 || o.lateCount*lateRatio > o.onTimeCount
}

// Meter times the attempts on one connection. Its owner serializes the calls, and calls Report first.
type Meter struct {
	hedgeAge, lateAge time.Duration
	// Time before startedAt is not the node's fault, and counts toward no attempt's age.
	startedAt hlc.Instant
	observed  observation
}

// Restart forgets what has not been reported, and makes all ages count from startedAt at the earliest.
// It is for the opening of the connection, and for a pause of the client's own process.
func (m *Meter) Restart(startedAt hlc.Instant) {
	m.startedAt, m.observed = startedAt, observation{}
}

// GetAge returns how long the node has had to answer.
func (m *Meter) GetAge(attempt Attempt, now hlc.Instant) time.Duration {
	return now.Sub(max(attempt.SentAt, m.startedAt))
}

// RecordReply counts an answered attempt.
func (m *Meter) RecordReply(attempt Attempt, now hlc.Instant) {
	latency := max(m.GetAge(attempt, now), 1)
	m.observed.replyCount++
	m.observed.totalLatency += latency
	m.observed.worstLatency = max(m.observed.worstLatency, latency)
	if latency <= m.lateAge && !attempt.isLate {
		m.observed.onTimeCount++
	} else if !attempt.isLate {
		m.observed.lateCount++
	}
}

// RecordPending counts an attempt that has no answer yet.
func (m *Meter) RecordPending(attempt *Attempt, now hlc.Instant) {
	if !attempt.isLate && m.GetAge(*attempt, now) > m.lateAge {
		attempt.isLate = true
		m.observed.lateCount++
	}
}

// GetTimeToHedge returns how long an attempt may still take. It is due for a hedge if that is not positive.
func (m *Meter) GetTimeToHedge(attempt Attempt, now hlc.Instant) time.Duration {
	return m.hedgeAge<<attempt.deferralCount - m.GetAge(attempt, now)
}

// Report passes the observations to the node for its next Update, and takes over its present thresholds.
func (m *Meter) Report(node *Node, distance Distance, shared *Congestion) {
	m.hedgeAge, m.lateAge = node.exchangeReport(m.observed, distance, shared)
	m.observed = observation{}
}

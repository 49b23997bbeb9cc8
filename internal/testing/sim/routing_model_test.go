package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/routepolicy"
)

// This file runs a client's production decisions (package routepolicy) against nodes that are only queues.
// The simulated stores take no time per read, so they could not show an overload.

const (
	routingTimeout      = 5 * time.Second
	modelPingInterval   = 100 * time.Millisecond
	modelDownTimeout    = 500 * time.Millisecond
	modelMaxQueueDelay  = 250 * time.Millisecond
	modelBusyReadCount  = 512
	nextRegionRoundTrip = 64 * time.Millisecond
	modelMinCheckPeriod = 2 * time.Millisecond
)

var modelRoundTrips = [3]time.Duration{200 * time.Microsecond, nextRegionRoundTrip, 146 * time.Millisecond}

// modelNode is a node, and the client's connection to it.
type modelNode struct {
	region int
	// The node serves one read per serviceTime, from busyUntil on. It then sends the reply, which takes delay more.
	serviceTime, busyUntil, delay time.Duration
	// stallPercent of the replies hold up the stream for retransmissionTimeout.
	stallPercent float64
	// measuredRoundTrip is zero if the client has measured the node while it was healthy.
	measuredRoundTrip time.Duration
	// isDiskBound hides the queue from pings, which need no disk.
	isDiskBound bool
	lastArrival time.Duration

	policy routepolicy.Node
	meter  routepolicy.Meter
	// pending holds the attempts in the order in which the node answers them. readCount excludes the ping.
	pending   []*modelAttempt
	readCount int
	pingedAt  time.Duration
	isPinged  bool
	heardAt   time.Duration
	isDown    bool
}

type modelAttempt struct {
	routepolicy.Attempt
	// read is nil for a ping.
	read                    *modelRead
	isHedged, isBehindReads bool
}

type modelRead struct {
	startedAt  time.Duration
	replicas   [3]*modelNode
	isAsked    [3]bool
	isAnswered bool
}

// routingSecond covers the reads that started in one second.
type routingSecond struct {
	readCount, attemptCount, hedgeCount, localCount int
	latencies                                       []time.Duration
}

// getLatency returns a quantile. A read without an answer counts as routingTimeout.
func (s *routingSecond) getLatency(fraction float64) time.Duration {
	slices.Sort(s.latencies)
	if index := min(int(fraction*float64(s.readCount)), s.readCount-1); index < len(s.latencies) {
		return s.latencies[index]
	}
	return routingTimeout
}

// routingModel is one client in region 0.
type routingModel struct {
	scheduler
	random      random
	regions     [3][]*modelNode
	congestion  routepolicy.Congestion
	budget      routepolicy.Budget
	answerCount int
	// isHedgingOff gives the reference for a comparison.
	isHedgingOff bool
	seconds      []routingSecond
}

func newRoutingModel(seed Seed, nodesPerRegion int, serviceTime time.Duration) *routingModel {
	m := &routingModel{random: newRandom(seed)}
	for region := range m.regions {
		for range nodesPerRegion {
			added := &modelNode{region: region, serviceTime: serviceTime}
			added.meter.Report(&added.policy, added.getDistance(), &m.congestion)
			m.regions[region] = append(m.regions[region], added)
		}
	}
	m.checkConnections()
	return m
}

func (m *routingModel) getInstant() hlc.Instant { return hlc.Instant(time.Hour + m.now) }

func (m *routingModel) listNodes() []*modelNode { return slices.Concat(m.regions[:]...) }

// runLoad starts readsPerSecond for secondCount, and then waits for the last answers.
func (m *routingModel) runLoad(readsPerSecond, secondCount int) {
	m.seconds = make([]routingSecond, secondCount)
	for interval := time.Second / time.Duration(readsPerSecond); m.now < time.Duration(secondCount)*time.Second; {
		read := &modelRead{startedAt: m.now}
		for region, nodes := range m.regions {
			read.replicas[region] = drawElement(m.random, nodes...)
		}
		m.getSecond(read).readCount++
		if target, _ := m.chooseReplica(read); target != nil {
			m.sendAttempt(target, read)
		}
		m.runFor(m.random.drawDuration(0, 2*interval))
	}
	m.runFor(routingTimeout)
}

func (m *routingModel) getSecond(read *modelRead) *routingSecond {
	return &m.seconds[read.startedAt/time.Second]
}

func (n *modelNode) getDistance() routepolicy.Distance {
	distance := routepolicy.Distance{RoundTrip: cmp.Or(n.measuredRoundTrip, modelRoundTrips[n.region])}
	if n.region == 0 {
		distance.Bias = 1
	}
	return distance
}

func (m *routingModel) getCost(node *modelNode) time.Duration {
	return node.policy.GetCost(node.getDistance(), func() int { return node.readCount }, &m.congestion, m.getInstant())
}

// isOverloaded is the bound on a connection's queue, beyond which a read asks another replica or fails.
func (m *routingModel) isOverloaded(node *modelNode) bool {
	return node.readCount >= modelBusyReadCount && node.busyUntil-m.now > modelMaxQueueDelay
}

func (m *routingModel) chooseReplica(read *modelRead) (best *modelNode, lowestCost time.Duration) {
	for region, replica := range read.replicas {
		if cost := m.getCost(replica); !read.isAsked[region] && !replica.isDown && !m.isOverloaded(replica) && (best == nil || cost < lowestCost) {
			best, lowestCost = replica, cost
		}
	}
	return best, lowestCost
}

// sendAttempt sends a ping if read is nil. A ping waits in the node's queue, and takes no time of its own.
func (m *routingModel) sendAttempt(target *modelNode, read *modelRead) {
	if len(target.pending) == 0 {
		target.heardAt = m.now
	}
	attempt := &modelAttempt{Attempt: routepolicy.Attempt{SentAt: m.getInstant()}, read: read, isBehindReads: target.readCount >= modelBusyReadCount}
	target.pending = append(target.pending, attempt)
	oneWay := modelRoundTrips[target.region] / 2
	target.busyUntil = max(target.busyUntil, m.now+oneWay)
	if read != nil {
		read.isAsked[target.region] = true
		target.busyUntil += target.serviceTime
		target.readCount++
		m.getSecond(read).attemptCount++
	}
	arrival := target.busyUntil + oneWay + target.delay
	if target.stallPercent > 0 && 100*m.random.Float64() < target.stallPercent {
		arrival += retransmissionTimeout
	}
	target.lastArrival = max(target.lastArrival, arrival)
	m.scheduleEvent(target.lastArrival-m.now, func() { m.receiveReply(target) })
	if !target.isPinged && m.now-target.pingedAt >= modelPingInterval {
		target.isPinged, target.pingedAt = true, m.now
		m.sendAttempt(target, nil)
	}
}

func (m *routingModel) receiveReply(source *modelNode) {
	attempt, now := source.pending[0], m.getInstant()
	source.pending, source.heardAt = source.pending[1:], m.now
	source.meter.RecordReply(attempt.Attempt, now)
	if source.isDown {
		source.isDown = false
		source.policy.RecordRecovery(now)
	}
	read := attempt.read
	if read == nil {
		source.isPinged = false
		delay := now.Sub(attempt.SentAt) - source.getDistance().RoundTrip
		if source.isDiskBound {
			delay = 0
		}
		source.policy.RecordPingDelay(delay, attempt.isBehindReads, now)
		return
	}
	source.readCount--
	m.answerCount++
	if second := m.getSecond(read); !read.isAnswered {
		read.isAnswered, second.latencies = true, append(second.latencies, min(m.now-read.startedAt, routingTimeout))
		if source.region == 0 {
			second.localCount++
		}
	}
}

// checkConnections is the client's monitor.
func (m *routingModel) checkConnections() {
	interval, now := routepolicy.MinHedgeDelay, m.getInstant()
	regions := make([]routepolicy.Region, len(m.regions))
	for _, node := range m.listNodes() {
		interval = min(interval, m.hedgeLateReads(node))
		roundTrip, region := node.getDistance().RoundTrip, &regions[node.region]
		node.isDown = len(node.pending) > 0 && m.now-node.heardAt >= modelDownTimeout+2*roundTrip+m.congestion.GetTimeoutExtension()
		node.meter.Report(&node.policy, node.getDistance(), &m.congestion)
		node.policy.Update(node.getDistance(), &m.congestion, now)
		region.Nodes, region.IsLocal = append(region.Nodes, &node.policy), node.region == 0
		region.RoundTrip = min(cmp.Or(region.RoundTrip, roundTrip), roundTrip)
	}
	m.budget.RecordAnswers(m.answerCount, now)
	m.answerCount = 0
	m.congestion.Update(slices.Values(regions), now)
	m.scheduleEvent(max(interval, modelMinCheckPeriod), m.checkConnections)
}

// hedgeLateReads returns the time until the node's next hedge.
func (m *routingModel) hedgeLateReads(node *modelNode) time.Duration {
	interval, now := routingTimeout, m.getInstant()
	for _, attempt := range node.pending {
		node.meter.RecordPending(&attempt.Attempt, now)
		if m.isHedgingOff || attempt.read == nil || attempt.isHedged || attempt.read.isAnswered {
			continue
		}
		if wait := node.meter.GetTimeToHedge(attempt.Attempt, now); wait > 0 {
			interval = min(interval, wait)
		} else if target, cost := m.chooseReplica(attempt.read); target != nil && routepolicy.HasCapacity(cost) && m.budget.TryHedge(now) {
			attempt.isHedged = true
			m.getSecond(attempt.read).hedgeCount++
			m.sendAttempt(target, attempt.read)
		} else {
			attempt.DeferHedge()
		}
	}
	return interval
}

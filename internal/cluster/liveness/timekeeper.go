package liveness

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// slewDivisor limits a gradual correction to 2% of the elapsed time, which is also what it adds to the error of a staleness.
const slewDivisor = 50

// ClockReport is what a heartbeat says of its node's clocks.
type ClockReport struct {
	// Wall comes from a WallFilter.
	Wall hlc.Timestamp
	// ClusterTime is zero unless the process has been synchronized. It can have missed a step only after SteadyUntil.
	ClusterTime, SteadyUntil hlc.Timestamp
}

// AppendTo appends the report's encoding to buffer.
func (r ClockReport) AppendTo(buffer []byte) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, r.Wall), r.ClusterTime), r.SteadyUntil)
}

// DecodeClockReport consumes a report.
func DecodeClockReport(decoder *wire.Decoder) ClockReport {
	return ClockReport{
		Wall: wire.ReadInt[hlc.Timestamp](decoder), ClusterTime: wire.ReadInt[hlc.Timestamp](decoder), SteadyUntil: wire.ReadInt[hlc.Timestamp](decoder),
	}
}

// Timekeeper sets the cluster time during one leadership of the system group.
//
// The time continues from the monotonic clocks of the running nodes, and from the wall clocks only if none is running.
// It never goes back. It slews toward the wall clocks of a majority, and steps to them if they are ahead by more than the clock bound.
// Every reading promises a notice of one TTL before a step, so a reader knows for how long its own copy stays true.
type Timekeeper struct {
	clock          *hlc.ClusterClock
	maxOffset, ttl time.Duration
	// floor is the cluster time of the last heartbeat that an earlier leader has committed, or zero.
	floor                hlc.Timestamp
	startedAt, updatedAt hlc.Instant
	isRunning            bool
	// stepAt is the instant of the announced step, or zero.
	stepAt hlc.Instant
	// dueStep is the size of a step that waits for a heartbeat to commit it, or zero.
	dueStep time.Duration
	reports map[meta.NodeID]receivedReport
	// walls is scratch space of Update.
	walls []hlc.Timestamp
}

type receivedReport struct {
	ClockReport
	receivedAt hlc.Instant
}

// NewTimekeeper returns the timekeeper of a leader whose state has no expiration above highestExpiration.
func NewTimekeeper(clock *hlc.ClusterClock, maxOffset, ttl time.Duration, highestExpiration hlc.Timestamp) *Timekeeper {
	now := clock.ReadMonotonic()
	k := &Timekeeper{
		clock: clock, maxOffset: maxOffset, ttl: ttl, floor: max(highestExpiration.Add(-ttl), 0),
		startedAt: now, updatedAt: now, reports: make(map[meta.NodeID]receivedReport),
	}
	if own := clock.GetReading(now); own.Era != 0 && k.isPlausible(own.Time) && k.hasMissedNoStep(own.Time.Add(own.Notice)) {
		k.isRunning = true
	}
	return k
}

func (k *Timekeeper) isPlausible(timestamp hlc.Timestamp) bool {
	return timestamp > 0 && timestamp >= k.floor.Add(-k.maxOffset)
}

// hasMissedNoStep reports whether a clock's notice covers all committed heartbeats. Elapsed time can carry any other clock past the floor.
func (k *Timekeeper) hasMissedNoStep(steadyUntil hlc.Timestamp) bool { return steadyUntil >= k.floor }

// IsRunning reports whether the cluster time is known. Until then the leader extends no epoch.
func (k *Timekeeper) IsRunning() bool { return k.isRunning }

// GetReading returns the cluster time for the answer to a committed heartbeat.
func (k *Timekeeper) GetReading(now hlc.Instant) hlc.Reading {
	reading := k.clock.GetReading(now)
	if reading.Notice = k.ttl; k.stepAt != 0 {
		reading.Notice = k.stepAt.Sub(now)
	}
	return reading
}

// GetExpiration returns the expiration for a heartbeat that arrived at receivedAt. It includes a step that is due.
func (k *Timekeeper) GetExpiration(receivedAt hlc.Instant) hlc.Timestamp {
	return k.clock.GetReading(receivedAt).Time.Add(k.dueStep + k.ttl)
}

// HandleCommit takes a step that a committed expiration includes, and returns its size, or zero.
// A write above an uncommitted step would be ahead of a next leader that knows nothing of it.
func (k *Timekeeper) HandleCommit(expiration hlc.Timestamp, receivedAt, now hlc.Instant) (step time.Duration) {
	if step = expiration.Add(-k.ttl).Sub(k.clock.GetReading(receivedAt).Time); step <= k.maxOffset {
		return 0
	}
	k.clock.SetTime(k.clock.GetReading(now).Time.Add(step), now)
	k.stepAt, k.dueStep = 0, 0
	return step
}

// RecordReport takes a report that has arrived at now. Its delay makes the clocks look slow, which no step follows.
func (k *Timekeeper) RecordReport(nodeID meta.NodeID, report ClockReport, now hlc.Instant) {
	k.reports[nodeID] = receivedReport{ClockReport: report, receivedAt: now}
}

// Update starts or corrects the cluster time, and returns the size of a step, or zero. nodeCount includes the nodes
// that have not reported, so that those that have are never taken for a majority.
func (k *Timekeeper) Update(now hlc.Instant, nodeCount int) (step time.Duration) {
	times := k.collectReports(now)
	elapsed := min(now.Sub(k.updatedAt), k.ttl)
	k.updatedAt = now
	if !k.isRunning {
		k.tryStart(now, nodeCount, times)
		return 0
	}
	present := k.clock.GetReading(now).Time
	target := k.getMajorityWall(present, nodeCount)
	k.dueStep = 0
	switch lead := target.Sub(present); {
	case times.recent.Sub(present) > k.maxOffset:
		// This node's monotonic clock has stood still, or it was synchronized by a late answer.
		target, step = times.recent, times.recent.Sub(present)
	case lead <= k.maxOffset:
		k.stepAt, target = 0, present.Add(min(max(lead, -elapsed/slewDivisor), elapsed/slewDivisor))
	case k.stepAt == 0:
		k.stepAt, target = now.Add(k.ttl), present
	case now < k.stepAt:
		target = present
	default:
		k.dueStep, target = lead, present
	}
	k.clock.SetTime(target, now)
	return step
}

// reportedTimes holds the highest cluster time of a subset of the reports, or zero.
type reportedTimes struct {
	// running covers all, steady those that have missed no step, and recent those of them that were synchronized within two TTLs.
	running, steady, recent hlc.Timestamp
}

// collectReports carries the reports of the last TTL forward to now, and sorts the wall clocks into k.walls.
func (k *Timekeeper) collectReports(now hlc.Instant) (times reportedTimes) {
	k.walls = k.walls[:0]
	for nodeID, report := range k.reports {
		age := now.Sub(report.receivedAt)
		if age > k.ttl {
			delete(k.reports, nodeID)
			continue
		}
		k.walls = append(k.walls, report.Wall.Add(age))
		if report.ClusterTime == 0 {
			continue
		}
		present := report.ClusterTime.Add(age)
		times.running = max(times.running, present)
		if k.hasMissedNoStep(report.SteadyUntil) {
			if times.steady = max(times.steady, present); report.ClusterTime.Sub(report.SteadyUntil) <= k.ttl {
				times.recent = max(times.recent, present)
			}
		}
	}
	slices.Sort(k.walls)
	return times
}

// getMajorityWall returns the time furthest from present that the wall clocks of a majority are all at or beyond.
func (k *Timekeeper) getMajorityWall(present hlc.Timestamp, nodeCount int) hlc.Timestamp {
	quorum := max(nodeCount, len(k.walls))/2 + 1
	if len(k.walls) < quorum {
		return present
	}
	return min(max(present, k.walls[len(k.walls)-quorum]), k.walls[quorum-1])
}

// tryStart waits up to a TTL for a cluster time that is still running, or for all nodes and a majority of wall clocks that agree.
// A silent node may still rely on the notice of an earlier leader, and the wall clocks may be a step ahead of its time.
func (k *Timekeeper) tryStart(now hlc.Instant, nodeCount int, times reportedTimes) {
	if len(k.walls) == 0 {
		return
	}
	median, agreeingCount := k.walls[(len(k.walls)-1)/2], 0
	for _, wall := range k.walls {
		if wall.Sub(median).Abs() <= k.maxOffset {
			agreeingCount++
		}
	}
	var start hlc.Timestamp
	switch {
	case k.isPlausible(times.recent):
		// A report that is behind a wall clock may have been delayed, and then the next one is prompt.
		if k.walls[len(k.walls)-1].Sub(times.recent) > k.maxOffset && now.Sub(k.startedAt) < k.ttl/3 {
			return
		}
		// A node that was suspended takes its time for recent, although the others' has run on.
		start = times.steady
	case (len(k.walls) < nodeCount || 2*agreeingCount <= nodeCount) && now.Sub(k.startedAt) < k.ttl:
		return
	case k.isPlausible(times.steady):
		start = times.steady
	case k.isPlausible(median):
		start = max(median, times.running)
	default:
		// The wall clocks say nothing about the downtime. One TTL passes all writes, and another lets reads of that staleness see them.
		start = max(k.floor.Add(2*k.ttl), times.running)
	}
	// Unlike a report, this node's own time has not been delayed.
	if own := k.clock.GetReading(now); own.Era != 0 {
		start = max(start, own.Time)
	}
	k.clock.SetTime(max(start, k.floor), now)
	k.isRunning = true
}

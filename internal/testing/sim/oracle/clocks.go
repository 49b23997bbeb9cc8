package oracle

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// The documented bound on the error of a staleness is maxClockDifference and 1/stalenessErrorDivisor of it.
const (
	maxClockDifference    = time.Second
	stalenessErrorDivisor = 25
)

// ClockConfig holds the assumptions of staleness.
type ClockConfig struct {
	// Origin is the true time at the start of the run. All real times are durations since then.
	Origin hlc.Timestamp
	// MaxRateErrorPPM bounds the monotonic clocks, and MaxSlewPPM the leader's corrections.
	MaxRateErrorPPM, MaxSlewPPM time.Duration
	MaxOffset, TTL              time.Duration
}

// ClockModel checks staleness against real time, which no node can read.
//
// The cluster time is that of the newest leader's answers to heartbeats. A process can lag behind it only by what
// no running monotonic clock could tell it: the round trip of its last sample, the rate errors since then,
// and the time for which its own clock has stood still.
type ClockModel struct {
	ClockConfig
	getNow   func() time.Duration
	checkers []*ClockChecker

	// term, era and offset are those of the last answer. An offset is a timestamp minus the true time.
	term   meta.Term
	era    hlc.Era
	offset time.Duration
	// highestOffset covers all answers, and the clocks of all nodes that follow them.
	highestOffset time.Duration
	// lastHeartbeat is the highest time of a committed heartbeat in this cluster generation.
	lastHeartbeat hlc.Timestamp
	// totalRise and totalFall sum the changes of offset, other than the steps.
	totalRise, totalFall time.Duration
	stepCount            int
	// unmeasuredLag sums the falls at restarts of the time that set no staleness floor, and the injected skews beyond the clock bound.
	unmeasuredLag time.Duration
	// answers is in ascending order of time.
	answers []pastAnswer
}

type pastAnswer struct {
	at time.Duration
	// level is the answer's offset plus totalFall, which never decreases.
	level time.Duration
	// highestExpiration is above every write until the next answer.
	highestExpiration hlc.Timestamp
}

// ClockChecker follows the copy of the cluster time in one process.
type ClockChecker struct {
	model *ClockModel
	name  string
	// getStoppedDuration returns the total time for which the machine's monotonic clock has stood still.
	getStoppedDuration func() time.Duration
	startedAt, seenAt  time.Duration
	// lowestWall is the lowest sum of the wall clock's offset and getStoppedDuration.
	// lowestPlausibleWall leaves out the readings that were behind the last heartbeat, and so known to be wrong.
	lowestWall, lowestPlausibleWall time.Duration

	// baseLag plus getAccruedLag is the most that the clock may lag.
	baseLag time.Duration
	// skewedUntil ends a fault that overrides the samples.
	skewedUntil time.Duration
	// confirmed is the last sample that has renewed the clock's notice, and pending has later ones in the order of sending.
	confirmed sentSample
	pending   []sentSample
}

type sentSample struct {
	hlc.Sample
	isOwn     bool
	stepCount int
	// leaderLag is that of a deposed leader. accruedLag and runningTime are the destination's.
	leaderLag, accruedLag, runningTime time.Duration
}

// NewClockModel returns the model of a cluster whose time has not started.
func NewClockModel(config ClockConfig, getNow func() time.Duration) *ClockModel {
	return &ClockModel{ClockConfig: config, getNow: getNow, stepCount: 1}
}

// NewProcessChecker returns the checker of a process that starts now.
func (m *ClockModel) NewProcessChecker(name string, getStoppedDuration func() time.Duration) *ClockChecker {
	c := &ClockChecker{
		model: m, name: name, getStoppedDuration: getStoppedDuration, startedAt: m.getNow(),
		lowestWall: hlc.MaxTimestamp.Sub(m.Origin), lowestPlausibleWall: hlc.MaxTimestamp.Sub(m.Origin),
	}
	c.baseLag = -c.getAccruedLag()
	m.checkers = append(m.checkers, c)
	return c
}

// StartGeneration follows a recovery, whose system group has new terms and may lack the last heartbeats.
func (m *ClockModel) StartGeneration() { m.term, m.lastHeartbeat = 0, 0 }

func (m *ClockModel) getOffset(timestamp hlc.Timestamp) time.Duration {
	return timestamp.Sub(m.Origin.Add(m.getNow()))
}

func (m *ClockModel) getMaxDrift(elapsed time.Duration) time.Duration {
	return elapsed * (m.MaxRateErrorPPM + m.MaxSlewPPM) / 1_000_000
}

func (c *ClockChecker) getAccruedLag() time.Duration {
	return c.model.totalRise + c.model.getMaxDrift(c.model.getNow()) + c.getStoppedDuration()
}

func (c *ClockChecker) getRunningTime() time.Duration {
	return c.model.getNow() - c.getStoppedDuration()
}

// GetMaxLag returns how far the process may be behind the cluster time, apart from a step that it has missed.
func (c *ClockChecker) GetMaxLag() time.Duration { return c.baseLag + c.getAccruedLag() }

// ObserveSkew notes a fault that moves the clock by offset, and holds it there for duration.
func (c *ClockChecker) ObserveSkew(offset, duration time.Duration) {
	c.baseLag, c.skewedUntil = c.baseLag+max(-offset, 0), c.model.getNow()+duration
	if -offset > c.model.MaxOffset {
		c.model.unmeasuredLag -= offset
	}
}

// ObserveAnswer checks an answer that the process sends as leader. destination is nil if that node is down.
func (c *ClockChecker) ObserveAnswer(answer system.TimeAnswer, destination *ClockChecker) {
	sent := sentSample{Sample: answer.Sample, isOwn: destination == c}
	if answer.Term >= c.model.term {
		c.recordAnswer(answer)
	} else {
		sent.leaderLag = c.getMaxLeaderLag(answer.Era)
	}
	if destination == nil {
		return
	}
	sent.stepCount, sent.accruedLag, sent.runningTime = c.confirmed.stepCount, destination.getAccruedLag(), destination.getRunningTime()
	destination.pending = append(destination.pending, sent)
}

func (c *ClockChecker) recordAnswer(answer system.TimeAnswer) {
	m, now := c.model, c.model.getNow()
	offset := m.getOffset(answer.Time)
	if count := len(m.answers); count == 0 {
		m.highestOffset = offset
	} else if offset < m.offset {
		c.checkFall(answer.Time, answer.Era)
		if m.totalFall += m.offset - offset; c.confirmed.stepCount != m.stepCount && answer.Era.GetStalenessFloor() < m.lastHeartbeat.Add(m.TTL) {
			m.unmeasuredLag += m.offset - offset
		}
	} else {
		// A leader may catch up with any running clock, of which it keeps reports for a TTL. Anything more is a step.
		limit := m.highestOffset
		if answer.Era == m.era {
			limit = max(limit, m.offset+m.MaxOffset)
		}
		if limit += m.getMaxDrift(now - m.answers[count-1].at + m.TTL); offset > limit {
			m.stepCount++
		}
		m.totalRise += min(offset, limit) - m.offset
	}
	m.term, m.era, m.offset, m.highestOffset = answer.Term, answer.Era, offset, max(m.highestOffset, offset)
	m.lastHeartbeat, c.confirmed.stepCount = max(m.lastHeartbeat, answer.Expiration.Add(-m.TTL)), m.stepCount
	m.answers = append(m.answers, pastAnswer{at: now, level: offset + m.totalFall, highestExpiration: m.lastHeartbeat.Add(m.TTL)})
}

// getMaxLeaderLag is GetMaxLag for a process that answers heartbeats in era.
func (c *ClockChecker) getMaxLeaderLag(era hlc.Era) time.Duration {
	m := c.model
	if c.confirmed.stepCount == m.stepCount {
		return c.GetMaxLag()
	}
	// It has had no time of its own to continue, and has taken one from the reports of the processes that have run beside it.
	var reportedLag time.Duration
	for _, other := range m.checkers {
		lowestWall := other.lowestPlausibleWall
		if era.GetStalenessFloor() != 0 {
			lowestWall = other.lowestWall
		}
		if other.seenAt >= c.startedAt {
			reportedLag = max(reportedLag, other.GetMaxLag(), m.offset-lowestWall+other.getStoppedDuration())
		}
	}
	return c.GetMaxLag() + reportedLag + hlc.MaxSampleError
}

// checkFall checks a leader whose time is behind that of the previous answer.
func (c *ClockChecker) checkFall(present hlc.Timestamp, era hlc.Era) {
	m := c.model
	Require(c.confirmed.stepCount == m.stepCount || present >= m.lastHeartbeat,
		"%s starts the cluster time at %d, below the heartbeat at %d", c.name, present, m.lastHeartbeat)
	fall, maxFall := m.offset-m.getOffset(present), c.getMaxLeaderLag(era)
	Require(fall <= maxFall, "%s sets the cluster time back by %v, of which its clocks and samples explain %v", c.name, fall, maxFall)
}

// ObserveStep takes the readings before and after one iteration of a thread, which runs at the monotonic time now.
func (c *ClockChecker) ObserveStep(before, after hlc.Reading, now hlc.Instant, wall hlc.Timestamp, isLeader bool) {
	m := c.model
	c.seenAt, c.lowestWall = m.getNow(), min(c.lowestWall, m.getOffset(wall)+c.getStoppedDuration())
	if wall >= m.lastHeartbeat.Add(-m.MaxOffset-m.TTL) {
		c.lowestPlausibleWall = min(c.lowestPlausibleWall, m.getOffset(wall)+c.getStoppedDuration())
	}
	if after.Era == c.confirmed.Era && after.Era != 0 && !isLeader {
		m.highestOffset = max(m.highestOffset, m.getOffset(after.Time))
	}
	if after.Era == 0 || before.Era != 0 && after.Notice == before.Notice {
		return
	}
	noticeEnd := now.Add(after.Notice)
	if index := slices.IndexFunc(c.pending, func(sample sentSample) bool { return sample.getNoticeEnd() == noticeEnd }); index >= 0 {
		c.checkLead(before.Time, after.Time, now)
		c.recordConfirmation(c.pending[index], now)
		c.pending = slices.DeleteFunc(c.pending, func(sample sentSample) bool { return sample.getNoticeEnd() <= noticeEnd })
	}
}

func (s sentSample) getNoticeEnd() hlc.Instant { return s.SentAt.Add(s.Notice) }

func (s sentSample) getRoundTrip(now hlc.Instant) time.Duration {
	return max(now.Sub(s.SentAt)-s.Held, 0)
}

// checkLead checks that samples have advanced a follower's clock by no more than their round trips allow.
func (c *ClockChecker) checkLead(before, after hlc.Timestamp, now hlc.Instant) {
	limit := before
	for _, sample := range c.pending {
		if limit = max(limit, sample.Time.Add(sample.getRoundTrip(now))); sample.isOwn {
			return
		}
	}
	Require(after <= limit, "%s advances its clock to %d, and its samples allow for %d", c.name, after, limit)
}

func (c *ClockChecker) recordConfirmation(sample sentSample, now hlc.Instant) {
	m := c.model
	// A clock that has stood still measures less than the delay of the answer.
	roundTrip := sample.getRoundTrip(now)
	hiddenDelay := max(c.getRunningTime()-sample.runningTime-roundTrip, 0)
	// A slow sample may confirm only a clock that has been right in its era.
	maxError := hlc.MaxSampleError
	if sample.Era == c.confirmed.Era {
		maxError = max(maxError, c.baseLag+sample.accruedLag)
	}
	lag := min(roundTrip, maxError) + hiddenDelay + sample.leaderLag
	if sample.isOwn {
		// The leader's last correction, which covers up to a TTL, may be under way.
		lag, sample.stepCount = m.TTL*m.MaxSlewPPM/1_000_000+sample.leaderLag, c.confirmed.stepCount
	}
	if m.getNow() >= c.skewedUntil {
		c.baseLag = lag - sample.accruedLag
	}
	c.confirmed = sample
}

// CheckStaleness checks that a read with staleness, if the process would serve it now, is at or above the cluster time of that long ago.
// Whatever the samples, its lag must be within the documented bound and extraLag.
func (c *ClockChecker) CheckStaleness(reading hlc.Reading, staleness, extraLag time.Duration) error {
	m := c.model
	maxLag := min(c.GetMaxLag(), maxClockDifference+staleness/stalenessErrorDivisor+extraLag+m.unmeasuredLag)
	since := m.getNow() - staleness - maxLag
	if count := sort.Search(len(m.answers), func(i int) bool { return m.answers[i].at > since }); count > 0 {
		if reading.Era.GetStalenessFloor() >= m.answers[count-1].highestExpiration {
			return nil // The read is at or above that floor, and so above every write of that time.
		}
		expected := m.Origin.Add(since + m.answers[count-1].level - m.totalFall)
		if reading.Time.Add(-staleness) < expected {
			return fmt.Errorf("%s would read with a staleness of %v at %d, and the cluster time was %d a further %v earlier",
				c.name, staleness, reading.Time.Add(-staleness), expected, maxLag)
		}
	}
	return nil
}

package oracle

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
)

// ClockConfig holds the assumptions of staleness.
type ClockConfig struct {
	// Origin is the true time at the start of the run. All real times are durations since then.
	Origin hlc.Timestamp
	// MaxRateErrorPPM bounds the monotonic clocks, and MaxSlewPPM the leader's corrections.
	MaxRateErrorPPM, MaxSlewPPM time.Duration
	TTL                         time.Duration
}

// ClockModel checks each answer of a leader, and each node's clock, against real time, which no node can read.
//
// The cluster time is that of the newest leader's answers to heartbeats. A process can lag behind it only by what
// no running monotonic clock could tell it: the round trip of its last sample, the rate errors since then,
// and the time for which its own clock has stood still.
type ClockModel struct {
	ClockConfig
	getNow func() time.Duration

	// term, stepID and offset are those of the last answer. An offset is a timestamp minus the true time.
	term   meta.Term
	stepID hlc.StepID
	offset time.Duration
	// highestOffset covers all answers since the last step, and the clocks of all nodes that follow them.
	highestOffset time.Duration
	// highestExpiration covers the answers of this cluster generation.
	highestExpiration hlc.Timestamp
	// expiresAt is the real time until which the answers so far exclude a step.
	expiresAt time.Duration
	// totalRise sums the rises of offset other than the steps, and totalFall all of its falls.
	totalRise, totalFall time.Duration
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

	// baseLag plus getAccruedLag is the most that the clock may lag.
	baseLag time.Duration
	// appliedTerm is the last argument of ObserveSystemEntry.
	appliedTerm meta.Term
	// termBaseLag is baseLag at the start of appliedTerm, or nil once the process has set the cluster time in that term.
	termBaseLag *time.Duration
	// termOrigin is origin at the start of appliedTerm.
	termOrigin hlc.Timestamp
	// origin is the last argument of ObserveStep.
	origin hlc.Timestamp
	// skewedUntil ends a fault that overrides the samples. A restart or a step ends it too.
	skewedUntil time.Duration
	// confirmed is the last sample that has renewed the clock's expiration, and pending has later ones in the order of sending.
	confirmed sentSample
	pending   []sentSample
	// superseded has the earlier samples. A clock that may lag still takes one that arrives late.
	superseded []sentSample
}

type sentSample struct {
	hlc.Sample
	// leaderLag is that of a deposed leader. accruedLag and runningTime are the destination's.
	leaderLag, accruedLag, runningTime time.Duration
}

// NewClockModel returns the model of a cluster whose time has not started.
func NewClockModel(config ClockConfig, getNow func() time.Duration) *ClockModel {
	return &ClockModel{ClockConfig: config, getNow: getNow}
}

// NewProcessChecker returns the checker of a process that starts now.
func (m *ClockModel) NewProcessChecker(name string, getStoppedDuration func() time.Duration) *ClockChecker {
	c := &ClockChecker{model: m, name: name, getStoppedDuration: getStoppedDuration}
	c.baseLag = -c.getAccruedLag()
	return c
}

// CopyForRestart returns the checker of a later process that continues the clock's present state.
func (c *ClockChecker) CopyForRestart() *ClockChecker {
	copied := *c
	copied.pending, copied.superseded, copied.skewedUntil = nil, nil, 0
	copied.appliedTerm, copied.termBaseLag = 0, nil
	return &copied
}

// SetOrigin takes the origin of a restored clock. It differs only because the new process has another monotonic clock, which is no correction.
func (c *ClockChecker) SetOrigin(origin hlc.Timestamp) { c.origin = origin }

// StartGeneration follows a recovery, whose system group has new terms and may lack the last heartbeats.
func (m *ClockModel) StartGeneration() {
	m.term, m.highestExpiration, m.expiresAt, m.answers = 0, 0, 0, nil
}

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
}

// ObserveSystemEntry takes the term of an entry of the system log that the process applies.
// With the first of its own term, a leader copies its clock. No later sample corrects that copy.
func (c *ClockChecker) ObserveSystemEntry(term meta.Term) {
	if term != c.appliedTerm {
		c.appliedTerm, c.termBaseLag, c.termOrigin = term, new(c.baseLag), c.origin
	}
}

// ObserveAnswer checks an answer that the process sends as leader. destination is nil if that node is down.
func (c *ClockChecker) ObserveAnswer(answer agent.TimeAnswer, destination *ClockChecker) {
	sent := sentSample{Sample: answer.Sample}
	if answer.Term >= c.model.term {
		c.recordAnswer(answer)
	} else {
		sent.leaderLag = c.getMaxLeaderLag(answer.Term)
	}
	if destination == nil {
		return
	}
	sent.accruedLag, sent.runningTime = destination.getAccruedLag(), destination.getRunningTime()
	destination.pending = append(destination.pending, sent)
}

func (c *ClockChecker) recordAnswer(answer agent.TimeAnswer) {
	m, now := c.model, c.model.getNow()
	offset := m.getOffset(answer.Time)
	fall := max(m.offset-offset, 0)
	if len(m.answers) == 0 || answer.StepID != m.stepID {
		Require(answer.Time > m.highestExpiration, "%s steps the cluster time to %d, below the expiration %d", c.name, answer.Time, m.highestExpiration)
		Require(now >= m.expiresAt, "%s steps the cluster time %v before an expiration", c.name, m.expiresAt-now)
		m.highestOffset = offset
	} else {
		// A new leader continues its own clock, which may be ahead.
		excess := offset - m.highestOffset - m.getMaxDrift(now-m.answers[len(m.answers)-1].at+m.TTL)
		Require(excess <= 0, "%s advances the cluster time by %v beyond every clock, without a step", c.name, excess)
		m.totalRise += max(offset-m.offset, 0)
	}
	Require(fall <= c.getMaxLeaderLag(answer.Term) || answer.MinStalenessTimestamp >= m.highestExpiration,
		"%s sets the cluster time back by %v, of which its clocks and samples explain %v", c.name, fall, c.getMaxLeaderLag(answer.Term))
	c.termBaseLag = nil
	m.term, m.stepID, m.offset, m.highestOffset = answer.Term, answer.StepID, offset, max(m.highestOffset, offset)
	m.totalFall, m.highestExpiration = m.totalFall+fall, max(m.highestExpiration, answer.Expiration)
	if c.getStoppedDuration() == 0 { // Otherwise answer.Held may lack a suspension.
		m.expiresAt = max(m.expiresAt, now-answer.Held+m.TTL-m.getMaxDrift(answer.Held+m.TTL))
	}
	m.answers = append(m.answers, pastAnswer{at: now, level: offset + m.totalFall, highestExpiration: m.highestExpiration})
}

// getMaxLeaderLag is GetMaxLag for a process that answers heartbeats in term. Its last slew, which covers up to a TTL, may not have reached its own clock.
func (c *ClockChecker) getMaxLeaderLag(term meta.Term) time.Duration {
	baseLag := c.baseLag
	if c.termBaseLag != nil && term == c.appliedTerm {
		// The leader's copy is behind the clock only by the corrections since the start of the term.
		baseLag = min(*c.termBaseLag, baseLag+max(c.origin.Sub(c.termOrigin), 0))
	}
	return baseLag + c.getAccruedLag() + c.model.TTL*c.model.MaxSlewPPM/1_000_000
}

// ObserveStep takes the readings before and after one iteration of a thread, which runs at the monotonic time now.
// origin is the time that the clock gives for Instant zero, which shows a backward correction too.
func (c *ClockChecker) ObserveStep(before, after hlc.Reading, now hlc.Instant, origin hlc.Timestamp) {
	m := c.model
	if after.StepID == m.stepID {
		m.highestOffset = max(m.highestOffset, m.getOffset(after.Time))
	}
	if after.StepID != before.StepID {
		c.skewedUntil = 0
	}
	isCorrected := origin != c.origin
	if c.origin = origin; !after.IsTrusted() || before.IsTrusted() && after.Expiration == before.Expiration && !isCorrected {
		return
	}
	// Of several answers to one heartbeat, the first has the longest delay.
	isTaken := func(sample sentSample) bool { return sample.Expiration == after.Expiration }
	if index := slices.IndexFunc(c.pending, isTaken); index >= 0 {
		c.checkLead(before.Time, after.Time, now)
		c.recordConfirmation(c.pending[index], now)
		c.pending = slices.DeleteFunc(c.pending, func(sample sentSample) bool {
			if sample.Expiration < after.Expiration {
				c.superseded = append(c.superseded, sample)
			}
			return sample.Expiration < after.Expiration
		})
	} else if index := slices.IndexFunc(c.superseded, isTaken); index >= 0 && before.MayLag {
		c.recordConfirmation(c.superseded[index], now)
	}
}

func (s sentSample) getRoundTrip(now hlc.Instant) time.Duration {
	return max(now.Sub(s.SentAt)-s.Held, 0)
}

// checkLead checks that samples have advanced a follower's clock by no more than their round trips allow.
func (c *ClockChecker) checkLead(before, after hlc.Timestamp, now hlc.Instant) {
	limit := before
	for _, sample := range c.pending {
		limit = max(limit, sample.Time.Add(sample.getRoundTrip(now)))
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
	if sample.StepID == c.confirmed.StepID {
		maxError = max(maxError, c.baseLag+sample.accruedLag)
	}
	lag := min(roundTrip, maxError) + hiddenDelay + sample.leaderLag
	if m.getNow() > c.skewedUntil {
		c.baseLag = lag - sample.accruedLag
	}
	c.confirmed = sample
}

// CheckStaleness checks that a read with staleness, if the process would serve it now, is at or above the cluster time of that long ago.
// It allows only for GetMaxLag, which is mostly far below the documented bound of StalenessModel.
func (c *ClockChecker) CheckStaleness(reading hlc.Reading, staleness time.Duration) error {
	m := c.model
	maxLag := c.GetMaxLag()
	since := m.getNow() - staleness - maxLag
	if count := sort.Search(len(m.answers), func(i int) bool { return m.answers[i].at > since }); count > 0 {
		if reading.MinStalenessTimestamp >= m.answers[count-1].highestExpiration {
			return nil // The read is at or above that timestamp, and so above every write of that time.
		}
		expected := m.Origin.Add(since + m.answers[count-1].level - m.totalFall)
		if reading.Time.Add(-staleness) < expected {
			return fmt.Errorf("%s would read with a staleness of %v at %d, and the cluster time was %d a further %v earlier",
				c.name, staleness, reading.Time.Add(-staleness), expected, maxLag)
		}
	}
	return nil
}

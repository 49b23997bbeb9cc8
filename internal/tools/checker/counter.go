package checker

import (
	"cmp"
	"slices"
	"strconv"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Increment is an addition of one, with its result.
type Increment struct {
	Interval
	Value     int64
	Timestamp hlc.Timestamp
}

// Counter is the history of a key that starts absent, and that only one generator increments. It is safe for concurrent use.
type Counter struct {
	Key []byte

	mutex        sync.Mutex
	acknowledged []Increment
	// additions has the timestamps of the acknowledged commits that have added one.
	additions    []hlc.Timestamp
	unknownCount int
}

// RecordIncrement must get every increment that was sent. code is empty if it was acknowledged.
func (c *Counter) RecordIncrement(code meta.Code, increment Increment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if code == "" {
		c.acknowledged = append(c.acknowledged, increment)
	}
	if code == meta.CodeOutcomeUnknown {
		c.unknownCount++
	}
}

// RecordAddition is RecordIncrement for a commit that adds one, and returns only its timestamp.
func (c *Counter) RecordAddition(code meta.Code, timestamp hlc.Timestamp) {
	if code != "" {
		c.RecordIncrement(code, Increment{})
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.additions = append(c.additions, timestamp)
}

// CheckCounter checks the history of counter. finalRows answers a strong read that follows all its increments.
func (r *Recorder) CheckCounter(counter *Counter, finalRows []Row) {
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	r.result.CheckedWriteCount += len(counter.acknowledged) + len(counter.additions) + counter.unknownCount
	if violation := counter.findViolationLocked(finalRows); violation != nil {
		violation.Key = string(counter.Key)
		r.result.addViolation(*violation)
	}
}

func (c *Counter) findViolationLocked(finalRows []Row) *Violation {
	slices.SortFunc(c.acknowledged, func(a, b Increment) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	var previous, lastInvoked Increment
	for _, next := range c.acknowledged {
		switch {
		case next.Timestamp == previous.Timestamp:
			return newViolation(SharedTimestamp, "the increments %+v and %+v", previous, next)
		case next.Value <= previous.Value:
			return newViolation(WrongSum, "the increment %+v follows %+v", next, previous)
		case next.Returned < lastInvoked.Invoked:
			return newViolation(NotLinearizable, "the increment %+v is ordered before %+v, which had already returned", lastInvoked, next)
		}
		if previous = next; next.Invoked > lastInvoked.Invoked {
			lastInvoked = next
		}
	}
	slices.Sort(c.additions)
	for i := 1; i < len(c.additions); i++ {
		if c.additions[i-1] == c.additions[i] {
			return newViolation(SharedTimestamp, "two commits add to the counter at %d", c.additions[i])
		}
	}
	finalText := "0"
	if len(finalRows) > 0 {
		finalText = string(finalRows[0].Value)
	}
	acknowledgedCount := len(c.acknowledged) + len(c.additions)
	minValue, maxValue := max(previous.Value, int64(acknowledgedCount)), int64(acknowledgedCount+c.unknownCount)
	if final, err := strconv.ParseInt(finalText, 10, 64); err != nil || final < minValue || final > maxValue {
		return newViolation(WrongSum, "the final value is %.64q, expected %d to %d", finalText, minValue, maxValue)
	}
	return nil
}

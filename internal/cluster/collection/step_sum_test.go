package collection

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// minute is the unit of the times of a steppedCluster, because a recovery has a minimum TTL.
const minute = hlc.Timestamp(time.Minute)

// steppedCluster observes a State once per minute.
type steppedCluster struct {
	t     *testing.T
	state State
	// times has the cluster time after each minute.
	times                 []hlc.Timestamp
	stepStart, lastExpiry hlc.Timestamp
}

func newSteppedCluster(t *testing.T, lastExpiry hlc.Timestamp) *steppedCluster {
	t.Helper()
	c := &steppedCluster{t: t, times: []hlc.Timestamp{1000}, stepStart: 1, lastExpiry: lastExpiry}
	c.runFor(testRetention)
	return c
}

func (c *steppedCluster) getTime() hlc.Timestamp { return c.times[len(c.times)-1] }

func (c *steppedCluster) stepTime(size hlc.Timestamp) {
	c.times[len(c.times)-1] += size
	c.stepStart = c.getTime()
	c.observeTime(0)
}

func (c *steppedCluster) observeTime(elapsed time.Duration) {
	observation := ObserveTime{c.getTime() * minute, c.stepStart * minute, c.lastExpiry * minute, testRetention * time.Minute}
	c.state = ParseState(new(wire.Validator), c.state.ToProto())
	testkit.RequireNoError(c.t, c.state.ApplyCommand(Command{elapsed, observation}))
}

// runFor fails if the row with lastExpiry can be collected before its TTL has elapsed.
func (c *steppedCluster) runFor(minuteCount int) {
	c.t.Helper()
	for range minuteCount {
		threshold := min(c.state.GetLowestHold()/minute, c.times[max(len(c.times)-1-testRetention, 0)])
		if remaining := c.lastExpiry - c.times[0] - hlc.Timestamp(len(c.times)); remaining > 0 && threshold >= c.lastExpiry {
			c.t.Fatalf("the threshold can reach %d, although the row that expires at %d has a TTL of %d left", threshold, c.lastExpiry, remaining)
		}
		c.times = append(c.times, c.getTime()+1)
		c.observeTime(time.Minute)
	}
}

func (c *steppedCluster) runUntilHoldsEnd() {
	c.t.Helper()
	if c.runFor(2000); len(c.state.holds) != 0 {
		c.t.Errorf("the holds are %+v after the last row's TTL, expected none", c.state.holds)
	}
}

// recoverWithoutMember keeps only the lowest hold, as a view does.
func (c *steppedCluster) recoverWithoutMember(stepSize hlc.Timestamp) {
	step := RecoveryStep{From: c.getTime() * minute, To: (c.getTime() + stepSize) * minute, LastExpiry: c.lastExpiry * minute}
	viewHold := min(c.state.GetLowestHold(), step.From)
	c.state = RecoverState(1, step.AddViewHold(nil, viewHold), viewHold)
	testkit.RequireNoError(c.t, c.state.ObserveRecoveryStep(step))
	c.times[len(c.times)-1], c.stepStart = step.To/minute, step.To/minute
}

func TestRowOutlastsAnySeriesOfSteps(t *testing.T) {
	for name, sizes := range map[string][]hlc.Timestamp{
		"steps within the retention": {15, 15, 15},
		"a long step after a short":  {15, 100},
		"a short step after a long":  {100, 15, 15},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSteppedCluster(t, 2000)
			for _, size := range sizes {
				c.stepTime(size)
				c.runFor(50)
			}
			c.runUntilHoldsEnd()
		})
	}
}

func TestRowOutlastsAStepAndARecoveryWithoutAMember(t *testing.T) {
	for name, size := range map[string]hlc.Timestamp{"a step within the retention": 15, "a long step": 100} {
		t.Run(name, func(t *testing.T) {
			c := newSteppedCluster(t, 2000)
			c.stepTime(size)
			c.runFor(50)
			c.recoverWithoutMember(10)
			c.runUntilHoldsEnd()
		})
	}
}

func TestStepsThatShareNoRowDoNotAddUp(t *testing.T) {
	c := newSteppedCluster(t, 1100)
	c.stepTime(15)
	c.runFor(100)
	c.lastExpiry = 5000
	c.stepTime(15)
	if c.runFor(testRetention); len(c.state.holds) != 0 {
		t.Errorf("the holds are %+v, expected none", c.state.holds)
	}
}

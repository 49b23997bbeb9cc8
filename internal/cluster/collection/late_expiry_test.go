package collection

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func (c *steppedCluster) reportLateExpiry(stepSize, lastExpiry hlc.Timestamp) {
	operation := ExtendStepHold{(c.stepStart - stepSize) * minute, c.stepStart * minute, lastExpiry * minute, testRetention * time.Minute, false}
	testkit.RequireNoError(c.t, c.state.ApplyCommand(ParseCommand(new(wire.Validator), Command{Operation: operation}.ToProto())))
	c.lastExpiry = lastExpiry
}

func TestRowThatIsReportedLateOutlastsSteps(t *testing.T) {
	for _, knownExpiry := range []hlc.Timestamp{1023, 1100, 1500} {
		for _, lateExpiry := range []hlc.Timestamp{1510, 2000} {
			for _, stepSize := range []hlc.Timestamp{15, 100, 5000} {
				c := newSteppedCluster(t, knownExpiry)
				c.stepTime(stepSize)
				c.runFor(5)
				c.reportLateExpiry(stepSize, lateExpiry)
				c.runFor(50)
				c.stepTime(15)
				c.runUntilHoldsEnd()
			}
		}
	}
}

func TestLateReportOfAKnownRowRestoresNoReleasedHold(t *testing.T) {
	c := newSteppedCluster(t, 2000)
	c.stepTime(100)
	c.state.removeHold(c.state.holds[0].ID)
	if c.reportLateExpiry(100, 2000); len(c.state.holds) != 0 {
		t.Errorf("the holds are %+v, expected none", c.state.holds)
	}
}

func TestLateReportKeepsAtMostTwiceTheStepOfHistory(t *testing.T) {
	const lastExpiry, absence = 2000, 500
	for _, stepSize := range []hlc.Timestamp{15, 100} {
		c := newSteppedCluster(t, 1023)
		c.stepTime(stepSize)
		c.runFor(absence)
		c.reportLateExpiry(stepSize, lastExpiry)
		for c.getTime() < lastExpiry+stepSize {
			if c.runFor(1); c.state.GetLowestHold()/minute < c.getTime()-2*stepSize {
				t.Fatalf("the holds are %+v at time %d, expected none older than twice the step of %d", c.state.holds, c.getTime(), stepSize)
			}
		}
		if len(c.state.holds) != 0 {
			t.Errorf("the holds are %+v after the row's TTL, expected none", c.state.holds)
		}
	}
}

func TestLateReportOfAnElapsedTTLAddsNoHold(t *testing.T) {
	for _, stepSize := range []hlc.Timestamp{15, 100} {
		c := newSteppedCluster(t, 1023)
		c.stepTime(stepSize)
		c.runFor(500)
		if c.reportLateExpiry(stepSize, 1200); len(c.state.holds) != 0 {
			t.Errorf("the holds are %+v after a step of %d, expected none", c.state.holds, stepSize)
		}
	}
}

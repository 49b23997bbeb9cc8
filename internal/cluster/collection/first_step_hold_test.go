package collection

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// This is TestLateReportKeepsAtMostTwiceTheStepOfHistory without an earlier row that has a TTL, so the step has no hold yet.
func TestKnownIssueFirstStepHoldLagsByTheAbsenceOfALateNode(t *testing.T) {
	const stepSize, absence, lastExpiry = 100, 500, 2000
	c := newSteppedCluster(t, 0)
	c.stepTime(stepSize)
	c.runFor(absence)
	c.lastExpiry = lastExpiry
	c.observeTime(0) // The leader proposes this before ExtendStepHold.
	c.reportLateExpiry(stepSize, lastExpiry)
	c.runFor(1)
	var violation error
	if age := c.getTime() - c.state.GetLowestHold()/minute; age > 2*stepSize {
		violation = fmt.Errorf("the lowest hold is %d minutes old, expected at most twice the step of %d", age, stepSize)
	}
	testkit.RequireKnownIssue(t, violation)
}

package system

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestKnownIssueSoleVoterCopyRepeatsATermBeforeItExits(t *testing.T) {
	c := startSoleVoterOfTwoNodes(t)
	c.checker = nil // It would end the test at the copy's first entry.
	first := c.nodes[0]
	backup := first.copyDisk()
	first.restartProcess()
	c.waitUntilHealthy()
	usedTerm := first.getReplica().group.GetLastPosition().Term
	first.restartOn(backup)
	restored := first.getReplica()
	c.runFor(5 * time.Second)
	requireErrorIs(t, first.exitError, errSystemLogBehind)
	var violation error
	if restored.group.GetLastPosition().Term == usedTerm {
		violation = fmt.Errorf("the copy has led term %d again", usedTerm)
	}
	testkit.RequireKnownIssue(t, violation)
}

package member

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/cluster/system/olddisk"
)

func TestSoleVoterCopyRepeatsNoTermBeforeItExits(t *testing.T) {
	c := startSoleVoterOfTwoNodes(t)
	first := c.nodes[0]
	backup := first.copyDisk()
	first.restartProcess()
	c.waitUntilHealthy()
	usedTerm := first.getReplica().group.GetLastPosition().Term
	first.restartOn(backup)
	restored := first.getReplica()
	c.runFor(5 * time.Second)
	requireErrorIs(t, first.exitError, olddisk.ErrSystemLogBehind)
	if restored.group.GetLastPosition().Term == usedTerm {
		t.Fatalf("the copy has led term %d again", usedTerm)
	}
}

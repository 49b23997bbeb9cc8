package member

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestPauseOfTheVotersExpiresNoHold(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		c := startTestCluster(t, nodeCount, 1, nil)
		id, term := c.createHold(7), c.findLeader().getAppliedTerm()
		testkit.RequireNoError(t, c.renewHold(id, time.Minute))
		for _, voter := range c.listVoters() {
			voter.pausedUntil = c.now.Add(70 * time.Second)
		}
		c.runFor(80 * time.Second)
		requireEqual(t, "the term after the pause", c.findLeader().getAppliedTerm(), term)
		requireEqual(t, "the hold 10 s after the pause", c.getState().Collection.GetLowestHold(), 7)
		c.runFor(51 * time.Second)
		requireEqual(t, "the hold 61 s after the pause", c.getState().Collection.GetLowestHold(), hlc.MaxTimestamp)
	}
}

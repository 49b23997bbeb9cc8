package member

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func TestSurvivingMajorityKnowsEveryExpiration(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	leader, followers := c.getLeaderNode(), c.listFollowers()
	for end := c.now.Add(2 * time.Second); c.now < end; c.runFor(10 * time.Millisecond) {
		var known hlc.Timestamp
		for _, node := range followers {
			known = max(known, node.process.member.TakeInventory().HighestExpiration)
		}
		if held := leader.process.agent.GetLiveness().Expiration; held > known {
			t.Fatalf("the leader holds the expiration %d, and the other voters report %d", held, known)
		}
	}
}

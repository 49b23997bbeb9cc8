package bulk

import (
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// unboundedStaleness reaches back to before 1970, so a snapshot of any age meets it.
const unboundedStaleness = 1_000_000 * time.Hour

// readAgeClock returns the highest age_clock at startedAt, and the highest age_floor. If any node is live, only live nodes count.
func (s *survey) readAgeClock(startedAt time.Time) (ageClock, ageFloor client.Timestamp) {
	nodes := slices.DeleteFunc(slices.Collect(maps.Values(s.nodes)), func(node *surveyedNode) bool { return node.isClockUnconfirmed })
	hasLiveNode := slices.ContainsFunc(nodes, func(node *surveyedNode) bool { return node.isLive })
	for _, node := range nodes {
		if node.isLive == hasLiveNode {
			clock := client.Timestamp(node.topology.GetAgeClock())
			if clock != 0 {
				ageClock = max(ageClock, clock.Add(node.possiblePause+startedAt.Sub(node.answeredAt)))
			}
			ageFloor = max(ageFloor, client.Timestamp(node.topology.GetAgeFloor()))
		}
	}
	return ageClock, ageFloor
}

// checkAgeIsKnown refuses a snapshot at timestamp that may be older than maxStaleness, because no clock has measured its age.
func checkAgeIsKnown(timestamp, ageClock, ageFloor client.Timestamp, maxStaleness time.Duration) *meta.Error {
	if ageClock != 0 && timestamp >= ageFloor || maxStaleness >= unboundedStaleness {
		return nil
	}
	return meta.NewError(meta.CodeUnavailable, "the age of the newest snapshot of the reachable replicas, at %s (%s), is unknown, "+
		"because the nodes' clocks have not measured a reboot or pause since, or are behind this machine's; pass --max-staleness %.0fh to accept any age",
		timestamp, timestamp.Time().Format(time.RFC3339), unboundedStaleness.Hours())
}

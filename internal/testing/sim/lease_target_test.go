package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// delayReplication makes the Raft messages from source to destination late, and none of their other messages.
func delayReplication(source, destination *machine, delay time.Duration) {
	source.links[destination.index][meta.ChannelRaft].extraDelay = delay
}

// The follower lags by seconds, but only by a few entries of each range. The planner then wants leases on it too.
func TestLeasesDoNotMoveToAFollowerThatLagsInTime(t *testing.T) {
	t.Parallel()
	runScenario(t, newManyRangeParameters(3), func(s *scenario) {
		delayReplication(s.holder, s.follower, 4*time.Second)
		s.runWithWrites(3*time.Second, s.follower)
		oracle.Require(s.follower.getStoreStatus().Degradation == nil, "%v is degraded, so its lag is not what keeps leases away", s.follower)
		takeoverCount := s.otherFollower.getStoreStatus().TakeoverCount
		leaseCount := s.holder.getStoreStatus().LeaseCount
		s.holder.process.node.StartDraining()
		moves := s.runWithWrites(200*time.Millisecond, s.follower)
		oracle.Require(moves.totalCount >= leaseCount && moves.gainedCount == 0, "%v had %d leases, and the moves of %v are %+v", s.holder, leaseCount, s.follower, moves)
		s.runWithWrites(3*time.Second, s.follower)
		oracle.Require(s.otherFollower.getStoreStatus().TakeoverCount == takeoverCount, "a transfer has ended in a takeover")
	})
}

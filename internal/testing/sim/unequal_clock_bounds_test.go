package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The leases of a restarted node start up to its own MaxClockOffset ahead, and another leaseholder applies its smaller one.
func TestKnownIssueUnequalClockBoundsRefuseTheTimestampOfAStrongRead(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		s.requireLease(secondKey, s.follower)
		// Only processes that start after this assignment have the larger bound.
		s.parameters.node.Store.MaxClockOffset, s.parameters.node.System.MaxClockOffset = 2*time.Second, 2*time.Second
		s.holder.restartAfter(0)
		s.requireEvent(availabilityTimeout, "a serving leaseholder", func() bool {
			holder := s.getLeaseholder(firstKey)
			return holder.process != nil && holder.hasReplica(firstKey) && holder.getReplicaStatus(firstKey).IsServing
		})
		if s.getLeaseholder(firstKey) != s.holder {
			return // In this seed, a node with the smaller bound has taken the lease.
		}
		second := meta.Read{Mode: meta.ReadExact, Keys: [][]byte{secondKey.GetKey()}}
		s.holder.getStore().CloseTimestamp(&meta.Read{Keys: [][]byte{firstKey.GetKey()}}, func(timestamp hlc.Timestamp, requestErr *meta.Error) {
			oracle.Require(requestErr == nil, "the strong read has failed: %v", requestErr)
			second.Timestamp = timestamp
		})
		s.requireEvent(availabilityTimeout, "the timestamp of the strong read", func() bool { return second.Timestamp != 0 })
		isAnswered := false
		s.follower.process.startLeaseholderRead(second, func(requestErr *meta.Error) {
			if isAnswered = true; requestErr != nil && requestErr.Code == meta.CodeTimestampRefused {
				violation = fmt.Errorf("a read at the timestamp of a strong read has a final error: %w", requestErr)
			}
		})
		s.requireEvent(availabilityTimeout, "the result of the second read", func() bool { return isAnswered })
	})
	testkit.RequireKnownIssue(t, violation)
}

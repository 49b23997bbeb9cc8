package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// Every timestamp that the left range has closed precedes the deletions in the right range.
// The follower can therefore either free the deleted rows or keep a common snapshot.
func TestKnownIssueFullFollowerCollectsItsLastCommonSnapshot(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.Retention = fullDiskRetention
	var violation error
	runScenario(t, p, func(s *scenario) {
		s.holder.startSplit(splitKey)
		s.runFor(5 * time.Second)
		oracle.Require(s.model.GetRange(0) != s.model.GetRange(splitKey), "the range has not split")
		s.requireWriteOfSize(0, 1000)
		s.requireWriteOfSize(splitKey, 1000)
		s.runFor(3 * fullDiskRetention)
		s.follower.process.setDiskFull(true)
		s.runFor(time.Second)
		s.requireWriteOfSize(0, 2000)
		s.runFor(time.Second)
		write := s.makePut(splitKey)
		write.Value, write.IsDelete = nil, true
		deletion := s.newWriter(splitKey, write)
		s.requireAcknowledgement(deletion)
		s.requireEvent(3*fullDiskRetention, "the collection of the deleted row on the full follower", func() bool {
			return s.follower.getReplicaStatus(splitKey).CollectionThreshold >= deletion.acknowledgedAt
		})
		closed, threshold := s.follower.getReplicaStatus(0).ClosedTimestamp, s.follower.getReplicaStatus(splitKey).CollectionThreshold
		if threshold > closed {
			violation = fmt.Errorf("the right range's collection threshold is %v above the left range's closed timestamp", threshold.Sub(closed))
		}
	})
	testkit.RequireKnownIssue(t, violation)
}

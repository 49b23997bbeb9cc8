package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestSlowReplicaFreezesNoRange(t *testing.T) {
	t.Parallel()
	const faultDuration, maxAbortCount = 150 * time.Second, 10
	p := newParameters(3)
	p.initialRangeCount = 2
	runReadOnlyScenario(t, p, func(s *scenario, readOnly *machine) {
		s.slowDownNetwork(readOnly, slowNetwork{delay: 900 * time.Millisecond}, faultDuration)
		end := s.now + faultDuration
		s.runFor(10 * time.Second)
		s.getLeaseholder(splitKey).getStore().Unsplit(splitKey.GetKey(), func(*meta.Error) {})
		for ; s.now < end-2*time.Second; s.runFor(100 * time.Millisecond) {
			oracle.Require(!s.follower.getReplicaStatus(splitKey).IsFrozen, "the right range is frozen, although %v is too slow for a merge", readOnly)
		}
		var abortCount uint64
		for _, m := range s.machines {
			abortCount += m.getStoreStatus().AbortedRangeMergeCount
		}
		oracle.Require(abortCount > 0 && abortCount <= maxAbortCount, "%d merges were aborted, expected 1 to %d", abortCount, maxAbortCount)
		s.requireRangeCount(2*time.Minute, 1)
	})
}

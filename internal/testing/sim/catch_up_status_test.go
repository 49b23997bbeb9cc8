package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestCatchUpStatusListsTheRightHalfOfAMissedSplit(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		const splitKey = oracle.KeyIndex(1)
		follower := s.follower.process
		follower.storeThread.Post(func() { follower.getStore().SetFaults(store.Faults{ApplyDelay: time.Minute}) })
		s.runFor(time.Second)
		s.holder.getStore().Split(splitKey.GetKey(), func(*meta.Error) {})
		s.requireEvent(5*time.Second, "the split", func() bool { return !s.model.GetRange(0).Descriptor.Span.ContainsKey(splitKey.GetKey()) })
		rightID := s.model.GetRange(splitKey).Descriptor.RangeID
		isListed := func() bool {
			return slices.Contains(follower.getStore().GetCatchUpStatus(time.Second).MissingRanges, rightID)
		}
		s.requireEvent(5*time.Second, "the listing of the right half", isListed)

		follower.storeThread.Post(func() { follower.getStore().SetFaults(store.Faults{}) })
		s.requireEvent(10*time.Second, "the end of the listing", func() bool { return !isListed() })
	})
}

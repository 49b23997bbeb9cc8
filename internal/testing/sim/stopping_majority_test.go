package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// recover takes the two stopping nodes for stopped, and suspends the third. They must not continue as a second cluster.
func TestStoppingMajorityAcquiresNoLease(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		oracle.Require(!s.holder.getStore().TryDisableLeading(), "%v has disabled leading while it holds a lease", s.holder)
		for _, m := range []*machine{s.follower, s.otherFollower} {
			stopping := m.getStore()
			m.process.storeThread.Post(func() {
				stopping.SetDraining(true)
				oracle.Require(stopping.TryDisableLeading(), "%v has not disabled leading, although it holds no lease", m)
			})
		}
		s.runFor(time.Second)
		s.requirePut(s.holder)
		s.holder.crashProcess()
		s.runFor(availabilityTimeout)
		oracle.Require(s.getLeaseholder(0) == s.holder, "%v has acquired the lease while it stops", s.getLeaseholder(0))
	})
}

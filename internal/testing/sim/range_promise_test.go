package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// No replica may serve the read, although the write cannot change its row. The oracle reports the later commit if one does.
func TestReadDoesNotPassAnUncommittedWriteOfAnotherKeyInItsRange(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		for _, m := range []*machine{s.follower, s.otherFollower} {
			s.holdOneWay(s.holder, m, allChannels, 300*time.Millisecond)
		}
		w := s.startPut(s.holder, 1)
		s.runFor(100 * time.Millisecond)
		oracle.Require(w.acknowledgedAt == 0, "the write has committed before the read")
		read := meta.Read{Mode: meta.ReadExact, Timestamp: s.holder.process.readClock().Time, Keys: [][]byte{oracle.KeyIndex(0).GetKey()}}
		for _, p := range s.listProcesses() {
			_ = p.serveRead(s.model.BeginRead(read), read)
		}
		s.requireEvent(availabilityTimeout, "an acknowledgement", func() bool { return w.acknowledgedAt != 0 })
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestReadFailsIfItsVersionIsCollectedBeforeItOpensStorage(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.Retention, p.node.Store.CacheBytes = time.Second, 4<<10
	runScenario(t, p, func(s *scenario) {
		s.requirePut(s.holder)
		read := meta.Read{Mode: meta.ReadExact, Timestamp: s.model.GetVersionTimestamp(0), Keys: [][]byte{oracle.KeyIndex(0).GetKey()}}
		// The second version is too large for the cache.
		write := s.makePut(0)
		write.Value = append(write.Value, make([]byte, p.node.Store.CacheBytes)...)
		s.requireAcknowledgement(s.newWriter(0, write))
		s.runFor(time.Second)
		reader := s.follower.process
		reader.engine.onNextIterator = func(open func()) {
			s.writeFor(30 * time.Second)
			open()
		}
		requestErr := reader.serveRead(s.model.BeginRead(read), read)
		oracle.Require(requestErr != nil && requestErr.Code == meta.CodeHistoryCollected, "the read at %d ends with %v, expected %s",
			read.Timestamp, requestErr, meta.CodeHistoryCollected)
	})
}

// The oracle checks the hold.
func TestNodeThatMissesAHoldCollectsNothing(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.Retention = 5 * time.Second
	runScenario(t, p, func(s *scenario) {
		timestamp := s.readClusterTime().Add(time.Second)
		s.writeFor(3 * time.Second)
		s.isolateMachine(s.findSystemFollower(), systemChannels, lastingFaultDuration)
		s.findSystemLeader().holdHistory(timestamp, time.Minute)
		s.writeFor(30 * time.Second)
		oracle.Require(s.counts[CounterHistoryHold] == 1, "the hold is not confirmed")
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestDeletesContinueWhileMergesLackSpace(t *testing.T) {
	t.Parallel()
	const durationSeconds = 150
	p := newParameters(3)
	p.node.Store.Retention, p.node.Store.CheckpointBytes, p.node.Store.MaxSortedRunCount = fullDiskRetention, 1<<20, 4
	runScenario(t, p, func(s *scenario) {
		setLacksSpace := func(lacksSpace bool) {
			for _, p := range s.listProcesses() {
				p.engine.lacksOptionalSpace = lacksSpace
			}
		}
		s.requirePut(s.holder)
		setLacksSpace(true)
		for range durationSeconds {
			s.requireWriteOfSize(0, 0)
			s.runFor(time.Second)
		}
		// There are four attempts per retention period, and each adds a sorted run.
		count := s.holder.getStore().GetHistory().GetStats().SortedRunCount
		oracle.Require(count > 2*p.node.Store.MaxSortedRunCount && count < durationSeconds/3, "the leaseholder has %d sorted runs, expected 9 to %d", count, durationSeconds/3-1)
		setLacksSpace(false)
		s.requireEvent(2*fullDiskRetention, "the removal of all history", s.isStorageEmpty)
	})
}

// hasExpiryIndexEntry reports whether any node has an entry under the prefix of the expiry index.
func (s *scenario) hasExpiryIndexEntry() bool {
	for _, m := range s.machines {
		iterator, err := m.disk.engine.NewIterator([]byte{engine.PrefixSummary, 0xff}, []byte{engine.PrefixBase})
		oracle.Require(err == nil, "NewIterator has error %v", err)
		hasEntry := iterator.SeekGE(nil)
		if oracle.Require(iterator.Close() == nil, "the iterator has an error"); hasEntry {
			return true
		}
	}
	return false
}

func TestRangeDeletionFreesTheExpiryIndex(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.Retention = 2 * time.Second
	runScenario(t, p, func(s *scenario) {
		s.requireExpiringPut(24 * time.Hour)
		s.runFor(15 * time.Second)
		oracle.Require(s.hasExpiryIndexEntry(), "the row has no entry in the expiry index")
		write := s.makePut(0)
		write.Value, write.IsDelete, write.IsRangeDelete = nil, true, true
		s.requireAcknowledgement(s.newWriter(0, write))
		s.requireEvent(15*time.Second, "the removal of the entry", func() bool { return !s.hasExpiryIndexEntry() })
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// readHotKey has the replicas of key 0 in a region share 16,000 reads a second, until isDone or timeout. It returns their number.
func (s *scenario) readHotKey(region meta.Region, timeout time.Duration, isDone func(replicaCount int) bool) (replicaCount int) {
	read := meta.Read{Mode: meta.ReadBounded}
	for range 800 {
		read.Keys = append(read.Keys, oracle.KeyIndex(0).GetKey())
	}
	for deadline := s.now + timeout; s.now < deadline && !isDone(replicaCount); s.runFor(100 * time.Millisecond) {
		var readers []*machine
		for _, member := range s.model.GetRange(0).Descriptor.Replicas {
			if m := s.machinesByNode[member.NodeID]; m.region == region && !member.IsLearner() {
				readers = append(readers, m)
			}
		}
		for i := range 2 {
			_, err := readers[i%len(readers)].getStore().Read(&read, discardingRowWriter{})
			oracle.Require(err == nil, "a read has error %v", err)
		}
		replicaCount = len(readers)
	}
	return replicaCount
}

func TestHotKeyGetsATemporaryNonVoter(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	runScenarioSeed(t, 0, newParameters(6), func(s *scenario) {
		s.requirePut(s.holder)
		s.runFor(time.Second)
		isSpread := func(replicaCount int) bool { return replicaCount == 2 }
		oracle.Require(isSpread(s.readHotKey(s.follower.region, 45*time.Second, isSpread)), "the hot key has one replica in its region")
		isConcentrated := func(replicaCount int) bool { return replicaCount == 1 }
		oracle.Require(isSpread(s.readHotKey(s.follower.region, 90*time.Second, isConcentrated)), "the hot key has lost its non-voter")
		s.runFor(time.Minute)
		s.requireVoterCount(3)
	})
}

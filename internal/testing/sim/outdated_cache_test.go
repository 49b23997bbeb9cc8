package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// requireBoundedRead has m serve the keys from first to last, as a get and as a scan, under the current descriptor of first.
func (s *scenario) requireBoundedRead(m *machine, first, last oracle.KeyIndex) {
	descriptor := s.model.GetRange(first).Descriptor
	get := meta.Read{RangeID: descriptor.RangeID, SenderVersion: descriptor.Version, Mode: meta.ReadBounded}
	scan := get
	scan.IsScan, scan.RowLimit, scan.Span = true, 100, meta.Span{Start: first.GetKey(), End: (last + 1).GetKey()}
	for key := first; key <= last; key++ {
		get.Keys = append(get.Keys, key.GetKey())
	}
	for _, read := range []meta.Read{get, scan} {
		requestErr := m.process.serveRead(s.model.BeginRead(read), read)
		oracle.Require(requestErr == nil, "%v refuses a bounded read of keys %s to %s: %v", m, first, last, requestErr)
	}
}

func TestBoundedReadsUseAReplicaThatMissedASplit(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.writeKeys(splitKey)
		s.runFor(time.Second)
		s.isolateMachine(s.follower, allChannels, time.Minute)
		s.holder.startSplit(splitKey)
		s.requireRangeCount(time.Second, 2)
		s.runFor(time.Second)
		s.writeKeys(splitKey)
		s.requireBoundedRead(s.follower, splitKey, splitKey+1)
	})
}

func TestBoundedReadsUseReplicasThatMissedAMerge(t *testing.T) {
	t.Parallel()
	runScenario(t, newMergeParameters(3), func(s *scenario) {
		s.writeKeys(0, splitKey)
		s.mergeWithout(s.otherFollower, time.Minute)
		s.writeKeys(0, splitKey)
		s.runFor(time.Second)
		s.requireBoundedRead(s.otherFollower, splitKey, splitKey)
		s.requireBoundedRead(s.otherFollower, 0, splitKey)
	})
}

func TestVoteCorrectsOutdatedVoters(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(5), func(s *scenario) {
		s.placeRange(firstKey, 0, 1, 2)
		outdated := s.model.FindRange(firstKey.GetKey())
		s.placeRange(firstKey, 0, 3, 4)
		current := s.model.FindRange(firstKey.GetKey())
		for expectedRangeCount, cached := range []meta.RangeInfo{current, outdated} {
			client := s.newPutTransactor(firstKey, secondKey)
			parts, _ := transaction.Partition(client.whole, client.findRange)
			parts[0].Range = cached
			requests := client.coordinator.BeginAttempt(parts, s.drawNonce(), s.readClusterTime(), client.header.Expiration)
			var vote meta.Vote
			client.deliverRequest(s.machines[0].process, requests[0], func(received meta.Vote, _ *meta.Error) { vote = received })
			s.requireEvent(5*time.Second, "the vote", func() bool { return vote.Kind == meta.VotePrepared })
			oracle.Require(len(vote.Ranges) == expectedRangeCount, "the vote has %d ranges, expected %d", len(vote.Ranges), expectedRangeCount)
			for _, info := range vote.Ranges {
				oracle.Require(info.Descriptor.Version == current.Descriptor.Version, "the vote has the outdated %s", describeRange(info.Descriptor))
			}
			s.requirePreparedCount(5*time.Second, 0)
		}
	})
}

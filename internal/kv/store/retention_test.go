package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// The store's time does not advance, so no maintenance visit is due.
func TestSplitHalvesReleaseRetryRecordsAtTheirExpiration(t *testing.T) {
	const rightID, expiration = 10, 100
	s := openFollowerStore(t)
	s.deps.Cluster = &lookupRecorder{}
	left := s.replicas.GetReplica(1)
	write := replica.StampedWrite{Write: meta.Write{Key: []byte("a"), Nonce: 1, Expiration: expiration}, Timestamp: 1}
	commitCommand(t, s, left, replica.Command{Kind: replica.CommandWrite, Writes: []replica.StampedWrite{write}})
	commitCommand(t, s, left, replica.Command{Kind: replica.CommandSplit, Split: replica.Split{Key: []byte("g"), RightID: rightID, Timestamp: 2}})
	right := s.replicas.GetReplica(rightID)
	update := closedts.Update{Epoch: 1, Indexes: []closedts.RangeIndex{{RangeID: 1, Index: left.state.AppliedIndex}, {RangeID: rightID, Index: right.state.AppliedIndex}}}
	for _, closed := range []hlc.Timestamp{expiration - 1, expiration} {
		update.Sequence, update.Closed = update.Sequence+1, closed
		s.closing.receiveUpdate(s.peers.getPeer(2), &update)
		s.retention.runMaintenance()
		for _, r := range []*localReplica{left, right} {
			if isReleased, isExpected := r.machine.Retries.IsEmpty(), closed == expiration; isReleased != isExpected || r.getClosed() != closed {
				t.Errorf("range %d has closed %d and released its record: %t, expected %d and %t", r.getRangeID(), r.getClosed(), isReleased, closed, isExpected)
			}
		}
	}
	if count := len(s.retention.splitHalves); count != 0 {
		t.Errorf("splitHalves lists %d replicas without records, expected 0", count)
	}
}

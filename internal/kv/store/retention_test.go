package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// openStoreWithSplitHalves gives each half one retry record.
func openStoreWithSplitHalves(t *testing.T, rightID meta.RangeID, expiration hlc.Timestamp) (s *Store, left, right *localReplica) {
	t.Helper()
	s = openFollowerStore(t)
	s.deps.Cluster = &lookupRecorder{}
	left = s.replicas.GetReplica(1)
	write := replica.StampedWrite{Write: meta.Write{Key: []byte("a"), Nonce: 1, Expiration: expiration}, Timestamp: 1}
	commitCommand(t, s, left, replica.Command{Kind: replica.CommandWrite, Writes: []replica.StampedWrite{write}})
	commitCommand(t, s, left, replica.Command{Kind: replica.CommandSplit, Split: replica.Split{Key: []byte("g"), RightID: rightID, Timestamp: 2}})
	return s, left, s.replicas.GetReplica(rightID)
}

func TestReplayReleasesRetryRecordsOfSplitHalves(t *testing.T) {
	const rightID, expiration = 10, 100
	s, left, right := openStoreWithSplitHalves(t, rightID, expiration)
	for _, closed := range []hlc.Timestamp{expiration - 1, expiration} {
		var history closedts.History
		history.Raise(closed)
		logged := closedts.ReplicaWatermark{RangeID: rightID, ReplicaID: right.group.GetID(), Watermark: history.Advance(0).Save()}
		record := nodelog.Record{Kind: nodelog.KindWatermarks, Watermarks: closedts.Record{Replicas: []closedts.ReplicaWatermark{logged}}}
		testkit.RequireNoError(t, s.recovery.replayRecord(record.AppendTo(nil)))
		if isReleased, isExpected := right.machine.Retries.IsEmpty(), closed == expiration; isReleased != isExpected {
			t.Errorf("at a logged watermark of %d, the record is released: %t, expected %t", closed, isReleased, isExpected)
		}
	}
	if left.machine.Retries.IsEmpty() {
		t.Error("the half without a logged watermark has released its record")
	}
}

// The store's time does not advance, so no maintenance visit is due.
func TestSplitHalvesReleaseRetryRecordsAtTheirExpiration(t *testing.T) {
	const rightID, expiration = 10, 100
	s, left, right := openStoreWithSplitHalves(t, rightID, expiration)
	update := closedts.Update{Epoch: 1, Indexes: []closedts.RangeIndex{{RangeID: 1, Index: left.state.AppliedIndex}, {RangeID: rightID, Index: right.state.AppliedIndex}}}
	for _, closed := range []hlc.Timestamp{expiration - 1, expiration} {
		update.Sequence, update.Closed = update.Sequence+1, closed
		s.closing.receiveUpdate(s.peers.GetPeer(2), &update)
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

package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

func TestSavedWatermarkBelongsToOneReplica(t *testing.T) {
	var history closedts.History
	history.Raise(100)
	for replicaID, expected := range map[meta.ReplicaID]hlc.Timestamp{1: 100, 7: 0} {
		s := openFollowerStore(t)
		s.watermarks.replayWatermarks(&closedts.Record{Replicas: []closedts.ReplicaWatermark{{RangeID: 1, ReplicaID: replicaID, Watermark: history.Advance(0).Save()}}})
		r := s.replicas.GetReplica(1)
		s.watermarks.restoreWatermark(r)
		s.views.publishView(r)
		if closed := r.getClosed(); closed != expected {
			t.Errorf("the watermark of replica %d closes %d in replica 1, expected %d", replicaID, closed, expected)
		}
	}
}

// Replay publishes a view early if it meets a split or a snapshot, and the last view of the recovery may equal that one.
func TestRestartedReplicaLeavesItsSavedStream(t *testing.T) {
	s := openFollowerStore(t)
	var history closedts.History
	stream := closedts.NewStream(closedts.StreamID{Sender: 2, Epoch: 1})
	history.Follow(stream, 0, 0)
	s.watermarks.replayWatermarks(&closedts.Record{Replicas: []closedts.ReplicaWatermark{{RangeID: 1, ReplicaID: 1, Watermark: history.Advance(0).Save()}}})
	r := s.replicas.GetReplica(1)
	s.watermarks.restoreWatermark(r)
	s.views.publishView(r)
	s.watermarks.logWatermarks(false)
	if closed := r.loggedWatermark.value.Restore([]closedts.StreamTimestamp{{ID: stream.GetID(), Closed: 100}}); closed != 0 {
		t.Errorf("the next restart would close %d from a stream that the replica does not follow, expected 0", closed)
	}
}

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
		s.replayWatermarks(&closedts.Record{Replicas: []closedts.ReplicaWatermark{{RangeID: 1, ReplicaID: replicaID, Watermark: history.Advance(0).Save()}}})
		r := s.replicas.getReplica(1)
		r.restoreWatermark()
		r.publishView()
		if closed := r.getClosed(); closed != expected {
			t.Errorf("the watermark of replica %d closes %d in replica 1, expected %d", replicaID, closed, expected)
		}
	}
}

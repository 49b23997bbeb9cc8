package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

func TestOnlyADeliveredSnapshotCanLiftTheRateLimit(t *testing.T) {
	for _, isDelivered := range []bool{false, true} {
		s, target := openEmptyStore(t), meta.Replica{NodeID: 2, ID: 2}
		r, sources := addNumberedReplica(s, 1), s.dispatcher.sources
		r.leader = &leadership{followers: raftdriver.Followers{{Replica: target, Applied: r.state.AppliedIndex}}}
		r.state.AppliedIndex++
		sources.FinishRequest(snapshot.Request{RangeID: 1, From: 1, Target: target}, isDelivered, nil)
		if hasOutpaced := sources.hasOutpacedSnapshot(r, target); hasOutpaced != isDelivered {
			t.Errorf("hasOutpacedSnapshot is %t after a request with isDelivered %t", hasOutpaced, isDelivered)
		}
	}
}

package store

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// No task lifts a fence of the read cache during the replay, and each new fence costs time in proportion to the earlier ones.
func TestReplayOfRemovalsLeavesNoFenceInTheCache(t *testing.T) {
	const rangeCount = 100
	storage, fs := memengine.New(), vfs.NewMem()
	log, err := raftlog.Open(fs, "/log")
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, log.Replay(0, nil))
	var ranges []meta.RangeInfo
	for rangeID := meta.RangeID(1); rangeID <= rangeCount; rangeID++ {
		span := meta.NewPrefixSpan(fmt.Appendf(nil, "%04d", rangeID))
		ranges = append(ranges, meta.RangeInfo{Leaseholder: 1, Descriptor: &meta.Descriptor{RangeID: rangeID, Span: span, Replicas: []meta.Replica{{NodeID: 1, ID: 1}}}})
		log.AppendEncoded(&nodelog.Record{Kind: nodelog.KindDestroy, RangeID: rangeID, ReplicaID: 1})
	}
	log.Sync(func(meta.DiskCounter, error) {})
	testkit.RequireNoError(t, log.Close())
	testkit.RequireNoError(t, Bootstrap(storage, 1, ranges))

	log, err = raftlog.Open(fs, "/log")
	testkit.RequireNoError(t, err)
	defer log.Close()
	clock := hlc.NewClusterClock(hlc.NewSystemSource(), time.Second, 0)
	s, err := Open(NewConfig(1), Dependencies{Time: clock, Engine: storage, Log: log, Executor: stoppedExecutor{}, Logger: slog.New(slog.DiscardHandler)})
	testkit.RequireNoError(t, err)
	if count, hasFences := s.replicas.GetCount(), s.storage.data.GetCacheStats().HasColdSpans; count != 0 || hasFences {
		t.Errorf("the store has %d replicas, and fences: %t; expected none of either", count, hasFences)
	}
}

package store

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog/memlog"
)

type discardedRows struct{}

func (discardedRows) WriteRow(_, _ []byte, _, _ hlc.Timestamp) {}

func (discardedRows) WritePoint(*meta.PointRead, meta.PointResult, []byte, hlc.Timestamp, hlc.Timestamp) bool {
	return true
}

// BenchmarkReadManyReplicas reads one cached key of a random replica, in batches as a connection does.
func BenchmarkReadManyReplicas(b *testing.B) {
	const replicaCount, batchLength, keyBytes = 83_000, 32, len("shipment/0000000000")
	appendKey := func(buffer []byte, index int) []byte { return fmt.Appendf(buffer, "shipment/%010d", index) }
	ranges := make([]meta.RangeInfo, replicaCount)
	for i := range ranges {
		ranges[i] = meta.RangeInfo{Leaseholder: 2, Descriptor: &meta.Descriptor{
			RangeID: meta.RangeID(1 + 3*i), Span: meta.Span{Start: appendKey(nil, i), End: appendKey(nil, i+1)},
			Replicas: []meta.Replica{{NodeID: 1, ID: 1}, {NodeID: 2, ID: 2}, {NodeID: 3, ID: 3}},
		}}
	}
	storage, config := memengine.New(), NewConfig(1)
	config.CacheBytes = 64 << 20
	if err := Bootstrap(storage, 1, ranges); err != nil {
		b.Fatal(err)
	}
	s, err := Open(config, Dependencies{
		Time: hlc.NewClusterClock(hlc.NewSystemSource(), 0, 0), Engine: storage, Log: memlog.New(), Executor: stoppedExecutor{}, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		b.Fatal(err)
	}
	var keyBuffer []byte
	reads := make([]meta.PointRead, 1<<20)
	for i := range reads {
		index := rand.IntN(replicaCount)
		keyBuffer = appendKey(keyBuffer, index)
		reads[i] = meta.PointRead{RangeID: ranges[index].Descriptor.RangeID, Mode: meta.ReadBounded, Key: keyBuffer[len(keyBuffer)-keyBytes:]}
		if _, requestErr := s.Read(&meta.Read{RangeID: reads[i].RangeID, Mode: meta.ReadBounded, Keys: [][]byte{reads[i].Key}}, discardedRows{}); requestErr != nil {
			b.Fatal(requestErr)
		}
	}
	for count := 0; b.Loop(); count++ {
		if i := count % len(reads); i%batchLength == 0 {
			if s.ReadPoints(reads[i:i+batchLength], discardedRows{}); !reads[i].IsAnswered {
				b.Fatalf("key %q was not answered", reads[i].Key)
			}
		}
	}
}

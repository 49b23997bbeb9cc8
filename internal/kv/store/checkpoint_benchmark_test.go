package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// BenchmarkSaveDirtyReplicas measures the pause of a checkpoint of 8,000 replicas, each with 20 new retry records.
func BenchmarkSaveDirtyReplicas(b *testing.B) {
	const replicaCount, writeCount = 8000, 20
	s := openEmptyStore(b)
	for i := range replicaCount {
		s.views.publishView(s.lifecycle.addReplica(1, &replica.Machine{State: replica.NewState(meta.RangeInfo{Descriptor: &meta.Descriptor{
			RangeID: meta.RangeID(i + 1), Span: meta.Span{Start: fmt.Appendf(nil, "%016d", i), End: fmt.Appendf(nil, "%016d", i+1)},
			Replicas: []meta.Replica{{NodeID: 1, ID: 1}, {NodeID: 2, ID: 2}, {NodeID: 3, ID: 3}},
		}})}))
	}
	now := hlc.Timestamp(time.Hour)
	for b.Loop() {
		b.StopTimer()
		s.replicas.visitAll(func(r *localReplica) {
			command := replica.Command{Kind: replica.CommandWrite}
			for range writeCount {
				now++
				write := meta.Write{Key: r.state.Descriptor.Span.Start, Nonce: meta.Nonce(now), Expiration: now + replicaCount*writeCount/2}
				command.Writes = append(command.Writes, replica.StampedWrite{Write: write, Timestamp: now})
			}
			testkit.RequireNoError(b, r.machine.Apply(replica.InitialTerm, &command, &s.storage.batch, &s.applier.effect))
			s.watermarks.setLoggedWatermark(r, closedts.SavedWatermark{})
		})
		s.storage.commitBatch()
		testkit.RequireNoError(b, s.storage.versions.FlushNow())
		b.StartTimer()
		s.checkpoints.saveDirtyReplicas()
		s.storage.commitBatch()
	}
}

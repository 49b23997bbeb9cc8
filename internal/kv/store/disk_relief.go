package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// reclaimDuration covers the checkpoint, the purge and the rewrite of tables that free a destroyed replica's space on a low disk.
const reclaimDuration = 20 * time.Second

// diskRelief decides how many replicas stay on a low disk.
type diskRelief struct {
	// reclaims holds the replicas that were destroyed within reclaimDuration, oldest first.
	reclaims         []reclaim
	keptReplicaCount int
}

type reclaim struct {
	sizeBytes int64
	dueAt     hlc.Instant
}

func (d *diskRelief) recordDestroyedReplica(sizeBytes int64, now hlc.Instant) {
	d.reclaims = append(d.reclaims, reclaim{sizeBytes, now.Add(reclaimDuration)})
}

func (d *diskRelief) sumPendingBytes(now hlc.Instant) (sizeBytes int64) {
	for len(d.reclaims) > 0 && d.reclaims[0].dueAt <= now {
		d.reclaims = d.reclaims[1:]
	}
	for _, pending := range d.reclaims {
		sizeBytes += pending.sizeBytes
	}
	return sizeBytes
}

// SetMissingBytes takes the space that the disk lacks, which may be negative. Call it periodically.
// Only as many replicas leave a low disk as free that space. Before the first call, all do.
func (s *Store) SetMissingBytes(missingBytes int64) {
	s.readClock()
	relief := &s.health.relief
	relief.keptReplicaCount = s.replicas.GetCount()
	if missingBytes -= relief.sumPendingBytes(s.now); missingBytes <= 0 || !s.health.detector.IsDiskLow {
		return
	}
	var totalBytes int64
	s.replicas.visitAll(func(r *localReplica) { totalBytes += r.state.SizeBytes })
	keptFraction := 1 - float64(missingBytes)/float64(max(totalBytes, missingBytes))
	relief.keptReplicaCount = int(keptFraction * float64(relief.keptReplicaCount))
}

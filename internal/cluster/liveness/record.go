// Package liveness holds the rules of node epochs: the replicated Record, the Holder with which a node
// computes how long its epoch lasts, and the Timekeeper with which the leader sets the cluster time.
//
// Two guarantees follow from them. An epoch ends only once meta.Liveness.IsGuaranteed is false for its holder, or after its
// process has exited. Record.EndedExpiration is at least every expiration acknowledged in an ended epoch.
package liveness

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// Incarnation is a random, nonzero identifier of one process of a node.
type Incarnation uint64

// Heartbeat asks for an epoch, or for its extension.
type Heartbeat struct {
	Incarnation Incarnation
	// BootCounter is the disk counter with which the process started.
	BootCounter meta.DiskCounter
	// Counter is the disk counter of the synced write that preceded the heartbeat.
	// It orders all heartbeats of a node, across processes.
	Counter meta.DiskCounter
	// Expiration is set by the leader.
	Expiration hlc.Timestamp
}

// Record is the replicated liveness state of one node.
type Record struct {
	// Epoch is the lowest epoch that has not ended.
	Epoch meta.Epoch
	// IsLive is true once a heartbeat has applied in Epoch.
	IsLive bool
	// Expiration only grows within an epoch. It is zero unless IsLive.
	Expiration hlc.Timestamp
	// EndedExpiration is the highest expiration of all epochs below Epoch.
	EndedExpiration hlc.Timestamp
	// Incarnation and Counter are those of the last heartbeat that applied, or zero.
	Incarnation Incarnation
	Counter     meta.DiskCounter
}

// NewRecord returns the record of a node that has never sent a heartbeat.
func NewRecord() Record { return Record{Epoch: 1} }

// ApplyHeartbeat extends the epoch, or starts one if the last has ended or belongs to another process.
// A heartbeat that is not newer than the last one has no effect.
//
// It returns false, with no effect, if the process started with fewer synced writes than the node has
// reported. That process runs on an old copy of the disk, or it has exited and the message was delayed.
func (r *Record) ApplyHeartbeat(heartbeat Heartbeat) bool {
	isNewProcess := heartbeat.Incarnation != r.Incarnation
	if isNewProcess && heartbeat.BootCounter < r.Counter {
		return false
	}
	if heartbeat.Counter <= r.Counter {
		return true
	}
	if isNewProcess && r.IsLive {
		r.EndEpoch(r.Epoch, r.Counter)
	}
	r.IsLive = true
	r.Expiration = max(r.Expiration, heartbeat.Expiration)
	r.Incarnation, r.Counter = heartbeat.Incarnation, heartbeat.Counter
	return true
}

// GetNextEpoch returns the epoch that the first heartbeat of a new process would start.
func (r *Record) GetNextEpoch() meta.Epoch {
	if r.IsLive {
		return r.Epoch + 1
	}
	return r.Epoch
}

// EndEpoch ends epoch, unless it has ended already or a heartbeat later than lastCounter has applied.
// The caller has waited a full TTL since it received heartbeat lastCounter, or the record is not live.
func (r *Record) EndEpoch(epoch meta.Epoch, lastCounter meta.DiskCounter) {
	if epoch != r.Epoch || lastCounter != r.Counter {
		return
	}
	r.Epoch++
	r.IsLive = false
	r.EndedExpiration = max(r.EndedExpiration, r.Expiration)
	r.Expiration = 0
}

// ToProto returns the message for r.
func (r Record) ToProto() *controlv1.LivenessRecord {
	return &controlv1.LivenessRecord{
		Epoch:           uint64(r.Epoch),
		IsLive:          r.IsLive,
		Expiration:      int64(r.Expiration),
		EndedExpiration: int64(r.EndedExpiration),
		Incarnation:     uint64(r.Incarnation),
		Counter:         uint64(r.Counter),
	}
}

// ParseRecord is the inverse of Record.ToProto.
func ParseRecord(m *controlv1.LivenessRecord) Record {
	return Record{
		Epoch:           meta.Epoch(m.GetEpoch()),
		IsLive:          m.GetIsLive(),
		Expiration:      hlc.Timestamp(m.GetExpiration()),
		EndedExpiration: hlc.Timestamp(m.GetEndedExpiration()),
		Incarnation:     Incarnation(m.GetIncarnation()),
		Counter:         meta.DiskCounter(m.GetCounter()),
	}
}

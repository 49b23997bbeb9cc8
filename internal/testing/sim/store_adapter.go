package sim

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/kv/watch"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// storeAdapter is everything that the simulation and its tests use of a process's store. They get it only from getStore,
// so a method that changes or leaves the store needs one forwarding method in this file, and no change to a test.
type storeAdapter interface {
	storeRequests
	storeOperations
	storeConditions
	storeInspection
}

// storeRequests are the calls of the data service.
type storeRequests interface {
	Read(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error)
	ReadPoints(reads []meta.PointRead, output meta.PointWriter)
	CloseTimestamp(read *meta.Read, done func(hlc.Timestamp, *meta.Error))
	ResolveTimestamp(request *meta.Resolve, done func(meta.ResolveResult, *meta.Error))
	Write(rangeID meta.RangeID, write *meta.Write, done func(hlc.Timestamp, *meta.Error))
	Increment(rangeID meta.RangeID, write *meta.Write, done func(hlc.Timestamp, int64, *meta.Error))
	ExecuteStep(rangeID meta.RangeID, request *meta.StepRequest, done func(meta.Vote, *meta.Error))
	FindRange(key []byte) (meta.RangeInfo, bool)
	GetFeed() *watch.Feed
}

// storeOperations are the orders of an operator or the system group.
type storeOperations interface {
	Split(key []byte, done func(*meta.Error))
	Unsplit(key []byte, done func(*meta.Error))
	StartMerge(key []byte) bool
	TransferLease(key []byte, target meta.NodeID, done func(*meta.Error))
	HandleAssignment(assignment meta.Assignment)
	SaveIncarnations(incarnations []uint64)
	TryDisableLeading() bool
}

// storeConditions are what the server tells the store about its process and disk, and the injected faults.
type storeConditions interface {
	SetDiskFull(isFull bool)
	SetDiskLow(isLow bool)
	SetMinFreeBytes(freeBytes int64)
	SetDraining(isDraining bool)
	SetStarting(isStarting bool)
	SetFaults(faults store.Faults)
}

// storeInspection is what the checkers read.
type storeInspection interface {
	GetStatus() store.Status
	GetReplicaStatus(key []byte) (store.ReplicaStatus, bool)
	GetCatchUpStatus(maxLag time.Duration) store.CatchUpStatus
	GetLoad() meta.NodeLoad
	GetIncarnations() []uint64
	GetData() *mvcc.Store
	GetHistory() *history.Store
	TakeInventory() (store.Inventory, error)
	ObserveDegradedNodes(observe func([]meta.NodeID))
	VisitReplicas(visit func(store.ReplicaStatus))
	VisitReadableReplicas(visit func(info meta.RangeInfo, closed, threshold hlc.Timestamp))
}

// forwardingStore adds the forwarding methods.
type forwardingStore struct{ *store.Store }

func (s forwardingStore) Write(rangeID meta.RangeID, write *meta.Write, done func(hlc.Timestamp, *meta.Error)) {
	s.Increment(rangeID, write, func(timestamp hlc.Timestamp, _ int64, requestErr *meta.Error) { done(timestamp, requestErr) })
}

func (s forwardingStore) Increment(rangeID meta.RangeID, write *meta.Write, done func(hlc.Timestamp, int64, *meta.Error)) {
	callback := meta.NewWriteCallback(func(result meta.WriteResult) { done(result.Timestamp, result.Sum, result.Err) })
	s.StartWrites([]meta.WriteCall{{RangeID: rangeID, Write: *write, Callback: callback}})
}

func (p *process) getStore() storeAdapter { return forwardingStore{p.node.Store} }

// getStore requires a process.
func (m *machine) getStore() storeAdapter { return m.process.getStore() }

package store

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
	"github.com/tidemark-db/tidemark/internal/kv/store/localstate"
	"github.com/tidemark-db/tidemark/internal/kv/store/requeststore"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// storage holds the data of all replicas, and what a checkpoint saves of their state.
type storage struct {
	*environment

	// Any goroutine may use versions, data and requests.
	versions *history.Store
	data     *mvcc.Store
	requests requeststore.Store

	local *localstate.Store
	batch applyBatch
}

// initialStateBytes estimates the saved state of a new range. The write buffer is slow far beyond its configured size.
const initialStateBytes = 128

// Bootstrap prepares an empty engine for Open, with the node's replicas of a new cluster's ranges, if any.
// It does nothing if the engine is already prepared.
func Bootstrap(storage engine.Engine, nodeID meta.NodeID, ranges []meta.RangeInfo) error {
	versions, err := history.Open(storage, history.Config{BufferBytes: int64(len(ranges)) * initialStateBytes})
	if err != nil {
		return err
	}
	local, err := localstate.Open(versions.GetUnversioned())
	if err != nil {
		return err
	}
	if exists, err := local.CheckIdentity(nodeID); exists || err != nil {
		return err
	}
	for _, info := range ranges {
		member, isMember := info.Descriptor.FindNode(nodeID)
		if !isMember {
			return fmt.Errorf("range %d has no replica on node %d", info.Descriptor.RangeID, nodeID)
		}
		state := replica.NewState(info)
		local.SaveState(member.ID, raftpb.HardState{}, &state)
	}
	local.SaveIdentity(nodeID)
	return versions.FlushNow()
}

func (st *storage) openStorage(findRange func(key []byte) (meta.RangeInfo, bool)) (err error) {
	st.versions, err = history.Open(st.deps.Engine, history.Config{
		BufferBytes: st.config.BufferBytes, MaxSortedRunCount: st.config.MaxSortedRunCount, Observer: st.deps.StorageObserver,
		LoadExtensionBytes: st.config.LoadExtensionBytes,
		CanFlushToBase:     func() bool { return st.config.FlushesToBase && st.deps.Versions.IsActive(clusterversion.FlushToBase) },
		MustWriteTables:    func() bool { return !st.deps.Versions.IsActive(clusterversion.BlockFiles) },
		MinBaseTTL:         2 * st.config.Retention,
		FindRangeEnd: func(key []byte) []byte {
			if info, isLocal := findRange(key); isLocal {
				return info.Descriptor.Span.End
			}
			return nil
		},
	})
	if err != nil {
		return err
	}
	// Readers start the tasks. Going through the store's thread starts none after the executor has stopped.
	startTask := func(task func()) { st.deps.Executor.Post(func() { st.deps.Executor.Go(task) }) }
	if st.data, err = mvcc.NewCachedStore(st.versions, st.config.CacheBytes, startTask); err != nil {
		return err
	}
	st.requests = requeststore.New(st.versions.GetUnversioned())
	st.batch = applyBatch{Batch: st.data.NewBatch(), data: st.data, requests: st.requests}
	st.batch.StartWorker = func(task func()) { st.deps.Executor.Go(task) }
	st.local, err = localstate.Open(st.versions.GetUnversioned())
	return err
}

func (st *storage) commitBatch() {
	if st.err == nil {
		st.batch.Commit()
	}
}

// saveState adds the applied state to the checkpoint that is about to be sealed.
func (st *storage) saveState(r *localReplica) {
	st.local.SaveState(r.group.GetID(), r.group.GetHardState(), r.state)
	st.local.SaveRequests(&r.machine, &r.savedRequests, st.deps.Versions.GetRange().Min)
}

// saveWatermark adds the logged watermark to the checkpoint, which must have the replica's state too.
// The engine may then be ahead of the log. That is safe, because a stream's earlier timestamps are lower.
func (st *storage) saveWatermark(r *localReplica) {
	if logged := &r.loggedWatermark; logged.isDirty {
		logged.isDirty = false
		st.local.SaveWatermark(r.getRangeID(), &logged.value)
	}
}

func (st *storage) importBlocks(r *localReplica, sn *snapshot.Snapshot) {
	span := sn.State.Descriptor.Span
	if sn.After == 0 {
		wider := r.state.Descriptor.Span
		if span.ContainsSpan(wider) {
			wider = span
		}
		st.recordFatalError(st.batch.clearData(wider))
		for _, block := range sn.VersionBlocks {
			st.recordFatalError(st.batch.Import(span, block))
		}
	} else if st.recordFatalError(st.batch.ImportIncrement(span, sn.VersionBlocks)); !sn.KeepsRequests {
		st.requests.ClearSpan(span)
	}
	for _, block := range sn.RequestBlocks {
		st.recordFatalError(requeststore.VisitBlock(span, block, st.batch.WriteRequest))
	}
}

// wasAdopted reports whether step 2 of its adoption was reached for a snapshot in the log.
func (st *storage) wasAdopted(sn *snapshot.Snapshot) bool {
	wasAdopted, err := st.local.WasAdopted(&sn.State)
	st.recordFatalError(err)
	return wasAdopted
}

// publishStage is the part of installSnapshot that replaces the data. The stage has not cleared what the replica's missed splits gave away.
func (st *storage) publishStage(r *localReplica, sn *snapshot.Snapshot) {
	span, previous := sn.State.Descriptor.Span, r.state.Descriptor.Span
	if st.recordFatalError(st.batch.InvalidateSpan(span)); sn.Stage != nil {
		sn.Stage.Publish()
	}
	if !span.ContainsSpan(previous) {
		st.recordFatalError(st.batch.clearData(meta.Span{Start: span.End, End: previous.End}))
	}
	st.local.DeleteAdoption(r.getRangeID())
	r.phase = min(r.phase, phasePersisting)
}

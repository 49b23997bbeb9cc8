package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
	"github.com/tidemark-db/tidemark/internal/kv/store/requeststore"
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

	local      localKeys
	tombstones tombstones
	batch      applyBatch
	// buffer is where each saved value is encoded.
	buffer []byte
}

func (st *storage) commitBatch() {
	if st.err == nil {
		st.batch.Commit()
	}
}

// saveEncoded sets key to the value that appendValue appends to an empty buffer.
func (st *storage) saveEncoded(key []byte, appendValue func([]byte) []byte) {
	value := appendValue(st.buffer[:0])
	if st.local.setValue(key, value); wire.IsWorthReusing(value) {
		st.buffer = value
	}
}

// saveWatermark adds the logged watermark to the checkpoint, which must have the replica's state too.
// The engine may then be ahead of the log. That is safe, because a stream's earlier timestamps are lower.
func (st *storage) saveWatermark(r *localReplica) {
	if logged := &r.loggedWatermark; logged.isDirty {
		logged.isDirty = false
		st.saveEncoded(makeRangeKey(keyWatermark, r.getRangeID()), logged.value.AppendTo)
	}
}

func (st *storage) importChunks(r *localReplica, sn *snapshot.Snapshot) {
	span := sn.State.Descriptor.Span
	if sn.After == 0 {
		st.recordFatalError(st.batch.clearData(r.state.Descriptor.Span))
	} else {
		st.requests.ClearSpan(span)
	}
	for _, chunk := range sn.VersionChunks {
		st.recordFatalError(st.batch.Import(span, chunk))
	}
	for _, chunk := range sn.RequestChunks {
		st.recordFatalError(requeststore.VisitChunk(span, chunk, st.batch.WriteRequest))
	}
}

// wasAdopted reports whether step 2 was reached for a snapshot in the log.
func (st *storage) wasAdopted(sn *snapshot.Snapshot) bool {
	var adoptedIndex meta.LogIndex
	_, err := st.local.readValue(makeRangeKey(keyAdoption, sn.State.Descriptor.RangeID), func(decoder *wire.Decoder) {
		adoptedIndex = wire.ReadInt[meta.LogIndex](decoder)
	})
	st.recordFatalError(err)
	return adoptedIndex == sn.State.AppliedIndex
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
	st.local.deleteKey(makeRangeKey(keyAdoption, r.getRangeID()))
	r.phase = min(r.phase, phasePersisting)
}

func (st *storage) openStorage(findRange func(key []byte) (meta.RangeInfo, bool)) (err error) {
	st.versions, err = history.Open(st.deps.Engine, history.Config{
		BufferBytes: st.config.BufferBytes, MaxGenerationCount: st.config.MaxGenerationCount, Observer: st.deps.StorageObserver,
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
	st.local, st.requests = localKeys{st.versions.GetUnversioned()}, requeststore.New(st.versions.GetUnversioned())
	st.batch = applyBatch{Batch: st.data.NewBatch(), data: st.data, requests: st.requests}
	st.batch.StartWorker = func(task func()) { st.deps.Executor.Go(task) }
	st.tombstones, err = loadTombstones(st.local)
	return err
}

package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

// maxWatermarkRecordsPerCheckpoint bounds the log of an idle node to a few MiB, which it fills in four and a half hours.
const maxWatermarkRecordsPerCheckpoint = 32 << 10

// watermarkSaver keeps the closed timestamps across a restart. Each heartbeat's sync includes a closedts.Record,
// and a checkpoint moves the watermarks of the records that it removes to the engine.
type watermarkSaver struct {
	// streams is that of the last record in the log.
	streams []closedts.StreamTimestamp
	// changed lists the replicas that have published a view since that record.
	changed []*localReplica
}

// loggedWatermark is a replica's part of the watermarkSaver.
type loggedWatermark struct {
	// value is the last one in the log or, if the log has none, the one in the engine.
	value closedts.SavedWatermark
	// isChanged is membership of watermarkSaver.changed. isDirty means that the engine lacks value.
	isChanged, isDirty bool
}

// markWatermarkChanged must follow each new view.
// Otherwise a restart would join the later timestamps of a stream to a replica that has left it.
func (r *localReplica) markWatermarkChanged() {
	if !r.loggedWatermark.isChanged {
		r.loggedWatermark.isChanged = true
		r.store.closing.saver.changed = append(r.store.closing.saver.changed, r)
	}
}

// logWatermarks appends the closed timestamps that readers see now, unless none has changed and mustAppend is false.
// A replica has logged the commit index of every entry that it has applied, so replay applies all that they cover.
func (s *Store) logWatermarks(mustAppend bool) {
	if s.err != nil {
		return
	}
	saver := &s.closing.saver
	var record closedts.Record
	for _, p := range s.peers.all {
		if p.followerCount > 0 {
			record.Streams = append(record.Streams, closedts.StreamTimestamp{ID: p.stream.GetID(), Closed: p.stream.GetClosed()})
		}
	}
	for r := range visitReplicasPrefetched(saver.changed, partView) {
		r.loggedWatermark.isChanged = false
		if v := r.view.Load(); v != nil && !v.closed.Load().IsSavedAs(r.loggedWatermark.value, r.state.LastWrite) {
			r.setLoggedWatermark(v.closed.Load().Save())
			record.Replicas = append(record.Replicas, closedts.ReplicaWatermark{
				RangeID: r.getRangeID(), ReplicaID: r.group.GetID(), Watermark: r.loggedWatermark.value,
			})
		}
	}
	clear(saver.changed)
	saver.changed = saver.changed[:0]
	if mustAppend || len(record.Replicas) > 0 || !slices.Equal(record.Streams, saver.streams) {
		s.appendNodeRecord(&logRecord{kind: recordWatermarks, watermarks: record})
		s.setLoggedStreams(record.Streams)
	}
}

func (s *Store) setLoggedStreams(streams []closedts.StreamTimestamp) {
	s.closing.saver.streams = streams
	s.checkpoints.logBytes += s.config.CheckpointBytes / maxWatermarkRecordsPerCheckpoint
}

func (r *localReplica) setLoggedWatermark(value closedts.SavedWatermark) {
	r.loggedWatermark.value, r.loggedWatermark.isDirty = value, true
	r.markDirty()
}

// saveWatermark adds the logged watermark to the checkpoint, which must have the replica's state too.
// The engine may then be ahead of the log. That is safe, because a stream's earlier timestamps are lower.
func (r *localReplica) saveWatermark() {
	if logged := &r.loggedWatermark; logged.isDirty {
		logged.isDirty = false
		r.store.saveEncoded(makeRangeKey(keyWatermark, r.getRangeID()), logged.value.AppendTo)
	}
}

func (s *Store) loadWatermark(key, value []byte) error {
	if len(key) != len(makeRangeKey(keyWatermark, 0)) {
		return wire.ErrMalformed
	}
	rangeID := meta.RangeID(binary.BigEndian.Uint64(key[1:]))
	r := s.replicas.getReplica(rangeID)
	if r == nil {
		return fmt.Errorf("range %d has no replica", rangeID)
	}
	decoder := wire.NewDecoder(value)
	r.loggedWatermark.value = closedts.DecodeSavedWatermark(decoder)
	return decoder.Finish()
}

func (s *Store) replayWatermarks(record *closedts.Record) {
	s.setLoggedStreams(record.Streams)
	for _, logged := range record.Replicas {
		if r := s.replicas.getReplica(logged.RangeID); r != nil && r.group.GetID() == logged.ReplicaID {
			r.setLoggedWatermark(logged.Watermark)
		}
	}
}

// restoreWatermark must follow the replay of the whole log.
func (r *localReplica) restoreWatermark() {
	r.history.Raise(r.loggedWatermark.value.Restore(r.store.closing.saver.streams))
}

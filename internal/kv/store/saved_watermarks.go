package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
)

// maxWatermarkRecordsPerCheckpoint bounds the log of an idle node to a few MiB, which it fills in four and a half hours.
const maxWatermarkRecordsPerCheckpoint = 32 << 10

// watermarkSaver keeps the closed timestamps across a restart. Each heartbeat's sync includes a closedts.Record,
// and a checkpoint moves the watermarks of the records that it removes to the engine.
type watermarkSaver struct {
	*environment
	replicas *replicaIndex
	peers    *peerSet
	log      *logWriter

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
func (ws *watermarkSaver) markWatermarkChanged(r *localReplica) {
	if !r.loggedWatermark.isChanged {
		r.loggedWatermark.isChanged = true
		ws.changed = append(ws.changed, r)
	}
}

// logWatermarks appends the closed timestamps that readers see now, unless none has changed and mustAppend is false.
// A replica has logged the commit index of every entry that it has applied, so replay applies all that they cover.
func (ws *watermarkSaver) logWatermarks(mustAppend bool) {
	if ws.err != nil {
		return
	}
	var record closedts.Record
	for _, p := range ws.peers.All {
		if p.FollowerCount > 0 {
			record.Streams = append(record.Streams, closedts.StreamTimestamp{ID: p.Stream.GetID(), Closed: p.Stream.GetClosed()})
		}
	}
	for r := range visitReplicasPrefetched(ws.changed, partView) {
		r.loggedWatermark.isChanged = false
		if v := r.view.Load(); v != nil && !v.Closed.Load().IsSavedAs(r.loggedWatermark.value, r.state.LastWrite) {
			ws.setLoggedWatermark(r, v.Closed.Load().Save())
			if record.Replicas == nil {
				record.Replicas = make([]closedts.ReplicaWatermark, 0, len(ws.changed))
			}
			record.Replicas = append(record.Replicas, closedts.ReplicaWatermark{
				RangeID: r.getRangeID(), ReplicaID: r.group.GetID(), Watermark: r.loggedWatermark.value,
			})
		}
	}
	clear(ws.changed)
	ws.changed = ws.changed[:0]
	if mustAppend || len(record.Replicas) > 0 || !slices.Equal(record.Streams, ws.streams) {
		ws.log.AppendRecord(&nodelog.Record{Kind: nodelog.KindWatermarks, Watermarks: record})
		ws.setLoggedStreams(record.Streams)
	}
}

func (ws *watermarkSaver) setLoggedStreams(streams []closedts.StreamTimestamp) {
	ws.streams = streams
	ws.log.SizeBytes += ws.config.CheckpointBytes / maxWatermarkRecordsPerCheckpoint
}

func (ws *watermarkSaver) setLoggedWatermark(r *localReplica, value closedts.SavedWatermark) {
	r.loggedWatermark.value, r.loggedWatermark.isDirty = value, true
	ws.log.markDirty(r)
}

func (ws *watermarkSaver) replayWatermarks(record *closedts.Record) {
	ws.setLoggedStreams(record.Streams)
	for _, logged := range record.Replicas {
		if r := ws.replicas.GetReplica(logged.RangeID); r != nil && r.group.GetID() == logged.ReplicaID {
			ws.setLoggedWatermark(r, logged.Watermark)
		}
	}
}

// restoreWatermark must follow the replay of the whole log.
func (ws *watermarkSaver) restoreWatermark(r *localReplica) {
	r.history.Raise(ws.getLoggedClosed(r))
}

// getLoggedClosed returns the closed timestamp as of the last record that was logged or replayed.
func (ws *watermarkSaver) getLoggedClosed(r *localReplica) hlc.Timestamp {
	return r.loggedWatermark.value.Restore(ws.streams)
}

func (ws *watermarkSaver) afterInstallation(done func()) {
	ws.log.AfterSync(func() {
		// A new replica may replace the old one before the next heartbeat. Any sync that promotes it includes this record.
		ws.logWatermarks(false)
		done()
	})
}

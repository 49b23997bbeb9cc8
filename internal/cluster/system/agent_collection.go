package system

import (
	"cmp"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// collectionSummary is what a leader knows of the collection on all nodes. It is not replicated: the answer to each
// heartbeat carries it, and the next heartbeat returns it, so that it reaches the next leader. The zero value says nothing.
type collectionSummary struct {
	// No node has set, or will set, a collection threshold above maxThreshold by a view up to version.
	maxThreshold hlc.Timestamp
	version      ViewVersion
	// shortestRetention is that of any node, running or not.
	shortestRetention time.Duration
}

// collectionStatus is the part of a heartbeat by which the leader judges holds.
type collectionStatus struct {
	meta.CollectionReport
	// retentionStart bounds the threshold of any node by elapsed time, also if that node misses a hold for another TTL.
	retentionStart hlc.Timestamp
	summary        collectionSummary
}

func (a *Agent) createCollectionStatus(now hlc.Instant) collectionStatus {
	status := collectionStatus{CollectionReport: a.store.GetCollectionReport(), summary: a.collectionSummary}
	status.retentionStart = a.time.ages.GetRecentTimestamp(status.getShortestRetention(), now)
	return status
}

func (s collectionStatus) getShortestRetention() time.Duration {
	return chooseShorterRetention(s.Retention, s.summary.shortestRetention)
}

// chooseShorterRetention ignores a retention of zero, which is unknown.
func chooseShorterRetention(a, b time.Duration) time.Duration { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func (s collectionSummary) appendTo(buffer []byte) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, s.maxThreshold), s.version), s.shortestRetention)
}

func decodeCollectionSummary(decoder *wire.Decoder) collectionSummary {
	return collectionSummary{wire.ReadInt[hlc.Timestamp](decoder), wire.ReadInt[ViewVersion](decoder), wire.ReadInt[time.Duration](decoder)}
}

func (s collectionStatus) appendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(wire.AppendInt(buffer, s.HighestThreshold), s.Retention)
	return s.summary.appendTo(wire.AppendInt(buffer, s.retentionStart))
}

func decodeCollectionStatus(decoder *wire.Decoder) collectionStatus {
	report := meta.CollectionReport{HighestThreshold: wire.ReadInt[hlc.Timestamp](decoder), Retention: wire.ReadInt[time.Duration](decoder)}
	return collectionStatus{report, wire.ReadInt[hlc.Timestamp](decoder), decodeCollectionSummary(decoder)}
}

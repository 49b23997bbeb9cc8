package leader

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

const (
	// maxLoggedDirectoryBytes bounds the descriptors that are proposed and not yet applied, which heartbeats wait behind.
	maxLoggedDirectoryBytes = 64 << 10
	// maxQueuedDirectoryBytes bounds the descriptors that wait for their proposal. Agents repeat further batches.
	maxQueuedDirectoryBytes = 4 << 20
	// maxLookupReplyBytes bounds the entries in one reply, which shares its channel with the answers to heartbeats.
	maxLookupReplyBytes = 64 << 10
)

// directoryQueue holds the batches that need a commit, in the order of their arrival.
type directoryQueue struct {
	batches                  []*queuedBatch
	queuedBytes, loggedBytes int
}

// queuedBatch is a request whose update holds the descriptors that have yet to be proposed.
type queuedBatch struct {
	*protocol.Request
	// route is the origin, or the member that has relayed the request.
	route meta.NodeID
}

// handleDirectoryBatch applies lease hints at once. Only new descriptors and range IDs are logged. Lookups wait for
// a commit, which proves that no other leader has a newer directory.
func (l *Leader) handleDirectoryBatch(from meta.NodeID, r *protocol.Request) {
	q, update := &l.directoryQueue, &r.Batch.Update
	if index := slices.IndexFunc(q.batches, func(queued *queuedBatch) bool { return queued.Batch.ID == r.Batch.ID }); index >= 0 {
		q.batches[index].route = from
		return
	}
	update.Ranges = slices.DeleteFunc(update.Ranges, l.state.UpdateLeaseIfListed)
	l.replica.PublishDirectoryChanges()
	l.controller.merges.recordReports(r.Batch.MergeReports)
	switch batch := (&queuedBatch{Request: r, route: from}); {
	case len(update.Ranges) == 0 && !update.AllocatesRangeIDs && len(r.Batch.Lookups)+len(r.Batch.KeyLookups) == 0:
		l.answerBatch(batch, 0)
	case q.queuedBytes <= maxQueuedDirectoryBytes:
		for _, info := range update.Ranges {
			q.queuedBytes += codec.EstimateRangeBytes(info)
		}
		q.batches = append(q.batches, batch)
		l.enqueueDirectoryCommands()
	}
}

// enqueueDirectoryCommands moves queued batches to the proposals, up to maxLoggedDirectoryBytes. It divides a batch if need be.
func (l *Leader) enqueueDirectoryCommands() {
	for q := &l.directoryQueue; len(q.batches) > 0 && q.loggedBytes < maxLoggedDirectoryBytes; {
		batch, update := q.batches[0], &q.batches[0].Batch.Update
		rangeCount, sizeBytes := 0, 0
		for ; rangeCount < len(update.Ranges) && q.loggedBytes+sizeBytes < maxLoggedDirectoryBytes; rangeCount++ {
			sizeBytes += codec.EstimateRangeBytes(update.Ranges[rangeCount])
		}
		isLast := rangeCount == len(update.Ranges)
		command := state.UpdateDirectoryCommand{Ranges: update.Ranges[:rangeCount], AllocatesRangeIDs: isLast && update.AllocatesRangeIDs}
		update.Ranges, q.queuedBytes, q.loggedBytes = update.Ranges[rangeCount:], q.queuedBytes-sizeBytes, q.loggedBytes+sizeBytes
		if isLast {
			q.batches = slices.Delete(q.batches, 0, 1)
		}
		l.proposals.enqueueCommand(command, func(err error) {
			if q.loggedBytes -= sizeBytes; err == nil && isLast {
				l.scheduleBatchAnswer(batch)
			}
		})
	}
}

// scheduleBatchAnswer follows the last command of batch. One entry can complete the batches of all nodes, so each answer
// is a task of its own, which heartbeats overtake.
func (l *Leader) scheduleBatchAnswer(batch *queuedBatch) {
	var firstRangeID meta.RangeID
	if batch.Batch.Update.AllocatesRangeIDs {
		firstRangeID = l.state.NextRangeID - state.RangeIDBlockSize
	}
	l.deps.Executor.Post(func() {
		if l.isCurrent {
			l.answerBatch(batch, firstRangeID)
		}
	})
}

func (l *Leader) answerBatch(batch *queuedBatch, firstRangeID meta.RangeID) {
	answer := &protocol.Reply{Destination: batch.Origin, BatchID: batch.Batch.ID, FirstRangeID: firstRangeID}
	for _, key := range batch.Batch.KeyLookups {
		if info, isKnown := l.state.Directory.FindKey([]byte(key)); isKnown {
			answer.KeyEntries = append(answer.KeyEntries, info)
		}
	}
	remainingBytes := min(l.config.ChunkBytes, maxLookupReplyBytes)
	for _, lookup := range batch.Batch.Lookups {
		if remainingBytes <= 0 {
			answer.OmittedCount++
			continue
		}
		switch version := l.state.Directory.GetVersion(lookup.RangeID); {
		case version == 0:
		case version <= lookup.KnownVersion:
			answer.UnchangedIDs = append(answer.UnchangedIDs, lookup.RangeID)
		default:
			info, _ := l.state.Directory.FindID(lookup.RangeID)
			answer.Entries = append(answer.Entries, info)
			remainingBytes -= codec.EstimateRangeBytes(info)
		}
	}
	l.sendReply(batch.route, answer, batch.ViewVersion)
}

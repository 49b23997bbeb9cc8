package store

import (
	"bytes"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

const (
	// maxEntryBytes is the size at which an entry takes no further write.
	maxEntryBytes = 1 << 20
	// encodedWriteOverheadBytes bounds the encoding of a write apart from its key and value.
	encodedWriteOverheadBytes = 58
)

// pendingWrite is an admitted write that has not been answered.
type pendingWrite struct {
	write      *meta.Write
	done       func(hlc.Timestamp, *meta.Error)
	admittedAt hlc.Instant
	// sizeBytes is the admission size of write.
	sizeBytes int64
	// result is set when the write's entry applies.
	result replica.Result
}

func (w *pendingWrite) finishWrite(s *Store, timestamp hlc.Timestamp, refusal *meta.Error) {
	s.pipeline.results.addResult(writeResult{done: w.done, timestamp: timestamp, refusal: refusal}, w.sizeBytes)
}

// Write proposes a write, and calls done once a majority has synced and applied it, or it has failed.
// It is safe for concurrent use. done must not block, and write must not change until done is called.
// If rangeID is zero, the range is that of the key.
func (s *Store) Write(rangeID meta.RangeID, write *meta.Write, done func(hlc.Timestamp, *meta.Error)) {
	sizeBytes := int64(len(write.Key) + len(write.Value) + requestOverheadBytes)
	if !s.admission.reserveBytes(sizeBytes) {
		done(0, s.newOverloadedError())
		return
	}
	pending := pendingWrite{write: write, done: done, admittedAt: s.deps.Time.ReadMonotonic(), sizeBytes: sizeBytes}
	if s.inbox.addWrite(addressedWrite{rangeID: rangeID, pendingWrite: pending}) {
		s.postPacedTask(s.distributeWrites)
	}
}

// proposeWrites stamps writes and appends them to the log in one step, and returns those that must wait.
func (r *localReplica) proposeWrites(writes []pendingWrite) []pendingWrite {
	s := r.store
	if len(writes) == 0 || !r.isWritable() {
		return writes
	}
	command := &s.pipeline.command
	*command = replica.Command{Kind: replica.CommandWrite, Writes: command.Writes[:0]}
	stampedCount, consumedCount, entryBytes := 0, 0, 0
	var admittedBytes int64
	for ; consumedCount < len(writes) && entryBytes < maxEntryBytes; consumedCount++ {
		if consumedCount%prefetch.GroupSize == 0 && len(writes) > 1 {
			prefetchWrites(writes[consumedCount:min(consumedCount+prefetch.GroupSize, len(writes))])
		}
		pending := writes[consumedCount]
		timestamp, refusal := r.stampWrite(pending.write)
		if refusal != nil {
			pending.finishWrite(s, 0, refusal)
			continue
		}
		if timestamp == 0 {
			break
		}
		command.Writes = append(command.Writes, replica.StampedWrite{Write: *pending.write, Timestamp: timestamp})
		entryBytes += len(pending.write.Key) + len(pending.write.Value) + encodedWriteOverheadBytes
		admittedBytes += pending.sizeBytes
		writes[stampedCount] = pending
		stampedCount++
		r.countLeaseholderRequest()
		r.sampleLoad(pending.write.Key, writeLoadUnits)
		if s.faults.HoldDuration > 0 && bytes.Equal(pending.write.Key, s.faults.HoldKey) {
			r.heldUntil = s.now.Add(s.faults.HoldDuration)
		}
	}
	if stampedCount > 0 {
		r.proposeCommand(command, entryBytes, proposal{writes: s.pipeline.freeWrites.appendTo(nil, writes[:stampedCount]...)})
		r.recordInflightEntry(admittedBytes)
	}
	return writes[consumedCount:]
}

// prefetchWrites is for writes that have waited for their range, and have left the cache since distributeWrites.
func prefetchWrites(writes []pendingWrite) {
	for i := range writes {
		prefetch.LoadObject(writes[i].write)
	}
	for i := range writes {
		prefetch.LoadSlice(writes[i].write.Key)
		prefetch.LoadSlice(writes[i].write.Value)
	}
}

// stampWrite returns the write's timestamp, a refusal, or neither if the write must wait for the clock.
func (r *localReplica) stampWrite(write *meta.Write) (hlc.Timestamp, *meta.Error) {
	s := r.store
	if !r.state.Descriptor.Span.ContainsKey(write.Key) {
		return 0, s.newMismatchError(r.state.GetInfo())
	}
	if refusal := r.checkCapacity(write); refusal != nil {
		return 0, refusal
	}
	floor := r.state.GetWriteFloor()
	if write.MinTimestamp > floor+1 {
		if floor = write.MinTimestamp - 1; s.clock.IsBeyondBound(floor) {
			return 0, s.newBeyondBoundError("min_timestamp", write.MinTimestamp)
		}
	}
	// Another leaseholder has committed at that timestamp, so it need not be within this node's clock bound.
	if previous := write.PreviousCommit; previous > floor && !s.clock.Advance(previous, s.health.liveness.Expiration) {
		return 0, meta.NewError(meta.CodeUnavailable, "the liveness of node %d ends before the sender's previous commit at %d", s.config.NodeID, previous)
	}
	timestamp, isStamped := s.clock.Next(floor, s.health.liveness.Expiration)
	if !isStamped {
		return 0, nil
	}
	return timestamp, write.CheckExpiration(timestamp)
}

// checkCapacity lets deletes through where it refuses puts for lack of space, since they free it.
func (r *localReplica) checkCapacity(write *meta.Write) *meta.Error {
	s := r.store
	if s.isEngineBehind() {
		return meta.NewError(meta.CodeOverloaded, "the storage of node %d is behind on compactions", s.config.NodeID)
	}
	if write.IsDelete {
		return nil
	}
	for _, member := range r.state.Descriptor.Replicas {
		p := s.peers.getPeer(member.NodeID)
		if p.isLive && p.status.isDiskLow || p == s.peers.self && s.health.isDiskLow {
			return meta.NewError(meta.CodeOverloaded, "node %d, a replica of range %d, is low on disk space", p.id, r.getRangeID())
		}
	}
	return nil
}

// answerWrite translates the result of an applied write. latency is that of the oldest write of its entry,
// because the newest may have arrived just before its range's turn, and would hide a queue.
func (r *localReplica) answerWrite(pending *pendingWrite, latency time.Duration) {
	s, result := r.store, pending.result
	s.admission.recordAcknowledgement(pending.sizeBytes, latency)
	var refusal *meta.Error
	switch result.Outcome {
	case replica.OutcomeCommitted:
		pending.finishWrite(s, result.Timestamp, nil)
		return
	case replica.OutcomeConditionFailed:
		refusal = meta.NewError(meta.CodeConditionFailed, "the key's version is %d, not if_timestamp %d", result.Timestamp, pending.write.IfTimestamp)
		refusal.Timestamp = result.Timestamp
	case replica.OutcomeAboveMaxTimestamp:
		refusal = meta.NewError(meta.CodeTimestampRefused, "the write would commit at %d, above max_timestamp %d", result.Timestamp, pending.write.MaxTimestamp)
		refusal.Timestamp = result.Timestamp
	case replica.OutcomeRequestIDExpired:
		refusal = meta.NewError(meta.CodeRequestIDExpired, "request_id is a UUIDv7 from %s, and the results of those up to %s have expired",
			pending.write.RequestID.IssuedAt.Time().Format(time.RFC3339), result.Timestamp.Time().Format(time.RFC3339))
	case replica.OutcomeOutsideRange:
		refusal = s.newMismatchError(r.state.GetInfo())
	case replica.OutcomeLeaseChanged:
		refusal = r.newNotLeaseholderError()
	}
	pending.finishWrite(s, 0, refusal)
}

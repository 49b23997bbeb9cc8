package catchup

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// A receiver with work answers in each interval, so silence means a lost message. Within these limits, the timeout is twice the
// last chunk's round trip, and doubles while no reply arrives.
const minReplyTimeout, maxReplyTimeout = time.Second, 8 * time.Second

// stream sends the batches of a queue in numbered chunks. After a loss, a new stream repeats all that are unacknowledged.
type stream struct {
	// id is zero until the target is first live.
	id snapshot.TransferID
	// window counts a chunk until it arrives. So it grows with each round trip, however long the receiver takes to apply.
	window snapshot.Window
	// inflight holds the chunks that are not applied, and follows acknowledgedCount chunks.
	inflight          []sentChunk
	inflightBytes     int64
	acknowledgedCount int
	// grantedBytes is the receiver's limit on inflightBytes. It is zero until the first acknowledgement.
	grantedBytes int64
	// waitingSince applies while inflight is not empty.
	waitingSince hlc.Instant
	timeout      time.Duration
}

type sentChunk struct {
	batches   []encodedBatch
	sizeBytes int64
	sentAt    hlc.Instant
	// hasArrived means that the chunk has left the window.
	hasArrived bool
}

// recordArrival may be repeated. Each chunk has its own round trip, so one on a new connection makes no other look late.
func (st *stream) recordArrival(index int, now hlc.Instant) {
	if chunk := &st.inflight[index]; !chunk.hasArrived {
		chunk.hasArrived = true
		st.window.RecordReply(chunk.sizeBytes, max(now.Sub(chunk.sentAt), time.Microsecond))
	}
}

func (st *stream) isOpen() bool {
	isGranted := st.grantedBytes == 0 || st.inflightBytes < st.grantedBytes
	return isGranted && st.window.IsOpen() && st.inflightBytes < st.window.GetMaxBytes()
}

func (q *queue) restartStream(id snapshot.TransferID) {
	var batches []encodedBatch
	for _, chunk := range q.stream.inflight {
		batches = append(batches, chunk.batches...)
	}
	batches = append(batches, q.unsent.GetAll()...)
	q.unsent.Truncate(0)
	q.stream, q.unsentBytes = stream{id: id, window: snapshot.NewWindow(), timeout: minReplyTimeout}, 0
	q.addUnsent(batches)
}

// RestartStream repeats at once what is on its way to a peer that has restarted.
func (s *Sender) RestartStream(target meta.NodeID) {
	if q := s.findQueue(target); q != nil && q.stream.id != 0 {
		q.restartStream(s.Source.NewTransferID())
	}
}

func (s *Sender) advanceStream(q *queue, limits Limits) {
	isLive := s.Source.IsLive(q.target)
	if isLive && q.stream.id == 0 {
		q.restartStream(s.Source.NewTransferID())
	}
	if timeout := q.stream.timeout; len(q.stream.inflight) > 0 && s.GetTime().Sub(q.stream.waitingSince) > timeout {
		if q.restartStream(s.Source.NewTransferID()); isLive {
			q.stream.timeout = min(2*timeout, maxReplyTimeout)
		}
	}
	for mustWait := !isLive; !mustWait && q.unsent.GetLength() > 0 && q.stream.isOpen(); {
		mustWait = s.sendChunk(q, min(limits.ChunkBytes, q.stream.window.GetChunkBytes()))
	}
}

// sendChunk takes batches until it has maxBytes, or one must wait.
func (s *Sender) sendChunk(q *queue, maxBytes int) (mustWait bool) {
	st := &q.stream
	var payload []byte
	chunk := sentChunk{sentAt: s.GetTime()}
	for q.unsent.GetLength() > 0 && (payload == nil || len(payload)+len(q.unsent.GetAll()[0].entries) <= maxBytes) {
		batch := q.unsent.GetAll()[0]
		leader, action := Leader{}, ActionSkip
		if q.isCurrent(batch.Batch) {
			leader, action = s.Source.PrepareBatch(q.target, batch.Batch)
		}
		if mustWait = action == ActionWait; mustWait {
			break
		}
		switch action {
		case ActionSkip:
			s.finishBatch(q, batch.Batch)
		case ActionAbandon:
			s.finishRange(q, batch.RangeID, false)
		default:
			if payload == nil {
				header := Message{kind: kindChunk, streamID: st.id, sequence: st.acknowledgedCount + len(st.inflight)}
				payload = header.appendTo(make([]byte, 0, maxHeaderBytes+min(int64(maxBytes), q.unsentBytes*9/8)))
			}
			payload, chunk.batches = appendToChunk(payload, leader, &batch), append(chunk.batches, batch)
		}
		q.unsent.RemoveFirst(1)
		q.unsentBytes -= int64(len(batch.entries))
	}
	if payload == nil {
		return mustWait
	}
	if len(st.inflight) == 0 {
		st.waitingSince = chunk.sentAt
	}
	chunk.sizeBytes = int64(len(payload))
	st.inflight, st.inflightBytes = append(st.inflight, chunk), st.inflightBytes+chunk.sizeBytes
	st.window.RecordSend(chunk.sizeBytes)
	s.Send(q.target, payload)
	return mustWait
}

func (q *queue) isCurrent(batch Batch) bool {
	queued, isQueued := q.ranges[batch.RangeID]
	return isQueued && queued.follower == batch.To && batch.LastIndex > queued.previousIndex && batch.LastIndex <= queued.lastIndex
}

// finishBatch takes a batch that the follower has.
func (s *Sender) finishBatch(q *queue, batch Batch) {
	if q.isCurrent(batch) && batch.LastIndex == q.ranges[batch.RangeID].lastIndex {
		s.finishRange(q, batch.RangeID, true)
	}
}

// HandleReply takes a message for which IsReply is true.
func (s *Sender) HandleReply(from meta.NodeID, m *Message) {
	q := s.findQueue(from)
	if q == nil || q.stream.id != m.streamID {
		return
	}
	st, now := &q.stream, s.GetTime()
	count := m.sequence - st.acknowledgedCount
	if count < 0 || count > len(st.inflight) {
		return
	}
	for _, batch := range m.refused {
		if q.isCurrent(batch) {
			s.finishRange(q, batch.RangeID, false)
		}
	}
	st.grantedBytes = m.maxWindowBytes
	st.window.SetMemoryBytes(min(st.grantedBytes, s.GetLimits().WindowBytes/int64(len(s.queues))))
	for _, sequence := range m.arrived {
		if index := sequence - st.acknowledgedCount; index >= 0 && index < len(st.inflight) {
			st.recordArrival(index, now)
		}
	}
	for index, chunk := range st.inflight[:count] {
		st.recordArrival(index, now) // That acknowledgement may be lost.
		st.inflightBytes -= chunk.sizeBytes
		st.timeout = min(max(2*now.Sub(chunk.sentAt), minReplyTimeout), maxReplyTimeout)
		for i := range chunk.batches {
			s.finishBatch(q, chunk.batches[i].Batch)
		}
	}
	st.inflight, st.acknowledgedCount = slices.Delete(st.inflight, 0, count), m.sequence
	st.waitingSince = now
}

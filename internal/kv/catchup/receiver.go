package catchup

import (
	"log/slog"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/fifo"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

const (
	// The appends that are delivered and not finished cost at most about maxPendingCost, so live traffic waits behind little.
	// An entry costs its size and entryCost.
	maxPendingCost = 4 << 20
	entryCost      = 256
	// maxDecodedCount is the number of a stream's chunks that are decoded ahead.
	maxDecodedCount = 3
	// minMemoryBytes is the lower bound of Receiver.MemoryBytes. It lets two senders fill a long link.
	minMemoryBytes = 8 << 20
	// idleTimeout is how long a stream without work is remembered.
	idleTimeout = 2 * maxReplyTimeout
)

// Progress is the state of an append that has been delivered.
type Progress uint8

// ProgressRefused means that the replica has no further work, and lacks the entries.
const (
	ProgressPending Progress = iota
	ProgressApplied
	ProgressRefused
)

// Destination is a receiver's view of the local replicas.
type Destination interface {
	// HasCapacity reports whether storage can take entries beside those of the live traffic.
	HasCapacity() bool
	// DeliverAppend passes an append to its replica, or returns false to get it again later.
	// hasPendingAppends means that earlier ones of the stream are pending, one of which may create that replica.
	DeliverAppend(from meta.NodeID, a *Append, hasPendingAppends bool) bool
	GetProgress(batch Batch) Progress
}

// Receiver delivers the streams of all peers in turn. It acknowledges a chunk twice: its arrival, which measures the link,
// and its apply, which bounds the receiver's memory.
type Receiver struct {
	snapshot.Environment
	Destination Destination
	Logger      *slog.Logger
	// MemoryBytes is divided among the windows of the senders.
	MemoryBytes int64

	streams []*incomingStream
}

// incomingStream holds the chunks of one sender. From the last to the first, they are in received, decoded and pending.
type incomingStream struct {
	sender     meta.NodeID
	id         snapshot.TransferID
	receivedAt hlc.Instant
	// received holds chunks by their sequence, from nextSequence on. It has gaps while some take a slower connection.
	received     map[int][]byte
	nextSequence int
	isDecoding   bool
	// decoded holds, for each chunk, the appends that have not been delivered.
	decoded     fifo.Queue[[]Append]
	pending     fifo.Queue[pendingAppend]
	pendingCost int
	// These are the content of the next acknowledgement. isAcknowledgementDue means that they have changed since the last.
	arrived              []int
	finishedCount        int
	refused              []Batch
	isAcknowledgementDue bool
}

type pendingAppend struct {
	Batch
	cost      int
	endsChunk bool
}

// HandleChunk takes a message for which IsReply is false. It ignores duplicates, and the chunks of a replaced stream.
func (r *Receiver) HandleChunk(from meta.NodeID, m *Message) {
	index := slices.IndexFunc(r.streams, func(st *incomingStream) bool { return st.sender == from })
	if index < 0 {
		index, r.streams = len(r.streams), append(r.streams, nil)
	}
	st := r.streams[index]
	if st == nil || m.streamID > st.id {
		st = &incomingStream{sender: from, id: m.streamID, received: map[int][]byte{}}
		r.streams[index] = st
	}
	if m.streamID == st.id && m.sequence >= st.nextSequence && len(m.chunk) > 0 {
		st.receivedAt, st.received[m.sequence] = r.GetTime(), m.chunk
		st.arrived, st.isAcknowledgementDue = append(st.arrived, m.sequence), true
	}
}

// DeliverAppends acknowledges what is finished, delivers what may follow, and reports whether there was any.
// Call it after each pass over the replicas.
func (r *Receiver) DeliverAppends() (hasDelivered bool) {
	if len(r.streams) == 0 {
		return false
	}
	totalCost := 0
	for _, st := range r.streams {
		if r.finishAppends(st); st.isAcknowledgementDue {
			r.sendAcknowledgement(st)
		}
		totalCost += st.pendingCost
	}
	if r.Destination.HasCapacity() {
		for _, st := range r.streams {
			cost := r.deliverStream(st, maxPendingCost-totalCost)
			totalCost, hasDelivered = totalCost+cost, hasDelivered || cost > 0
		}
	}
	for _, st := range r.streams {
		r.startDecoding(st)
	}
	if hasDelivered {
		r.streams = append(r.streams[1:], r.streams[0])
	}
	return hasDelivered
}

func (r *Receiver) startDecoding(st *incomingStream) {
	chunk, isReceived := st.received[st.nextSequence]
	if !isReceived || st.isDecoding || st.decoded.GetLength() >= maxDecodedCount {
		return
	}
	delete(st.received, st.nextSequence)
	st.nextSequence, st.isDecoding = st.nextSequence+1, true
	var appends []Append
	var err error
	r.RunInBackground("decoding a catch-up", func() error {
		appends, err = decodeChunk(chunk)
		return nil
	}, func() {
		if st.isDecoding = false; err != nil {
			r.Logger.Warn("dropped a peer's catch-up stream", "node", st.sender, "error", err)
			r.streams = slices.DeleteFunc(r.streams, func(other *incomingStream) bool { return other == st })
			return
		}
		st.decoded.Append(appends)
	})
}

// deliverStream returns the cost of what it has delivered. It ends with the append that reaches maxCost.
func (r *Receiver) deliverStream(st *incomingStream, maxCost int) (totalCost int) {
	for totalCost < maxCost && st.decoded.GetLength() > 0 {
		appends := &st.decoded.GetAll()[0]
		first := &(*appends)[0]
		pending := pendingAppend{Batch: first.Batch, endsChunk: len(*appends) == 1}
		for i := range first.Entries {
			pending.cost += entryCost + len(first.Entries[i].Data)
		}
		if !r.Destination.DeliverAppend(st.sender, first, st.pending.GetLength() > 0) {
			break
		}
		st.pending.Append(pending)
		st.pendingCost, totalCost = st.pendingCost+pending.cost, totalCost+pending.cost
		if *appends = (*appends)[1:]; pending.endsChunk {
			st.decoded.RemoveFirst(1)
		}
	}
	return totalCost
}

func (r *Receiver) finishAppends(st *incomingStream) {
	for st.pending.GetLength() > 0 {
		first := st.pending.GetAll()[0]
		progress := r.Destination.GetProgress(first.Batch)
		if progress == ProgressPending {
			break
		}
		if progress == ProgressRefused {
			st.refused = append(st.refused, first.Batch)
		}
		st.pending.RemoveFirst(1)
		if st.pendingCost -= first.cost; first.endsChunk {
			st.finishedCount, st.isAcknowledgementDue = st.finishedCount+1, true
		}
	}
}

func (r *Receiver) sendAcknowledgement(st *incomingStream) {
	m := Message{kind: kindAcknowledgement, streamID: st.id, sequence: st.finishedCount, arrived: st.arrived, refused: st.refused}
	st.arrived, st.refused, st.isAcknowledgementDue = nil, nil, false
	// The streams that have ended leave their memory to the longest ones.
	activeCount := int64(1)
	for _, other := range r.streams {
		if other != st && (other.hasWork() || r.GetTime().Sub(other.receivedAt) < minReplyTimeout) {
			activeCount++
		}
	}
	m.maxWindowBytes = max(r.MemoryBytes, minMemoryBytes) / activeCount
	r.Send(st.sender, m.appendTo(nil))
}

// ReportProgress keeps the senders from repeating the chunks that wait here, and forgets idle streams.
// Call it several times per second.
func (r *Receiver) ReportProgress() {
	r.streams = slices.DeleteFunc(r.streams, func(st *incomingStream) bool {
		return !st.hasWork() && r.GetTime().Sub(st.receivedAt) > idleTimeout
	})
	for _, st := range r.streams {
		if st.hasWork() {
			r.sendAcknowledgement(st)
		}
	}
}

func (st *incomingStream) hasWork() bool { return st.finishedCount < st.nextSequence }

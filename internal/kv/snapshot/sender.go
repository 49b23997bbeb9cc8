package snapshot

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// maxOutgoingCount is high because most ranges are small, and a transfer mostly waits for round trips.
	maxOutgoingCount = 256
	// maxLongCount bounds the transfers of more than one window, each of which keeps its view's write buffers in memory.
	maxLongCount = 4
	// maxReadCount bounds the concurrent reads of chunks, each of which has a block of every layer in memory.
	maxReadCount = 4
	// minReadBytes is read at once, whatever the window. Each read seeks in every sorted run, which can take longer than a round trip.
	// With one read per small chunk, the window would never fill, and so never grow.
	minReadBytes = 256 << 10
	// maxExtraOfferCount exceeds the number of snapshots that a target requests from a nearer node at once, so both links are used.
	maxExtraOfferCount = 15
	// maxBurst is how much unused rate a sender may catch up on.
	maxBurst = 100 * time.Millisecond
	// maxInflightChunks lets one transfer fill a window of up to maxWindowBytes.
	maxInflightChunks = 4
	// hedgeDelay is how long a second copy is sent to only one target, although the link to another has no other request.
	hedgeDelay = 3 * time.Second
)

// Request names the snapshot that a local replica owes to another.
type Request struct {
	RangeID meta.RangeID
	From    meta.ReplicaID
	Target  meta.Replica
}

// Priority orders the waiting requests of one target.
type Priority uint8

// PriorityAwaited is for a snapshot that a client's request waits for.
const (
	PriorityNormal Priority = iota
	PriorityHigh
	PriorityAwaited
)

// Source is a sender's view of the local replicas.
type Source interface {
	// OpenSnapshot returns a nil exporter if the request has become pointless.
	OpenSnapshot(request Request) (Offer, *Exporter)
	// FinishRequest is called once for each request, whatever its result. err is that of the exporter.
	FinishRequest(request Request, isDelivered bool, err error)
	// RecordRefusal precedes FinishRequest if the target has refused the offer.
	RecordRefusal(request Request)
	// RecordSpareBytes takes the Destination.GetSpareBytes of a node that has answered the offer of a second copy.
	RecordSpareBytes(nodeID meta.NodeID, spareBytes int64)
	// IsSecondCopy reports whether the range needs one more copy, which any of its targets can provide.
	IsSecondCopy(request Request) bool
	NewTransferID() TransferID
	IsLive(nodeID meta.NodeID) bool
	IsReadOnly(nodeID meta.NodeID) bool
}

// Sender streams snapshots, within one rate limit for the node and one window per target.
type Sender struct {
	Environment
	Source Source
	// MaxChunkBytes is the size of one message on a fast link.
	MaxChunkBytes int
	// MemoryBytes is divided among the windows of the targets.
	MemoryBytes     int64
	ClusterVersions *clusterversion.Tracker

	links []*link
	// active is in the order in which the transfers get their next turn.
	active []*outgoing
	// requested holds what is waiting or active.
	requested map[Request]*sizedRequest
	// urgent is the part of requested that is exempt from the rate limit.
	urgent    map[Request]struct{}
	readCount int
	// nextChunkAt is when the rate limit allows the next chunk.
	nextChunkAt hlc.Instant
}

// link is the way to one node.
type link struct {
	Window
	target  meta.NodeID
	waiting []*sizedRequest
	// isUnsorted means that a priority in waiting has risen.
	isUnsorted bool
	// extraOfferCount is how many transfers of unknown size may be open beside one, whatever the window. Each refusal or short increment
	// adds one, and any other transfer halves it. Those two do not widen the window, and would otherwise take turns of several round trips.
	extraOfferCount int
}

// recordSize is called once. isShort means that the transfer has no chunk, or only what one read of an increment has returned, which can leave at once.
func (t *outgoing) recordSize(isShort bool) {
	if t.isSizeKnown = true; t.isExported || isShort {
		t.unsentBytes = int64(len(t.unsent))
	}
	if isShort {
		// A wider window takes the smallest chunk of each in one round trip.
		maxCount := max(int(t.link.limitBytes/(minWindowBytes/maxInflightChunks)), maxExtraOfferCount)
		t.link.extraOfferCount = min(t.link.extraOfferCount+1, maxCount)
	} else {
		t.link.extraOfferCount /= 2
	}
}

type sizedRequest struct {
	Request
	link *link
	// unsentBytes is an estimate.
	unsentBytes int64
	priority    Priority
	isCanceled  bool
}

type outgoing struct {
	sizedRequest
	id        TransferID
	after     hlc.Timestamp
	offeredAt hlc.Instant
	// inflight holds the unanswered messages, and acceptedCount counts those before them. The offer is the first.
	inflight      []sentMessage
	acceptedCount int
	// unsent is encoded, and waits to be cut into chunks. After it comes what exporter has not yet read.
	unsent                            []byte
	exporter                          *Exporter
	isExported, isReading, isFinished bool
	// isSizeKnown is false until the reply to the offer and, for an increment, the first read.
	isSizeKnown bool
	// isDelivered means that the target has accepted the whole snapshot.
	isDelivered bool
	// replyDeadline applies while inflight is not empty.
	replyDeadline hlc.Instant
}

type sentMessage struct {
	sizeBytes int64
	sentAt    hlc.Instant
}

func (m sentMessage) mayTakeParallelLink() bool {
	return m.sizeBytes+maxChunkHeaderBytes >= meta.MinParallelBytes
}

// AddRequest queues a snapshot of about sizeBytes, unless it is queued or being sent.
func (s *Sender) AddRequest(request Request, sizeBytes int64) {
	if queued := s.requested[s.findOriginalRequest(request)]; queued != nil {
		queued.isCanceled = false
		return
	}
	if s.requested == nil {
		s.requested, s.urgent = map[Request]*sizedRequest{}, map[Request]struct{}{}
	}
	index := slices.IndexFunc(s.links, func(l *link) bool { return l.target == request.Target.NodeID })
	if index < 0 {
		index, s.links = len(s.links), append(s.links, &link{Window: NewWindow(), target: request.Target.NodeID})
	}
	added := &sizedRequest{Request: request, link: s.links[index], unsentBytes: sizeBytes}
	s.requested[request], added.link.waiting = added, append(added.link.waiting, added)
}

// AddUrgentRequest is AddRequest for a snapshot that writes wait for, or that must outpace them. Until it has finished, only the windows limit
// the rate of all transfers, since it may be queued behind any.
func (s *Sender) AddUrgentRequest(request Request, sizeBytes int64) {
	s.AddRequest(request, sizeBytes)
	s.urgent[s.findOriginalRequest(request)] = struct{}{}
}

// RaisePriority moves a waiting request ahead of those with a lower priority.
func (s *Sender) RaisePriority(request Request, priority Priority) {
	if queued := s.requested[s.findOriginalRequest(request)]; queued != nil && priority > queued.priority {
		queued.priority, queued.link.isUnsorted = priority, true
	}
}

// CancelRequest ends a waiting request at its turn, unless it is added again.
func (s *Sender) CancelRequest(request Request) {
	if queued := s.requested[s.findOriginalRequest(request)]; queued != nil {
		queued.isCanceled = true
	}
}

// findOriginalRequest returns the unfinished request from before the target's promotion, or else request.
// A duplicate would wait for that transfer, and block the requests behind it.
func (s *Sender) findOriginalRequest(request Request) Request {
	original := request
	original.Target.Role = meta.RoleLearner
	if _, isRequested := s.requested[original]; isRequested {
		return original
	}
	return request
}

// IsSending reports whether a snapshot of the range is on its way.
func (s *Sender) IsSending(rangeID meta.RangeID) bool {
	return slices.ContainsFunc(s.active, func(t *outgoing) bool { return t.RangeID == rangeID })
}

// IsSendingIncrement reports whether an incremental snapshot of the range is on its way to target.
func (s *Sender) IsSendingIncrement(rangeID meta.RangeID, target meta.NodeID) bool {
	return slices.ContainsFunc(s.active, func(t *outgoing) bool { return t.RangeID == rangeID && t.Target.NodeID == target && t.after != 0 })
}

// HasAcceptedOffer reports whether a snapshot of the range is on its way to a target that has answered.
func (s *Sender) HasAcceptedOffer(rangeID meta.RangeID) bool {
	return slices.ContainsFunc(s.active, func(t *outgoing) bool { return t.RangeID == rangeID && t.acceptedCount > 0 })
}

// AdvanceTransfers returns when it must be called again, unless a message or a background task comes first.
func (s *Sender) AdvanceTransfers() hlc.Instant {
	if len(s.requested) == 0 {
		return hlc.Never
	}
	s.active = slices.DeleteFunc(s.active, func(t *outgoing) bool {
		isDone := t.isFinished && !t.isReading
		if isDone {
			for _, sent := range t.inflight {
				t.link.inflightBytes -= sent.sizeBytes
			}
			s.finishRequest(t.Request, t.isDelivered, t.exporter.closeViews())
		}
		return isDone
	})
	s.startTransfers()
	for {
		index := slices.IndexFunc(s.active, func(t *outgoing) bool { return t.canContinue() && (s.readCount < maxReadCount || !s.needsRead(t)) })
		if index < 0 {
			return hlc.Never
		}
		if s.GetTime() < s.nextChunkAt {
			return s.nextChunkAt
		}
		t := s.active[index]
		if chunkBytes := s.getChunkBytes(t); s.needsRead(t) {
			s.readChunk(t, max(chunkBytes, min(minReadBytes, s.MaxChunkBytes)))
		} else {
			// A block ends with the version that reaches chunkBytes. If it is sent whole, neither side has to copy it.
			if len(t.unsent) <= chunkBytes+chunkBytes/8 {
				chunkBytes = len(t.unsent)
			}
			s.sendChunk(t, chunkBytes)
			s.active = append(slices.Delete(s.active, index, index+1), t)
		}
	}
}

func (s *Sender) getChunkBytes(t *outgoing) int {
	return min(s.MaxChunkBytes, t.link.GetChunkBytes())
}

func (s *Sender) needsRead(t *outgoing) bool {
	return len(t.unsent) < s.getChunkBytes(t) && !t.isExported
}

func (s *Sender) finishRequest(request Request, isDelivered bool, err error) {
	delete(s.requested, request)
	delete(s.urgent, request)
	s.Source.FinishRequest(request, isDelivered, err)
}

// startTransfers takes the links in turn, and moves a long snapshot that cannot start behind the others of its link.
func (s *Sender) startTransfers() {
	for hasStarted := true; hasStarted; {
		hasStarted = false
		for _, l := range s.links {
			if len(s.active) == maxOutgoingCount || !s.selectNextRequest(l) {
				continue
			}
			if next := l.waiting[0]; s.canStart(l, next.unsentBytes) {
				l.waiting, hasStarted = l.waiting[1:], true
				s.sendOffer(*next)
			} else if next.unsentBytes > s.getLongBytes() {
				l.waiting = append(l.waiting[1:], next)
			}
		}
	}
	if len(s.links) > 1 && len(s.active) == maxOutgoingCount {
		s.links = append(s.links[1:], s.links[0])
	}
}

// selectNextRequest moves the request to start next to the head of l.waiting, and reports whether there is one.
// A second copy that is on its way to another target comes last, and only after hedgeDelay: that target may be slow.
func (s *Sender) selectNextRequest(l *link) bool {
	if l.isUnsorted {
		l.isUnsorted = false
		slices.SortStableFunc(l.waiting, func(a, b *sizedRequest) int { return cmp.Compare(b.priority, a.priority) })
	}
	nextIndex := -1
	for index, request := range l.waiting {
		activeIndex := slices.IndexFunc(s.active, func(t *outgoing) bool { return t.RangeID == request.RangeID })
		if activeIndex < 0 || !s.Source.IsSecondCopy(request.Request) {
			nextIndex = index
			break
		}
		if nextIndex < 0 && s.GetTime().Sub(s.active[activeIndex].offeredAt) >= hedgeDelay {
			nextIndex = index
		}
	}
	if nextIndex > 0 {
		l.waiting[0], l.waiting[nextIndex] = l.waiting[nextIndex], l.waiting[0]
	}
	return nextIndex >= 0
}

// getLongBytes returns the size of the largest window.
func (s *Sender) getLongBytes() int64 { return max(s.MemoryBytes, maxWindowBytes) }

// canStart admits only as many transfers as keep the link busy, so that each gets a turn often. None waits for a far larger one.
func (s *Sender) canStart(l *link, sizeBytes int64) bool {
	var acceptedBytes, offeredBytes int64
	offerCount, longCount, divisor := 0, 0, 1
	if s.Source.IsReadOnly(l.target) {
		divisor = 2 // A slow read-only region must not delay the snapshot of a voter.
	}
	for _, t := range s.active {
		if t.link == l && t.unsentBytes <= 2*max(sizeBytes, l.limitBytes) {
			if t.isSizeKnown {
				acceptedBytes += t.unsentBytes
			} else {
				offerCount, offeredBytes = offerCount+1, offeredBytes+t.unsentBytes
			}
		}
		if t.unsentBytes > s.getLongBytes() {
			longCount++
		}
	}
	if offerCount <= l.extraOfferCount {
		offeredBytes = 0
	}
	return acceptedBytes+offeredBytes < 2*l.limitBytes && len(s.active) < maxOutgoingCount/divisor && (sizeBytes <= s.getLongBytes() || longCount < maxLongCount/divisor)
}

func (s *Sender) sendOffer(request sizedRequest) {
	var offer Offer
	var exporter *Exporter
	if !request.isCanceled {
		offer, exporter = s.Source.OpenSnapshot(request.Request)
	}
	if exporter == nil {
		s.finishRequest(request.Request, false, nil)
		return
	}
	t := &outgoing{sizedRequest: request, id: s.Source.NewTransferID(), exporter: exporter, offeredAt: s.GetTime()}
	s.active = append(s.active, t)
	s.sendMessage(t, &Message{kind: kindOffer, offer: offer})
}

func (s *Sender) sendMessage(t *outgoing, m *Message) {
	m.transferID, m.sequence, m.after = t.id, t.acceptedCount+len(t.inflight), t.after
	sent := sentMessage{sizeBytes: int64(len(m.chunk)), sentAt: s.GetTime()}
	t.inflight, t.replyDeadline = append(t.inflight, sent), sent.sentAt.Add(progressTimeout)
	t.link.RecordSend(sent.sizeBytes)
	m.mayBeEarly = slices.ContainsFunc(t.inflight, sentMessage.mayTakeParallelLink) && s.ClusterVersions.IsActive(clusterversion.ParallelSnapshotLinks)
	s.Send(t.Target.NodeID, m.encodeMessage())
}

func (s *Sender) readChunk(t *outgoing, chunkBytes int) {
	var blocks []byte
	var isLast bool
	t.isReading = true
	s.readCount++
	s.RunInBackground("reading a snapshot", func() (err error) {
		if blocks, isLast, err = t.exporter.readBlocks(chunkBytes); isLast && err == nil {
			return t.exporter.closeViews() // They keep write buffers in memory.
		}
		return err
	}, func() {
		t.unsent, t.isExported, t.isReading = appendOwned(t.unsent, blocks), isLast, false
		if s.readCount--; !t.isSizeKnown {
			// While chunks wait for the window or the rate limit, further transfers would only delay each other, up to their timeout.
			t.recordSize(isLast && s.canSendAllReadBytes(t.link))
		}
	})
}

// canSendAllReadBytes reports whether all that has been read fits one window of l, and one burst of the rate limit.
func (s *Sender) canSendAllReadBytes(l *link) bool {
	var sizeBytes int64
	for _, t := range s.active {
		sizeBytes += int64(len(t.unsent))
	}
	return sizeBytes <= min(l.limitBytes, s.Throttle.getBytesPerSecond()/int64(time.Second/maxBurst))
}

func (s *Sender) sendChunk(t *outgoing, sizeBytes int) {
	m := Message{kind: kindChunk, chunk: t.unsent[:sizeBytes]}
	if t.unsent, t.unsentBytes = t.unsent[sizeBytes:], max(t.unsentBytes-int64(sizeBytes), 0); t.isAllSent() {
		m.kind, t.unsentBytes = kindLastChunk, 0
	}
	s.sendMessage(t, &m)
	s.Throttle.sentBytes += int64(sizeBytes)
	if len(s.urgent) > 0 {
		return
	}
	cost := time.Duration(int64(sizeBytes) * int64(time.Second) / s.Throttle.getBytesPerSecond())
	s.nextChunkAt = max(s.nextChunkAt, s.GetTime().Add(-maxBurst)).Add(cost)
}

func (t *outgoing) isAllSent() bool { return t.isExported && len(t.unsent) == 0 }

func (t *outgoing) canContinue() bool {
	maxChunkCount := int(maxInflightChunks * max(t.link.limitBytes, maxWindowBytes) / maxWindowBytes)
	return !t.isFinished && !t.isReading && !t.isAllSent() && t.acceptedCount > 0 && len(t.inflight) < maxChunkCount && t.link.IsOpen()
}

// HandleReply takes a message for which IsReply is true.
func (s *Sender) HandleReply(from meta.NodeID, m *Message) {
	index := slices.IndexFunc(s.active, func(t *outgoing) bool { return t.id == m.transferID && t.Target.NodeID == from })
	if index < 0 {
		return
	}
	t, now := s.active[index], s.GetTime()
	count := m.sequence + 1 - t.acceptedCount
	if count < 1 || count > len(t.inflight) {
		return
	}
	if t.acceptedCount == 0 {
		t.after = m.after
		t.exporter.skipThrough(m.after)
		if spareBytes, size := binary.Varint(m.chunk); size > 0 {
			s.Source.RecordSpareBytes(from, spareBytes)
		}
		if m.kind == kindRefuse {
			t.recordSize(true)
			s.Source.RecordRefusal(t.Request)
		} else if m.after == 0 {
			t.recordSize(false)
		}
	}
	t.link.SetMemoryBytes(min(m.maxWindowBytes, s.MemoryBytes/countNodes(s.active, func(t *outgoing) meta.NodeID { return t.Target.NodeID })))
	s.Throttle.hasDelayedReceiver = s.Throttle.hasDelayedReceiver || m.isDelayed
	for _, sent := range t.inflight[:count] {
		t.link.RecordReply(sent.sizeBytes, now.Sub(sent.sentAt))
	}
	t.inflight, t.acceptedCount, t.replyDeadline = t.inflight[count:], t.acceptedCount+count, now.Add(progressTimeout)
	t.isDelivered = m.kind == kindAccept && len(t.inflight) == 0 && t.isAllSent()
	t.isFinished = t.isFinished || m.kind == kindRefuse || t.isDelivered
}

// ExpireTransfers abandons the transfers whose target has failed or stopped answering. Call it periodically.
func (s *Sender) ExpireTransfers() {
	for _, t := range s.active {
		if len(t.inflight) > 0 && s.GetTime() > t.replyDeadline || !s.Source.IsLive(t.Target.NodeID) {
			t.isFinished = true
			t.link.recordTimeout()
		}
	}
}

// Close releases the views of storage. No background task may be running.
func (s *Sender) Close() (err error) {
	for _, t := range s.active {
		err = errors.Join(err, t.exporter.closeViews())
	}
	s.active = nil
	return err
}

package inlinegrpc

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/admission"
)

// messageOverheadBytes is what a stream's message is charged besides its encoding.
const messageOverheadBytes = 128

// Stream is a call that outlives its messages, so each message has a reservation of its own.
type Stream struct {
	call *Call
	// messages are those that have begun to arrive and are not released, oldest first. The table's mutex guards it.
	messages []*message
	// isIncomplete is true if a part of the newest message is missing. The table's mutex guards it.
	isIncomplete bool
	// cancellationHandled is the released of the newest message that starts with CancellationField, or nil. The table's mutex guards it.
	cancellationHandled chan struct{}
	// needsFirstByte is true if only the prefix of the newest message has arrived. It belongs to the reading goroutine.
	needsFirstByte bool
	// refused is closed after the reading goroutine has set requestErr.
	refused    chan struct{}
	requestErr *meta.Error
	// partArrived has an element after data of a message that takes several frames.
	partArrived chan struct{}
}

type message struct {
	memory          budget.Reservation
	unreservedBytes int
	arrival         arrival
	// released is nil unless the message starts with CancellationField.
	released chan struct{}
}

// GetStream returns the stream of a handler of Config.StreamMethod, or nil if the call has ended before the handler began.
func GetStream(ctx context.Context) *Stream { return GetCall(ctx).stream }

// GetShare returns the memory of the stream's connection.
func (s *Stream) GetShare() *budget.Share { return s.call.table.share }

// GetClient returns the stream's connection.
func (s *Stream) GetClient() *admission.Conn { return s.call.table.client }

// GetRefusedSignal returns a channel that is closed when a message is refused. The handler must then end with GetRequestError.
func (s *Stream) GetRefusedSignal() <-chan struct{} { return s.refused }

// GetPartSignal returns a channel that is ready after a part of a message has arrived, unless one frame had all of it.
func (s *Stream) GetPartSignal() <-chan struct{} { return s.partArrived }

// GetRequestError may be called once the channel of GetRefusedSignal is closed.
func (s *Stream) GetRequestError() *meta.Error { return s.requestErr }

// admitData returns false from the first refused message on.
func (s *Stream) admitData(data []byte, endsStream bool, check CheckFunc) bool {
	if s.requestErr != nil {
		return false
	}
	isContinuation := s.call.missingBytes > 0
	if isContinuation {
		s.recordContinuation()
	}
	s.requestErr = s.call.admitData(data, check)
	if isContinuation || s.call.missingBytes > 0 {
		select {
		case s.partArrived <- struct{}{}:
		default:
		}
	}
	// grpc-go would end the stream at once, without the replies of earlier messages.
	if s.requestErr == nil && endsStream && s.call.missingBytes+s.call.prefixLength > 0 {
		s.requestErr = meta.NewError(meta.CodeInvalidArgument, "the stream ends within a gRPC message")
	}
	s.call.table.mutex.Lock()
	defer s.call.table.mutex.Unlock()
	s.isIncomplete = s.call.missingBytes > 0 && s.requestErr == nil
	s.updateReceivingLocked()
	if s.requestErr != nil {
		close(s.refused)
	}
	return s.requestErr == nil
}

// updateReceivingLocked expects the rest of a message only after the handler has taken all earlier ones, which occupy the stream's window.
func (s *Stream) updateReceivingLocked() {
	setPendingLocked(&s.call.isReceiving, &s.call.table.client.Receiving, s.isIncomplete && len(s.messages) == 1 && !s.call.isEnded)
}

// recordContinuation notes that another part of the newest message has arrived.
func (s *Stream) recordContinuation() {
	s.call.table.mutex.Lock()
	defer s.call.table.mutex.Unlock()
	if len(s.messages) > 0 {
		s.messages[len(s.messages)-1].arrival.recordPart(s.call.table.client)
	}
}

// GetReceiveTime returns when the oldest message that is not released arrived, or zero if the call has ended.
func (s *Stream) GetReceiveTime() time.Time {
	s.call.table.mutex.Lock()
	defer s.call.table.mutex.Unlock()
	if len(s.messages) == 0 {
		return time.Time{}
	}
	return s.messages[0].arrival.receivedAt
}

// reserveMessage falls back to the connection's unreserved buffer, because a refused message ends the stream.
// So a full share fails the requests of a small message one by one.
func (s *Stream) reserveMessage(sizeBytes int) bool {
	table := s.call.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if s.call.isEnded {
		return false
	}
	added := &message{memory: table.share.NewReservation()}
	added.arrival.recordPart(table.client)
	if sizeBytes += messageOverheadBytes; !added.memory.Reserve(sizeBytes) {
		if table.unreservedBytes+sizeBytes > table.client.GetBufferBytes() {
			return false
		}
		added.unreservedBytes = sizeBytes
		table.unreservedBytes += sizeBytes
	}
	s.messages, s.needsFirstByte = append(s.messages, added), true
	return true
}

// ReleaseMessage frees the memory of the oldest message. The handler calls it once for each that it has received.
func (s *Stream) ReleaseMessage() {
	s.call.table.mutex.Lock()
	defer s.call.table.mutex.Unlock()
	if len(s.messages) > 0 {
		s.releaseMessageLocked()
	}
}

func (s *Stream) releaseMessageLocked() {
	oldest := s.messages[0]
	oldest.memory.Close()
	if oldest.released != nil {
		close(oldest.released)
	}
	s.call.table.unreservedBytes -= oldest.unreservedBytes
	s.messages[0], s.messages = nil, s.messages[1:]
	s.updateReceivingLocked()
}

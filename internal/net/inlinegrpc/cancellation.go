package inlinegrpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"

	"golang.org/x/net/http2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// The first byte of a barrier's ping is its tag. The other seven are a count of backlogs, or of the calls of ConfirmCaller.
const (
	barrierTag      = 'b'
	confirmationTag = 'c'
)

// CancellationField is the field with which a message of a Stream starts if it cancels requests of that stream.
// The handler must cancel their contexts before it releases the message.
const CancellationField protowire.Number = 2

// IsCanceled reports whether the client of a handler's context has canceled the call or disconnected.
// Unlike ctx.Err, it covers a cancellation that has waited behind the request, as during a pause of this process.
// It takes a round trip to the client if the connection has had a backlog since the last one.
func IsCanceled(ctx context.Context) bool {
	call := GetCall(ctx)
	table := call.table
	table.barrier.waitForClient(ctx, socket.WaitForInput(ctx, table.client))
	if call.stream != nil {
		call.stream.waitForCancellations(ctx)
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return call.isEnded || ctx.Err() != nil
}

// ConfirmCaller reports whether the client of a handler's context still waited for the reply after this function had begun.
// It takes a round trip, and so also covers a cancellation that a delayed network has yet to deliver.
func ConfirmCaller(ctx context.Context) bool {
	table := GetCall(ctx).table
	table.confirmations.waitForClient(ctx, socket.BacklogCount(table.confirmationCount.Add(1)))
	return !IsCanceled(ctx)
}

// inspectFirstByte takes the first byte of the newest message.
func (s *Stream) inspectFirstByte(first byte) {
	s.needsFirstByte = false
	if number, _ := protowire.DecodeTag(uint64(first)); number != CancellationField {
		return
	}
	s.call.table.mutex.Lock()
	defer s.call.table.mutex.Unlock()
	if len(s.messages) > 0 {
		s.cancellationHandled = make(chan struct{})
		s.messages[len(s.messages)-1].released = s.cancellationHandled
	}
}

// waitForCancellations returns once the handler has released the messages with CancellationField that have begun to arrive, or ctx has ended.
func (s *Stream) waitForCancellations(ctx context.Context) {
	s.call.table.mutex.Lock()
	handled := s.cancellationHandled
	s.call.table.mutex.Unlock()
	if handled != nil {
		select {
		case <-handled:
		case <-ctx.Done():
		}
	}
}

// pingBarrier learns that the reader has seen all frames that the client had queued by the time of a backlog.
// It is safe for concurrent use.
type pingBarrier struct {
	output *output
	tag    uint64

	mutex sync.Mutex
	// sent and acknowledged are the highest backlog counts in a ping and in an acknowledgement.
	sent, acknowledged socket.BacklogCount
	// changed is closed at the next acknowledgement. It is nil without a waiter.
	changed chan struct{}
}

func (b *pingBarrier) waitForClient(ctx context.Context, count socket.BacklogCount) {
	for ctx.Err() == nil {
		changed, needsPing := b.addWaiter(count)
		if changed == nil {
			return
		}
		if needsPing {
			var frame bytes.Buffer
			_ = http2.NewFramer(&frame, nil).WritePing(false, [8]byte(binary.BigEndian.AppendUint64(nil, b.tag<<56|uint64(count))))
			_ = b.output.writeFrames(frame.Bytes()) // A failed connection ends ctx.
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// addWaiter returns a nil channel if count is acknowledged.
func (b *pingBarrier) addWaiter(count socket.BacklogCount) (changed <-chan struct{}, needsPing bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if count <= b.acknowledged {
		return nil, false
	}
	if b.changed == nil {
		b.changed = make(chan struct{})
	}
	needsPing, b.sent = count > b.sent, max(b.sent, count)
	return b.changed, needsPing
}

func (b *pingBarrier) handleAcknowledgement(payload []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.acknowledged = max(b.acknowledged, socket.BacklogCount(binary.BigEndian.Uint64(payload)^b.tag<<56))
	if b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}

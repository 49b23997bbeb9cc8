package dataservice

import (
	"container/list"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/admission"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	// maxReplyMessageBytes bounds a message of several replies.
	maxReplyMessageBytes = 256 << 10
	// minReplyMessageBytes is the least capacity of a message, because grpc-go does not report when it has written a smaller one.
	minReplyMessageBytes = 2 << 10
	// maxUnwrittenBytes of replies make a stream start no further call.
	maxUnwrittenBytes = 1 << 20
	// maxReplyDelay is how long a reply of get_each waits for the others, so that they share a message.
	maxReplyDelay = 3 * time.Millisecond

	// errorField is in Reply, and the others are in PipelineResponse.
	repliesField      protowire.Number = 1
	drainingField     protowire.Number = 2
	fragmentField     protowire.Number = 3
	lastFragmentField protowire.Number = 4
	errorField        protowire.Number = 2
)

type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// replyQueue holds a stream's encoded replies, and their memory, until grpc-go has written them. It also counts
// the calls that have yet to reply. It is safe for concurrent use, and only waitForCapacity waits.
type replyQueue struct {
	share   *budget.Share
	sending *admission.Transfer
	// changed and flushTimer wake the sender.
	changed    chan struct{}
	flushTimer *time.Timer

	mutex       sync.Mutex
	hasCapacity sync.Cond
	// unwritten has every *replyMessage that holds memory. unsent has those that the sender has yet to take.
	unwritten      list.List
	unsent         []*replyMessage
	unwrittenBytes int
	// lastMessageBytes predicts the size of the next message.
	lastMessageBytes int
	callCount        int
	// status ends the stream once isInputClosed is true and every call has replied.
	status                     error
	isInputClosed, isDiscarded bool
	// The messages of addGetResult are reused, so that a point read allocates nothing here.
	response   tidemarkv1.GetResponse
	items      [1]*tidemarkv1.Item
	servedBy   [1]*tidemarkv1.ServedBy
	generation uint32
}

// replyMessage is an encoded PipelineResponse. It is its own mem.BufferPool, which is how grpc-go reports the write.
type replyMessage struct {
	queue   *replyQueue
	element *list.Element
	encoded []byte
	memory  budget.Reservation
}

func newReplyQueue(share *budget.Share, sending *admission.Transfer) *replyQueue {
	q := &replyQueue{share: share, sending: sending, changed: make(chan struct{}, 1), flushTimer: time.NewTimer(maxReplyDelay)}
	q.hasCapacity.L, q.items[0], q.servedBy[0] = &q.mutex, &tidemarkv1.Item{}, &tidemarkv1.ServedBy{}
	return q
}

func (q *replyQueue) wakeSender() {
	select {
	case q.changed <- struct{}{}:
	default:
	}
}

// waitForCapacity returns once the client has read enough of its replies, or false if it has gone.
func (q *replyQueue) waitForCapacity() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.unwrittenBytes > maxUnwrittenBytes && !q.isDiscarded {
		q.hasCapacity.Wait()
	}
	return !q.isDiscarded
}

// beginCall returns false if the input is closed. Otherwise it adds the caller to workers, and endCall must follow.
func (q *replyQueue) beginCall(workers *sync.WaitGroup) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isInputClosed {
		q.callCount++
		workers.Add(1)
	}
	return !q.isInputClosed
}

// endCall follows a call's last reply, and sends the replies.
func (q *replyQueue) endCall() {
	q.mutex.Lock()
	q.callCount--
	q.mutex.Unlock()
	q.wakeSender()
}

// closeInput refuses further calls. The first status applies.
func (q *replyQueue) closeInput(status error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isInputClosed {
		q.isInputClosed, q.status = true, status
		q.wakeSender()
	}
}

func (q *replyQueue) hasCalls() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.callCount > 0
}

func (q *replyQueue) checkFinished() (isFinished bool, status error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isInputClosed && q.callCount == 0 && q.unwritten.Len() == 0, q.status
}

// discardReplies releases all memory, and makes later replies have no effect.
func (q *replyQueue) discardReplies() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isInputClosed, q.isDiscarded, q.unsent = true, true, nil
	for q.unwritten.Len() > 0 {
		q.releaseLocked(q.unwritten.Front().Value.(*replyMessage))
	}
}

func (q *replyQueue) announceDraining() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	field := protowire.AppendVarint(protowire.AppendTag(nil, drainingField, protowire.VarintType), protowire.EncodeBool(true))
	copy(q.extendLocked(len(field), false), field)
}

func (q *replyQueue) addError(id uint64, err error) {
	q.addResponse(id, errorField, apiconvert.EncodeError(err), false)
}

// addResponse replies with budget.ErrExhausted if canRefuse is true and response exceeds the connection's share.
func (q *replyQueue) addResponse(id uint64, field protowire.Number, response encodable, canRefuse bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addResponseLocked(id, field, response, canRefuse)
}

func (q *replyQueue) addGetResult(id uint64, result *router.GetResult) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.response.ReadTimestamp, q.response.Items, q.response.ServedBy = int64(result.ReadTimestamp), nil, q.servedBy[:]
	q.generation, q.response.Generation = router.GetPointGeneration(result), &q.generation
	setServedBy(q.servedBy[0], &result.ServedBy)
	if result.IsFound {
		setItem(q.items[0], &result.Item)
		q.response.Items = q.items[:]
	}
	q.addResponseLocked(id, getField, &q.response, true)
	setItem(q.items[0], &router.Item{})
}

func (q *replyQueue) addResponseLocked(id uint64, field protowire.Number, response encodable, canRefuse bool) {
	if q.isDiscarded {
		return
	}
	responseBytes := response.SizeVT()
	replyBytes := protowire.SizeTag(idField) + protowire.SizeVarint(id) + protowire.SizeTag(field) + protowire.SizeBytes(responseBytes)
	buffer := q.extendLocked(protowire.SizeTag(repliesField)+protowire.SizeBytes(replyBytes), canRefuse)
	if buffer == nil {
		q.addResponseLocked(id, errorField, apiconvert.EncodeError(budget.ErrExhausted), false)
		return
	}
	header := protowire.AppendVarint(protowire.AppendTag(buffer[:0], repliesField, protowire.BytesType), uint64(replyBytes))
	header = protowire.AppendVarint(protowire.AppendTag(header, idField, protowire.VarintType), id)
	header = protowire.AppendVarint(protowire.AppendTag(header, field, protowire.BytesType), uint64(responseBytes))
	_, _ = response.MarshalToSizedBufferVT(buffer[len(header):]) // It has no failure for these messages.
}

// extendLocked returns the next byteCount bytes of the newest message, or of a new one, or nil if it refuses.
func (q *replyQueue) extendLocked(byteCount int, canRefuse bool) []byte {
	var message *replyMessage
	if len(q.unsent) > 0 {
		message = q.unsent[len(q.unsent)-1]
	}
	if message == nil || len(message.encoded)+byteCount > maxReplyMessageBytes {
		message = &replyMessage{queue: q, memory: q.share.NewReservation()}
	}
	start := len(message.encoded)
	if start+byteCount > cap(message.encoded) && !q.growLocked(message, start+byteCount, canRefuse) {
		return nil
	}
	if message.element == nil {
		if len(q.unsent) == 0 {
			q.flushTimer.Reset(maxReplyDelay)
		} else {
			q.wakeSender()
		}
		message.element, q.unsent = q.unwritten.PushBack(message), append(q.unsent, message)
		q.sending.Begin()
	}
	message.encoded = message.encoded[:start+byteCount]
	return message.encoded[start:]
}

// growLocked charges a message for its capacity. It takes spare capacity only if the share permits that.
func (q *replyQueue) growLocked(message *replyMessage, requiredBytes int, canRefuse bool) bool {
	requiredBytes = max(requiredBytes, minReplyMessageBytes)
	oldBytes := cap(message.encoded)
	newBytes := bufferpool.RoundSize(max(requiredBytes, min(q.lastMessageBytes*5/4, maxReplyMessageBytes)))
	previous := message.encoded
	if message.memory.Resize(newBytes) {
		message.encoded = append(bufferpool.TakeBuffer(newBytes), previous...)
	} else {
		if newBytes = requiredBytes; !message.memory.Resize(newBytes) {
			if canRefuse {
				return false
			}
			newBytes = max(requiredBytes, oldBytes+oldBytes/4)
			message.memory.Charge(newBytes - oldBytes)
		}
		message.encoded = append(make([]byte, 0, newBytes), previous...)
	}
	bufferpool.RecycleBuffer(previous)
	q.unwrittenBytes += newBytes - oldBytes
	return true
}

// takeMessage returns the oldest unsent message, or nil.
func (q *replyQueue) takeMessage() mem.Buffer {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.unsent) == 0 {
		q.flushTimer.Stop()
		return nil
	}
	message := q.unsent[0]
	q.unsent, q.lastMessageBytes = slices.Delete(q.unsent, 0, 1), len(message.encoded)
	return mem.NewBuffer(&message.encoded, message)
}

func (q *replyQueue) releaseLocked(message *replyMessage) {
	if message.element == nil {
		return
	}
	q.unwritten.Remove(message.element)
	message.element = nil
	message.memory.Close()
	q.sending.End()
	q.unwrittenBytes -= cap(message.encoded)
	q.hasCapacity.Signal()
	if q.isInputClosed {
		q.wakeSender()
	}
}

// Get implements mem.BufferPool. grpc-go does not call it.
func (*replyMessage) Get(length int) *[]byte { return mem.NopBufferPool{}.Get(length) }

// Put implements mem.BufferPool.
func (m *replyMessage) Put(*[]byte) {
	m.queue.mutex.Lock()
	defer m.queue.mutex.Unlock()
	m.queue.releaseLocked(m)
	bufferpool.RecycleBuffer(m.encoded)
}

package socket

import (
	"bytes"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// maxImpairedBytes bounds what an impaired connection has accepted and not yet sent, like a socket's send buffer.
	maxImpairedBytes = 4 << 20
	// impairedChunkBytes is the unit in which connections share a limited bandwidth.
	impairedChunkBytes = 16 << 10
)

// Impairment degrades the connections of a process, for fault injection. It is safe for concurrent use.
type Impairment interface {
	// IsActive is false while the other methods would have no effect.
	IsActive() bool
	// DrawDelay returns the time that byteCount bytes, sent at once, take to arrive.
	DrawDelay(byteCount int) time.Duration
	// WaitToSend and WaitToReceive block until the bandwidth has carried byteCount bytes.
	WaitToSend(byteCount int)
	WaitToReceive(byteCount int)
}

// NewImpaired is New for a connection that is subject to impairment, unless that is nil.
func NewImpaired(conn *net.TCPConn, impairment Impairment) *Conn {
	s := New(conn)
	s.watchPauses()
	if impairment != nil {
		s.impaired = &impairedOutput{Impairment: impairment, socket: s}
		s.impaired.changed.L = &s.impaired.mutex
	}
	return s
}

// impairedOutput holds a connection's written bytes until they are due, and keeps their order.
type impairedOutput struct {
	Impairment
	socket *Conn

	mutex   sync.Mutex
	changed sync.Cond
	// sendChunks runs while chunks is not empty.
	chunks      []delayedChunk
	queuedBytes int
	isClosed    bool
}

// queueData returns isHandled false if the caller should write data itself, as it does for a nil o. While the queue is full,
// it waits if mustWait is true, and otherwise returns the number of bytes that it has accepted.
func (o *impairedOutput) queueData(data []byte, mustWait bool) (size int, isHandled bool, err error) {
	if o == nil {
		return 0, false, nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.chunks) == 0 && !o.IsActive() {
		return 0, false, nil
	}
	for size < len(data) {
		for mustWait && o.queuedBytes >= maxImpairedBytes && !o.isClosed {
			o.changed.Wait()
		}
		if o.isClosed {
			return size, true, net.ErrClosed
		}
		if o.queuedBytes >= maxImpairedBytes {
			break
		}
		chunk := bytes.Clone(data[size:min(size+impairedChunkBytes, len(data))])
		o.chunks = append(o.chunks, delayedChunk{data: chunk, dueTime: time.Now().Add(o.DrawDelay(len(chunk)))})
		o.queuedBytes, size = o.queuedBytes+len(chunk), size+len(chunk)
		if len(o.chunks) == 1 {
			go o.sendChunks()
		}
	}
	return size, true, nil
}

func (o *impairedOutput) sendChunks() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for len(o.chunks) > 0 {
		o.mergeDueChunksLocked()
		chunk := o.chunks[0]
		o.mutex.Unlock()
		time.Sleep(time.Until(chunk.dueTime))
		o.WaitToSend(len(chunk.data))
		_, err := o.socket.writeAll(chunk.data)
		o.mutex.Lock()
		o.chunks[0] = delayedChunk{}
		o.chunks, o.queuedBytes = o.chunks[1:], o.queuedBytes-len(chunk.data)
		if err != nil {
			o.chunks, o.queuedBytes, o.isClosed = nil, 0, true
		}
		o.changed.Broadcast()
	}
	if o.isClosed {
		_ = o.socket.closeSocket()
	}
}

// mergeDueChunksLocked fills the first chunk from those after it, as TCP fills its segments.
// Each small message would otherwise wait for a whole chunk of every other connection.
func (o *impairedOutput) mergeDueChunksLocked() {
	for now := time.Now(); len(o.chunks) > 1; o.chunks = o.chunks[1:] {
		first, second := &o.chunks[0], &o.chunks[1]
		if first.dueTime.After(now) || second.dueTime.After(now) || len(first.data)+len(second.data) > impairedChunkBytes {
			return
		}
		second.data, first.data = append(first.data, second.data...), nil
	}
}

// deferClose reports whether bytes are still queued. It has then ended the input, and the socket is closed once they are sent.
func (o *impairedOutput) deferClose() bool {
	// lingerTimeout bounds the wait for a peer that does not read.
	const lingerTimeout = 10 * time.Second
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isClosed = true
	o.changed.Broadcast()
	if len(o.chunks) == 0 {
		return false
	}
	_ = o.socket.raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RD) })
	_ = o.socket.SetWriteDeadline(time.Now().Add(lingerTimeout))
	return true
}

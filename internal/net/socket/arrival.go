package socket

import (
	"net"
	"sync"
	"time"
)

const (
	// arrivalSampleInterval bounds by how much ArrivalConn understates an age.
	arrivalSampleInterval = 100 * time.Millisecond
	// maxArrivalSamples bounds the memory of a connection. Further input counts as old as that of the last sample.
	maxArrivalSamples = 256
)

// ArrivalConn knows how long its input has waited in the socket while its reader was busy. It belongs below TLS.
// A Read returns input of one arrival time only, so the buffers above it hold nothing newer than their consumer needs.
type ArrivalConn struct {
	net.Conn
	isBusy func() bool

	mutex      sync.Mutex
	isSampling bool
	readOffset int64
	// samples covers unread input, oldest first.
	samples []arrivalSample
	// arrivedAt belongs to the last Read.
	arrivedAt time.Time
}

// arrivalSample says that the input below endOffset had arrived at sampledAt.
type arrivalSample struct {
	endOffset int64
	sampledAt time.Time
}

// NewArrivalConn wraps conn. isBusy reports whether the reader handles a request.
func NewArrivalConn(conn net.Conn, isBusy func() bool) *ArrivalConn {
	return &ArrivalConn{Conn: conn, isBusy: isBusy}
}

// NetConn returns the wrapped connection, as tls.Conn does.
func (c *ArrivalConn) NetConn() net.Conn { return c.Conn }

// StartSampling must follow each change of isBusy to true.
func (c *ArrivalConn) StartSampling() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isSampling {
		c.isSampling = true
		time.AfterFunc(arrivalSampleInterval, c.sampleInput)
	}
}

func (c *ArrivalConn) sampleInput() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A concurrent Read can only make endOffset too low.
	endOffset, s := c.readOffset, FindConn(c.Conn)
	c.isSampling = c.isBusy() && s != nil && s.raw.Control(func(descriptor uintptr) { endOffset += countUnreadBytes(descriptor) }) == nil
	if !c.isSampling {
		return
	}
	switch last := len(c.samples) - 1; {
	case endOffset == c.readOffset || last >= 0 && endOffset <= c.samples[last].endOffset:
	case len(c.samples) == maxArrivalSamples:
		c.samples[last].endOffset = endOffset
	default:
		c.samples = append(c.samples, arrivalSample{endOffset, c.estimateArrivalTime()})
	}
	time.AfterFunc(arrivalSampleInterval, c.sampleInput)
}

func (c *ArrivalConn) Read(buffer []byte) (int, error) {
	var arrivedAt time.Time
	c.mutex.Lock()
	if len(c.samples) > 0 {
		buffer, arrivedAt = buffer[:min(int64(len(buffer)), c.samples[0].endOffset-c.readOffset)], c.samples[0].sampledAt
	}
	c.mutex.Unlock()
	size, err := c.Conn.Read(buffer)
	if arrivedAt.IsZero() {
		arrivedAt = c.estimateArrivalTime()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readOffset, c.arrivedAt = c.readOffset+int64(size), arrivedAt
	for len(c.samples) > 0 && c.samples[0].endOffset <= c.readOffset {
		c.samples = c.samples[1:]
	}
	return size, err
}

// estimateArrivalTime is for input that is seen for the first time.
func (c *ArrivalConn) estimateArrivalTime() time.Time { return time.Now().Add(-GetPauseDelay(c.Conn)) }

// GetArrivalTime returns a time at which the input of the last Read had arrived. Input from a pause of this process dates from its start.
func (c *ArrivalConn) GetArrivalTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.arrivedAt
}

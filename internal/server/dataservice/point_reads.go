package dataservice

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// pointBatch holds reads of one key each, which the store serves together. Read.Index leads to the frame.
type pointBatch struct {
	count   int
	replies *responder
	reads   [prefetch.GroupSize]meta.PointRead
	frames  [prefetch.GroupSize]dataprotocol.Frame
}

// tryAdd returns false if frame is any other request. The batch must not be full.
func (b *pointBatch) tryAdd(frame dataprotocol.Frame) bool {
	if frame.Kind != dataprotocol.KindRead || !dataprotocol.DecodePointRead(frame.Body, &b.reads[b.count]) {
		return false
	}
	b.reads[b.count].Index, b.frames[b.count] = b.count, frame
	b.count++
	return true
}

func (b *pointBatch) isFull() bool { return b.count == len(b.reads) }

// WritePoint implements meta.PointWriter. It declines a reply that needs a charged buffer.
func (b *pointBatch) WritePoint(read *meta.PointRead, result meta.PointResult, value []byte, timestamp, expiresAt hlc.Timestamp) bool {
	r := b.replies
	start := len(r.buffer)
	if start+len(read.Key)+len(value) > r.freeBytes {
		return false
	}
	buffer := dataprotocol.BeginRows(r.buffer, b.frames[read.Index].CallID)
	if timestamp != 0 {
		buffer = dataprotocol.AppendRow(buffer, read.Key, value, timestamp, expiresAt)
	}
	r.buffer = dataprotocol.EndPointRows(buffer, start, result)
	r.countSuccess(result.IsLeaseholder)
	return true
}

// servePoints answers and empties the connection's batch, and reports whether the connection is still usable.
func (c *connection) servePoints() bool {
	batch := &c.points
	reads := batch.reads[:batch.count]
	if batch.count = 0; len(reads) == 0 {
		return true
	}
	c.service.config.Store.ReadPoints(reads, batch)
	for index := range reads {
		if !reads[index].IsAnswered {
			if !c.flushIfFull() {
				return false
			}
			c.handleRead(batch.frames[index], reads[index].IsUncached)
		}
	}
	return c.flushIfFull()
}

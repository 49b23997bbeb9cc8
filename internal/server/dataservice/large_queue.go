package dataservice

import (
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	maxLargeBuffers = 4
	// maxLargeReadDelay is the longest expected wait at which a large read is admitted. A bound on memory
	// alone admits seconds of work, so that a read of several ranges learns of an overload only after that long.
	maxLargeReadDelay = 100 * time.Millisecond
	// minLargeReadQueue is the number of reads that are admitted however slow they are: one batch of a client's scan.
	minLargeReadQueue = 256
)

var errLargeReadsCongested = meta.NewOverloadedError(meta.ReasonReads, "the large reads of this connection would wait for more than %s", maxLargeReadDelay)

// largeReadQueue holds the large reads of one connection. It is safe for concurrent use.
type largeReadQueue struct {
	// bufferTokens bounds the reads that hold a buffer.
	bufferTokens chan struct{}
	length       atomic.Int64
	// meanNanoseconds is a moving average of the time for which a read holds its token. It includes the wait
	// for other connections' reads, and for the client. Concurrent updates may drop a sample.
	meanNanoseconds atomic.Int64
	// peakReplyBytes follows the largest recent reply, and sizes the next buffer.
	peakReplyBytes atomic.Int64
}

func (q *largeReadQueue) isCongested() bool {
	length := q.length.Load()
	return length >= minLargeReadQueue && time.Duration(length*q.meanNanoseconds.Load()/maxLargeBuffers) > maxLargeReadDelay
}

// releaseToken removes a read that has held its token for duration.
func (q *largeReadQueue) releaseToken(duration time.Duration) {
	const smoothing = 16
	mean := q.meanNanoseconds.Load()
	q.meanNanoseconds.Store(mean + (int64(duration)-mean)/smoothing)
	q.length.Add(-1)
	<-q.bufferTokens
}

package dataservice

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// progressInterval is well below the silence after which a client takes a node for down.
const progressInterval = 100 * time.Millisecond

// progressReader reads a connection's requests, and sends KindProgress while one arrives slowly.
// The client's ping waits behind that request, and a proxy hides from the client how much of it has arrived.
type progressReader struct {
	conn *connection
	// reportedAt is the time of the last KindProgress, or that at which the current frame began to arrive. It is zero between frames.
	reportedAt hlc.Instant
	// isWithinFrame is true if the next Read continues a frame.
	isWithinFrame bool
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	if !r.isWithinFrame {
		r.reportedAt = 0
	} else if r.reportedAt == 0 {
		r.reportedAt = r.conn.service.config.Time.ReadMonotonic()
	}
	size, err := r.conn.stream.Read(buffer)
	if r.isWithinFrame && err == nil {
		r.reportProgress()
	}
	return size, err
}

// reportProgress also runs within Read, for each part of a TLS record.
func (r *progressReader) reportProgress() {
	c := r.conn
	// If another goroutine holds the mutex, the client is receiving its replies.
	if now := c.service.config.Time.ReadMonotonic(); r.reportedAt == 0 {
		r.reportedAt = now
	} else if now.Sub(r.reportedAt) >= progressInterval && c.writeMutex.TryLock() {
		r.reportedAt = now
		c.writeLocked(dataprotocol.AppendSignal(nil, dataprotocol.KindProgress))
		c.writeMutex.Unlock()
	}
}

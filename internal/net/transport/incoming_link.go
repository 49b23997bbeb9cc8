package transport

import (
	"errors"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/net/tickloop"
)

// maxPolledBatchBytes tells replication from a catch-up, whose throughput a loop would limit.
const maxPolledBatchBytes = 128 << 10

// incomingLink delivers the messages of one accepted connection. It stops reading while the channel's event loop is behind,
// and TCP then holds back the sender. It posts a marker after each window of messages, and first waits for the previous marker to run.
type incomingLink struct {
	transport     *Transport
	from          *peer
	channel       meta.Channel
	versions      clusterversion.Range
	reader        frameReader
	pendingMarker chan struct{}
	// windowBytes counts from the last marker, and batchBytes from the last endBatch.
	windowBytes, batchBytes int
	// err has ended the connection.
	err error
}

func (l *incomingLink) receiveFrame() error {
	payload, err := l.reader.readFrame()
	if errors.Is(err, errVersionFrame) || err == nil && l.from.isIncomingBlocked.Load() {
		return nil
	} else if err != nil {
		return err
	}
	if err := l.transport.config.Versions.AdmitSender(l.versions); err != nil {
		return err
	}
	l.windowBytes += len(payload) + messageOverheadBytes
	l.batchBytes += len(payload) + messageOverheadBytes
	l.transport.receivers[l.channel].Deliver(l.from.id, l.channel, payload)
	return nil
}

// needsWait reports whether finishWindow would wait.
func (l *incomingLink) needsWait() bool {
	return l.windowBytes >= receiveWindowBytes && len(l.pendingMarker) > 0
}

// finishWindow precedes each receiveFrame.
func (l *incomingLink) finishWindow() error {
	if l.windowBytes < receiveWindowBytes {
		return nil
	}
	select {
	case l.pendingMarker <- struct{}{}:
	case <-l.transport.ctx.Done():
		return l.transport.ctx.Err()
	}
	l.transport.receivers[l.channel].Executor.Post(func() { <-l.pendingMarker })
	l.windowBytes = 0
	return nil
}

func (l *incomingLink) receiveNext() error {
	if err := l.finishWindow(); err != nil {
		return err
	}
	return l.receiveFrame()
}

// endBatch counts all messages as one slow request, so the link only joins loops that others have started, or many links together.
func (l *incomingLink) endBatch() tickloop.Batch {
	batch := tickloop.Batch{RequestCount: min(l.batchBytes, 1)}
	if l.batchBytes <= maxPolledBatchBytes {
		batch.SlowCount = batch.RequestCount
	}
	l.batchBytes = 0
	return batch
}

// SetPolled implements tickloop.Handler.
func (*incomingLink) SetPolled(bool) {}

// PrefetchState implements tickloop.Handler.
func (l *incomingLink) PrefetchState() { prefetch.LoadObject(l) }

// ServeTick implements tickloop.Handler.
func (l *incomingLink) ServeTick() (batch tickloop.Batch, canContinue bool) {
	for l.err == nil && !l.needsWait() {
		err := l.receiveNext()
		if errors.Is(err, socket.ErrNoInput) {
			return l.endBatch(), true
		}
		l.err = err
	}
	return l.endBatch(), false
}

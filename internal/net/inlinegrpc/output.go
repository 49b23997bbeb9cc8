package inlinegrpc

import (
	"context"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
	"golang.org/x/sync/semaphore"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
)

// wakePing is a PING frame. Its acknowledgement ends the reading goroutine's wait for the client.
var wakePing = []byte("\x00\x00\x08" + "\x06" + "\x00" + "\x00\x00\x00\x00" + "tidemark")

// output merges inline replies with what grpc-go writes.
type output struct {
	window sendWindow
	calls  *callTable
	queue  outputQueue
	// writeLock keeps frames and header blocks whole, and guards writableBytes.
	writeLock *semaphore.Weighted
	client    io.Writer
	// writableBytes is how much client is known to take without blocking.
	writableBytes int
	// incomplete is the start of a frame or header block of grpc-go. It belongs to grpc-go's writing goroutine.
	// It is nil between frames, because no budget counts it.
	incomplete []byte
	// resetStreamIDs holds the streams of ResetCall that the reading goroutine has yet to reset. hasResets is set after each addition.
	resetStreamIDs sync.Map
	hasResets      atomic.Bool
	// hasSettledDeferrals is set after each change of a deferral's state.
	hasSettledDeferrals atomic.Bool
}

func newOutput(client io.Writer, calls *callTable) *output {
	return &output{client: client, calls: calls, writeLock: semaphore.NewWeighted(1), window: sendWindow{serverBytes: initialWindowBytes}}
}

func (o *output) acquireWriteLock() { _ = o.writeLock.Acquire(context.Background(), 1) }

// writeFrames may wait for the client.
func (o *output) writeFrames(frames []byte) error {
	o.acquireWriteLock()
	defer o.writeLock.Release(1)
	o.flushQueueLocked()
	return o.writeLocked(frames)
}

func (o *output) writeLocked(frames []byte) error {
	o.writableBytes = max(o.writableBytes-len(frames), 0)
	_, err := o.client.Write(frames)
	return err
}

// writeServerBytes keeps an incomplete end of data for the next call, which follows at once:
// grpc-go splits a frame only where its buffer is full.
func (o *output) writeServerBytes(data []byte) (int, error) {
	pending := data
	if len(o.incomplete) > 0 {
		o.incomplete = append(bufferpool.GrowBuffer(o.incomplete, len(data)), data...)
		pending = o.incomplete
	}
	completeBytes, dataBytes := o.scanFrames(pending)
	if completeBytes > 0 {
		// The credit is spent first, because the client's answer to the frames may arrive before the write returns.
		needsGrant := o.window.spendServerCredit(dataBytes)
		err := o.writeFrames(pending[:completeBytes])
		if err == nil && needsGrant {
			err = o.writeFrames(wakePing)
		}
		if err != nil {
			return 0, err
		}
	}
	if rest := pending[completeBytes:]; len(rest) > 0 {
		o.incomplete = append(bufferpool.GrowBuffer(o.incomplete[:0], len(rest)), rest...)
	} else {
		bufferpool.RecycleBuffer(o.incomplete)
		o.incomplete = nil
	}
	return len(data), nil
}

// scanFrames returns the size of the longest prefix of data that another frame may follow,
// and how much of that prefix is subject to flow control. It ends the calls whose last frame is in data.
func (o *output) scanFrames(data []byte) (completeBytes, dataBytes int) {
	for offset := 0; ; {
		header, isComplete := parseFrameHeader(data[offset:])
		if !isComplete {
			return completeBytes, dataBytes
		}
		if offset += frameHeaderBytes + int(header.Length); !isContinued(header) {
			completeBytes = offset
		}
		if header.Type == http2.FrameData {
			dataBytes += int(header.Length)
		} else if header.Type == http2.FrameRSTStream || header.Type == http2.FrameHeaders && header.Flags.Has(http2.FlagHeadersEndStream) {
			o.calls.endCall(header.StreamID)
		}
	}
}

package inlinegrpc

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// deferringConn defers every call, on a connection whose writes block until the test reads. Use it in virtual time.
type deferringConn struct {
	frames *frameWriter
	client net.Conn
	server *conn
	// finishes has one element per started call.
	finishes     chan func(response []byte)
	nextStreamID uint32
	// forwardedCount is the number of streams that grpc-go would have opened.
	forwardedCount atomic.Int64
}

func openDeferringConn(t *testing.T) *deferringConn {
	t.Helper()
	client, server := net.Pipe()
	c := &deferringConn{frames: newFrameWriter(client), client: client, finishes: make(chan func([]byte), 1000), nextStreamID: 1}
	start := func(finish func([]byte)) bool { c.finishes <- finish; return true }
	c.server = NewConn(server, Config{
		Method: v1.KV_Get_FullMethodName, Handle: func(_, _ []byte, _ string) ([]byte, DeferFunc) { return nil, start },
		CheckMessage: checkMessageSize, Memory: budget.NewPool(4 * testPoolBytes),
	}).(*conn)
	t.Cleanup(func() { _ = c.server.Close() })
	go func() {
		_, _ = io.CopyN(io.Discard, c.server, int64(len(http2.ClientPreface)))
		for input := http2.NewFramer(nil, c.server); ; {
			if frame, err := input.ReadFrame(); err != nil {
				return
			} else if frame.Header().Type == http2.FrameHeaders {
				c.forwardedCount.Add(1)
			}
		}
	}()
	_, _ = io.WriteString(client, http2.ClientPreface)
	testkit.RequireNoError(t, c.frames.WriteWindowUpdate(0, 1<<30))
	return c
}

func (c *deferringConn) sendGets(count int) {
	for range count {
		c.frames.writeCallHeaders(c.nextStreamID)
		_ = c.frames.WriteData(c.nextStreamID, true, encodeMessage(newRequest("deferred", 0, "")))
		c.nextStreamID += 2
	}
	synctest.Wait()
}

func (c *deferringConn) finishCalls(response []byte) (finishedCount int) {
	for ; len(c.finishes) > 0; finishedCount++ {
		(<-c.finishes)(response)
	}
	synctest.Wait()
	return finishedCount
}

// The goroutine that finishes a forwarded get reads the replies for all clients of the node.
func TestFinishDoesNotWaitForAClientThatDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 100
		c := openDeferringConn(t)
		c.sendGets(callCount)
		response := bytes.Repeat([]byte("v"), 10<<10)
		c.finishCalls(response)
		maxQueuedBytes := c.server.calls.client.GetBufferBytes() + 2*maxFramePayloadBytes
		if queuedBytes := int(c.server.output.queue.sizeBytes.Load()); queuedBytes > maxQueuedBytes {
			t.Errorf("%d bytes are queued, expected at most %d", queuedBytes, maxQueuedBytes)
		}
		_ = c.client.SetReadDeadline(time.Now().Add(time.Second))
		answeredCount := 0
		input := http2.NewFramer(nil, c.client)
		for frame, err := input.ReadFrame(); err == nil; frame, err = input.ReadFrame() {
			switch frame := frame.(type) {
			case *http2.DataFrame:
				if answeredCount++; !bytes.Equal(frame.Data()[messagePrefixBytes:], response) {
					t.Errorf("stream %d has another body than the response", frame.StreamID)
				}
			case *http2.PingFrame:
				_ = c.frames.WritePing(true, frame.Data)
			}
		}
		if forwardedCount := int(c.forwardedCount.Load()); answeredCount == 0 || answeredCount+forwardedCount != callCount {
			t.Errorf("%d calls were answered and %d forwarded, expected some answers and %d in all", answeredCount, forwardedCount, callCount)
		}
	})
}

func TestDeferralsPauseWhileOtherCallsWasteThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount, getsPerRound = 100, 10
		c := openDeferringConn(t)
		go func() { _, _ = io.Copy(io.Discard, c.client) }()
		wastedCount := 0
		for range roundCount {
			c.sendGets(getsPerRound)
			c.frames.writeMethodHeaders(c.nextStreamID, v1.KV_Put_FullMethodName)
			c.nextStreamID += 2
			synctest.Wait()
			wastedCount += c.finishCalls([]byte("late"))
		}
		if expected := int64(roundCount * (getsPerRound + 1)); c.forwardedCount.Load() != expected || wastedCount > roundCount*getsPerRound/20 {
			t.Errorf("%d calls were forwarded and %d deferred in vain, expected %d and at most 5%%", c.forwardedCount.Load(), wastedCount, expected)
		}
		for range maxDeferralDebt / getsPerRound {
			c.sendGets(getsPerRound)
			c.finishCalls([]byte("response"))
		}
		if c.sendGets(getsPerRound); c.finishCalls([]byte("response")) != getsPerRound {
			t.Error("calls are not deferred after the end of the puts")
		}
	})
}

func TestServerSeesDeferredCallsBeforeThePingOfItsGracefulStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := openDeferringConn(t)
		c.sendGets(3)
		_ = c.frames.WritePing(true, [8]byte(wakePing[frameHeaderBytes:]))
		if synctest.Wait(); c.forwardedCount.Load() != 0 {
			t.Errorf("the acknowledgement of wakePing has forwarded %d calls, expected none", c.forwardedCount.Load())
		}
		_ = c.frames.WritePing(true, [8]byte{1, 6, 1, 8, 0, 3, 3, 9})
		if synctest.Wait(); c.forwardedCount.Load() != 3 {
			t.Errorf("the acknowledgement of grpc-go's ping has forwarded %d calls, expected 3", c.forwardedCount.Load())
		}
		c.finishCalls(nil)
	})
}

func TestRestOfAPartialWritePrecedesDeferredReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := openDeferringConn(t)
		c.sendGets(1)
		c.server.output.acquireWriteLock()
		c.finishCalls([]byte("response"))
		c.server.output.queueFramesFirst([]byte("rest"))
		c.server.output.writeLock.Release(1)
		_ = c.client.SetReadDeadline(time.Now().Add(time.Second))
		if received, _ := io.ReadAll(c.client); !bytes.HasPrefix(received, []byte("rest")) || !bytes.Contains(received, []byte("response")) {
			t.Errorf("the client has received %q, expected the rest and then the response", received)
		}
	})
}

package inlinegrpc

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// openUnbufferedConn returns both ends of a connection whose writes block until the peer reads. Forwarded frames are discarded.
func openUnbufferedConn(t *testing.T) (s *testServer, client, server net.Conn) {
	t.Helper()
	s = &testServer{memory: budget.NewPool(testPoolBytes)}
	client, server = net.Pipe()
	server = s.newConn(server)
	t.Cleanup(func() { _ = server.Close() })
	go func() { _, _ = io.Copy(io.Discard, server) }()
	_ = client.SetDeadline(time.Now().Add(testTimeout))
	_, _ = io.WriteString(client, http2.ClientPreface)
	testkit.RequireNoError(t, newFrameWriter(client).WriteWindowUpdate(0, 1<<30))
	return s, client, server
}

// Node.js 20 does not read while a write of its own is blocked.
func TestBlockedOutputDoesNotStopInput(t *testing.T) {
	for name, sendFrames := range map[string]func(*frameWriter){
		"inline replies": func(w *frameWriter) {
			for streamID := uint32(3); streamID < 200; streamID += 2 {
				w.writeCallHeaders(streamID)
				_ = w.WriteData(streamID, true, encodeMessage(newRequest("inline", 10<<10, "")))
			}
		},
		"refusal and ping": func(w *frameWriter) {
			_ = w.WriteData(1, false, binary.BigEndian.AppendUint32([]byte{0}, maxTestMessageBytes+1))
			_ = w.WritePing(false, [8]byte{})
		},
		"cancellation": func(w *frameWriter) { _ = w.WriteRSTStream(1, http2.ErrCodeCancel) },
	} {
		for _, isServerWriting := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					_, client, server := openUnbufferedConn(t)
					if isServerWriting {
						go func() { _, _ = server.Write(wakePing) }()
					}
					synctest.Wait()
					frames := newFrameWriter(client)
					frames.writeMethodHeaders(1, v1.KV_Put_FullMethodName)
					sendFrames(frames)
					testkit.RequireNoError(t, frames.WriteWindowUpdate(0, 1))
				})
			})
		}
	}
}

func TestCanceledCallKeepsItsMemoryDuringABlockedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, client, server := openUnbufferedConn(t)
		go func() { _, _ = server.Write(wakePing) }()
		synctest.Wait()
		frames := newFrameWriter(client)
		frames.writeMethodHeaders(1, v1.KV_Put_FullMethodName)
		_ = frames.WriteRSTStream(1, http2.ErrCodeCancel)
		synctest.Wait()
		blockedBytes := s.memory.GetUsedBytes()
		_, _ = io.CopyN(io.Discard, client, int64(len(wakePing)))
		if synctest.Wait(); blockedBytes == 0 || s.memory.GetUsedBytes() != 0 {
			t.Errorf("the call holds %d bytes during the write and %d after it, expected some and none", blockedBytes, s.memory.GetUsedBytes())
		}
	})
}

func TestOutputQueueIsBoundedChargedAndOrdered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, client, server := openUnbufferedConn(t)
		frames, endStreamID := newFrameWriter(client), uint32(1)
		for ; ; endStreamID += 2 {
			frames.writeMethodHeaders(endStreamID, v1.KV_Put_FullMethodName)
			if errors.Is(frames.WriteData(endStreamID, false, binary.BigEndian.AppendUint32([]byte{0}, maxTestMessageBytes+1)), os.ErrDeadlineExceeded) {
				break
			} else if endStreamID > 10_000 {
				t.Fatalf("the server has queued %d refusals, expected it to stop reading", endStreamID/2)
			}
		}
		if usedBytes := s.memory.GetUsedBytes(); usedBytes < 128<<10 {
			t.Errorf("the full queue is charged %d bytes, expected at least 128 KiB", usedBytes)
		}
		_ = client.SetDeadline(time.Now().Add(testTimeout))
		go func() { _, _ = server.Write(wakePing) }()
		input := http2.NewFramer(nil, client)
		for index := range endStreamID - 3 { // Each refusal has two frames, and the last one is not queued.
			frame, err := input.ReadFrame()
			testkit.RequireNoError(t, err)
			if frame.Header().StreamID != index|1 {
				t.Fatalf("frame %d is %v, expected one of stream %d", index, frame, index|1)
			}
		}
		_, _ = io.Copy(io.Discard, client) // It ends at the deadline.
		if usedBytes := s.memory.GetUsedBytes(); usedBytes != 0 {
			t.Errorf("the empty queue is charged %d bytes", usedBytes)
		}
	})
}

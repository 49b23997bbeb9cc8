package inlinegrpc

import (
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/net/admission"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// setMinimalReceiveBuffer precedes the handshake, which fixes the initial window.
func setMinimalReceiveBuffer(_, _ string, conn syscall.RawConn) (err error) {
	if controlErr := conn.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1)
	}); controlErr != nil {
		return controlErr
	}
	return err
}

// waitForForwardedStream reads server as grpc-go does, until a frame of streamID arrives.
func waitForForwardedStream(server net.Conn, streamID uint32) error {
	_, err := io.CopyN(io.Discard, server, int64(len(http2.ClientPreface)))
	for input := http2.NewFramer(nil, server); err == nil; {
		var frame http2.Frame
		if frame, err = input.ReadFrame(); err == nil && frame.Header().StreamID == streamID {
			break
		}
	}
	return err
}

// checkInputDuringBlockedOutput sends a get and then a put, and reads no reply. It returns an error unless the server reads the put within timeout.
func checkInputDuringBlockedOutput(t *testing.T, sendBufferBytes int, timeout time.Duration) error {
	t.Helper()
	const getStreamID, putStreamID = 1, 3
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.RequireNoError(t, err)
	defer listener.Close()
	client, err := (&net.Dialer{Control: setMinimalReceiveBuffer}).DialContext(t.Context(), "tcp", listener.Addr().String())
	testkit.RequireNoError(t, err)
	defer client.Close()
	accepted, err := listener.AcceptTCP()
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, accepted.SetWriteBuffer(sendBufferBytes))
	s, serverSocket := &testServer{memory: budget.NewPool(testPoolBytes)}, socket.New(accepted)
	server := s.newConn(admission.NewLimiter(admission.Config{SlotCount: 1}).AddConn(serverSocket))
	defer server.Close()
	forwardResult := make(chan error, 1)
	go func() { forwardResult <- waitForForwardedStream(server, putStreamID) }()

	_, _ = io.WriteString(client, http2.ClientPreface)
	frames := newFrameWriter(client)
	testkit.RequireNoError(t, frames.WriteWindowUpdate(0, 1<<30))
	frames.writeCallHeaders(getStreamID)
	testkit.RequireNoError(t, frames.WriteData(getStreamID, true, encodeMessage(newRequest("inline", 12<<10, ""))))
	testkit.WaitUntil(t, testTimeout, "the reply fills the client's window", func() bool { return socket.GetUnsentBytes(serverSocket) > 0 })
	frames.writeMethodHeaders(putStreamID, v1.KV_Put_FullMethodName)
	select {
	case err := <-forwardResult:
		testkit.RequireNoError(t, err)
		return nil
	case <-time.After(timeout):
		return fmt.Errorf("with a send buffer of %d bytes, the server has not read the put after %v", sendBufferBytes, timeout)
	}
}

// The small buffer stands for a kernel that reports a socket as writable with less free space than Linux has by default.
func TestKnownIssueSmallSendBufferBlocksTheReader(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, checkInputDuringBlockedOutput(t, 64<<10, testTimeout))
	testkit.RequireKnownIssue(t, checkInputDuringBlockedOutput(t, 2<<10, time.Second))
}

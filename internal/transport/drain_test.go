package transport

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testkit"
)

// receiveRequest returns both ends of a connection whose server has read one byte.
func receiveRequest(t *testing.T) (client net.Conn, server *socket) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.RequireNoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	testkit.RequireNoError(t, err)
	accepted, err := listener.AcceptTCP()
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	server = newSocket(accepted)
	_, err = client.Write([]byte{1})
	testkit.RequireNoError(t, err)
	_, err = io.ReadFull(server, make([]byte, 1))
	testkit.RequireNoError(t, err)
	return client, server
}

func TestWaitUntilDrainedOutlastsUnreadInput(t *testing.T) {
	client, server := receiveRequest(t)
	testkit.RequireNoError(t, client.Close())
	ctx, cancel := context.WithCancel(t.Context())
	start := time.Now()
	time.AfterFunc(maxDrainWait/10, cancel)
	if WaitUntilDrained(ctx, server); ctx.Err() == nil && time.Since(start) < maxDrainWait {
		t.Fatal("WaitUntilDrained returned before the server had seen the end of the stream")
	}
}

func TestBlockedReaderWakesWaiters(t *testing.T) {
	_, server := receiveRequest(t)
	drained := server.reader.blocked.getChannel()
	go func() { _, _ = io.Copy(io.Discard, server) }()
	select {
	case <-drained:
	case <-time.After(time.Minute):
		t.Fatal("the reader has blocked without waking its waiter")
	}
}

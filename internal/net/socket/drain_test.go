package socket

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// receiveRequest returns both ends of a connection whose server has read one byte.
func receiveRequest(t *testing.T) (client net.Conn, server *Conn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.RequireNoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	testkit.RequireNoError(t, err)
	accepted, err := listener.AcceptTCP()
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	server = New(accepted)
	_, err = client.Write([]byte{1})
	testkit.RequireNoError(t, err)
	_, err = io.ReadFull(server, make([]byte, 1))
	testkit.RequireNoError(t, err)
	return client, server
}

func TestHasPeerClosedNeedsNoRead(t *testing.T) {
	client, server := receiveRequest(t)
	if HasPeerClosed(server) {
		t.Fatal("an open connection counts as closed")
	}
	testkit.RequireNoError(t, client.Close())
	for start := time.Now(); !HasPeerClosed(server); time.Sleep(time.Millisecond) {
		if time.Since(start) > 5*time.Second {
			t.Fatal("a closed connection counts as open")
		}
	}
}

func TestWaitForInputOutlastsUnreadInput(t *testing.T) {
	_, server := receiveRequest(t)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if WaitForInput(ctx, server); ctx.Err() == nil {
		t.Fatal("WaitForInput returned although the reader has not continued")
	}
	go func() { _, _ = io.Copy(io.Discard, server) }()
	WaitForInput(t.Context(), server)
}

func TestBacklogReleasesWaitersWithAHigherCount(t *testing.T) {
	client, server := receiveRequest(t)
	_, err := client.Write(make([]byte, 2*backlogBytes))
	testkit.RequireNoError(t, err)
	released := server.drain.addWaiter()
	_, err = io.ReadFull(server, make([]byte, backlogBytes))
	testkit.RequireNoError(t, err)
	select {
	case <-released:
	default:
		t.Fatal("the waiter is not released")
	}
	if count := server.drain.backlogCount.Load(); count != 1 {
		t.Fatalf("the backlog count is %d, expected 1", count)
	}
}

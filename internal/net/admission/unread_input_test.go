package admission

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const unreadRequest = "GET /metrics"

// addConnWithUnreadInput returns a TCP connection whose request the node has not read.
func addConnWithUnreadInput(t *testing.T, l *Limiter) *Conn {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.RequireNoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	accepted, err := listener.AcceptTCP()
	testkit.RequireNoError(t, err)
	conn := l.AddConn(socket.New(accepted))
	t.Cleanup(func() { _ = conn.Close() })
	_, err = io.WriteString(client, unreadRequest)
	testkit.RequireNoError(t, err)
	testkit.WaitUntil(t, time.Minute, "the request has arrived", func() bool { return socket.HasUnreadInput(conn) })
	return conn
}

func TestFloodDisplacesNoConnectionWithAnUnreadRequest(t *testing.T) {
	l := NewLimiter(Config{SlotCount: 1, SpareCount: 8})
	conn := addConnWithUnreadInput(t, l)
	for range 10 {
		l.AddConn(&fakeSocket{})
		addActiveConn(l)
	}
	_, err := io.ReadFull(conn, make([]byte, len(unreadRequest)))
	testkit.RequireNoError(t, err)
}

func TestClientWithAnUnreadRequestKeepsItsSlot(t *testing.T) {
	l := NewLimiter(Config{SlotCount: 1, SpareCount: 8})
	conn := addConnWithUnreadInput(t, l)
	if requestErr := conn.ClaimSlot(); requestErr != nil {
		t.Fatal(requestErr)
	}
	conn.activeAt.Store(int64(-maxIdleDuration))
	if addActiveConn(l).ClaimSlot() == nil {
		t.Error("a new client has taken the slot")
	}
}

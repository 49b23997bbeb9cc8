package socket

import (
	"net"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestSocketTakesItsWritableBytesAtOnce(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	testkit.RequireNoError(t, err)
	conn, totalBytes := New(dialed.(*net.TCPConn)), 0
	defer conn.Close()
	for expected := GetWritableBytes(conn); expected > 0; expected = GetWritableBytes(conn) {
		size, err := conn.tryWrite(make([]byte, expected))
		if totalBytes += size; size != expected {
			t.Fatalf("the socket took %d bytes with error %v, expected %d", size, err, expected)
		}
	}
	if totalBytes == 0 {
		t.Error("the empty socket has no writable bytes")
	}
}

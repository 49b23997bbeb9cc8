package socket

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// busyUplink counts the turns of a connection, none of which ends before released is closed.
type busyUplink struct {
	released  chan struct{}
	turnCount atomic.Int32
}

func (*busyUplink) IsActive() bool              { return true }
func (*busyUplink) DrawDelay(int) time.Duration { return 0 }
func (*busyUplink) WaitToReceive(int)           {}
func (u *busyUplink) WaitToSend(int) {
	u.turnCount.Add(1)
	<-u.released
}

func TestSmallWritesShareOneTurnOfALimitedBandwidth(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.RequireNoError(t, err)
	defer listener.Close()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	testkit.RequireNoError(t, err)
	accepted, err := listener.Accept()
	testkit.RequireNoError(t, err)
	defer accepted.Close()
	uplink := &busyUplink{released: make(chan struct{})}
	conn := NewImpaired(dialed, uplink)
	var expected []byte
	for index := range 200 {
		message := bytes.Repeat([]byte{byte(index)}, 100)
		expected = append(expected, message...)
		_, err = conn.Write(message)
		testkit.RequireNoError(t, err)
	}
	close(uplink.released)
	testkit.RequireNoError(t, conn.Close())
	received, err := io.ReadAll(accepted)
	testkit.RequireNoError(t, err)
	if turnCount := uplink.turnCount.Load(); !bytes.Equal(received, expected) || turnCount < 2 || turnCount > 3 {
		t.Errorf("%d bytes arrived in %d turns, expected the %d written bytes in 2 or 3", len(received), turnCount, len(expected))
	}
}

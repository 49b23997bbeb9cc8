package admission

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// fakeSocket completes every read and write at once.
type fakeSocket struct {
	net.Conn
	isClosed atomic.Bool
}

func (*fakeSocket) Read(buffer []byte) (int, error) { return len(buffer), nil }
func (*fakeSocket) Write(data []byte) (int, error)  { return len(data), nil }

func (s *fakeSocket) Close() error {
	s.isClosed.Store(true)
	return nil
}

func isClosed(conn *Conn) bool { return conn.Conn.(*fakeSocket).isClosed.Load() }

// addActiveConn returns a connection that has sent a byte.
func addActiveConn(l *Limiter) *Conn {
	conn := l.AddConn(&fakeSocket{})
	_, _ = conn.Read(make([]byte, 1))
	return conn
}

func addClient(t *testing.T, l *Limiter) *Conn {
	t.Helper()
	conn := addActiveConn(l)
	if requestErr := conn.ClaimSlot(); requestErr != nil {
		t.Fatal(requestErr)
	}
	return conn
}

func holdMemory(conn *Conn, pool *budget.Pool, byteCount int) {
	new(conn.OpenShare(pool).NewReservation()).Reserve(byteCount)
}

func TestFloodDisplacesOnlyUnclassifiedConnections(t *testing.T) {
	l := NewLimiter(Config{SlotCount: 1, SpareCount: 8})
	client, peer, admin := addClient(t, l), addActiveConn(l), addActiveConn(l)
	peer.MarkPeer()
	holdMemory(admin, budget.NewPool(1<<20), 1)
	var flood []*Conn
	for range 30 {
		flood = append(flood, l.AddConn(&fakeSocket{}), addActiveConn(l))
	}
	openCount := 0
	for _, conn := range flood {
		if !isClosed(conn) {
			openCount++
		}
	}
	if openCount != 7 || isClosed(client) || isClosed(peer) || isClosed(admin) {
		t.Errorf("%d of the flood are open, expected 7; closed: client %t, peer %t, admin %t", openCount, isClosed(client), isClosed(peer), isClosed(admin))
	}
}

func TestNewClientTakesTheSlotOfTheLongestIdleOne(t *testing.T) {
	synctest.Test(t, checkIdleClientsAreDisplaced)
}

func checkIdleClientsAreDisplaced(t *testing.T) {
	l := NewLimiter(Config{SlotCount: 4, SpareCount: 8})
	waiting, resumed, recent, oldest := addClient(t, l), addClient(t, l), addClient(t, l), addClient(t, l)
	holdMemory(waiting, budget.NewPool(1<<20), 1)
	expectRequestError := func() {
		t.Helper()
		if requestErr := addActiveConn(l).ClaimSlot(); requestErr == nil || requestErr.Code != meta.CodeOverloaded {
			t.Fatalf("a client beyond the limit got %v, expected overloaded", requestErr)
		}
	}
	expectRequestError()
	time.Sleep(time.Millisecond)
	_, _ = recent.Read(make([]byte, 1))
	time.Sleep(maxIdleDuration)
	_, _ = resumed.Read(make([]byte, 1))
	if addClient(t, l); !isClosed(oldest) || isClosed(recent) {
		t.Fatal("the first new client did not displace the longest idle one")
	}
	last := addClient(t, l)
	expectRequestError()
	if !isClosed(recent) || isClosed(waiting) || isClosed(resumed) {
		t.Fatal("the second new client did not displace the only idle one")
	}
	_ = last.Close()
	addClient(t, l)

	time.Sleep(minIdleDuration)
	addClient(t, l)
	addClient(t, l)
	expectRequestError()
	if isClosed(resumed) {
		t.Fatal("a short pause displaced a client that has been active for long")
	}
}

func TestStalledTransferIsDisconnected(t *testing.T) {
	const neverClosed, poolBytes = 100, 3 << 20
	for name, test := range map[string]struct {
		heldBytes, bytesPerSweep  int
		isContended, isCompleting bool
		expectedSweepCount        int
	}{
		"no progress":          {heldBytes: 1 << 20, expectedSweepCount: stallSweepCount},
		"a few bytes":          {heldBytes: 1 << 20, bytesPerSweep: 100, expectedSweepCount: stallSweepCount},
		"slow":                 {heldBytes: 1 << 20, bytesPerSweep: 10 << 10, expectedSweepCount: neverClosed},
		"slow and contended":   {heldBytes: 1 << 20, bytesPerSweep: 10 << 10, isContended: true, expectedSweepCount: contendedSweepCount},
		"fast and contended":   {heldBytes: 1 << 20, bytesPerSweep: 200 << 10, isContended: true, expectedSweepCount: neverClosed},
		"small and contended":  {heldBytes: 1 << 10, isContended: true, expectedSweepCount: stallSweepCount},
		"many short transfers": {heldBytes: 1 << 20, isContended: true, isCompleting: true, expectedSweepCount: neverClosed},
	} {
		for _, isSending := range []bool{false, true} {
			l, pool := NewLimiter(Config{SlotCount: 1, SpareCount: 2}), budget.NewPool(poolBytes)
			conn := addClient(t, l)
			holdMemory(conn, pool, test.heldBytes)
			holdMemory(&Conn{}, pool, poolBytes/2)
			transfer, move := &conn.Receiving, conn.Read
			if isSending {
				transfer, move = &conn.Sending, conn.Write
			}
			transfer.Begin()
			sweepCount := 0
			for ; !isClosed(conn) && sweepCount < neverClosed; sweepCount++ {
				_, _ = move(make([]byte, test.bytesPerSweep))
				if test.isContended {
					holdMemory(&Conn{}, pool, poolBytes/2)
				}
				if test.isCompleting {
					transfer.End()
					transfer.Begin()
				}
				l.closeStalled()
			}
			if sweepCount != test.expectedSweepCount {
				t.Errorf("%s, isSending %t: closed after %d sweeps, expected %d", name, isSending, sweepCount, test.expectedSweepCount)
			}
		}
	}
}

func TestBuffersShrinkAsConnectionsOpen(t *testing.T) {
	l := NewLimiter(Config{SlotCount: 1000, SpareCount: 2, BufferBytes: 1 << 20})
	expectedBytes := map[int]int{8: 128 << 10, 9: 64 << 10, 64: 16 << 10, 500: 8 << 10}
	for count := 1; count <= 500; count++ {
		if actual, expected := addActiveConn(l).GetBufferBytes(), expectedBytes[count]; expected != 0 && actual != expected {
			t.Errorf("each of %d connections has %d bytes, expected %d", count, actual, expected)
		}
	}
}

package socket

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// One read of the socket could return both requests.
func TestReadReturnsInputOfOneArrivalTime(t *testing.T) {
	client, accepted := dialLoopback(t)
	conn := NewArrivalConn(New(accepted), func() bool { return true })
	defer conn.Close()
	conn.StartSampling()

	requests, times := []string{"get", "a later put"}, []time.Time{time.Now()}
	for i, request := range requests {
		_, err := io.WriteString(client, request)
		testkit.RequireNoError(t, err)
		testkit.WaitUntil(t, time.Minute, "the request's sample", func() bool {
			conn.mutex.Lock()
			defer conn.mutex.Unlock()
			return len(conn.samples) > i
		})
		times = append(times, time.Now())
	}
	buffer := make([]byte, 4096)
	for i, request := range requests {
		size, err := conn.Read(buffer)
		testkit.RequireNoError(t, err)
		if arrivedAt := conn.GetArrivalTime(); string(buffer[:size]) != request || arrivedAt.Before(times[i]) || arrivedAt.After(times[i+1]) {
			t.Fatalf("Read returns %q from %v, expected %q from between %v and %v", buffer[:size], arrivedAt, request, times[i], times[i+1])
		}
	}
}

func TestPauseCountsUntilTheSocketIsEmptyOrEveryReaderHasRun(t *testing.T) {
	var log pauseLog
	now := time.Now()
	expectSum := func(checkCount int64, expected time.Duration) {
		t.Helper()
		if actual := log.sumPauses(checkCount, now); actual != expected {
			t.Fatalf("after %d checks, sumPauses(%d) is %v, expected %v", log.checkCount.Load(), checkCount, actual, expected)
		}
	}
	log.recordCheck(now)
	now = now.Add(time.Minute)
	for range 2 * resumeCheckCount {
		expectSum(1, time.Minute)
		log.recordCheck(now)
	}
	expectSum(2, 0)
	now = now.Add(time.Second)
	expectSum(1, time.Minute+time.Second)
	expectSum(2, time.Second)
	for range resumeCheckCount {
		now = now.Add(pauseCheckInterval)
		log.recordCheck(now)
	}
	expectSum(0, 0)
}

func dialLoopback(t *testing.T) (net.Conn, *net.TCPConn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.RequireNoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	accepted, err := listener.AcceptTCP()
	testkit.RequireNoError(t, err)
	return client, accepted
}

func TestPauseSparesOnlyASocketThatGotNoInputDuringIt(t *testing.T) {
	client, accepted := dialLoopback(t)
	conn := New(accepted)
	GetPauseDelay(conn)
	conn.drain.isEmpty.Store(true)
	if exemptIdleConns(1); conn.drain.emptyCheckCount.Load() != 1 {
		t.Error("the empty socket is not exempt")
	}
	_, err := io.WriteString(client, "put")
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, conn.raw.Read(func(descriptor uintptr) bool { return countUnreadBytes(descriptor) > 0 }))
	exemptIdleConns(2)
	_, err = conn.Read(make([]byte, 16))
	testkit.RequireNoError(t, err)
	if exemptIdleConns(3); conn.drain.emptyCheckCount.Load() != 1 {
		t.Errorf("the socket with input is exempt at check %d", conn.drain.emptyCheckCount.Load())
	}
	testkit.RequireNoError(t, conn.Close())
	if _, isWatched := watchedConns.Load(conn); isWatched {
		t.Error("the closed socket is still watched")
	}
}

func TestPauseSparesASocketThatHasNeverHadInput(t *testing.T) {
	_, accepted := dialLoopback(t)
	conn := NewImpaired(accepted, nil)
	defer conn.Close()
	conn.drain.isEmpty.Store(true)
	if exemptIdleConns(1); conn.drain.emptyCheckCount.Load() != 1 {
		t.Error("the empty socket is not exempt")
	}
}

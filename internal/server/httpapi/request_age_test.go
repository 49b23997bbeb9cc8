package httpapi

import (
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/net/admission"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// samplingListener counts how often its connections sample their input.
type samplingListener struct {
	admittingListener
	sampleCount atomic.Int32
}

func (l *samplingListener) Accept() (net.Conn, error) {
	accepted, err := l.admittingListener.Accept()
	if err != nil {
		return nil, err
	}
	conn := findConn(accepted)
	conn.arrivals = socket.NewArrivalConn(conn.arrivals.Conn, func() bool {
		l.sampleCount.Add(1)
		return conn.isPastHeader.Load()
	})
	conn.Conn = conn.arrivals
	return conn, nil
}

// A get and a later put wait behind a first request, and one read of the socket could return both.
func TestPipelinedWriteDoesNotInheritTheAgeOfEarlierInput(t *testing.T) {
	// kernelTick bounds the error of socket.GetInputAge.
	const kernelTick = 20 * time.Millisecond
	released, arrivalTimes := make(chan struct{}), make(chan time.Time, 1)
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if <-released; r.Method == http.MethodPost {
			age := getRequestAge(r)
			arrivalTimes <- time.Now().Add(-age)
		}
	})}
	EnableAdmission(server)
	tcpListener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	limiter := admission.NewLimiter(admission.Config{SlotCount: 1, SpareCount: 1, Registerer: prometheus.NewRegistry()})
	listener := &samplingListener{admittingListener: admittingListener{tcpListener, limiter}}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	testkit.RequireNoError(t, err)
	defer client.Close()

	var sentAt time.Time
	for _, method := range []string{http.MethodGet, http.MethodGet, http.MethodPost} {
		sentAt = time.Now()
		_, err := io.WriteString(client, method+" / HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
		testkit.RequireNoError(t, err)
		expectedCount := listener.sampleCount.Load() + 3
		testkit.WaitUntil(t, time.Minute, "three samples", func() bool { return listener.sampleCount.Load() >= expectedCount })
	}
	close(released)
	if excess := sentAt.Sub(<-arrivalTimes); excess > kernelTick {
		t.Errorf("the put's age exceeds the time since it was sent by %v", excess)
	}
}

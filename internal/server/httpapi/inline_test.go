package httpapi

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/net/admission"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const simpleGet = "GET /v1/get?key=a HTTP/1.1\r\nHost: node\r\n\r\n"

type admittingListener struct {
	net.Listener
	limiter *admission.Limiter
}

func (l admittingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return NewConn(l.limiter.AddConn(socket.New(accepted.(*net.TCPConn))), nil, budget.NewPool(64<<20)), nil
}

type inlineClient struct {
	net.Conn
	t      *testing.T
	server *http.Server
	reader *bufio.Reader
	// isIdle is false while net/http has a request. Its background read would then take the first byte of the next.
	isIdle *atomic.Bool
}

// dialInline returns a connection that has had its first request. A response tells which path served it, and its query.
// The query "wait" is passed to wait first.
func dialInline(t *testing.T, wait func(context.Context)) inlineClient {
	t.Helper()
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery == "wait" {
			wait(r.Context())
		}
		_, isInline := w.(*admittedWriter).ResponseWriter.(*inlineExchange)
		_, _ = fmt.Fprint(w, map[bool]string{true: "inline ", false: "server "}[isInline], r.URL.RawQuery)
	})}
	EnableAdmission(server)
	isIdle, handleState := new(atomic.Bool), server.ConnState
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		handleState(conn, state)
		isIdle.Store(state == http.StateIdle)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	limiter := admission.NewLimiter(admission.Config{SlotCount: 8, SpareCount: 8, Registerer: prometheus.NewRegistry()})
	go server.Serve(admittingListener{listener, limiter}) //nolint:errcheck // It ends with the test.
	conn, err := net.Dial("tcp", listener.Addr().String())
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _, _ = conn.Close(), server.Close() })
	_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
	client := inlineClient{conn, t, server, bufio.NewReader(conn), isIdle}
	client.expectResponses(simpleGet, "200 server key=a")
	client.waitUntilIdle()
	return client
}

func (c inlineClient) waitUntilIdle() {
	c.t.Helper()
	testkit.WaitUntil(c.t, 30*time.Second, "the connection is idle", c.isIdle.Load)
}

func (c inlineClient) expectResponses(input string, expectedPrefixes ...string) {
	c.t.Helper()
	_, _ = io.WriteString(c, input)
	for _, expected := range expectedPrefixes {
		response, err := http.ReadResponse(c.reader, nil)
		testkit.RequireNoError(c.t, err)
		body, _ := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if actual := fmt.Sprintf("%d %s", response.StatusCode, body); !strings.HasPrefix(actual, expected) {
			c.t.Fatalf("the response to %q is %q, expected %q", input, actual, expected)
		}
	}
}

func TestOnlyWholeSimpleGetsAreServedInline(t *testing.T) {
	client := dialInline(t, nil)
	client.expectResponses(simpleGet, "200 inline key=a")
	client.expectResponses(strings.Replace(simpleGet, "key=a", "key=b", 1), "200 inline key=b")
	client.expectResponses("GET /v1/scan?prefix=a HTTP/1.1\r\nHost: node\r\n\r\n", "200 inline prefix=a")
	client.expectResponses(simpleGet+simpleGet, "200 server key=a", "200 server key=a")
	client.waitUntilIdle()
	client.expectResponses(simpleGet, "200 inline key=a")
	client.expectResponses("GET /v1/get?body HTTP/1.1\r\nHost: node\r\nContent-Length: 4\r\n\r\n\r\n\r\n", "200 server body")
	client.waitUntilIdle()
	client.expectResponses(simpleGet, "200 inline key=a")

	// What looks like a get is the rest of a request whose start net/http has buffered or parsed.
	for _, start := range []string{"X", "GET /v1/scan HTTP/1.1\r\nHost: node\r\n"} {
		client = dialInline(t, nil)
		client.expectResponses(simpleGet+start, "200 server key=a")
		client.expectResponses(simpleGet, map[bool]string{true: "200 server", false: "400"}[start == "X"])
	}
	for fields, expected := range map[string]string{
		"": "400", "Host: a b\r\n": "400", "Host: node\r\nContent-Length : 5\r\n": "400", "Host: node\r\nExpect: other\r\n": "417",
		"Host: node\r\nConnection: close\r\n": "200 server",
	} {
		dialInline(t, nil).expectResponses("GET /v1/get?key=a HTTP/1.1\r\n"+fields+"\r\n", expected)
	}
}

// FuzzRepeatedHeaderIsParsedAsByItself compares a parser that has seen another request with net/http.
func FuzzRepeatedHeaderIsParsedAsByItself(f *testing.F) {
	for _, replacement := range [][2]string{
		{"key=a", "key=b&timeout=1s"}, {"key=a", ""}, {"key=a", "?"}, {"key=a", "key=a#b"}, {"key=a", "key=\x7f"}, {"key=a", "key=a b"},
		{"get", "scan"}, {"node", "other"}, {"node", "node\r\nAuthorization: Bearer other"}, {"1.1", "1.0"},
	} {
		f.Add(strings.Replace(simpleGet, replacement[0], replacement[1], 1))
	}
	f.Fuzz(func(t *testing.T, input string) {
		var parser requestParser
		keepRequest := func(request *http.Request) *http.Request { return request }
		for _, text := range []string{simpleGet, input, simpleGet} {
			actual := parser.parseRequest([]byte(text), keepRequest)
			if expected := readSimpleRequest([]byte(text)); actual != nil && !reflect.DeepEqual(actual, expected) {
				t.Fatalf("%q is parsed as %+v, expected %+v", text, actual, expected)
			}
		}
	})
}

func TestInlineGetIsCanceledWhenItsClientHasGone(t *testing.T) {
	client := dialInline(t, func(ctx context.Context) { <-ctx.Done() })
	_, _ = io.WriteString(client, "GET /v1/get?wait HTTP/1.1\r\nHost: node\r\n\r\n")
	testkit.RequireNoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	client.expectResponses("", "200 inline wait")
}

func TestShutdownLetsAnInlineGetFinish(t *testing.T) {
	started, resumed := make(chan struct{}), make(chan struct{})
	client := dialInline(t, func(context.Context) {
		close(started)
		<-resumed
	})
	_, _ = io.WriteString(client, "GET /v1/get?wait HTTP/1.1\r\nHost: node\r\n\r\n")
	<-started
	testkit.RequireNoError(t, client.server.Shutdown(t.Context()))
	close(resumed)
	client.expectResponses("", "200 inline wait")
	if _, err := client.reader.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("the next read returned %v, expected EOF", err)
	}
}

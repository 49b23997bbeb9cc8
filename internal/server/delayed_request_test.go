package server

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// delayingProxy fails each call, and keeps its request for a later delivery.
type delayingProxy struct {
	v1.UnimplementedAdminServer
	requests chan *v1.SetSettingRequest
}

func (p delayingProxy) SetSetting(_ context.Context, request *v1.SetSettingRequest) (*v1.SetSettingResponse, error) {
	p.requests <- request
	return nil, status.Error(codes.DeadlineExceeded, "the proxy has not delivered the request yet")
}

// repeatSetSetting repeats request after a timeout of the node.
func (n *testNode) repeatSetSetting(ctx context.Context, request *v1.SetSettingRequest) (err error) {
	n.t.Helper()
	testkit.WaitUntil(n.t, testTimeout, "the setting has a definite outcome", func() bool {
		_, err = v1.NewAdminClient(n.dialNode()).SetSetting(ctx, request)
		return err == nil || apiconvert.FromStatus(err).Code != meta.CodeUnavailable && apiconvert.FromStatus(err).Code != meta.CodeOutcomeUnknown
	})
	return err
}

// heldUplink keeps what the client writes while isHeld is true, for a later delivery.
type heldUplink struct {
	net.Conn
	isHeld atomic.Bool
	chunks chan []byte
}

func (c *heldUplink) Write(data []byte) (int, error) {
	if !c.isHeld.Load() {
		return c.Conn.Write(data)
	}
	c.chunks <- bytes.Clone(data)
	return len(data), nil
}

// The request arrives after the later command, and its cancellation has yet to arrive.
func TestGRPCRequestOnADelayedConnectionDoesNotUndoALaterOne(t *testing.T) {
	testkit.SkipInQuickRun(t)
	node, ctx := startCluster(t, 1)[0], newContext(t)
	uplink := &heldUplink{chunks: make(chan []byte, 100)}
	connection := limitedNode{testNode: node}.dialGRPC(grpc.WithContextDialer(func(ctx context.Context, address string) (_ net.Conn, err error) {
		uplink.Conn, err = new(net.Dialer).DialContext(ctx, "tcp", address)
		return uplink, err
	}))
	requireValue(v1.NewDirectoryClient(connection).GetTopology(ctx, &v1.GetTopologyRequest{}))
	uplink.isHeld.Store(true)
	abandoned, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		_, _ = v1.NewAdminClient(connection).SetSetting(abandoned, &v1.SetSettingRequest{Name: "retention", Value: "30m"})
	})
	var request []byte
	for !bytes.Contains(request, []byte("30m")) {
		request = append(request, <-uplink.chunks...)
	}
	cancel()
	group.Wait()

	testkit.RequireNoError(t, node.repeatSetSetting(ctx, &v1.SetSettingRequest{Name: "retention", Value: "2h"}))
	requireValue(uplink.Conn.Write(request))
	testkit.SleepExcludingStalls(time.Second)
	node.expectHTTP("/v1/status/settings", "", http.StatusOK, "2h")
}

// A request without a ticket has nothing by which a node could distinguish it from a new one.
func TestKnownIssueRequestDelayedBeforeItsGatewayUndoesALaterOne(t *testing.T) {
	node, ctx := startCluster(t, 1)[0], newContext(t)
	proxy, server := delayingProxy{requests: make(chan *v1.SetSettingRequest, 1)}, grpc.NewServer()
	v1.RegisterAdminServer(server, proxy)
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	connection := requireValue(grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy()))
	t.Cleanup(func() { _ = connection.Close() })
	if _, err := v1.NewAdminClient(connection).SetSetting(ctx, &v1.SetSettingRequest{Name: "retention", Value: "30m"}); status.Code(err) != codes.DeadlineExceeded {
		t.Fatalf("the call through the proxy returns %v, expected a timeout", err)
	}
	testkit.RequireNoError(t, node.repeatSetSetting(ctx, &v1.SetSettingRequest{Name: "retention", Value: "1h"}))
	var violation error
	if delayed := <-proxy.requests; node.repeatSetSetting(ctx, delayed) == nil {
		violation = fmt.Errorf("the delayed retention %s has replaced the acknowledged 1h", delayed.GetValue())
	}
	testkit.RequireKnownIssue(t, violation)
}

func TestDelayedHTTPRequestWithTicketsDoesNotUndoALaterOne(t *testing.T) {
	node := startCluster(t, 1)[0]
	// sendRequest returns the status, and the ticket of a refusal.
	sendRequest := func(retention string, tickets ...string) (int, string) {
		body := strings.NewReader(fmt.Sprintf(`{"name": "retention", "value": %q}`, retention))
		request := requireValue(http.NewRequestWithContext(newContext(t), http.MethodPost, "http://"+node.config.HTTPAddress+"/v1/admin/setting", body))
		request.Header.Set(commandticket.Header, strings.Join(tickets, ", "))
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		testkit.RequireNoError(t, err)
		defer response.Body.Close()
		return response.StatusCode, response.Header.Get(commandticket.Header)
	}
	code, delayedTicket := sendRequest("30m", "none")
	if code != http.StatusServiceUnavailable || delayedTicket == "" {
		t.Fatalf("a request without a ticket gets status %d and ticket %q, expected 503 and a ticket", code, delayedTicket)
	}
	tickets := []string{"none"}
	testkit.WaitUntil(t, testTimeout, "the later request succeeds", func() bool {
		code, ticket := sendRequest("2h", tickets...)
		tickets = append(tickets, ticket)
		return code == http.StatusOK
	})
	for _, delayedTickets := range [][]string{{"none"}, {"none", delayedTicket}} {
		if code, _ := sendRequest("30m", delayedTickets...); code != http.StatusServiceUnavailable {
			t.Errorf("the delayed request with tickets %q gets status %d, expected 503", delayedTickets, code)
		}
	}
	node.expectHTTP("/v1/status/settings", "", http.StatusOK, "2h")
}

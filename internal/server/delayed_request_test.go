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
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/net/commandticket"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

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
		_, _ = v1.NewAdminClient(connection).SetLeasePreference(abandoned, &v1.SetLeasePreferenceRequest{Prefix: []byte("delayed"), Region: "us-east"})
	})
	var request []byte
	for !bytes.Contains(request, []byte("delayed")) {
		request = append(request, <-uplink.chunks...)
	}
	cancel()
	group.Wait()

	node.expectHTTP("/v1/admin/lease-preference", `{"prefix": "delayed", "region": ""}`, http.StatusOK, "")
	requireValue(uplink.Conn.Write(request))
	testkit.SleepExcludingStalls(time.Second)
	node.expectHTTP("/v1/status", "", http.StatusOK, `"lease_preferences":[]`)
}

// A node cannot distinguish a request that a proxy has delayed from a new one, unless it has a ticket.
func TestCommandThatCanLoseDataRequiresATicket(t *testing.T) {
	node, ctx := startCluster(t, 1)[0], newContext(t)
	node.expectHTTP("/v1/admin/setting", `{"name": "retention", "value": "2h"}`, http.StatusOK, "")
	for _, test := range []struct {
		path, body string
		isRefused  bool
	}{
		{"setting", `{"name": "retention", "value": "30m"}`, true},
		{"setting", `{"name": "retention", "is_reset": true}`, true},
		{"setting", `{"name": "backup_hold", "value": "1m"}`, true},
		{"decommission", `{"node_id": 1}`, true},
		{"decommission", `{"node_id": 1, "is_check_only": true}`, false},
		{"decommission", `{"node_id": 1, "is_cancelled": true}`, false},
	} {
		code, reply, _ := node.sendHTTP("/v1/admin/"+test.path, test.body, nil)
		if isRefused := code == http.StatusBadRequest && strings.Contains(reply, commandticket.Header+": none"); isRefused != test.isRefused {
			t.Errorf("%+v without a ticket gets status %d: %s", test, code, reply)
		}
	}
	admin := v1.NewAdminClient(node.dialNode())
	_, settingErr := admin.SetSetting(ctx, &v1.SetSettingRequest{Name: "retention", Value: "30m"})
	_, decommissionErr := admin.Decommission(ctx, &v1.DecommissionRequest{NodeId: 1})
	for _, err := range []error{settingErr, decommissionErr} {
		if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), commandticket.Header) {
			t.Errorf("a gRPC call without a ticket returns %v, expected instructions to get one", err)
		}
	}
	node.expectHTTP("/v1/status/settings", "", http.StatusOK, "2h")
}

func TestDelayedHTTPRequestWithTicketsDoesNotUndoALaterOne(t *testing.T) {
	node := startCluster(t, 1)[0]
	// sendRequest returns the status, and the ticket of a refusal.
	sendRequest := func(retention string, tickets ...string) (int, string) {
		code, _, ticket := node.sendHTTP("/v1/admin/setting", fmt.Sprintf(`{"name": "retention", "value": %q}`, retention), tickets)
		return code, ticket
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

// The request stands for one that a proxy has delayed, which has the same bytes as a new one.
func TestKnownIssueRequestDelayedBeforeItsGatewayUndoesALaterOne(t *testing.T) {
	node := startCluster(t, 1)[0]
	const path, delayedBody = "/v1/admin/lease-preference", `{"prefix": "delayed", "region": "us-east"}`
	node.expectHTTP(path, `{"prefix": "delayed", "region": ""}`, http.StatusOK, "")
	var violation error
	if code, _ := awaitHTTPResult(node.callHTTP, path, delayedBody, http.StatusOK, ""); code == http.StatusOK {
		violation = fmt.Errorf("the delayed request %s has replaced the acknowledged one", delayedBody)
	}
	testkit.RequireKnownIssue(t, violation)
}

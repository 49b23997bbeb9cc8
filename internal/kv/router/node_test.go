package router

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/rangecache"
	"github.com/tidemark-db/tidemark/internal/kv/retrypolicy"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// idleClient knows 20 nodes in each of three regions, and has no connection.
type idleClient struct {
	*Client
	now hlc.Instant
}

func newIdleClient() *idleClient {
	f := &idleClient{Client: newClient(Config{Region: "a"}, hlc.NewSystemSource(), nil), now: hlc.Instant(time.Second)}
	topology := &tidemarkv1.Topology{}
	for index := range uint32(60) {
		topology.Nodes = append(topology.Nodes, &tidemarkv1.Node{Id: index + 1, Region: string(rune('a' + index/20))})
	}
	f.nodes.ApplyTopology(topology)
	return f
}

func TestRemovedNodesDoNotFailACallEarly(t *testing.T) {
	f := newIdleClient()
	entry := rangecache.NewEntry(meta.RangeInfo{Descriptor: &meta.Descriptor{RangeID: 1, Replicas: []meta.Replica{{NodeID: 1}, {NodeID: 21}, {NodeID: 41}}}})
	c := call{client: f.Client, entry: &entry, startedAt: f.now}
	for _, nodeID := range []NodeID{1, 21} {
		f.nodes.FindNode(nodeID).MarkDown(meta.NewError(meta.CodeUnavailable, "connection refused"), f.now)
	}
	if !c.shouldFailEarly(f.now.Add(connection.QuorumTimeout)) {
		t.Fatal("the call goes on with two of three replicas down")
	}
	topology := proto.CloneOf(f.GetTopology())
	topology.Nodes[0].Membership = tidemarkv1.Membership_MEMBERSHIP_REMOVED
	f.nodes.ApplyTopology(topology)
	if c.shouldFailEarly(f.now.Add(connection.QuorumTimeout)) {
		t.Fatal("the call fails on an entry that names a removed node")
	}
}

func TestOutageOfAnIdleClientFailsNoCallUntilAProbeConfirmsIt(t *testing.T) {
	testkit.RunInBubble(t, func(t *testing.T) {
		f := newIdleClient()
		defer f.Close()
		f.dialAddress = func(ctx context.Context, _ string, _ *tls.Config, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		entry := rangecache.NewEntry(meta.RangeInfo{Descriptor: &meta.Descriptor{RangeID: 1, Replicas: []meta.Replica{{NodeID: 21}}}})
		now, cause := f.time.ReadMonotonic(), meta.NewError(meta.CodeUnavailable, "connection refused")
		c, member := call{client: f.Client, entry: &entry, startedAt: now}, f.nodes.FindNode(21)
		member.MarkDown(cause, now)
		time.Sleep(connection.QuorumTimeout)
		member.GetConnection()
		if c.shouldFailEarly(now.Add(connection.QuorumTimeout)) {
			t.Fatal("the call fails while the first probe is in progress")
		}
		member.MarkDown(cause, now.Add(connection.QuorumTimeout))
		if !c.shouldFailEarly(now.Add(connection.QuorumTimeout)) {
			t.Fatal("the call goes on after the probe has failed")
		}
	})
}

func TestRouteLocalFollowsTheAddressOfAReplacedNode(t *testing.T) {
	client := newClient(Config{}, hlc.NewSystemSource(), nil)
	client.nodes.SetHome(1, "", nil)
	client.nodes.ApplyTopology(&tidemarkv1.Topology{Nodes: []*tidemarkv1.Node{{Id: 1, Address: "a:1"}, {Id: 2, Address: "a:1"}, {Id: 3, Address: "b:1"}}})
	read := call{client: client, callPolicy: callPolicy{Policy: retrypolicy.Policy{Route: RouteLocal}}}
	if nodeID := read.chooseTarget(client.time.ReadMonotonic()).ID; nodeID != 2 {
		t.Errorf("RouteLocal asks node %d, expected 2", nodeID)
	}
}

// The monitor reads the clock once for all connections, and so can hedge a call that began after that.
func TestCallPausesAtAnInstantBeforeItsStart(t *testing.T) {
	f := newIdleClient()
	f.Close()
	get := newGetCall().(*getCall)
	get.initializeCall(f.Client, &readPlan{}, f.now, nil)
	get.pauseCall(f.now.Add(-time.Millisecond))
	if <-get.finished; !errors.Is(get.err, ErrUnavailable) {
		t.Errorf("error is %v, expected that of the closed client", get.err)
	}
}

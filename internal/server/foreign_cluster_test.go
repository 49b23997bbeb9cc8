package server

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestClientTrustsNoOtherClusterAtItsAddress(t *testing.T) {
	original, ctx := startCluster(t, 1)[0], newContext(t)
	dialClient := func() *router.Client {
		client := requireValue(router.Dial(ctx, router.Config{Addresses: []string{original.config.ListenAddress}}))
		t.Cleanup(client.Close)
		return client
	}
	original.putValue("a", "booked")
	original.putValue("b", "booked")
	client := dialClient()
	page := requireValue(client.ScanPage(ctx, router.ScanRequest{Limit: 1}, router.ReadOptions{}))
	original.expectHTTP("/v1/scan?cursor="+page.Cursor, "", 200, `"key":"b"`)

	stopNodes(original)
	replacement := newTestNode(t, func(config *Config) { config.ListenAddress = original.config.ListenAddress }).startNode()
	requireValue(replacement.getAdmin().Init(ctx, &v1.InitRequest{ExpectedNodeCount: 1}))
	waitUntilReady(replacement)

	if _, err := dialClient().ScanPage(ctx, router.ScanRequest{Cursor: page.Cursor}, router.ReadOptions{}); !errors.Is(err, router.ErrHistoryCollected) {
		t.Errorf("the cursor of the original cluster gives %v, expected history_collected", err)
	}
	if _, err := client.HoldHistory(ctx, client.ReadClock()); !errors.Is(err, router.ErrUnavailable) {
		t.Errorf("HoldHistory returned %v, expected unavailable", err)
	}
	if err := client.WarmCache(ctx); !errors.Is(err, router.ErrUnavailable) {
		t.Errorf("WarmCache returned %v, expected unavailable", err)
	}
	replacement.expectHTTP("/v1/scan?route=local&cursor="+page.Cursor, "", 410, "another cluster")
}

// A small get at a closed timestamp is otherwise served inline, without the interceptors.
func TestUnaryGetRefusesAnotherClusterID(t *testing.T) {
	n, ctx := startCluster(t, 1)[0], newContext(t)
	kv := v1.NewKVClient(n.dialNode())
	timestamp := requireValue(kv.Put(ctx, &v1.PutRequest{Key: []byte("a")})).GetTimestamp()
	request := &v1.GetRequest{Keys: [][]byte{[]byte("a")}, Options: &v1.ReadOptions{Time: &v1.ReadOptions_Timestamp{Timestamp: timestamp}}}
	n.waitForLocalValue("a", "")
	for range 1000 { // Inline replies need a window update of the client.
		requireValue(kv.Get(ctx, request))
		if _, err := kv.Get(apiconvert.WithClusterID(ctx, "other"), request); err == nil || !strings.Contains(err.Error(), "the node is in cluster") {
			t.Fatalf("the get for another cluster returned %v, expected a refusal", err)
		}
	}
}

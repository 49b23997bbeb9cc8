package dataservice_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestHedgedGetsAndScansReturnTheirRows(t *testing.T) {
	cluster, gatewayNode := fakecluster.StartWithHedgingGateway(fakecluster.Config{SplitKeys: []string{"b", "c"}})
	t.Cleanup(cluster.Close)
	var items []*v1.Item
	var keys [][]byte
	for index, valueBytes := range []int{1, 2000, 200_000, 10} {
		key := []byte{'a' + byte(index)}
		items, keys = append(items, &v1.Item{Key: key, Value: bytes.Repeat(key, valueBytes)}), append(keys, key)
		cluster.Load(string(key), string(items[index].GetValue()))
	}
	expectItems := func(name string, actual, expected []*v1.Item) {
		t.Helper()
		if !slices.EqualFunc(actual, expected, func(a, b *v1.Item) bool {
			return bytes.Equal(a.GetKey(), b.GetKey()) && bytes.Equal(a.GetValue(), b.GetValue())
		}) {
			t.Fatalf("%s returned %.300v, expected %.300v", name, actual, expected)
		}
	}
	kv, options := dialKV(t, gatewayNode), &v1.ReadOptions{Time: &v1.ReadOptions_Staleness{Staleness: durationpb.New(3 * time.Second)}}
	for round := range 100 {
		start := round % len(keys)
		response, err := kv.Get(t.Context(), &v1.GetRequest{Keys: keys[start:], Options: options})
		testkit.RequireNoError(t, err)
		expectItems("Get", response.GetItems(), items[start:])
		page, err := kv.Scan(t.Context(), &v1.ScanRequest{Options: options})
		testkit.RequireNoError(t, err)
		expectItems("Scan", page.GetItems(), items)
	}
	if cluster.GetNode(1).CountReads("ok")+cluster.GetNode(2).CountReads("ok") == 0 {
		t.Error("no other region has answered a read, expected hedges")
	}
}

package dataservice_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/inlinegrpc"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestInlineGetAgreesWithTheKVServer(t *testing.T) { checkInlineGets(t, false) }

func TestDeferredGetAgreesWithTheKVServer(t *testing.T) { checkInlineGets(t, true) }

// finishDeferred returns the response of a deferred get.
func finishDeferred(t *testing.T, start inlinegrpc.DeferFunc) []byte {
	t.Helper()
	responses := make(chan []byte)
	if !start(func(response []byte) { responses <- response }) {
		t.Fatal("the deferred get has not started")
	}
	return <-responses
}

func checkInlineGets(t *testing.T, isUncached bool) {
	t.Helper()
	cluster, kv := startKV(t)
	var written int64
	for key, valueBytes := range map[string]int{"a": 1, "b": 0, "large": inlinegrpc.MaxResponseBytes, "z": 1} {
		put, err := kv.Put(t.Context(), &v1.PutRequest{Key: []byte(key), Value: make([]byte, valueBytes)})
		testkit.RequireNoError(t, err)
		written = max(written, put.GetTimestamp())
	}
	node, exact := cluster.GetNode(3), &v1.ReadOptions_Timestamp{Timestamp: written}
	node.SetUncached(isUncached)
	getter := node.GetService().NewInlineGetter(node.GetGateway())
	for name, test := range map[string]struct {
		keys     string
		options  *v1.ReadOptions
		isInline bool
	}{
		"one key":        {"a", &v1.ReadOptions{Time: exact}, true},
		"several keys":   {"b absent a b", &v1.ReadOptions{Time: exact}, true},
		"local route":    {"z", &v1.ReadOptions{Time: exact, Route: v1.Route_ROUTE_LOCAL}, true},
		"staleness":      {"a", &v1.ReadOptions{Time: &v1.ReadOptions_Staleness{Staleness: durationpb.New(time.Minute)}}, true},
		"bounded":        {"a", &v1.ReadOptions{Time: &v1.ReadOptions_MinTimestamp{MinTimestamp: written}}, true},
		"strong":         {"a", nil, false},
		"leaseholder":    {"a", &v1.ReadOptions{Time: exact, Route: v1.Route_ROUTE_LEASEHOLDER}, false},
		"not closed":     {"a", &v1.ReadOptions{Time: &v1.ReadOptions_Timestamp{Timestamp: written + int64(time.Hour)}}, false},
		"two ranges":     {"z a absent z b", &v1.ReadOptions{Time: exact}, !isUncached},
		"bounded ranges": {"a z", &v1.ReadOptions{Time: &v1.ReadOptions_MinTimestamp{MinTimestamp: written}}, false},
		"large response": {"a large", &v1.ReadOptions{Time: exact}, false},
		"empty key":      {"a ", &v1.ReadOptions{Time: exact}, false},
		"zero timestamp": {"a", &v1.ReadOptions{Time: &v1.ReadOptions_Timestamp{}}, false},
	} {
		request := &v1.GetRequest{Keys: bytes.Split([]byte(test.keys), []byte(" ")), Options: test.options}
		encoded, err := proto.Marshal(request)
		testkit.RequireNoError(t, err)
		countReads := func() int { return node.CountReads("ok") + node.CountReads("not_closed") }
		previousCount := countReads()
		reply, start := getter.AppendResponse([]byte("prefix"), encoded, nil)
		if test.isInline && isUncached != (start != nil) {
			t.Fatalf("%s: the get is deferred: %t, expected %t", name, start != nil, isUncached)
		} else if start != nil {
			reply = finishDeferred(t, start)
		}
		var response v1.GetResponse
		testkit.RequireNoError(t, proto.Unmarshal(bytes.TrimPrefix(reply, []byte("prefix")), &response))
		isAnswered := reply != nil
		if addedCount := countReads() - previousCount; isAnswered != test.isInline || addedCount != len(response.GetServedBy()) {
			t.Errorf("%s: isAnswered is %t with %d reads counted, expected %t", name, isAnswered, addedCount, test.isInline)
		}
		if !isAnswered {
			continue
		}
		request.Options.Time = &v1.ReadOptions_Timestamp{Timestamp: response.GetReadTimestamp()}
		// A connection counts its read only after the reply, so this one must not precede another case.
		defer func() {
			if expected, err := kv.Get(t.Context(), request); err != nil || !proto.Equal(&response, expected) {
				t.Errorf("%s: the response is %v, expected %v, %v", name, &response, expected, err)
			}
		}()
	}
}

func TestGetWithoutALocalReplicaIsLeftToTheKVServer(t *testing.T) {
	cluster := fakecluster.Start(fakecluster.Config{Regions: append(slices.Clone(fakecluster.ThreeRegions), "eu-west")})
	t.Cleanup(cluster.Close)
	cluster.Load("small", "booked")
	node := cluster.GetNode(4)
	_, err := node.GetGateway().Get(t.Context(), []byte("small"), router.ReadOptions{Staleness: 3 * time.Second})
	testkit.RequireNoError(t, err)
	options := &v1.ReadOptions{Time: &v1.ReadOptions_Staleness{Staleness: durationpb.New(3 * time.Second)}}
	encoded, _ := proto.Marshal(&v1.GetRequest{Keys: [][]byte{[]byte("small")}, Options: options})
	if reply, start := node.GetService().NewInlineGetter(node.GetGateway()).AppendResponse(nil, encoded, nil); reply != nil || start != nil {
		t.Errorf("the reply is %q, and the get is deferred: %t; expected neither", reply, start != nil)
	}
}

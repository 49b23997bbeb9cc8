package dataservice_test

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/inlinegrpc"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestInlineGetAgreesWithTheKVServer(t *testing.T) { checkInlineGets(t, false) }

func TestDeferredGetAgreesWithTheKVServer(t *testing.T) { checkInlineGets(t, true) }

// finishDeferred returns the response of a deferred get.
func finishDeferred(t *testing.T, start inlinegrpc.DeferFunc) []byte {
	t.Helper()
	responses := make(chan []byte, 1)
	if !start(func(response []byte) { responses <- bytes.Clone(response) }) {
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

// Nodes 4 and 5 have no replica. The region of node 4 has one, on node 3.
func TestForwardedGetAgreesWithTheKVServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := fakecluster.Start(fakecluster.Config{Regions: append(slices.Clone(fakecluster.ThreeRegions), "eu-west", "ap-south"), IsInMemory: true})
		defer time.Sleep(time.Second) // The gateway's monitor ends after its next check.
		defer cluster.Close()
		cluster.Load("small", "booked")
		cluster.Load("large", strings.Repeat("v", inlinegrpc.MaxResponseBytes))
		limited, err := security.NewCaller("billing", security.RoleReader, security.Limits{Prefixes: [][]byte{[]byte("s")}})
		testkit.RequireNoError(t, err)
		stale := &v1.ReadOptions_Staleness{Staleness: durationpb.New(3 * time.Second)}
		recent := &v1.ReadOptions_Staleness{Staleness: durationpb.New(time.Millisecond)}
		bounded := &v1.ReadOptions_MaxStaleness{MaxStaleness: durationpb.New(10 * time.Second)}
		for name, test := range map[string]struct {
			nodeID                meta.NodeID
			keys                  string
			options               *v1.ReadOptions
			isStarted, isAnswered bool
		}{
			"one key":        {4, "small", &v1.ReadOptions{Time: stale}, true, true},
			"absent key":     {4, "absent", &v1.ReadOptions{Time: stale}, true, true},
			"nearest only":   {4, "small", &v1.ReadOptions{Time: stale, Route: v1.Route_ROUTE_NEAREST_ONLY}, true, true},
			"bounded":        {4, "small", &v1.ReadOptions{Time: bounded}, true, true},
			"large response": {4, "large", &v1.ReadOptions{Time: stale}, true, false},
			"other region":   {5, "small", &v1.ReadOptions{Time: stale}, false, false},
			"two keys":       {4, "small absent", &v1.ReadOptions{Time: stale}, false, false},
			"empty key":      {4, "", &v1.ReadOptions{Time: stale}, false, false},
			"recent":         {4, "small", &v1.ReadOptions{Time: recent}, false, false},
			"strong":         {4, "small", nil, false, false},
			"leaseholder":    {4, "small", &v1.ReadOptions{Time: stale, Route: v1.Route_ROUTE_LEASEHOLDER}, false, false},
			"local route":    {4, "small", &v1.ReadOptions{Time: stale, Route: v1.Route_ROUTE_LOCAL}, false, false},
		} {
			node := cluster.GetNode(test.nodeID)
			_, err := node.GetGateway().Get(t.Context(), []byte("small"), router.ReadOptions{Staleness: 3 * time.Second})
			testkit.RequireNoError(t, err)
			request := &v1.GetRequest{Keys: bytes.Split([]byte(test.keys), []byte(" ")), Options: test.options}
			encoded, _ := proto.Marshal(request)
			reply, start := node.GetService().NewInlineGetter(node.GetGateway()).AppendResponse(nil, encoded, nil)
			if reply != nil || (start != nil) != test.isStarted {
				t.Fatalf("%s: the reply is %q and isStarted is %t, expected no reply and %t", name, reply, start != nil, test.isStarted)
			} else if start != nil {
				reply = finishDeferred(t, start)
			}
			if (reply != nil) != test.isAnswered {
				t.Errorf("%s: isAnswered is %t, expected %t", name, reply != nil, test.isAnswered)
			}
			if _, start = node.GetService().NewInlineGetter(node.GetGateway()).AppendResponse(nil, encoded, &limited); start != nil {
				t.Errorf("%s: the get of a caller with limits is forwarded", name)
			}
			if reply == nil {
				continue
			}
			var response v1.GetResponse
			testkit.RequireNoError(t, proto.Unmarshal(reply, &response))
			request.Options.Time = &v1.ReadOptions_Timestamp{Timestamp: response.GetReadTimestamp()}
			if expected, err := dataservice.NewKVServer(node.GetGateway()).Get(t.Context(), request); err != nil || !proto.Equal(&response, expected) {
				t.Errorf("%s: the response is %v, expected %v, %v", name, &response, expected, err)
			}
		}
	})
}

func TestForwardedGetFailsInsteadOfRetryingUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := fakecluster.Start(fakecluster.Config{Regions: append(slices.Clone(fakecluster.ThreeRegions), "eu-west"), IsInMemory: true})
		defer time.Sleep(time.Second) // The gateway's monitor ends after its next check.
		defer cluster.Close()
		node := cluster.GetNode(4)
		_, err := node.GetGateway().Get(t.Context(), []byte("key"), router.ReadOptions{Staleness: 3 * time.Second})
		testkit.RequireNoError(t, err)
		var attemptCount atomic.Int64
		for nodeID := range meta.NodeID(3) {
			cluster.GetNode(nodeID + 1).InterceptReads(func() *meta.Error {
				attemptCount.Add(1)
				return meta.NewError(meta.CodeUnavailable, "injected failure")
			})
		}
		options := &v1.ReadOptions{Time: &v1.ReadOptions_Staleness{Staleness: durationpb.New(3 * time.Second)}}
		encoded, _ := proto.Marshal(&v1.GetRequest{Keys: [][]byte{[]byte("key")}, Options: options})
		_, start := node.GetService().NewInlineGetter(node.GetGateway()).AppendResponse(nil, encoded, nil)
		startedAt := time.Now()
		if reply := finishDeferred(t, start); reply != nil || attemptCount.Load() == 0 || time.Since(startedAt) > time.Second {
			t.Errorf("the reply is %q after %d attempts and %s, expected none after some attempts and at most 1s", reply, attemptCount.Load(), time.Since(startedAt))
		}
	})
}

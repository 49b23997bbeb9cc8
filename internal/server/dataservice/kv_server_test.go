package dataservice_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// startKV returns a plain gRPC client of node 3, which follows two ranges that meet at "m".
func startKV(t *testing.T) (*fakecluster.Cluster, v1.KVClient) {
	t.Helper()
	cluster := fakecluster.Start(fakecluster.Config{Regions: fakecluster.ThreeRegions, SplitKeys: []string{"m"}})
	t.Cleanup(cluster.Close)
	return cluster, dialKV(t, cluster.GetNode(3))
}

func dialKV(t *testing.T, node *fakecluster.Node) v1.KVClient {
	t.Helper()
	conn, err := grpc.NewClient(node.GetAddress(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return v1.NewKVClient(conn)
}

func TestKVWritesAndReads(t *testing.T) {
	_, kv := startKV(t)
	ctx := t.Context()
	put, err := kv.Put(ctx, &v1.PutRequest{Key: []byte("a"), Value: []byte("1")})
	testkit.RequireNoError(t, err)
	batch, err := kv.Write(ctx, &v1.WriteRequest{Mutations: []*v1.Mutation{
		{Operation: &v1.Mutation_Put{Put: &v1.PutRequest{Key: []byte("z"), Value: []byte("2")}}},
		{Operation: &v1.Mutation_Delete{Delete: &v1.DeleteRequest{Key: []byte("a"), Options: &v1.WriteOptions{IfTimestamp: new(int64)}}}},
	}})
	if err != nil || batch.GetResults()[0].GetTimestamp() == 0 || batch.GetResults()[1].GetError().GetTimestamp() != put.GetTimestamp() {
		t.Fatalf("Write returned %v, %v", batch, err)
	}
	page, err := kv.Scan(ctx, &v1.ScanRequest{Limit: 1})
	testkit.RequireNoError(t, err)
	if _, err := kv.Delete(ctx, &v1.DeleteRequest{Key: []byte("z")}); err != nil {
		t.Fatal(err)
	}
	if page, err = kv.Scan(ctx, &v1.ScanRequest{Cursor: page.GetCursor()}); err != nil || len(page.GetItems()) != 1 || page.GetCursor() != "" {
		t.Fatalf("the second page is %v, %v, expected the deleted key", page, err)
	}

	response, err := kv.Get(ctx, &v1.GetRequest{
		Keys: [][]byte{[]byte("a")}, Options: &v1.ReadOptions{Time: &v1.ReadOptions_Timestamp{Timestamp: put.GetTimestamp()}},
	})
	expected := &v1.GetResponse{
		ReadTimestamp: put.GetTimestamp(),
		Items:         []*v1.Item{{Key: []byte("a"), Value: []byte("1"), Timestamp: put.GetTimestamp()}},
		ServedBy:      []*v1.ServedBy{{RangeId: 1, NodeId: 3, Region: "eu-west", Role: "follower", IsFirstAttempt: true}},
		Generation:    new(uint32(0)),
	}
	if err != nil || !proto.Equal(response, expected) {
		t.Fatalf("Get returned %v, %v, expected %v", response, err, expected)
	}
}

func TestKVErrorsCarryTheirCode(t *testing.T) {
	cluster, kv := startKV(t)
	cluster.GetNode(3).SetLag(time.Minute)
	for _, test := range []struct {
		options  *v1.ReadOptions
		code     meta.Code
		grpcCode codes.Code
	}{
		{&v1.ReadOptions{Time: &v1.ReadOptions_Staleness{Staleness: durationpb.New(0)}, Route: v1.Route_ROUTE_LOCAL}, meta.CodeNotClosed, codes.Unavailable},
		{&v1.ReadOptions{Time: &v1.ReadOptions_Staleness{Staleness: durationpb.New(-1)}}, meta.CodeInvalidArgument, codes.InvalidArgument},
		{&v1.ReadOptions{Time: &v1.ReadOptions_Timestamp{}}, meta.CodeInvalidArgument, codes.InvalidArgument},
		{&v1.ReadOptions{Time: &v1.ReadOptions_MinTimestamp{MinTimestamp: 1 << 62}}, meta.CodeTimestampRefused, codes.OutOfRange},
		{&v1.ReadOptions{Route: 17}, meta.CodeInvalidArgument, codes.InvalidArgument},
	} {
		_, err := kv.Get(t.Context(), &v1.GetRequest{Keys: [][]byte{[]byte("a")}, Options: test.options})
		if status.Code(err) != test.grpcCode || !strings.HasPrefix(status.Convert(err).Message(), string(test.code)+": ") ||
			apiconvert.FromStatus(err).Code != test.code {
			t.Errorf("Get with %v returned %v, expected %s", test.options, err, test.code)
		}
	}
	if _, err := kv.Write(t.Context(), &v1.WriteRequest{Mutations: []*v1.Mutation{{}}}); status.Code(err) != codes.InvalidArgument {
		t.Errorf("an empty mutation returned %v", err)
	}
}

package dataservice_test

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestReadResponsesHaveTheClusterGeneration(t *testing.T) {
	cluster, kv := startKV(t)
	put, err := kv.Put(t.Context(), &v1.PutRequest{Key: []byte("a")})
	testkit.RequireNoError(t, err)
	exact, node := &v1.ReadOptions{Time: &v1.ReadOptions_Timestamp{Timestamp: put.GetTimestamp()}}, cluster.GetNode(3)
	for _, expected := range []uint32{0, 7} {
		for index := range fakecluster.ThreeRegions {
			cluster.GetNode(meta.NodeID(index + 1)).SetGeneration(meta.ClusterGeneration(expected))
		}
		checkGeneration := func(name string, actual *uint32) {
			if actual == nil {
				t.Errorf("%s has no generation, expected %d", name, expected)
			} else if *actual != expected {
				t.Errorf("%s has generation %d, expected %d", name, *actual, expected)
			}
		}
		for mode, options := range map[string]*v1.ReadOptions{"strong": nil, "exact": exact} {
			page, err := kv.Scan(t.Context(), &v1.ScanRequest{Options: options})
			testkit.RequireNoError(t, err)
			checkGeneration(mode+" scan", page.Generation)
			for _, keys := range []string{"a", "absent", "a z"} {
				request := &v1.GetRequest{Keys: bytes.Fields([]byte(keys)), Options: options}
				response, err := kv.Get(t.Context(), request)
				testkit.RequireNoError(t, err)
				checkGeneration(mode+" get of "+keys, response.Generation)
				if options != nil {
					encoded, err := proto.Marshal(request)
					testkit.RequireNoError(t, err)
					reply, _ := node.GetService().NewInlineGetter(node.GetGateway()).AppendResponse(nil, encoded, nil)
					testkit.RequireNoError(t, proto.Unmarshal(reply, response))
					checkGeneration("inline get of "+keys, response.Generation)
				}
			}
		}
	}
}

package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

func TestHedgedGetsAndScansReturnTheirRows(t *testing.T) {
	cluster, gatewayNode := fakecluster.StartWithHedgingGateway(fakecluster.Config{SplitKeys: []string{"b", "c"}})
	t.Cleanup(cluster.Close)
	api := &testAPI{t, cluster, http.NewServeMux()}
	Register(api.mux, gatewayNode.GetGateway(), nil)
	valueBytes := map[string]int{"a": 1, "b": 2000, "c": 200_000, "d": 10}
	for key, byteCount := range valueBytes {
		cluster.Load(key, strings.Repeat(key, byteCount))
	}
	for range 30 {
		for target, expectedKeys := range map[string]string{
			"/v1/get?key=a": "a", "/v1/get?key=c": "c", "/v1/get?key=d&key=b&key=c&key=a": "dbca", "/v1/scan?start=a": "abcd",
		} {
			var keys strings.Builder
			for _, item := range api.callEndpoint(target+"&staleness=3s", "", http.StatusOK).Items {
				if keys.WriteString(item.Key); item.Value != strings.Repeat(item.Key, valueBytes[item.Key]) {
					t.Fatalf("%s returned key %q with value %.100q", target, item.Key, item.Value)
				}
			}
			if keys.String() != expectedKeys {
				t.Fatalf("%s returned the keys %q, expected %q", target, keys.String(), expectedKeys)
			}
		}
	}
	if cluster.GetNode(1).CountReads("ok")+cluster.GetNode(2).CountReads("ok") == 0 {
		t.Error("no other region has answered a read, expected hedges")
	}
}

package server

import (
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestHoldLabelThatIsNotUTF8IsRefused(t *testing.T) {
	c, ctx := startSharedCluster(t, 1), newContext(t)
	timestamp := requireValue(c.dialClient("admin").Put(ctx, []byte("a"), nil, client.WriteOptions{}))
	request := &tidemarkv1.CreateHoldRequest{Timestamp: int64(timestamp), Label: "Z\xfcrich"}
	_, err := tidemarkv1.NewDirectoryClient(c.dialGRPC("throttled")).CreateHold(ctx, request, grpc.ForceCodecV2(apiconvert.Codec{}))
	expectCode(t, err, meta.CodeInvalidArgument, "UTF-8")
	c.expectStatus("admin", http.StatusOK, "/v1/admin/holds")
}

func TestDeniedUnaryGetIsCountedOnce(t *testing.T) {
	c := startSharedCluster(t, 1)
	const requestCount = 3
	for range requestCount {
		_, err := tidemarkv1.NewKVClient(c.dialGRPC("monitor")).Get(newContext(t), &tidemarkv1.GetRequest{Keys: [][]byte{{'a'}}})
		expectCode(t, err, meta.CodePermissionDenied, "role")
	}
	c.expectLogLines(requestCount, "request denied.*identity=monitor")
}

func TestLongQueryIsNeverRedirected(t *testing.T) {
	n := startCluster(t, 1)[0]
	query := "?key=a" + strings.Repeat("&key=a", 1000)
	for path, expectedStatus := range map[string]int{"//v1/get": http.StatusOK, "/v1/./get": http.StatusOK, "/console": http.StatusBadRequest} {
		request := requireValue(http.NewRequestWithContext(newContext(t), http.MethodGet, "http://"+n.config.HTTPAddress+path+query+"&timeout=1m", nil))
		transport := &http.Transport{DisableKeepAlives: true}
		response, err := transport.RoundTrip(request)
		testkit.RequireNoError(t, err)
		if response.StatusCode != expectedStatus {
			t.Errorf("%s has status %d, expected %d", path, response.StatusCode, expectedStatus)
		}
		testkit.RequireNoError(t, response.Body.Close())
	}
}

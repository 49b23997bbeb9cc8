package server

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/refusals"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestEveryInterfaceNamesAndCountsTheReasonOfARefusal(t *testing.T) {
	c, ctx := startSharedCluster(t, 1), newContext(t)
	c.expectStatus("throttled", http.StatusOK, "/v1/get?key=a"+strings.Repeat("&key=a", 500))
	for name, sendRequest := range map[string]func() error{
		"gRPC": func() error {
			_, err := tidemarkv1.NewKVClient(c.dialGRPC("throttled")).Get(ctx, &tidemarkv1.GetRequest{Keys: [][]byte{{'a'}}})
			return err
		},
		"pipeline": func() error {
			pipeline := openPipeline(ctx, t, c.dialGRPC("throttled"))
			pipeline.sendCalls(newGetEachCall(1, nil, "a"))
			return apiconvert.DecodeError(pipeline.receiveReplies(1)[1].GetError())
		},
		"Go client": func() error {
			_, err := c.dialClient("throttled").Put(ctx, []byte("a"), nil, client.WriteOptions{})
			return err
		},
	} {
		previousCount := refusals.GetCount(meta.ReasonRate)
		if refusal := apiconvert.FromStatus(sendRequest()); refusal.Reason != meta.ReasonRate || refusal.RetryAfter != time.Second || refusal.Timestamp != 0 {
			t.Errorf("%s: the error is %#v, expected the reason rate, a delay of 1 s and no timestamp", name, refusal)
		}
		if refusals.GetCount(meta.ReasonRate) == previousCount {
			t.Errorf("%s: the refusal was not counted", name)
		}
	}
	if body := c.expectStatus("throttled", http.StatusTooManyRequests, "/v1/get?key=a"); !strings.Contains(body, `"reason":"rate","retry_after":"1s"`) {
		t.Errorf("the HTTP reply is %s, expected the reason rate and a delay of 1s", body)
	}
	metrics, series := c.expectStatus("admin", http.StatusOK, "/metrics"), `tidemark_refusals_total{reason="rate"} `
	if !strings.Contains(metrics, series) || strings.Contains(metrics, series+"0\n") {
		t.Errorf("the metrics lack a positive %s", series)
	}
}

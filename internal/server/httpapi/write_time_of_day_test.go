package httpapi

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/server/gateway"
)

// offsetPlanner is that of a node whose wall clock is an hour behind the cluster time.
type offsetPlanner struct{ gateway.Planner }

func (offsetPlanner) CheckTimeOfDay(*router.ReadOptions) error {
	return meta.CheckTimeOfDay(3, -time.Hour)
}

func TestWriteRefusesATimeOfDayWhileTheWallClockIsOff(t *testing.T) {
	api := startAPI(t)
	h := &handler{gateway: gateway.New(api.cluster.GetNode(3).GetGateway())}
	h.gateway.Planner = offsetPlanner{h.gateway.Planner}
	api.callEndpoint("/v1/put", `{"key": "a", "value": "1"}`, http.StatusOK)
	const past, future, commit = `"2020-01-01T00:00:00Z"`, `"2200-01-01T00:00:00Z"`, `{"writes": [{"key": "a", "value": "2"}], `
	for _, test := range []struct {
		serve    func(http.ResponseWriter, *http.Request) error
		body     string
		expected meta.Code
	}{
		{h.servePut, `{"key": "a", "value": "2", "expires_at": ` + past, meta.CodeTimestampRefused},
		{h.servePut, `{"key": "a", "value": "2", "request_id": "r", "expires_at": ` + past, meta.CodeUnavailable},
		{h.serveDelete, `{"key": "a", "min_timestamp": ` + past, meta.CodeTimestampRefused},
		{h.serveIncrement, `{"key": "a", "delta": 1, "max_timestamp": ` + future, meta.CodeTimestampRefused},
		{h.serveDeleteRange, `{"prefix": "a", "max_timestamp": ` + future, meta.CodeTimestampRefused},
		{h.serveCommit, commit + `"read_keys": ["b"], "read_timestamp": ` + past, meta.CodeTimestampRefused},
	} {
		err := test.serve(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(test.body+"}")))
		if !errors.Is(err, &meta.Error{Code: test.expected}) || !strings.Contains(err.Error(), "differs from the cluster time") {
			t.Errorf("%s} fails with %v, expected %v for the clock offset", test.body, err, test.expected)
		}
	}
	if items := api.callEndpoint("/v1/get?key=a", "", http.StatusOK).Items; len(items) != 1 || items[0].Value != "1" {
		t.Errorf("the items are %v after the refused writes, expected the value 1", items)
	}
}

func TestWriteChecksATimeOfDayAgainstTheNodesReading(t *testing.T) {
	const body = `{"key": "a", "value": "1", "timeout": "100ms", "min_timestamp": "2020-01-01T00:00:00Z"}`
	api := startAPI(t)
	node := api.cluster.GetNode(3)
	node.SetClockAccuracy(hlc.Reading{StepID: 1, IsRestored: true}, time.Second)
	api.callEndpoint("/v1/put", body, http.StatusServiceUnavailable)

	node.SetClockAccuracy(hlc.Reading{StepID: 1, MinTimeOfDay: hlc.FromTime(time.Now())}, time.Second)
	api.callEndpoint("/v1/put", strings.Replace(body, "100ms", "1m", 1), http.StatusOK)
	recorder := httptest.NewRecorder()
	api.mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, commitPath,
		strings.NewReader(`{"writes": [{"key": "a", "value": "2"}], "read_keys": ["b"], "read_timestamp": "2020-01-01T00:00:00Z"}`)))
	if !strings.Contains(recorder.Body.String(), "the cluster time was corrected") {
		t.Errorf("a commit with a read_timestamp before the correction returns %s, expected a refusal", recorder.Body)
	}
}

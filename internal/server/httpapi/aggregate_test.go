package httpapi

import (
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

func startAPIWithLanes(t *testing.T) *testAPI {
	t.Helper()
	api := startAPI(t)
	for key, value := range map[string]string{"a": "4", "a-b/1": "7", "a/1": "-5", "a/2": "+9", "n:1": "0", "x/\xff": "text"} {
		api.cluster.Load(key, value)
	}
	return api
}

func TestAggregateHasTheDocumentedForm(t *testing.T) {
	api := startAPIWithLanes(t)
	timestamp := api.callEndpoint("/v1/count", "", http.StatusOK).ReadTimestamp
	for query, expected := range map[string]string{
		"values=false":              `{"key":"","count":6}`,
		"prefix=q":                  `{"key":"","count":0}`,
		"prefix=q&values=true":      `{"key":"","count":0,"sum":0}`,
		"prefix=q&group_segments=1": ``,
		"end=x&group_segments=1&values=true": `{"key":"a","count":3,"sum":8,"min":-5,"max":9},{"key":"a-b","count":1,"sum":7,"min":7,"max":7},` +
			`{"key":"n:1","count":1,"sum":0,"min":0,"max":0}`,
		"prefix=n&group_segments=1&separator=:":                       `{"key":"n","count":1}`,
		"prefix=eA==&group_segments=1&encoding=base64":                `{"key":"eA==","count":1}`,
		"prefix=bg==&group_segments=1&separator=Og==&encoding=base64": `{"key":"bg==","count":1}`,
	} {
		expected = `{"read_timestamp":"` + timestamp + `","groups":[` + expected + "]}\n"
		if actual := api.recordResponse("/v1/aggregate?timestamp="+timestamp+"&"+query, "").Body.String(); actual != expected {
			t.Errorf("%s returned %s, expected %s", query, actual, expected)
		}
	}
}

func TestAggregateRefusesBadInput(t *testing.T) {
	api := startAPIWithLanes(t)
	for query, expected := range map[string]string{
		"values=true":                          `key "x/\xff" is not a decimal int64`,
		"group_segments=2":                     "use encoding=base64",
		"group_segments=-1":                    "group_segments is -1",
		"group_segments=4097":                  "expected 0 to 4096",
		"group_segments=two":                   `group_segments is "two"`,
		"separator=":                           "separator is empty",
		"separator=" + strings.Repeat("/", 65): "separator has 65 bytes",
		"values=sum":                           "expected true or false",
		"prefix=a&end=b":                       "prefix excludes",
		"limit=1":                              "is not known",
	} {
		if actual := api.callEndpoint("/v1/aggregate?"+query, "", http.StatusBadRequest).Error.Message; !strings.Contains(actual, expected) {
			t.Errorf("%s returned %q, expected %q", query, actual, expected)
		}
	}
}

func TestAggregateBodyIsAdmittedBeforeItIsAllocated(t *testing.T) {
	const poolBytes = 32 << 20
	group := router.Group{Key: make([]byte, 4000), Count: math.MaxInt64, Sum: math.MinInt64, Min: math.MinInt64, Max: math.MinInt64}
	result := router.AggregateResult{ReadTimestamp: math.MaxInt64, Groups: slices.Repeat([]router.Group{group}, 4000)}
	writer := &admittedWriter{ResponseWriter: httptest.NewRecorder(), conn: &clientConn{memory: budget.NewPool(poolBytes).NewShare().NewReservation()}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := (&handler{}).writeAggregateResult(writer, httptest.NewRequest(http.MethodGet, "/v1/aggregate", nil), &result, EncodingText, true)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, budget.ErrExhausted) || allocatedBytes > poolBytes {
		t.Errorf("error is %v after %d allocated bytes, expected overloaded within %d", err, allocatedBytes, poolBytes)
	}
	result.Groups = result.Groups[:100]
	if body, _ := appendAggregateResult(nil, &result, EncodingText, true); len(body) > countAggregateBytes(&result, EncodingText, true) {
		t.Errorf("the body has %d bytes, expected at most %d", len(body), countAggregateBytes(&result, EncodingText, true))
	}
}

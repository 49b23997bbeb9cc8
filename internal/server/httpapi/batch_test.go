package httpapi

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/klauspost/compress/gzip"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func (a *testAPI) writeBatch(writes string) []batchResult {
	a.t.Helper()
	recorder := a.recordResponse(batchPath, `{"writes": [`+writes+`]}`)
	var reply struct{ Results []batchResult }
	if err := json.Unmarshal(recorder.Body.Bytes(), &reply); err != nil || recorder.Code != http.StatusOK {
		a.t.Fatalf("the batch returned %d %.300s (%v)", recorder.Code, recorder.Body, err)
	}
	return reply.Results
}

func TestBatchHasIndependentResults(t *testing.T) {
	api := startAPI(t)
	version := api.callEndpoint("/v1/put", `{"key": "a", "value": "old"}`, http.StatusOK).Timestamp
	api.callEndpoint("/v1/put", `{"key": "b", "value": "old"}`, http.StatusOK)
	const writes = `{"key": "a", "value": "new", "if_timestamp": "0"}, {"key": "b", "is_deleted": true}, {"key": "z", "value": "new", "request_id": "r"}`
	results := api.writeBatch(writes)
	if len(results) != 3 || results[0].Error == nil || results[0].Error.Code != meta.CodeConditionFailed || results[0].Error.CurrentTimestamp != version || results[1].Timestamp == "" {
		t.Fatalf("the results are %+v, expected a failed condition and two timestamps", results)
	}
	if repeated := api.writeBatch(writes); repeated[2] != results[2] {
		t.Errorf("the repeat of a request ID returned %+v, expected %+v", repeated[2], results[2])
	}
	items := api.callEndpoint("/v1/scan", "", http.StatusOK).Items
	if actual, expected := fmt.Sprint(items), fmt.Sprintf("[{a old %s} {z new %s}]", version, results[2].Timestamp); actual != expected {
		t.Errorf("the rows are %s, expected %s", actual, expected)
	}
}

func TestMalformedBatchWritesNothing(t *testing.T) {
	api := startAPI(t)
	const valid = `{"key": "a", "value": "1"}`
	for writes, expected := range map[string]string{
		``:                      "missing or empty",
		valid + `,{"key": "b"}`: `writes[1]: field "value" is missing`,
		valid + `,{"key": "b", "value": "", "expires_at": "1799218732000"}`: `writes[1]: expires_at is "1799218732000": the number looks like Unix milliseconds`,
		valid + `,{"key": "b", "value": "", "timeout": "1s"}`:               "timeout",
		valid + strings.Repeat(","+valid, meta.MaxRequestKeys):              "more than 10000 elements",
	} {
		if reply := api.callEndpoint(batchPath, `{"writes": [`+writes+`]}`, http.StatusBadRequest); !strings.Contains(reply.Error.Message, expected) {
			t.Errorf("%.100s returned %q, expected %q", writes, reply.Error.Message, expected)
		}
	}
	if items := api.callEndpoint("/v1/scan", "", http.StatusOK).Items; len(items) != 0 {
		t.Errorf("refused batches wrote %+v", items)
	}
}

func TestTimestampInACoarserUnitNamesThatUnit(t *testing.T) {
	api := startAPI(t)
	for text, unit := range map[string]string{"1799218732": "seconds", "1799218732000": "milliseconds", "1799218732000000": "microseconds"} {
		for _, request := range []string{
			"/v1/get?key=a&timestamp=%s", "/v1/scan?min_timestamp=%s", `/v1/put {"key": "a", "value": "", "max_timestamp": "%s"}`,
			`/v1/commit {"writes": [{"key": "a", "value": ""}], "read_keys": ["a"], "read_timestamp": "%s"}`, `/v1/create-hold {"timestamp": "%s"}`,
		} {
			target, body, _ := strings.Cut(fmt.Sprintf(request, text), " ")
			if message := api.callEndpoint(target, body, http.StatusBadRequest).Error.Message; !strings.Contains(message, "Unix "+unit) {
				t.Errorf("%s %s returned %q, expected the unit %s", target, body, message, unit)
			}
		}
	}
}

func TestLargeRepliesAreCompressedOnRequest(t *testing.T) {
	api := startAPI(t)
	timestamp := api.callEndpoint("/v1/put", `{"key": "large", "value": "`+strings.Repeat("at sea ", 10_000)+`"}`, http.StatusOK).Timestamp
	for _, test := range []struct {
		key, acceptEncoding string
		isCompressed        bool
	}{{"large", "gzip", true}, {"large", "br, GZIP; q=0.5", true}, {"large", "gzip;q=0.0", false}, {"large", "br", false}, {"small", "gzip", false}} {
		target := "/v1/get?timestamp=" + timestamp + "&key=" + test.key
		request, recorder := httptest.NewRequest(http.MethodGet, target, nil), httptest.NewRecorder()
		request.Header.Set("Accept-Encoding", test.acceptEncoding)
		api.mux.ServeHTTP(recorder, request)
		body, expected := recorder.Body.Bytes(), api.recordResponse(target, "").Body.String()
		if isCompressed := recorder.Header().Get("Content-Encoding") == "gzip"; isCompressed != test.isCompressed || recorder.Header().Get("Content-Length") != fmt.Sprint(len(body)) {
			t.Fatalf("%+v returned %d bytes with the header %v", test, len(body), recorder.Header())
		}
		if test.isCompressed {
			reader, err := gzip.NewReader(recorder.Body)
			testkit.RequireNoError(t, err)
			body, err = io.ReadAll(reader)
			testkit.RequireNoError(t, err)
		}
		if string(body) != expected {
			t.Errorf("%+v returned %.100s, expected %.100s", test, body, expected)
		}
	}
}

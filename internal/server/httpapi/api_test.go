package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

// testReply has the fields of every kind of response.
type testReply struct {
	status        int
	Timestamp     string
	ReadTimestamp string `json:"read_timestamp"`
	Items         []struct{ Key, Value, Timestamp string }
	Cursor        string
	Error         errorBody
}

type testAPI struct {
	t       *testing.T
	cluster *fakecluster.Cluster
	mux     *http.ServeMux
}

// startAPI serves through node 3, which follows two ranges that meet at "m".
func startAPI(t *testing.T) *testAPI {
	t.Helper()
	cluster := fakecluster.Start(fakecluster.Config{Regions: fakecluster.ThreeRegions, SplitKeys: []string{"m"}})
	api := &testAPI{t, cluster, http.NewServeMux()}
	t.Cleanup(api.cluster.Close)
	Register(api.mux, api.cluster.GetNode(3).GetGateway(), nil)
	return api
}

func (a *testAPI) recordResponse(target, body string) *httptest.ResponseRecorder {
	method := http.MethodGet
	if body != "" || strings.HasPrefix(target, "/v1/put") || strings.HasPrefix(target, "/v1/delete") {
		method = http.MethodPost
	}
	recorder := httptest.NewRecorder()
	a.mux.ServeHTTP(recorder, httptest.NewRequest(method, target, strings.NewReader(body)))
	return recorder
}

func (a *testAPI) callEndpoint(target, body string, expectedStatus int) testReply {
	a.t.Helper()
	recorder := a.recordResponse(target, body)
	reply := testReply{status: recorder.Code}
	if err := json.Unmarshal(recorder.Body.Bytes(), &reply); err != nil || reply.status != expectedStatus {
		a.t.Fatalf("%.100s %.100s returned %d %.300s (%v), expected status %d", target, body, recorder.Code, recorder.Body, err, expectedStatus)
	}
	return reply
}

func TestGetHasTheDocumentedForm(t *testing.T) {
	api := startAPI(t)
	timestamp := api.callEndpoint("/v1/put", `{"key": "a", "value": "say \"é\"\n"}`, http.StatusOK).Timestamp
	expected := fmt.Sprintf(`{"read_timestamp":"%[1]s","items":[{"key":"a","value":"say \"é\"\u000a","timestamp":"%[1]s"}],`+
		`"served_by":[{"range_id":1,"node_id":3,"region":"eu-west","role":"follower","is_first_attempt":true}]}`+"\n", timestamp)
	if actual := api.recordResponse("/v1/get?key=b&key=a&timestamp="+timestamp, "").Body.String(); actual != expected {
		t.Fatalf("body is %s, expected %s", actual, expected)
	}
	if reply := api.callEndpoint("/v1/get?key=a&timestamp=2020-01-01T00:00:00+01:00", "", http.StatusOK); reply.ReadTimestamp != "1577833200000000000" || reply.Items == nil {
		t.Fatalf("a read at an RFC 3339 time returned %+v", reply)
	}
}

func TestConditionsAndRequestIDs(t *testing.T) {
	api := startAPI(t)
	const create = `{"key": "a", "value": "", "if_timestamp": "0", "request_id": "r"}`
	version := api.callEndpoint("/v1/put", create, http.StatusOK).Timestamp
	if repeated := api.callEndpoint("/v1/put?timeout=10s", create, http.StatusOK).Timestamp; repeated != version {
		t.Errorf("the repeat committed at %s, expected %s", repeated, version)
	}
	if reply := api.callEndpoint("/v1/delete", `{"key": "a", "if_timestamp": "0"}`, http.StatusPreconditionFailed); reply.Error.CurrentTimestamp != version {
		t.Errorf("error is %+v, expected current_timestamp %s", reply.Error, version)
	}
	api.callEndpoint("/v1/delete", `{"key": "a", "max_timestamp": "0"}`, http.StatusConflict)
	api.callEndpoint("/v1/delete", `{"key": "a", "if_timestamp": "`+version+`"}`, http.StatusOK)
	if items := api.callEndpoint("/v1/get?key=a", "", http.StatusOK).Items; len(items) != 0 {
		t.Errorf("a deleted key returned %+v", items)
	}
}

func TestBinaryDataNeedsBase64(t *testing.T) {
	api := startAPI(t)
	api.callEndpoint("/v1/put?encoding=base64", `{"key": "+/8=", "value": "AP8="}`, http.StatusOK)
	api.callEndpoint("/v1/put", `{"key": "YQ==", "value": "/w==", "encoding": "base64"}`, http.StatusOK)
	for _, key := range []string{"%2B%2F8%3D", "+/8=", "-_8"} {
		if items := api.callEndpoint("/v1/get?encoding=base64&key="+key, "", http.StatusOK).Items; items[0].Key != "+/8=" || items[0].Value != "AP8=" {
			t.Errorf("key %s returned %+v", key, items)
		}
	}
	if message := api.callEndpoint("/v1/get?key=a", "", http.StatusBadRequest).Error.Message; !strings.Contains(message, "encoding=base64") {
		t.Errorf("message %q does not name the remedy", message)
	}
}

func TestScanCursorPinsTheTimestamp(t *testing.T) {
	api := startAPI(t)
	api.cluster.Load("a", "1")
	api.cluster.Load("z", "2")
	first := api.callEndpoint("/v1/scan?start=a&limit=1&staleness=3s", "", http.StatusOK)
	second := api.callEndpoint("/v1/scan?start=a&limit=1&staleness=3s&cursor="+first.Cursor, "", http.StatusOK)
	if second.ReadTimestamp != first.ReadTimestamp || second.Items[0].Key != "z" || second.Cursor != "" {
		t.Fatalf("pages are %+v and %+v", first, second)
	}
}

func TestNotClosedNamesTheClosedTimestamp(t *testing.T) {
	api := startAPI(t)
	api.cluster.GetNode(3).SetLag(time.Minute)
	requestErr := api.callEndpoint("/v1/get?key=a&staleness=0s&route=local", "", http.StatusConflict).Error
	api.callEndpoint("/v1/get?key=a&route=local&timestamp="+requestErr.ClosedTimestamp, "", http.StatusOK)
}

func TestLargestRequestsAreAccepted(t *testing.T) {
	api := startAPI(t)
	api.callEndpoint("/v1/get?staleness=1s"+strings.Repeat("&key=a", meta.MaxRequestKeys), "", http.StatusOK)
	api.callEndpoint("/v1/put", `{"key": "a", "value": "`+strings.Repeat(`\u0001`, meta.MaxValueBytes)+`"}`, http.StatusOK)
}

func TestBadRequestsNameTheirCause(t *testing.T) {
	api := startAPI(t)
	for _, test := range []struct{ target, body, expected string }{
		{"/v1/get", "", "key is missing"},
		{"/v1/get?key=", "", "key has 0 bytes"},
		{"/v1/get?key=%ff", "", "UTF-8"},
		{"/v1/get?key=%zz", "", "percent escape"},
		{"/v1/get?key=*&encoding=base64", "", "not valid base64"},
		{"/v1/get?key=a&encoding=hex", "", "encoding"},
		{"/v1/get?key=a&stale=3s", "", `"stale" is not known`},
		{"/v1/get?key=a&staleness=3", "", "staleness"},
		{"/v1/get?key=a&staleness=-3s", "", "staleness"},
		{"/v1/get?key=a&staleness=3s&staleness=4s", "", "repeated"},
		{"/v1/get?key=a&max_staleness=3s&min_timestamp=1", "", "exclude each other"},
		{"/v1/get?key=a&timestamp=yesterday", "", "timestamp"},
		{"/v1/get?key=a&route=far", "", "route"},
		{"/v1/get?key=a&timeout=0s", "", "timeout"},
		{"/v1/get?key=" + strings.Repeat("k", meta.MaxKeyBytes+1), "", "4097 bytes"},
		{"/v1/get?key=a" + strings.Repeat("&key=a", meta.MaxRequestKeys), "", "10001 keys"},
		{"/v1/scan?prefix=a&start=a", "", "prefix excludes"},
		{"/v1/scan?start=b&end=a", "", "not below"},
		{"/v1/scan?limit=0", "", "limit"},
		{"/v1/scan?limit=10001", "", "limit"},
		{"/v1/scan?cursor=abc", "", "cursor"},
		{"/v1/put", "", "empty"},
		{"/v1/put", "[]", "expected an object"},
		{"/v1/put", `{"key": "a"`, "request body"},
		{"/v1/put", `{"key": "a"}`, `"value" is missing`},
		{"/v1/put", `{"value": "a"}`, `"key" is missing`},
		{"/v1/put", `{"key": "a", "value": 1}`, `"value" is a JSON number`},
		{"/v1/put", `{"key": "a", "value": "", "if": "0"}`, `unknown field "if"`},
		{"/v1/put", `{"key": "a", "value": "", "if_timestamp": "5", "IF_TIMESTAMP": null}`, `field "IF_TIMESTAMP" is null`},
		{"/v1/put", `{"key": "a", "value": "", "if_timestamp": "5", "IF_TIMESTAMP": "0"}`, `unknown field "IF_TIMESTAMP"`},
		{"/v1/put", `{"key": "a", "value": ""} {}`, "after its JSON object"},
		{"/v1/put", "{\"key\": \"a\", \"value\": \"\xff\"}", "UTF-8"},
		{"/v1/put", `{"key": "a", "value": "\ud83d"}`, "UTF-8"},
		{"/v1/put", `{"key": "a", "value": "b", "if_timestamp": "5", "if_timestamp": null}`, "repeats"},
		{"/v1/put", `{"key": "a", "value": "", "if_timestamp": ""}`, "if_timestamp"},
		{"/v1/put?encoding=utf8", `{"key": "a", "value": "", "encoding": "base64"}`, "in the query"},
		{"/v1/put?if_timestamp=0", `{"key": "a", "value": ""}`, "not known"},
		{"/v1/put", `{"key": "a", "value": "` + strings.Repeat("v", meta.MaxValueBytes+1) + `"}`, "1048577 bytes"},
		{"/v1/put", strings.Repeat(" ", maxBodyBytes+1), "exceeds"},
		{"/v1/delete", `{"key": "a", "value": "v"}`, "delete has a value"},
	} {
		if requestErr := api.callEndpoint(test.target, test.body, http.StatusBadRequest).Error; requestErr.Code != meta.CodeInvalidArgument ||
			!strings.Contains(requestErr.Message, test.expected) {
			t.Errorf("%.60s %.60s returned %+v, expected a mention of %s", test.target, test.body, requestErr, test.expected)
		}
	}
	if count := api.cluster.CountVersions("a"); count != 0 {
		t.Errorf("%d refused writes took effect", count)
	}
}

func FuzzAppendString(f *testing.F) {
	f.Add([]byte("plain \"quoted\" \\ \x00\x1f é 😀"))
	f.Add([]byte("\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, encoding := range []Encoding{EncodingText, EncodingBase64} {
			encoded, isValid := encoding.appendString(nil, data)
			if isValid != (encoding == EncodingBase64 || utf8.Valid(data)) {
				t.Fatalf("%s reports %t for %q", encoding, isValid, data)
			}
			var text string
			unmarshalErr := json.Unmarshal(encoded, &text)
			if decoded, err := encoding.Decode("data", text); isValid && (unmarshalErr != nil || err != nil || string(decoded) != string(data)) {
				t.Fatalf("%q became %s, and then %q", data, encoded, decoded)
			}
		}
	})
}

// An accepted body never gains a replacement character that its sender did not write.
func FuzzDecodeBody(f *testing.F) {
	f.Add(`{"key": "\ud83d\ude00 \\ud83d"}`)
	f.Add(`{"key": "\ude00\ud83d"}`)
	f.Fuzz(func(t *testing.T, text string) {
		var body struct{ Key string }
		err := DecodeBody(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(text)), &body)
		wasWritten := strings.Contains(text, "\ufffd") || strings.Contains(strings.ToLower(text), `\ufffd`)
		if err == nil && strings.Contains(body.Key, "\ufffd") && !wasWritten {
			t.Fatalf("%q was decoded to %q", text, body.Key)
		}
	})
}

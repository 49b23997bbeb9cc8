package httpapi

import (
	"net/http"
	"strings"
	"testing"
)

func TestNullAndEmptyOptionsAreRefused(t *testing.T) {
	api := startAPI(t)
	expectRefusal := func(target, body, name string) {
		t.Helper()
		if message := api.callEndpoint(target, body, http.StatusBadRequest).Error.Message; !strings.Contains(message, name) {
			t.Errorf("%s %s returned %q, expected a mention of %s", target, body, message, name)
		}
	}
	for _, name := range []string{"if_timestamp", "min_timestamp", "max_timestamp", "request_id", "encoding", "timeout"} {
		for _, value := range []string{"null", `""`} {
			field := `"` + name + `": ` + value
			expectRefusal("/v1/put", `{"key": "a", "value": "null", `+field+"}", name)
			expectRefusal("/v1/delete", `{"key": "a", `+field+"}", name)
		}
	}
	expectRefusal("/v1/put?encoding=", `{"key": "a", "value": "v"}`, "encoding")
	for _, name := range []string{"staleness", "timestamp", "max_staleness", "min_timestamp", "encoding", "timeout", "route", "trust_lease"} {
		expectRefusal("/v1/get?key=a&"+name+"=", "", name)
	}
	expectRefusal("/v1/scan?cursor=", "", "cursor")
	expectRefusal("/v1/delete-range", `{"encoding": "base64", "start": "YQ==", "end": "\r"}`, "end is empty")
	expectRefusal("/v1/delete-range", `{"encoding": "base64", "start": "\n", "end": "YQ=="}`, "start is empty")
	if count := api.cluster.CountVersions("a"); count != 0 {
		t.Errorf("%d refused writes took effect", count)
	}
	api.callEndpoint("/v1/put", `{"key": "null", "value": ""}`, http.StatusOK)
	api.callEndpoint("/v1/scan?start=&end=", "", http.StatusOK)
	api.callEndpoint("/v1/scan?prefix=", "", http.StatusOK)
}

func TestExpiryAtTheEpochIsNotTakenForNone(t *testing.T) {
	for _, text := range []string{"0", "1970-01-01T00:00:00Z"} {
		q := &query{}
		if write := q.getRow(&rowFields{Key: new("a"), Value: new("v"), ExpiresAt: &text}, false); write.ExpiresAt != 1 || q.err != nil {
			t.Errorf("expires_at %q became %d, with error %v; expected the earliest expiry", text, write.ExpiresAt, q.err)
		}
	}
}

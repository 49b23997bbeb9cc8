package server

import (
	"net/http"
	"testing"
)

func TestAdminRequestsDropNoOption(t *testing.T) {
	n := startCluster(t, 1)[0]
	for _, test := range []struct{ target, body, expected string }{
		{"/v1/admin/drain?is_check_only=true", `{"node_id": 1}`, "is_check_only"},
		{"/v1/admin/drain", `{"node_id": 1, "is_check_only": null}`, "is_check_only"},
		{"/v1/admin/drain", `{"node_id": null}`, "node_id"},
		{"/v1/admin/drain", `null`, "expected an object"},
		{"/v1/admin/decommission?is_cancelled=true", `{"node_id": 1}`, "is_cancelled"},
		{"/v1/admin/lease-preference", `{"prefix": "a", "region": null}`, "region"},
		{"/v1/admin/split?encoding=", `{"key": "YQ=="}`, "encoding"},
		{"/v1/ranges?key=100%", "", "escape"},
		{"/v1/status/key?key=a;b", "", "semicolon"},
	} {
		n.expectHTTP(test.target, test.body, http.StatusBadRequest, test.expected)
	}
}

package server

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestKnownIssueGatewayWritesTimeOutAcrossAFailedLink(t *testing.T) {
	nodes := startCluster(t, 3)
	gateway, holder := nodes[0], nodes[1]
	holder.expectHTTP("/v1/admin/lease-preference", fmt.Sprintf(`{"prefix": "", "region": %q}`, holder.config.Region), http.StatusOK, "")
	holder.waitForHTTP("/v1/get?route=local&key=a", "", "read_timestamp")
	gateway.putValue("a", "before")
	holder.expectHTTP("/v1/faults", fmt.Sprintf(`{"blocked_nodes": [%d]}`, gateway.getID()), http.StatusOK, "")
	var violation error
	if status, reply := gateway.callHTTP("/v1/put", `{"key": "a", "value": "after"}`); status != http.StatusOK {
		violation = fmt.Errorf("the put got %s", reply)
	}
	holder.expectHTTP("/v1/faults", "{}", http.StatusOK, "")
	testkit.RequireKnownIssue(t, violation)
}

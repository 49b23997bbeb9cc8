package server

import (
	"fmt"
	"net/http"
	"testing"
)

func TestGatewayWritesContinueAcrossAFailedLink(t *testing.T) {
	nodes := startCluster(t, 3)
	gateway, holder := nodes[0], nodes[1]
	holder.expectHTTP("/v1/admin/lease-preference", fmt.Sprintf(`{"prefix": "", "region": %q}`, holder.config.Region), http.StatusOK, "")
	holder.waitForHTTP("/v1/get?route=local&key=a", "", "read_timestamp")
	gateway.putValue("a", "before")
	holder.expectHTTP("/v1/faults", fmt.Sprintf(`{"blocked_nodes": [%d]}`, gateway.getID()), http.StatusOK, "")
	gateway.expectHTTP("/v1/put", `{"key": "a", "value": "during"}`, http.StatusOK, "timestamp")
	gateway.expectValue("a", "during")
	holder.expectHTTP("/v1/faults", "{}", http.StatusOK, "")
	gateway.putValue("a", "after")
}

func TestAdminCallsContinueAcrossAFailedLink(t *testing.T) {
	nodes := startCluster(t, 3)
	gateway, holder := nodes[0], nodes[1]
	holder.expectHTTP("/v1/admin/lease-preference", fmt.Sprintf(`{"prefix": "", "region": %q}`, holder.config.Region), http.StatusOK, "")
	holder.waitForHTTP("/v1/get?route=local&key=a", "", "read_timestamp")
	gateway.expectHTTP("/v1/admin/split", `{"key": "c"}`, http.StatusOK, "")
	holder.expectHTTP("/v1/faults", fmt.Sprintf(`{"blocked_nodes": [%d]}`, gateway.getID()), http.StatusOK, "")
	gateway.expectHTTP("/v1/admin/split", `{"key": "b"}`, http.StatusOK, "")
}

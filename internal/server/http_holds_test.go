package server

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestHTTPHoldsHaveTheOwnersOfGRPC(t *testing.T) {
	c := startSharedCluster(t, 1)
	timestamp := requireValue(c.dialClient("admin").Put(newContext(t), []byte("billing/1"), nil, client.WriteOptions{}))
	createHold := func(name, expectedLabel string) (holdField string) {
		var hold struct {
			HoldID                string `json:"hold_id"`
			Timestamp, TTL, Label string
		}
		reply := c.expectStatus(name, http.StatusOK, fmt.Sprintf(`/v1/create-hold {"timestamp":"%d","label":"report","ttl":"1h"}`, timestamp))
		testkit.RequireNoError(t, json.Unmarshal([]byte(reply), &hold))
		if hold.Timestamp != timestamp.String() || !strings.HasPrefix(hold.Label, expectedLabel) || !strings.HasPrefix(hold.TTL, "3") || len(hold.TTL) < len("3600s") {
			t.Errorf("%s got %s, expected a hold of an hour whose label starts with %q", name, reply, expectedLabel)
		}
		return fmt.Sprintf(`"hold_id":%q`, hold.HoldID)
	}
	own, other := createHold("billing", "billing"), createHold("admin", "report")
	c.expectStatus("monitor", http.StatusForbidden, `/v1/create-hold {"timestamp":"1"}`)
	c.expectStatus("billing", http.StatusForbidden, "/v1/release-hold {"+other+"}")
	c.expectStatus("billing", http.StatusBadRequest, "/v1/renew-hold {"+own+`,"ttl":"169h"}`, "/v1/renew-hold {"+own+"}", `/v1/release-hold {"hold_id":"x"}`, "/v1/create-hold {}")
	c.expectStatus("billing", http.StatusOK, "/v1/renew-hold {"+own+`,"ttl":"2h"}`, "/v1/release-hold {"+own+"}", "/v1/release-hold {"+own+"}")
	c.expectStatus("billing", http.StatusPreconditionFailed, "/v1/renew-hold {"+own+`,"ttl":"2h"}`)
	c.expectStatus("admin", http.StatusOK, "/v1/renew-hold {"+other+`,"ttl":"2h"}`, "/v1/release-hold {"+other+"}")
	c.expectLogLines(1, "administrative action.*/v1/release-hold")
}

func TestHTTPBatchStaysWithinTheCallersPrefixes(t *testing.T) {
	c := startSharedCluster(t, 1)
	c.expectStatus("billing", http.StatusForbidden, `/v1/write {"writes":[{"key":"billing/1","value":"paid"},{"key":"orders/1","is_deleted":true}]}`)
	c.expectStatus("monitor", http.StatusForbidden, `/v1/write {"writes":[{"key":"billing/1","value":"paid"}]}`)
	if reply := c.expectStatus("admin", http.StatusOK, "/v1/get?key=billing/1&key=orders/1"); strings.Contains(reply, "paid") || !strings.Contains(reply, "secret") {
		t.Errorf("a denied batch has changed the rows: %s", reply)
	}
}

func TestCommitStoresExpiresAt(t *testing.T) {
	const expiresAt = 4102444800000000000
	c, ctx := startSharedCluster(t, 1), newContext(t)
	c.expectStatus("admin", http.StatusOK, `/v1/commit {"writes":[{"key":"a","value":"","expires_at":"2100-01-01T00:00:00Z"},{"key":"zz","value":""}]}`)
	c.expectStatus("admin", http.StatusBadRequest, `/v1/commit {"writes":[{"key":"a","value":"","expires_at":"2100-01-01T00:00:00Z","ttl":"1h"}]}`)
	requireValue(tidemarkv1.NewKVClient(c.dialGRPC("admin")).Commit(ctx, &tidemarkv1.KVCommitRequest{Writes: []*tidemarkv1.CommitWrite{{Key: []byte("b"), ExpiresAt: expiresAt}}}))
	for key, expected := range map[string]client.Timestamp{"a": expiresAt, "b": expiresAt, "zz": 0} {
		if item := requireValue(c.dialClient("admin").Get(ctx, []byte(key), client.ReadOptions{})); !item.IsFound || item.ExpiresAt != expected {
			t.Errorf("%s is %+v, expected a row that expires at %d", key, item, expected)
		}
	}
}

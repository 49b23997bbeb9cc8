package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

type expiringItem struct {
	Key       string
	Timestamp int64 `json:"timestamp,string"`
	ExpiresAt int64 `json:"expires_at,string"`
}

func scanExpiringItems(t *testing.T, cli program, arguments ...string) []expiringItem {
	t.Helper()
	return decodeJSON[struct{ Items []expiringItem }](t, cli.requireSuccess(append([]string{"scan", "--json"}, arguments...)...)).Items
}

// postWrite returns the error's message, which is empty after success.
func postWrite(t *testing.T, cluster *localcluster.Cluster, operation, body string) string {
	t.Helper()
	response, err := http.Post("http://"+cluster.GetManifest().Nodes[1].HTTPAddress+"/v1/"+operation+"?timeout=5m", "application/json", strings.NewReader(body))
	testkit.RequireNoError(t, err)
	defer response.Body.Close()
	var reply struct{ Error struct{ Message string } }
	testkit.RequireNoError(t, json.NewDecoder(response.Body).Decode(&reply))
	return reply.Error.Message
}

func TestExpiryAndDeletionOfIntervals(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	cluster := startSampleCluster(t)
	for _, check := range []func(*testing.T, *localcluster.Cluster, program){checkRefusedDeletions, checkExpiry, checkIntervalDeletion} {
		check(t, cluster, newCLI(t, cluster.GetManifest().Nodes[0]))
	}
}

func checkRefusedDeletions(t *testing.T, cluster *localcluster.Cluster, cli program) {
	t.Helper()
	for _, test := range [][3]string{
		{"put", `{"key": "a", "value": "", "ttl": "0s"}`, "positive duration"},
		{"put", `{"key": "a", "value": "", "ttl": "5"}`, "expected a duration"},
		{"put", `{"key": "a", "value": "", "ttl": "1s", "expires_at": "5"}`, "both set"},
		{"delete", `{"key": "a", "ttl": "1s"}`, "only a put"},
		{"commit", `{"writes": [{"key": "a", "is_deleted": true, "ttl": "1s"}]}`, "only a put"},
		{"delete-range", `{}`, "every key"},
		{"delete-range", `{"start": "\u0000"}`, "every key"},
		{"delete-range", `{"start": "a", "end": ""}`, "empty"},
		{"delete-range", `{"start": "a", "end": "a"}`, "start"},
		{"delete-range", `{"prefix": "a", "all": true}`, "excludes"},
		{"delete-range", `{"prefix": "a", "request_id": "r"}`, "request_id"},
		{"delete-range", `{"prefix": "shipment/", "max_timestamp": "5"}`, "max_timestamp"},
	} {
		requireContains(t, postWrite(t, cluster, test[0], test[1]), test[2])
	}
	cli.withVariables("TIDEMARK_PREFIX=s").requireFailure(exitUsage, "TIDEMARK_PREFIX", "delete-range")
	cli.withVariables("TIDEMARK_ALL=true").requireFailure(exitUsage, "every key", "delete-range")
	cli.requireFailure(exitUsage, "empty", "delete-range", "--start", "a", "--end", "")
}

func checkExpiry(t *testing.T, cluster *localcluster.Cluster, cli program) {
	t.Helper()
	cli.requireSuccess("put", "ttl/1", "1", "--ttl", "1h")
	cli.requireSuccess("commit", "put", "ttl/2", "2", "--ttl", "1h")
	message := postWrite(t, cluster, "put", `{"key": "ttl/3", "value": "3", "ttl": "1h"}`) +
		postWrite(t, cluster, "commit", `{"writes": [{"key": "a", "value": ""}, {"key": "ttl/4", "value": "4", "ttl": "1h"}]}`)
	items := scanExpiringItems(t, cli, "ttl/")
	if message != "" || len(items) != 4 {
		t.Fatalf("got the items %v and the error %q, expected 4 items", items, message)
	}
	cli.requireSuccess("increment", "ttl/1")
	path := filepath.Join(t.TempDir(), "export.jsonl")
	cli.requireSuccess("export", path, "--prefix", "ttl/")
	cli.requireSuccess("import", path, "--key-prefix", "copy/", "--extend-expiry", "1ns")
	copies := scanExpiringItems(t, cli, "copy/")
	for i, item := range items {
		if item.ExpiresAt != item.Timestamp+int64(time.Hour) || copies[i].ExpiresAt != item.ExpiresAt+1 {
			t.Errorf("item %+v with a ttl of 1h is restored as %+v", item, copies[i])
		}
	}

	expiresAt := decodeJSON[expiringItem](t, cli.requireSuccess("put", "lock", "a", "--ttl", "1ms", "--json")).Timestamp + int64(time.Millisecond)
	cli.requireSuccess("put", "lock", "b", "--if-timestamp", "0", "--min-timestamp", fmt.Sprint(expiresAt+1))
	for _, node := range cluster.GetManifest().Nodes {
		replica := newCLI(t, node)
		replica.waitForOutput("lock\ta", "get", "lock", "--route", "local", "--timestamp", fmt.Sprint(expiresAt-1))
		if output := replica.requireSuccess("get", "lock", "--timestamp", fmt.Sprint(expiresAt)); output != "" {
			t.Errorf("got %q at the row's expiry", output)
		}
	}
}

func checkIntervalDeletion(t *testing.T, cluster *localcluster.Cluster, cli program) {
	t.Helper()
	db, err := client.Dial(t.Context(), client.Config{Addresses: []string{cluster.GetManifest().Nodes[0].Address}, Timeout: clustertest.Timeout})
	testkit.RequireNoError(t, err)
	defer db.Close()
	requireRowCount := func(expected int, options client.ReadOptions) {
		t.Helper()
		count := 0
		for _, err := range db.Scan(context.Background(), client.ScanRequest{Prefix: []byte("shipment/")}, options) {
			testkit.RequireNoError(t, err)
			count++
		}
		if count != expected {
			t.Fatalf("got %d rows with the options %+v, expected %d", count, options, expected)
		}
	}
	requireRowCount(12_000, client.ReadOptions{})
	before, err := db.Put(t.Context(), []byte("marker"), nil, client.WriteOptions{})
	testkit.RequireNoError(t, err)
	// The client's cache does not have this split.
	cli.requireSuccess("split", "shipment/0000002500")
	_, err = db.DeleteRange(t.Context(), client.DeleteRangeRequest{Start: []byte("shipment/0000000500"), End: []byte("shipment/0000005500")})
	testkit.RequireNoError(t, err)
	requireRowCount(7000, client.ReadOptions{})
	cli.requireSuccess("put", "shipment/0000002500", "new", "--if-timestamp", "0")
	cli.requireSuccess("delete-range", "shipment/000001")
	requireRowCount(5001, client.ReadOptions{})
	if message := postWrite(t, cluster, "delete-range", `{"all": true}`); message != "" {
		t.Fatal(message)
	}
	requireRowCount(0, client.ReadOptions{})
	requireRowCount(12_000, client.ReadOptions{Timestamp: before})
}

func TestExpiredRowOfAnExportDeletesNoLiveRow(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	cli := startBackupCluster(t, 1).cli
	cli.requireSuccess("put", "a", "live")
	output := cli.withStdin(`{"key":"a","value":"old","expires_at":"1700000000000000000"}`).requireSuccess("import", "-", "--json")
	if counts := decodeJSON[map[string]any](t, output); counts["expired_rows"] != 1.0 {
		t.Errorf("import printed %s, expected one expired row", output)
	}
	requireContains(t, cli.requireSuccess("get", "a"), "live")
}

package e2e

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

func TestWatch(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 6, Sample: localcluster.Sample{KeyCount: 2500, RangeCount: 8}})
	checkWatchOverHTTP(t, cluster)
	checkWatchCommand(t, newCLI(t, cluster.GetManifest().Nodes[0]))
	goTool := newProgram(t, clustertest.FindProgram(t, "go")).withDirectory(clustertest.GetModuleRoot(t))
	requireContains(t, goTool.requireSuccess("run", "./examples/watch", "--frames", "1", "--host", cluster.GetManifest().Nodes[0].Address), "2502 shipments")
	checkWatchAcrossFailures(t, cluster)
}

// openHTTPWatch returns the status, and a function that reads the next line.
func openHTTPWatch(t *testing.T, process *localcluster.Process, query string) (int, func() string) {
	t.Helper()
	request, err := http.NewRequestWithContext(clustertest.NewContext(t), http.MethodGet, process.GetURL("/v1/watch?"+query), nil)
	testkit.RequireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	reader := bufio.NewReader(response.Body)
	return response.StatusCode, func() string {
		line, err := reader.ReadString('\n')
		testkit.RequireNoError(t, err)
		return line
	}
}

func checkWatchOverHTTP(t *testing.T, cluster *localcluster.Cluster) {
	t.Helper()
	process, cli := cluster.ListProcesses()[1], newCLI(t, cluster.GetManifest().Nodes[0])
	_, readLine := openHTTPWatch(t, process, "prefix=w/")
	start := decodeJSON[struct{ Cursor string }](t, readLine())
	timestamps := regexp.MustCompile(`"\d{19}"`)
	for _, step := range [][2]string{
		{"put w/a 1", `{"key":"w/a","value":"1","timestamp":T}`},
		{"delete w/a", `{"key":"w/a","is_deleted":true,"timestamp":T}`},
		{"put w/b 2 --ttl 1ms", `{"key":"w/b","value":"2","timestamp":T,"expires_at":T}`},
		{"put x 3", `{"key":"w/b","is_deleted":true,"is_expired":true,"timestamp":T}`},
		{"delete-range --start v", `{"start":"w/","end":"w0","is_deleted":true,"timestamp":T}`},
	} {
		cli.requireSuccess(strings.Fields(step[0])...)
		line := readLine()
		for strings.Contains(line, "resolved_timestamp") {
			line = readLine()
		}
		requireContains(t, timestamps.ReplaceAllString(line, "T"), step[1])
	}
	for query, expected := range map[string]string{
		"prefix=w/&cursor=" + start.Cursor:      `200 {"key":"w/a","value":"1"`,
		"prefix=w&cursor=" + start.Cursor:       "other keys",
		"prefix=w/&cursor=" + start.Cursor[:20]: "not returned by a watch",
		"cursor=":                               "400",
		"start=b&end=a":                         "400",
		"timestamp=9000000000000000000":         "timestamp_refused",
	} {
		status, readLine := openHTTPWatch(t, process, query)
		requireContains(t, fmt.Sprint(status, " ", readLine()), expected)
	}
	status, readLine := openHTTPWatch(t, clustertest.Start(t, localcluster.Config{NodeCount: 1}).ListProcesses()[0], "cursor="+start.Cursor)
	requireContains(t, fmt.Sprint(status, readLine()), "410", "another cluster")
}

func checkWatchCommand(t *testing.T, cli program) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "cursor")
	watchThroughPut := func(key string) string {
		put := decodeJSON[struct{ Timestamp string }](t, cli.requireSuccess("put", key, "new", "--json"))
		return cli.requireSuccess("watch", "shipment/", "--snapshot", "--json", "--cursor-file", path, "--until", put.Timestamp)
	}
	if count := strings.Count(watchThroughPut("shipment/first"), `"is_snapshot":true`); count != 2501 {
		t.Errorf("the snapshot has %d rows, expected 2501", count)
	}
	if output := watchThroughPut("shipment/second"); strings.Count(output, `"key"`) != 1 || !strings.Contains(output, "shipment/second") {
		t.Errorf("the second run printed %q, expected only the second put", output)
	}
}

// checkWatchAcrossFailures kills both nodes of the watch's region in turn. It must get each transaction once, whole and in order.
func checkWatchAcrossFailures(t *testing.T, cluster *localcluster.Cluster) {
	t.Helper()
	ctx := clustertest.NewContext(t)
	db, err := cluster.Dial(ctx, localcluster.RegionEUWest)
	testkit.RequireNoError(t, err)
	defer db.Close()
	readBatch, stop := iter.Pull2(db.Watch(ctx, client.WatchRequest{Prefix: []byte("shipment/"), Transactions: true}))
	defer stop()
	_, err, _ = readBatch()
	testkit.RequireNoError(t, err)
	requireTransaction := func() {
		t.Helper()
		writes := []client.CommitWrite{{Key: []byte("shipment/0")}, {Key: []byte("shipment/0000001200")}, {Key: []byte("shipment/z")}}
		var timestamp client.Timestamp
		request := client.CommitRequest{Writes: writes, RequestID: db.ReadClock().String()}
		clustertest.WaitUntil(t, func() (err error) {
			timestamp, err = db.Commit(ctx, request)
			return err
		})
		var batch client.WatchBatch
		for len(batch.Changes) == 0 {
			batch, err, _ = readBatch()
			testkit.RequireNoError(t, err)
		}
		if len(batch.Changes) != len(writes) || batch.Changes[0].Timestamp != timestamp {
			t.Fatalf("got %+v, expected %d changes at %s", batch.Changes, len(writes), timestamp)
		}
	}
	for _, process := range cluster.ListProcesses() {
		if requireTransaction(); process.GetNode().Region == localcluster.RegionEUWest {
			testkit.RequireNoError(t, process.Kill())
		}
	}
	requireTransaction()
	for db.Close(); err == nil; {
		_, err, _ = readBatch()
	}
	if !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("Close ends the watch with %v, expected unavailable", err)
	}
}

func readFirstBatch(ctx context.Context, db *client.Client, request client.WatchRequest) (client.WatchBatch, error) {
	readBatch, stop := iter.Pull2(db.Watch(ctx, request))
	defer stop()
	batch, err, _ := readBatch()
	return batch, err
}

func (c secureCluster) checkWatch(t *testing.T) {
	ctx, admin := clustertest.NewContext(t), c.newCLI(t)
	token := strings.TrimSpace(admin.requireSuccess("certs", "create-token", "watcher", "--role", "reader", "--prefix", "team/"))
	admin.withVariables("TIDEMARK_TOKEN="+token).waitForOutput("0 of 1 key", "get", "team/absent")
	dialWithToken := func(token string) *client.Client {
		db, err := client.Dial(ctx, client.Config{Addresses: []string{c.node.Address}, TLS: c.loadTLS(t, ""), Token: token, Timeout: clustertest.Timeout})
		testkit.RequireNoError(t, err)
		t.Cleanup(db.Close)
		return db
	}
	ofAllKeys, err := readFirstBatch(ctx, dialWithToken(c.tokens["reader"]), client.WatchRequest{})
	testkit.RequireNoError(t, err)
	db, prefix := dialWithToken(token), []byte("team/")
	_, err = readFirstBatch(ctx, db, client.WatchRequest{Cursor: ofAllKeys.Cursor})
	requireContains(t, fmt.Sprint(err), "permission_denied")
	_, err = readFirstBatch(ctx, db, client.WatchRequest{Prefix: prefix, Cursor: ofAllKeys.Cursor})
	requireContains(t, fmt.Sprint(err), "other keys")
	revokeToken := sync.OnceFunc(func() { admin.requireSuccess("certs", "revoke-token", "watcher") })
	for _, err = range db.Watch(ctx, client.WatchRequest{Prefix: prefix}) {
		revokeToken()
	}
	requireContains(t, fmt.Sprint(err), "unauthenticated")
}

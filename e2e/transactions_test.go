package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

// transactionCluster has the keys that start with "a" in its first range, and those that start with "z" in its last.
type transactionCluster struct {
	*localcluster.Cluster
	db *client.Client
}

const keysPerTransactionRange = 16

func TestTransactions(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const rangeCount = meta.MaxTransactionRanges + 1
	c := transactionCluster{Cluster: clustertest.Start(t, localcluster.Config{
		NodeCount: 3, RoundTrips: localcluster.NewRoundTrips(2*time.Millisecond, 60*time.Millisecond, 60*time.Millisecond),
		Sample: localcluster.Sample{KeyCount: keysPerTransactionRange * rangeCount, RangeCount: rangeCount, ValueBytes: 16},
	})}
	c.db = c.dialRegion(t, localcluster.RegionUSEast)
	t.Run("commands", c.checkCommands)
	t.Run("HTTP", c.checkHTTP)
	t.Run("limits", c.checkLimits)
	t.Run("own writes", c.checkOwnWrites)
	t.Run("conflicts", c.checkConflicts)
	t.Run("distant client", c.checkDistantClient)
	t.Run("example", c.checkExample)
}

func (c transactionCluster) dialRegion(t *testing.T, region meta.Region) *client.Client {
	t.Helper()
	db, err := c.Dial(clustertest.NewContext(t), region)
	testkit.RequireNoError(t, err)
	t.Cleanup(db.Close)
	return db
}

func (c transactionCluster) postJSON(t *testing.T, path, body string) string {
	t.Helper()
	return newCurl(t).withStdin(body).requireSuccess(c.ListProcesses()[0].GetURL(path+"?timeout=5m"), "--data-binary", "@-")
}

func (c transactionCluster) checkCommands(t *testing.T) {
	cli := newCLI(t, c.GetManifest().Nodes[0])
	create := []string{"commit", "--request-id", "create", "check", "z/cli", "0", "put", "a/cli", "text", "put", "z/cli", "41"}
	version := cli.requireSuccess(create...)
	requireContains(t, cli.requireSuccess(create...), version)
	cli.requireFailure(exitConditionFailed, `"z/cli"`, "commit", "check", "z/cli", "0", "delete", "a/cli")
	cli.requireFailure(exitUsage, "twice", "commit", "delete", "a/cli", "put", "a/cli", "")
	cli.requireFailure(exitUsage, "incomplete", "commit", "put", "a/cli")
	cli.requireFailure(exitConditionFailed, "condition_failed", "increment", "a/cli")
	cli.requireFailure(exitConditionFailed, "condition_failed", "increment", "z/cli", "9223372036854775807")
	for range 2 {
		requireContains(t, cli.requireSuccess("increment", "--request-id", "add", "--json", "z/cli", "--", "-50"), `"value": "-9"`)
	}
	file := fmt.Sprintf(`{"checks": [{"key": "a/cli", "if_timestamp": %q}], "writes": [{"key": "z/cli", "is_deleted": true}]}`, strings.TrimSpace(version))
	cli.withStdin(file).requireSuccess("commit", "--file", "-")
	requireContains(t, cli.requireSuccess("increment", "--json", "z/cli"), `"value": "1"`)
	cli.requireFailure(exitUsage, "decimal int64", "commit", "add", "z/cli", "1.5")
	cli.requireFailure(exitConditionFailed, `"a/cli"`, "commit", "add", "z/cli", "100", "add", "a/cli", "1")
	cli.requireSuccess("commit", "--ttl", "1h", "--", "add", "z/cli", "-5", "put", "a/cli", "text")
	cli.withStdin(`{"writes": [{"key": "z/cli", "delta": 10}]}`).requireSuccess("commit", "--file", "-")
	requireContains(t, cli.requireSuccess("increment", "--json", "z/cli"), `"value": "7"`)
}

func (c transactionCluster) checkHTTP(t *testing.T) {
	snapshot := fmt.Sprintf(`"read_timestamp": "%d"`, c.db.ReadClock().Add(-500*time.Millisecond))
	for _, test := range []struct{ operation, body, expected string }{
		{"commit", `{"writes": [{"key": "a/http", "value": "1"}, {"key": "z/http", "value": ""}]}`, "status 200"},
		{"commit", `{` + snapshot + `, "read_keys": ["z/http"], "writes": [{"key": "a/http", "value": "0"}]}`, `"key":"z/http"`},
		{"commit", `{` + snapshot + `, "read_intervals": [{"prefix": "z/h"}], "writes": [{"key": "a/http", "value": "0"}]}`, `"key":"z/http"`},
		{"commit", `{"encoding": "base64", "checks": [{"key": "/w==", "if_timestamp": "1"}], "writes": [{"key": "/w==", "value": ""}]}`, `"key":"/w=="`},
		{"commit", `{"checks": [{"key": "a"}], "writes": [{"key": "a", "value": ""}]}`, `checks[0]: field \"if_timestamp\" is missing`},
		{"commit", `{"writes": [{"key": "a"}]}`, `writes[0]: field \"value\" is missing`},
		{"commit", `{"writes": [{"key": "a", "value": "", "if_timestamp": "0"}]}`, "unknown field"},
		{"commit", `{"writes": [` + strings.Repeat("{},", 100_000) + `{}]}`, "more than 10000 elements"},
		{"increment", `{"key": "a/http", "delta": 9007199254740993}`, `"value":"9007199254740994"`},
		{"increment", `{"key": "a/http", "delta": "-9007199254740994"}`, `"value":"0"`},
		{"increment", `{"key": "a/http", "delta": 1.5}`, "status 400"},
		{"increment", `{"key": "a/http"}`, `delta\" is missing`},
	} {
		if output := c.postJSON(t, "/v1/"+test.operation, test.body); !strings.Contains(output, test.expected) {
			t.Errorf("%s %.200s: got %s, expected %s", test.operation, test.body, output, test.expected)
		}
	}
}

func (c transactionCluster) checkLimits(t *testing.T) {
	commitKeys := func(keyCount int) string {
		var writes []map[string]string
		for index := range sample.KeyIndex(keyCount) {
			writes = append(writes, map[string]string{"key": string(sample.Shipments.AppendKey(nil, index)), "value": strings.Repeat("v", 4000)})
		}
		body, err := json.Marshal(map[string]any{"writes": writes})
		testkit.RequireNoError(t, err)
		return c.postJSON(t, "/v1/commit", string(body))
	}
	requireContains(t, commitKeys(keysPerTransactionRange*meta.MaxTransactionRanges), "status 200")
	requireContains(t, commitKeys(keysPerTransactionRange*meta.MaxTransactionRanges+1), "more than 128 ranges", "status 400")
}

// scanText returns the first itemCount items with prefix, in pages of two.
func scanText(ctx context.Context, transaction *client.Transaction, prefix string, itemCount int) (string, error) {
	var rows []string
	for item, err := range transaction.Scan(ctx, client.ScanRequest{Prefix: []byte(prefix), Limit: 2}) {
		if err != nil {
			return "", err
		}
		if rows = append(rows, fmt.Sprintf("%s=%s", item.Key[len(prefix):], item.Value)); len(rows) == itemCount {
			break
		}
	}
	return strings.Join(rows, " "), nil
}

func (c transactionCluster) putKeys(t *testing.T, keys ...string) {
	t.Helper()
	for _, key := range keys {
		_, err := c.db.Put(clustertest.NewContext(t), []byte(key), []byte("old"), client.WriteOptions{})
		testkit.RequireNoError(t, err)
	}
}

func (c transactionCluster) checkOwnWrites(t *testing.T) {
	ctx, errRollback := clustertest.NewContext(t), errors.New("rollback")
	c.putKeys(t, "z/own/1", "z/own/2", "z/own/4", "z/own/5")
	_, err := c.db.Transact(ctx, func(transaction *client.Transaction) error {
		for _, key := range []string{"z/own/0", "z/own/2", "z/own/3", "z/own/6", "z/own/7", "z/other"} {
			transaction.Put([]byte(key), []byte("new"))
		}
		transaction.Delete([]byte("z/own/4"))
		transaction.Delete([]byte("z/own/7"))
		rows, scanErr := scanText(ctx, transaction, "z/own/", -1)
		items, getErr := transaction.GetMany(ctx, bytes.Fields([]byte("z/own/5 z/own/4 z/own/3")))
		if rows != "0=new 1=old 2=new 3=new 5=old 6=new" || len(items) != 2 || string(items[0].Value)+string(items[1].Value) != "oldnew" {
			t.Errorf("the scan returned %q and %v, and GetMany %v and %v", rows, scanErr, items, getErr)
		}
		return errRollback
	})
	if result, getErr := c.db.Get(ctx, []byte("z/own/0"), client.ReadOptions{}); !errors.Is(err, errRollback) || getErr != nil || result.IsFound {
		t.Errorf("Transact returned %v, and a get %+v and %v; expected the function's error and no write", err, result, getErr)
	}
}

// Each transaction reads a/conflict, and z/conflict/ through z/conflict/5. Its first run is followed by a put of one key.
func (c transactionCluster) checkConflicts(t *testing.T) {
	ctx := clustertest.NewContext(t)
	c.putKeys(t, "z/conflict/5")
	for _, test := range []struct {
		key              string
		expectedRunCount int
	}{{"a/conflict", 2}, {"a/result", 1}, {"z/conflict/6", 1}, {"z/conflict/5", 2}, {"z/conflict/4", 2}} {
		runCount := 0
		_, err := c.db.Transact(ctx, func(transaction *client.Transaction) error {
			_, _, getErr := transaction.Get(ctx, []byte("a/conflict"))
			_, scanErr := scanText(ctx, transaction, "z/conflict/", 1)
			transaction.Put([]byte("a/result"), nil)
			if runCount++; runCount == 1 {
				c.putKeys(t, test.key)
			}
			return errors.Join(getErr, scanErr)
		})
		if err != nil || runCount != test.expectedRunCount {
			t.Errorf("%+v: got %d runs and error %v", test, runCount, err)
		}
	}
}

// Clients beside the leaseholders change two keys far more often than the distant client can read and commit.
func (c transactionCluster) checkDistantClient(t *testing.T) {
	ctx, cli := clustertest.NewContext(t), newCLI(t, c.GetManifest().Nodes[0])
	keys := bytes.Fields([]byte("a/hot z/hot"))
	for _, key := range keys {
		cli.requireSuccess("transfer-lease", string(key), "1")
	}
	addOne := func(transaction *client.Transaction) error {
		for _, key := range keys {
			item, _, err := transaction.Get(ctx, key)
			if err != nil {
				return err
			}
			count, _ := strconv.Atoi(string(item.Value))
			transaction.Put(key, []byte(strconv.Itoa(count+1)))
		}
		return nil
	}
	contention, endContention := context.WithCancel(ctx)
	var group errgroup.Group
	var counts [2]int
	for i := range counts {
		group.Go(func() (err error) {
			for ; err == nil && contention.Err() == nil; counts[i]++ {
				_, err = c.db.Transact(ctx, addOne)
			}
			return err
		})
	}
	_, err := c.dialRegion(t, localcluster.RegionEUWest).Transact(ctx, addOne)
	endContention()
	testkit.RequireNoError(t, errors.Join(err, group.Wait()))
	total := counts[0] + counts[1] + 1
	requireContains(t, cli.requireSuccess("get", "a/hot", "z/hot"), fmt.Sprintf("a/hot\t%d\nz/hot\t%d\n", total, total))
}

func (c transactionCluster) checkExample(t *testing.T) {
	goTool := newProgram(t, clustertest.FindProgram(t, "go")).withDirectory(clustertest.GetModuleRoot(t))
	output := goTool.requireSuccess("run", "./examples/shipments", "--kills", "2", "--host", c.GetManifest().Nodes[0].Address)
	requireMatches(t, "moves in "+output, len(regexp.MustCompile(`agree after [1-9]\d* moves`).FindString(output)))
}

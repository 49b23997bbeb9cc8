package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

func TestCountAggregateReverseAndKeysOnly(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	nodes := startSampleCluster(t).GetManifest().Nodes
	cli := newCLI(t, nodes[0])
	for _, key := range []string{"query/1", "query/2", "query/3"} {
		cli.requireSuccess("put", key, "value")
	}
	cli.requireSuccess("put", "weight/a:1", "3")
	cli.requireSuccess("put", "weight/a:2", "4")
	for command, expected := range map[string]string{
		"aggregate query/ --group-segments 1":                         "GROUP  COUNT\nquery  3\n",
		"aggregate weight/ --group-segments 1 --separator : --values": "GROUP     COUNT  SUM  MIN  MAX\nweight/a  2      7    3    4\n",
		"aggregate absent/ --values":                                  "GROUP  COUNT  SUM  MIN  MAX\n       0      0    -    -\n",
		"count query/":                                                "3\n",
		"count --start query/2 --end query/3":                         "1\n",
		"scan query/ --reverse --limit 1":                             "query/3\tvalue\n",
		"scan query/ --reverse --keys-only":                           "query/3\nquery/2\nquery/1\n",
	} {
		if actual := cli.requireSuccess(strings.Fields(command)...); actual != expected {
			t.Errorf("%s printed %q, expected %q", command, actual, expected)
		}
	}
	for path, expected := range map[string]string{
		"count?prefix=query/":                            "3 []",
		"scan?prefix=query/&reverse=true&keys_only=true": "0 [{query/3 <nil>} {query/2 <nil>} {query/1 <nil>}]",
	} {
		response, err := http.Get("http://" + nodes[1].HTTPAddress + "/v1/" + path + "&timeout=5m")
		testkit.RequireNoError(t, err)
		var reply struct {
			Count int
			Items []struct{ Key, Value any }
		}
		testkit.RequireNoError(t, json.NewDecoder(response.Body).Decode(&reply))
		testkit.RequireNoError(t, response.Body.Close())
		if actual := fmt.Sprint(reply.Count, reply.Items); actual != expected {
			t.Errorf("%s returned %s, expected %s", path, actual, expected)
		}
	}
	db, err := client.Dial(t.Context(), client.Config{Addresses: []string{nodes[0].Address}, Timeout: clustertest.Timeout})
	testkit.RequireNoError(t, err)
	defer db.Close()
	checkReverseScanInTransaction(t, db)
}

// checkReverseScanInTransaction stops each scan at query/3. A concurrent write above that conflicts, and one below does not.
func checkReverseScanInTransaction(t *testing.T, db *client.Client) {
	t.Helper()
	var seen []string
	concurrentKeys := []string{"query/4", "query/25", "query/26"}
	_, err := db.Transact(t.Context(), func(transaction *client.Transaction) error {
		transaction.Put([]byte("query/5"), nil)
		for item, err := range transaction.Scan(t.Context(), client.ScanRequest{Prefix: []byte("query/"), Reverse: true}) {
			testkit.RequireNoError(t, err)
			if seen = append(seen, string(item.Key)); string(item.Key) == "query/3" {
				break
			}
		}
		_, err := db.Put(t.Context(), []byte(concurrentKeys[0]), nil, client.WriteOptions{})
		concurrentKeys = concurrentKeys[1:]
		return err
	})
	if expected := "query/5 query/3 query/5 query/4 query/3"; err != nil || strings.Join(seen, " ") != expected {
		t.Errorf("the runs saw %v with error %v, expected %s", seen, err, expected)
	}
}

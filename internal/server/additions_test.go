package server

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// startAdditionCluster puts the keys that start with "a" and with "z" in different ranges.
func startAdditionCluster(t *testing.T) (*testNode, *client.Client) {
	t.Helper()
	n, ctx := startCluster(t, 1)[0], newContext(t)
	requireValue(n.getAdmin().Split(ctx, &tidemarkv1.SplitRequest{Key: []byte("m")}))
	database := requireValue(client.Dial(ctx, client.Config{Addresses: []string{n.config.ListenAddress}}))
	t.Cleanup(func() { database.Close() })
	requireValue(database.Put(ctx, []byte("z/text"), []byte("text"), client.WriteOptions{}))
	return n, database
}

func expectValues(t *testing.T, database *client.Client, prefix, expected string) {
	t.Helper()
	var values []string
	for _, item := range requireValue(database.ScanPage(newContext(t), client.ScanRequest{Prefix: []byte(prefix)}, client.ReadOptions{})).Items {
		values = append(values, string(item.Value))
	}
	if actual := strings.Join(values, " "); actual != expected {
		t.Errorf("the keys with prefix %q have the values %q, expected %q", prefix, actual, expected)
	}
}

func newAddition(key string, delta int64) client.CommitWrite {
	return client.CommitWrite{Key: []byte(key), IsAddition: true, Delta: delta}
}

func TestAdditionsThroughEachInterface(t *testing.T) {
	n, database := startAdditionCluster(t)
	ctx, gateway := newContext(t), tidemarkv1.NewKVClient(n.dialNode())
	request := client.CommitRequest{Writes: []client.CommitWrite{newAddition("a/total", 1), newAddition("z/total", -1)}, RequestID: "once"}
	requireValue(database.Commit(ctx, request))
	requireValue(gateway.Commit(ctx, dataservice.EncodeCommit(&request)))
	request.RequestID = ""
	requireValue(gateway.Commit(ctx, dataservice.EncodeCommit(&request)))
	requireValue(gateway.Commit(ctx, &tidemarkv1.KVCommitRequest{Writes: []*tidemarkv1.CommitWrite{
		{Key: []byte("a/total"), Delta: new(int64(10))}, {Key: []byte("a/zero"), Delta: new(int64(0))},
	}}))
	n.expectHTTP("/v1/commit", `{"writes": [{"key": "a/total", "delta": 100}, {"key": "z/total", "delta": "-100"}]}`, http.StatusOK, "timestamp")

	for _, refused := range []string{`"z/text", "delta": 1`, `"z/total", "delta": "-9223372036854775807"`} {
		for _, otherKey := range []string{"a/total", "z/other"} {
			body := `{"request_id": "refused` + strconv.Itoa(len(refused)) + `", "writes": [{"key": "` + otherKey + `", "delta": 1}, {"key": ` + refused + `}]}`
			for range 2 {
				n.expectHTTP("/v1/commit", body, http.StatusPreconditionFailed, "overflows it")
			}
		}
	}
	for _, fields := range []string{`"delta": 1, "value": ""`, `"delta": 1, "is_deleted": true`, `"delta": 1, "ttl": "1h"`, `"delta": 1.5`} {
		n.expectHTTP("/v1/commit", `{"writes": [{"key": "a/total", `+fields+`}]}`, http.StatusBadRequest, "delta")
	}
	_, err := gateway.Commit(ctx, &tidemarkv1.KVCommitRequest{Writes: []*tidemarkv1.CommitWrite{{Key: []byte("a"), Delta: new(int64(1)), IsDeleted: true}}})
	expectCode(t, err, meta.CodeInvalidArgument, "must not be a delete")
	expectValues(t, database, "a/", "112 0")
	expectValues(t, database, "z/", "text -102")
}

func TestTransactReadsItsOwnAdditions(t *testing.T) {
	_, database := startAdditionCluster(t)
	ctx := newContext(t)
	requireValue(database.Put(ctx, []byte("a/1"), []byte("5"), client.WriteOptions{}))
	var values []string
	requireValue(database.Transact(ctx, func(transaction *client.Transaction) error {
		transaction.Put([]byte("a/2"), []byte("10"))
		transaction.Delete([]byte("a/3"))
		for _, key := range []string{"a/0", "a/1", "a/1", "a/2", "a/3", "z/1"} {
			transaction.Add([]byte(key), 2)
		}
		values = nil
		for _, request := range []client.ScanRequest{{}, {Reverse: true}, {KeysOnly: true}} {
			request.Prefix = []byte("a/")
			for item, err := range transaction.Scan(ctx, request) {
				if values = append(values, string(item.Value)); err != nil {
					return err
				}
			}
		}
		items, err := transaction.GetMany(ctx, [][]byte{[]byte("a/1"), []byte("z/1")})
		for _, item := range items {
			values = append(values, string(item.Value))
		}
		return err
	}))
	if expected := strings.Split("2,9,12,2,2,12,9,2,,,,,9,2", ","); !slices.Equal(values, expected) {
		t.Errorf("the function reads %q, expected %q", values, expected)
	}
	expectValues(t, database, "a/", "2 9 12 2")

	for _, steps := range []string{"add", "get add", "add get", "put add"} {
		runCount, key := 0, []byte("z/text")
		_, err := database.Transact(ctx, func(transaction *client.Transaction) (err error) {
			runCount++
			transaction.Add([]byte("a/0"), 1)
			for step := range strings.FieldsSeq(steps) {
				switch step {
				case "add":
					transaction.Add(key, 1)
				case "put":
					transaction.Put(key, []byte("other text"))
				default:
					_, _, err = transaction.Get(ctx, key)
				}
			}
			return err
		})
		if !errors.Is(err, client.ErrConditionFailed) || runCount != 1 {
			t.Errorf("the steps %q end with %v after %d runs, expected condition_failed after 1", steps, err, runCount)
		}
	}
	expectValues(t, database, "a/", "2 9 12 2")
}

// Every tenth transaction also reads a counter, and so conflicts with the others.
func TestConcurrentAdditionsAreExactInEverySnapshot(t *testing.T) {
	_, database := startAdditionCluster(t)
	ctx, keys := newContext(t), [][]byte{[]byte("a/total"), []byte("z/total")}
	var group errgroup.Group
	for i := range 100 {
		group.Go(func() error {
			_, err := database.Transact(ctx, func(transaction *client.Transaction) error {
				transaction.Add(keys[0], 1)
				if transaction.Add(keys[1], 1); i%10 != 0 {
					return nil
				}
				items, err := transaction.GetMany(ctx, keys)
				if err == nil && string(items[0].Value) != string(items[1].Value) {
					t.Errorf("a snapshot has the totals %q and %q, expected equal ones", items[0].Value, items[1].Value)
				}
				return err
			})
			return err
		})
	}
	testkit.RequireNoError(t, group.Wait())
	expectValues(t, database, "a/", "100")
	expectValues(t, database, "z/", "text 100")
}

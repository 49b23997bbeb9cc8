package router_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// testTimeout only ends a test that hangs.
const testTimeout = 30 * time.Second

var (
	stale  = router.ReadOptions{Staleness: 3 * time.Second}
	strong = router.ReadOptions{}
)

func newContext(t *testing.T) context.Context {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func dialNode(t *testing.T, cluster *fakecluster.Cluster, nodeID router.NodeID) *router.Client {
	t.Helper()
	db, err := cluster.Dial(nodeID)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { closeAndCheckTickets(t, db) })
	return db
}

// closeAndCheckTickets requires that every way in which a call can end has released its ticket.
func closeAndCheckTickets(t *testing.T, db *router.Client) {
	t.Helper()
	db.Close()
	testkit.WaitUntil(t, testTimeout, "all tickets are released", func() bool { return db.SumHeldTickets() == 0 })
}

// disableHedging is only for tests that assert which replica answers.
func disableHedging(db *router.Client) *router.Client {
	db.SetMinHedgeDelay(testTimeout)
	return db
}

func putKey(t *testing.T, db *router.Client, key, value string) router.Timestamp {
	t.Helper()
	timestamp, err := db.Put(newContext(t), []byte(key), []byte(value), router.WriteOptions{})
	if err != nil {
		t.Fatalf("Put(%q): %v", key, err)
	}
	return timestamp
}

func getKey(t *testing.T, db *router.Client, key string, options router.ReadOptions) router.GetResult {
	t.Helper()
	result, err := db.Get(newContext(t), []byte(key), options)
	if err != nil {
		t.Fatalf("Get(%q, %+v): %v", key, options, err)
	}
	return result
}

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// getErrorTimestamp returns the timestamp of an error of the expected class.
func getErrorTimestamp(t *testing.T, err, expected error) router.Timestamp {
	t.Helper()
	expectError(t, err, expected)
	typed, _ := errors.AsType[*router.Error](err)
	return typed.Timestamp
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func formatKey(index int) string { return fmt.Sprintf("key/%05d", index) }

// formatKeys returns every step-th key below end, from step on.
func formatKeys(step, end int) []string {
	var keys []string
	for i := step; i < end; i += step {
		keys = append(keys, formatKey(i))
	}
	return keys
}

func convertToBytes(keys ...string) [][]byte {
	converted := make([][]byte, len(keys))
	for i, key := range keys {
		converted[i] = []byte(key)
	}
	return converted
}

func formatItems(items []router.Item) string {
	var pairs []string
	for _, item := range items {
		pairs = append(pairs, string(item.Key)+"="+string(item.Value))
	}
	return fmt.Sprint(pairs)
}

// dialWithTimeout returns a client that is configured with the addresses of nodeIDs.
func dialWithTimeout(t *testing.T, cluster *fakecluster.Cluster, timeout time.Duration, nodeIDs ...router.NodeID) *router.Client {
	t.Helper()
	db, err := cluster.DialWithConfig(router.Config{Addresses: listAddresses(cluster, nodeIDs...), Timeout: timeout})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { closeAndCheckTickets(t, db) })
	return db
}

func listAddresses(cluster *fakecluster.Cluster, nodeIDs ...router.NodeID) (addresses []string) {
	for _, nodeID := range nodeIDs {
		addresses = append(addresses, cluster.GetNode(nodeID).GetAddress())
	}
	return addresses
}

func expectAtMost[T cmp.Ordered](t *testing.T, name string, actual, limit T) {
	t.Helper()
	if actual > limit {
		t.Fatalf("%s is %v, expected at most %v", name, actual, limit)
	}
}

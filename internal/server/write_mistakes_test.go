package server

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestExpiryInACoarserUnitIsRefused(t *testing.T) {
	c, ctx, expiry := startSharedCluster(t, 1), newContext(t), time.Now().Add(time.Hour)
	database := c.dialClient("admin")
	for _, expiresAt := range []int64{expiry.Unix(), expiry.UnixMilli(), expiry.UnixMicro()} {
		_, err := database.Put(ctx, []byte("a"), nil, client.WriteOptions{ExpiresAt: client.Timestamp(expiresAt)})
		expectCode(t, err, meta.CodeInvalidArgument, "expected Unix nanoseconds")
	}
	c.expectStatus("admin", http.StatusBadRequest, `/v1/put {"key":"a","value":"","expires_at":"1799218732"}`)
	c.expectStatus("admin", http.StatusOK, `/v1/put {"key":"a","value":"","expires_at":"1970-01-01T00:00:01Z"}`)
}
func TestIncrementRefusesTheRequestIDOfAnotherWrite(t *testing.T) {
	c, ctx, key := startSharedCluster(t, 1), newContext(t), []byte("counter")
	database := c.dialClient("admin")
	requireValue(database.Delete(ctx, key, client.WriteOptions{RequestID: "delete"}))
	requireValue(database.Put(ctx, key, []byte("5"), client.WriteOptions{RequestID: "put"}))
	requireValue(database.Commit(ctx, client.CommitRequest{Writes: []client.CommitWrite{{Key: key, Value: []byte("7")}}, RequestID: "commit"}))
	for _, requestID := range []string{"delete", "put", "commit"} {
		_, err := database.Increment(ctx, key, 1, client.WriteOptions{RequestID: requestID})
		expectCode(t, err, meta.CodeConditionFailed, "belongs to a put, delete or commit")
	}
	for range 2 {
		if result := requireValue(database.Increment(ctx, key, -7, client.WriteOptions{RequestID: "increment"})); result.Value != 0 {
			t.Errorf("the increment returned %d, expected 0", result.Value)
		}
		requireValue(database.Put(ctx, key, []byte("9"), client.WriteOptions{}))
	}
}

func TestIncrementRefusesTheRequestIDOfACollectedWrite(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	n, ctx := newTestNode(t, func(config *Config) { config.Retention = minRetention }).startNode(), t.Context()
	requireValue(n.getAdmin().Init(ctx, &tidemarkv1.InitRequest{ExpectedNodeCount: 1}))
	waitUntilReady(n)
	database := requireValue(client.Dial(ctx, client.Config{Addresses: []string{n.config.ListenAddress}, Timeout: testTimeout}))
	defer database.Close()
	key := []byte("counter")
	requireValue(n.getAdmin().Split(ctx, &tidemarkv1.SplitRequest{Key: []byte("m")}))
	increment := requireValue(database.Increment(ctx, key, 0, client.WriteOptions{RequestID: "increment"}))
	requireValue(database.Delete(ctx, key, client.WriteOptions{RequestID: "delete"}))
	requireValue(database.Commit(ctx, client.CommitRequest{Writes: []client.CommitWrite{{Key: key}}, RequestID: "commit"}))
	requireValue(database.Commit(ctx, client.CommitRequest{Writes: []client.CommitWrite{{Key: key}, {Key: []byte("z")}}, RequestID: "two ranges"}))
	timestamp := requireValue(database.Put(ctx, key, []byte("5"), client.WriteOptions{RequestID: "put"}))
	n.putValue("counter", "6")
	testkit.WaitUntil(t, testTimeout, "the put's timestamp is collected", func() bool {
		_, err := database.Get(ctx, key, client.ReadOptions{Timestamp: timestamp})
		return errors.Is(err, client.ErrHistoryCollected)
	})
	for _, requestID := range []string{"put", "delete", "commit", "two ranges"} {
		_, err := database.Increment(ctx, key, 1, client.WriteOptions{RequestID: requestID})
		expectCode(t, err, meta.CodeConditionFailed, "belongs to a put, delete or commit")
	}
	if repeated := requireValue(database.Increment(ctx, key, 0, client.WriteOptions{RequestID: "increment"})); repeated != increment {
		t.Errorf("the repeated increment returned %+v, expected %+v", repeated, increment)
	}
	if repeated := requireValue(database.Put(ctx, key, nil, client.WriteOptions{RequestID: "put"})); repeated != timestamp {
		t.Errorf("the repeated put returned timestamp %s, expected %s", repeated, timestamp)
	}
}

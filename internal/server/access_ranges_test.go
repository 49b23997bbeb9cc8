package server

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// addToken returns once the first node accepts the new token.
func (c *sharedCluster) addToken(name string, role security.Role, limits security.Limits) {
	c.tokens[name] = requireValue(security.CreateToken(c.certsDirectory, name, role, limits))
	directory := tidemarkv1.NewDirectoryClient(c.dialGRPC(name))
	testkit.WaitUntil(c.t, testTimeout, "the node has loaded the token", func() bool {
		_, err := directory.GetTopology(c.t.Context(), &tidemarkv1.GetTopologyRequest{})
		return err == nil
	})
}

func TestGetManySpansTheGapBetweenPrefixes(t *testing.T) {
	c, ctx := startSharedCluster(t, 1), newContext(t)
	administrator := tidemarkv1.NewAdminClient(c.dialGRPC("admin"))
	c.addToken("finance", security.RoleWriter, security.Limits{Prefixes: [][]byte{[]byte("billing/"), []byte("loans/")}})
	keys := [][]byte{[]byte("billing/1"), []byte("billing/7"), []byte("loans/1")}
	billing := c.dialClient("finance")
	for _, key := range keys {
		requireValue(billing.Put(ctx, key, nil, client.WriteOptions{}))
	}
	// In the second round, the client's cache lacks a bound that it sees as "billing0".
	for round := range 2 {
		if items := requireValue(billing.GetMany(ctx, keys, client.ReadOptions{})).Items; len(items) != len(keys) {
			t.Errorf("the get returned %d items, expected %d", len(items), len(keys))
		}
		requireValue(billing.GetMany(ctx, keys, client.ReadOptions{MaxStaleness: time.Minute}))
		requireValue(administrator.Split(ctx, &tidemarkv1.SplitRequest{Key: fmt.Append(nil, "cargo/secret", round)}))
	}
	c.expectLogLines(0, "request denied.*finance")
}

func TestIntervalOfManyRangesStaysWithinTheRate(t *testing.T) {
	const rate, rangeCount = 20, 40
	c, ctx := startSharedCluster(t, 1), newContext(t)
	administrator := tidemarkv1.NewAdminClient(c.dialGRPC("admin"))
	for index := range rangeCount {
		requireValue(administrator.Split(ctx, &tidemarkv1.SplitRequest{Key: fmt.Appendf(nil, "loans/%03d", index)}))
	}
	prefix := []byte("loans/")
	c.addToken("loans", security.RoleWriter, security.Limits{Prefixes: [][]byte{prefix}, Rate: rate})
	directory := tidemarkv1.NewDirectoryClient(c.dialGRPC("admin"))
	testkit.WaitUntil(t, testTimeout, "the directory has every range", func() bool {
		return len(requireValue(directory.ListRanges(ctx, &tidemarkv1.ListRangesRequest{Limit: 1000})).GetRanges()) > rangeCount+5
	})
	loans := c.dialClient("loans")
	requireValue(loans.Count(ctx, client.Interval{Prefix: prefix}, client.ReadOptions{}))
	requireValue(loans.Aggregate(ctx, client.AggregateRequest{Prefix: prefix}, client.ReadOptions{}))
	requireValue(loans.ScanPage(ctx, client.ScanRequest{Prefix: prefix}, client.ReadOptions{}))
	requireValue(loans.DeleteRange(ctx, client.DeleteRangeRequest{Prefix: prefix}))
}

func TestOnlyItsOwnerAndAdministratorsReleaseAHold(t *testing.T) {
	c, ctx := startSharedCluster(t, 1), newContext(t)
	c.addToken("dashboard", security.RoleReader, security.Limits{})
	timestamp := requireValue(c.dialClient("admin").Put(ctx, []byte("a"), nil, client.WriteOptions{}))
	names := []string{"admin", "billing", "dashboard"}
	directories := map[string]tidemarkv1.DirectoryClient{}
	for _, name := range names {
		directories[name] = tidemarkv1.NewDirectoryClient(c.dialGRPC(name))
	}
	for _, owner := range names {
		for _, name := range names {
			hold := requireValue(directories[owner].CreateHold(ctx, &tidemarkv1.CreateHoldRequest{Timestamp: int64(timestamp), Label: name})).GetHold()
			renewal := &tidemarkv1.RenewHoldRequest{HoldId: hold.GetId(), Ttl: durationpb.New(time.Hour)}
			requireValue(directories[owner].RenewHold(ctx, renewal))
			_, releaseErr := directories[name].ReleaseHold(ctx, &tidemarkv1.ReleaseHoldRequest{HoldId: hold.GetId()})
			_, renewalErr := directories[owner].RenewHold(ctx, renewal)
			isPermitted := name == owner || name == "admin"
			if isDenied := releaseErr != nil && apiconvert.FromStatus(releaseErr).Code == meta.CodePermissionDenied; isDenied == isPermitted || isDenied != (renewalErr == nil) {
				t.Errorf("%s released the hold of %s with error %v, and its renewal returned %v", name, owner, releaseErr, renewalErr)
			}
		}
	}
}

package router_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// groupByFirstSegment is the model of an aggregate with one segment and values.
func groupByFirstSegment(values map[string]int64) (groups []router.Group) {
	members := map[string][]int64{}
	for key, value := range values {
		segment, _, _ := strings.Cut(key, "/")
		members[segment] = append(members[segment], value)
	}
	for _, key := range slices.Sorted(maps.Keys(members)) {
		group := router.Group{Key: []byte(key), Count: int64(len(members[key])), Min: slices.Min(members[key]), Max: slices.Max(members[key])}
		for _, value := range members[key] {
			group.Sum += value
		}
		groups = append(groups, group)
	}
	return groups
}

func expectErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if expectError(t, err, router.ErrInvalidArgument); !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected it to contain %q", err, expected)
	}
}

func TestAggregateMatchesAModelWhileRangesSplitMergeAndFail(t *testing.T) {
	drawKey := rapid.StringOfN(rapid.SampledFrom([]rune("ab-/")), 1, 4, -1)
	checkInVirtualTime(t, func(r *rapid.T) {
		cluster, hedgingNode := fakecluster.StartWithHedgingGateway(fakecluster.Config{IsInMemory: true})
		defer cluster.Close()
		db, ctx := cluster.GetNode(3).GetGateway(), router.WithTimeout(r.Context(), testTimeout)
		if rapid.Bool().Draw(r, "forced hedging") {
			db = hedgingNode.GetGateway()
		}
		values := rapid.MapOf(drawKey, rapid.Int64Range(-99, 99)).Draw(r, "values")
		for key, value := range values {
			cluster.Load(key, strconv.FormatInt(value, 10))
		}
		// One of these precedes each scan of a replica: a key toggles the split there, and the empty string fails the scan.
		drawn := rapid.SliceOfN(rapid.OneOf(drawKey, rapid.SampledFrom([]string{"", "a/", "b"})), 0, 24).Draw(r, "events")
		events, isSplit := make(chan string, len(drawn)), make(chan map[string]bool, 1)
		isSplit <- map[string]bool{}
		for _, event := range drawn {
			events <- event
		}
		close(events)
		for nodeID := range router.NodeID(3) {
			cluster.GetNode(nodeID + 1).InterceptReads(func() *meta.Error {
				splitKeys := <-isSplit
				defer func() { isSplit <- splitKeys }()
				switch key, hasEvent := <-events; {
				case !hasEvent:
				case key == "":
					return meta.NewError(meta.CodeUnavailable, "the replica has failed")
				case splitKeys[key]:
					delete(splitKeys, key)
					cluster.Merge(key)
				default:
					splitKeys[key] = true
					cluster.Split(key)
				}
				return nil
			})
		}
		for isFirst := true; isFirst || len(events) > 0; isFirst = false {
			options := rapid.SampledFrom([]router.ReadOptions{stale, strong, {MaxStaleness: stale.Staleness}}).Draw(r, "options")
			result, err := db.Aggregate(ctx, router.AggregateRequest{GroupSegments: 1, Values: true}, options)
			if expected := groupByFirstSegment(values); err != nil || fmt.Sprint(result.Groups) != fmt.Sprint(expected) {
				r.Fatalf("the groups are %v with error %v, expected %v", result.Groups, err, expected)
			}
		}
	})
}

func TestAggregateDiscardsTheSubtotalsOfAFailedAttempt(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		values := map[string]int64{}
		for index := range meta.MaxCountRows + 10 {
			key := fmt.Sprintf("%02d/%06d", index/1000, index)
			values[key] = int64(index)
			cluster.Load(key, strconv.Itoa(index))
		}
		var scanCount atomic.Int32
		cluster.GetNode(3).InterceptReads(func() *meta.Error {
			if scanCount.Add(1) == 3 {
				return meta.NewError(meta.CodeUnavailable, "the replica has failed")
			}
			return nil
		})
		result, err := dialNode(t, cluster, 3).Aggregate(newContext(t), router.AggregateRequest{GroupSegments: 1, Values: true}, stale)
		testkit.RequireNoError(t, err)
		expectAtMost(t, "index of the failed scan", 3, scanCount.Load())
		expectEqual(t, "groups", fmt.Sprint(result.Groups), fmt.Sprint(groupByFirstSegment(values)))
	})
}

func TestOnlyTheFinalSumOfAnAggregateMayOverflow(t *testing.T) {
	runOnBothClients(t, fakecluster.Config{SplitKeys: []string{"a/3"}}, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		for index, value := range []int64{math.MaxInt64, math.MaxInt64, math.MaxInt64, math.MinInt64, math.MinInt64} {
			cluster.Load(fmt.Sprintf("a/%d", index), strconv.FormatInt(value, 10))
		}
		request := router.AggregateRequest{GroupSegments: 1, Values: true}
		result, err := db.Aggregate(newContext(t), request, stale)
		testkit.RequireNoError(t, err)
		expected := router.Group{Key: []byte("a"), Count: 5, Sum: math.MaxInt64 - 2, Min: math.MinInt64, Max: math.MaxInt64}
		expectEqual(t, "groups", fmt.Sprint(result.Groups), fmt.Sprint([]router.Group{expected}))
		cluster.Load("a/9", "3")
		_, err = db.Aggregate(newContext(t), request, stale)
		expectErrorText(t, err, `the sum of group "a" is outside`)
	})
}

func TestAggregateLimitsItsGroups(t *testing.T) {
	testkit.SkipIfShort(t)
	config := fakecluster.Config{SplitKeys: []string{"030000"}}
	runWithBothConnectors(t, config, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
		for index := range meta.MaxGroupCount + 1 {
			cluster.Load(fmt.Sprintf("%06d", index), "")
		}
		db := connect()
		result, err := db.Aggregate(newContext(t), router.AggregateRequest{Start: []byte("000001"), GroupSegments: 1}, stale)
		testkit.RequireNoError(t, err)
		expectEqual(t, "number of groups", len(result.Groups), meta.MaxGroupCount)
		_, err = db.Aggregate(newContext(t), router.AggregateRequest{GroupSegments: 1}, stale)
		expectErrorText(t, err, "over 100000 groups")
	})
}

func TestAggregateWaitsForTheFinalizationOfItsVersion(t *testing.T) {
	runWithBothConnectors(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
		cluster.SetActiveVersion(clusterversion.Aggregates - 1)
		db := connect()
		_, err := db.Aggregate(newContext(t), router.AggregateRequest{}, stale)
		expectErrorText(t, err, "tidemark upgrade finalize")
		cluster.SetActiveVersion(clusterversion.Aggregates)
		_, err = db.Aggregate(newContext(t), router.AggregateRequest{}, stale)
		testkit.RequireNoError(t, err)
	})
}

package router_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const raceKeyCount = 40

// raceFixture compares hedged reads with reads of the leaseholders at the same timestamp, which are never hedged.
type raceFixture struct {
	t             *testing.T
	db, reference *router.Client
	keys          [][]byte
	// hedgeWinCount and originalWinCount count the hedged reads by the attempt that answered.
	hedgeWinCount, originalWinCount atomic.Int64
}

func (f *raceFixture) checkResult(keys [][]byte, result router.ReadResult, err error) {
	if err != nil {
		f.t.Errorf("the read of %q failed: %v", keys, err)
		return
	}
	expected, err := f.reference.GetMany(f.t.Context(), keys, router.ReadOptions{Timestamp: result.ReadTimestamp, Route: router.RouteLeaseholder})
	isEqual := func(a, b router.Item) bool {
		return string(a.Key) == string(b.Key) && string(a.Value) == string(b.Value) && a.Timestamp == b.Timestamp
	}
	if err != nil || !slices.EqualFunc(result.Items, expected.Items, isEqual) {
		f.t.Errorf("the items at %s are %.2000q, expected %.2000q (error %v)", result.ReadTimestamp, formatItems(result.Items), formatItems(expected.Items), err)
	}
	for _, servedBy := range result.ServedBy {
		if servedBy.IsHedged && servedBy.IsFirstAttempt {
			f.originalWinCount.Add(1)
		} else if servedBy.IsHedged {
			f.hedgeWinCount.Add(1)
		}
	}
}

// checkBatch also requires exactly one result for each key.
func (f *raceFixture) checkBatch(ctx context.Context, options router.ReadOptions) {
	results, errs := make([]router.ReadResult, len(f.keys)), make([]error, len(f.keys))
	resultCounts := make([]atomic.Int32, len(f.keys))
	var pending sync.WaitGroup
	pending.Add(len(f.keys))
	f.db.StartGets(ctx, f.keys, options, func(index int, result router.GetResult, err error) {
		if resultCounts[index].Add(1) > 1 {
			f.t.Errorf("index %d was reported twice", index)
			return
		}
		item := router.Item{Key: slices.Clone(result.Key), Value: slices.Clone(result.Value), Timestamp: result.Timestamp}
		results[index] = router.ReadResult{ReadTimestamp: result.ReadTimestamp, Items: []router.Item{item}, ServedBy: []router.ServedBy{result.ServedBy}}
		errs[index] = err
		pending.Done()
	})
	pending.Wait()
	for index := range results {
		f.checkResult(f.keys[index:index+1], results[index], errs[index])
	}
}

func (f *raceFixture) checkRandomRead(ctx context.Context) {
	options := []router.ReadOptions{stale, {Staleness: time.Microsecond}, {MaxStaleness: time.Minute}}[rand.N(3)]
	start := rand.N(len(f.keys))
	keys := f.keys[start : start+1+rand.N(len(f.keys)-start)]
	switch rand.N(5) {
	case 0:
		f.checkBatch(ctx, options)
	case 1:
		result, err := f.db.GetMany(ctx, keys[:1], options)
		f.checkResult(keys[:1], result, err)
	case 2:
		result, err := f.db.GetMany(ctx, keys, options)
		f.checkResult(keys, result, err)
	case 3:
		result, err := f.db.ScanPage(ctx, router.ScanRequest{Start: keys[0], Limit: len(keys)}, options)
		f.checkResult(keys, result, err)
	default:
		// Both attempts can outlive this call.
		canceled, cancel := context.WithCancel(ctx)
		defer cancel()
		time.AfterFunc(rand.N(300*time.Microsecond), cancel)
		if result, err := f.db.GetMany(canceled, keys, options); err == nil {
			f.checkResult(keys, result, nil)
		}
	}
}

// Keys are written, ranges split, leases move, and replicas lag and pause, while each follower read races its hedges.
func TestRacingHedgesMatchTheLeaseholders(t *testing.T) {
	config := fakecluster.Config{Regions: slices.Concat(fakecluster.ThreeRegions, fakecluster.ThreeRegions[2:]), SplitKeys: []string{formatKey(raceKeyCount / 2)}}
	runWithBothConnectors(t, config, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
		f := &raceFixture{t: t, db: connect(), reference: dialNode(t, cluster, 1)}
		f.db.ForceHedging()
		for index := range raceKeyCount {
			cluster.Load(formatKey(index), formatKey(index))
			f.keys = append(f.keys, []byte(formatKey(index)))
		}
		ctx, end, share := newContext(t), time.Now().Add(time.Second), budget.NewPool(1<<30).NewShare()
		isRunning := func() bool {
			return !t.Failed() && (time.Now().Before(end) || f.hedgeWinCount.Load() == 0 || f.originalWinCount.Load() == 0)
		}
		var readerCount atomic.Int32
		for range 4 {
			readerCount.Add(1)
			go func() {
				defer readerCount.Add(-1)
				for ; isRunning(); time.Sleep(rand.N(20 * time.Millisecond)) {
					// The reservation is not closed, which would hide a leak.
					reservation := share.NewReservation()
					f.checkRandomRead(budget.WithReservation(ctx, &reservation))
					reservation.EndRead(budget.ReplyToGet, 0, 0) // It releases only the spare bytes.
				}
			}()
		}
		for step, splitIndexes := 0, rand.Perm(raceKeyCount); isRunning(); step++ {
			changeCluster(cluster)
			if index := step / 8; step%8 == 0 && index < raceKeyCount && splitIndexes[index] != raceKeyCount/2 {
				cluster.Split(formatKey(splitIndexes[index]))
			}
			// The gateway fetches the large values in a second step.
			key, repeatCount := formatKey(rand.N(raceKeyCount)), []int{1, 1, 100, 10_000}[rand.N(4)]
			putKey(t, f.reference, key, strings.Repeat(fmt.Sprint(key, step), repeatCount))
		}
		testkit.WaitUntil(t, testTimeout, "all reads have returned", func() bool { return readerCount.Load() == 0 })
		t.Logf("hedges won %d races, and original attempts %d", f.hedgeWinCount.Load(), f.originalWinCount.Load())
		testkit.WaitUntil(t, testTimeout, "all memory is released", func() bool { return f.db.GetPendingBytes() == 0 && share.GetUsedBytes() == 0 })
	})
}

// changeCluster moves the replicas and the lease of a random range, and sets the lag of one node and pauses another briefly.
func changeCluster(cluster *fakecluster.Cluster) {
	drawNode := func() *fakecluster.Node { return cluster.GetNode(1 + rand.N[router.NodeID](4)) }
	key := formatKey(rand.N(raceKeyCount))
	cluster.MoveLease(key, 1+rand.N[router.NodeID](2))
	cluster.MoveReplicas(key, 1, 2, 3+rand.N[router.NodeID](2))
	drawNode().SetLag([]time.Duration{0, 0, 20 * time.Millisecond, 10 * time.Second}[rand.N(4)])
	paused := drawNode()
	paused.SetPaused(true)
	time.Sleep(time.Millisecond)
	paused.SetPaused(false)
	time.Sleep(3 * time.Millisecond)
}

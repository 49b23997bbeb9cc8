package router_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// listDeletedSpans returns the spans of the writes of one DeleteRange that node 1 commits.
func listDeletedSpans(t *testing.T, cluster *fakecluster.Cluster, db *router.Client, request router.DeleteRangeRequest) (spans []string) {
	t.Helper()
	var mutex sync.Mutex
	cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply func() (hlc.Timestamp, *meta.Error)) (hlc.Timestamp, *meta.Error) {
		mutex.Lock()
		defer mutex.Unlock()
		timestamp, err := apply()
		if err == nil {
			spans = append(spans, fmt.Sprintf("[%s, %s)", write.Key, write.EndKey))
		}
		return timestamp, err
	})
	_, err := db.DeleteRange(newContext(t), request)
	testkit.RequireNoError(t, err)
	return spans
}

// The leaseholder confirms 2 ranges one by one, and 40 in one request. The directories never learn of the merges.
func TestDeleteRangeWritesOnceInAMergedRange(t *testing.T) {
	for _, rangeCount := range []int{2, 40} {
		splitKeys := formatKeys(1, rangeCount)
		runWithBothConnectors(t, fakecluster.Config{SplitKeys: splitKeys}, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
			db := connect()
			testkit.RequireNoError(t, db.WarmCache(newContext(t)))
			cluster.FreezeDirectory(1, 2, 3)
			for _, key := range splitKeys {
				cluster.Merge(key)
			}
			spans := listDeletedSpans(t, cluster, db, router.DeleteRangeRequest{Start: []byte("a"), End: []byte("z")})
			expectEqual(t, "deleted spans", fmt.Sprint(spans), "[[a, z)]")
		})
	}
}

func TestDeleteRangeStartsAfterALongestKey(t *testing.T) {
	runOnBothClients(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		prefix := strings.Repeat("a", meta.MaxKeyBytes-1)
		start := []byte(prefix + "a\x00")
		spans := listDeletedSpans(t, cluster, db, router.DeleteRangeRequest{Start: start, End: []byte("z")})
		expectEqual(t, "deleted spans", fmt.Sprint(spans), "[["+prefix+"b, z)]")
		for _, keyless := range []router.DeleteRangeRequest{
			{Start: start, End: []byte(prefix + "b")}, {Prefix: start}, {Start: []byte(strings.Repeat("\xff", meta.MaxKeyBytes+1))},
		} {
			expectError(t, getError(db.DeleteRange(newContext(t), keyless)), router.ErrInvalidArgument)
		}
	})
}

func TestCommitLimitCountsCurrentRanges(t *testing.T) {
	// The two groups of keys are in different pages of the directory.
	splitKeys := formatKeys(1, 1000)
	var request router.CommitRequest
	for index := range meta.MaxTransactionRanges + 1 {
		request.Writes = append(request.Writes, router.CommitWrite{Key: []byte(formatKey(index + index/100*800))})
	}
	runWithBothConnectors(t, fakecluster.Config{SplitKeys: splitKeys}, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
		cluster.GetNode(1).HandleSteps(func(*meta.StepRequest) (meta.Vote, *meta.Error) {
			return meta.Vote{Kind: meta.VotePrepared, Timestamp: hlc.FromTime(time.Now()), ValidUntil: hlc.MaxTimestamp}, nil
		})
		db := connect()
		testkit.RequireNoError(t, db.WarmCache(newContext(t)))
		expectError(t, getError(db.Commit(newContext(t), request)), router.ErrInvalidArgument)

		cluster.FreezeDirectory(1, 2, 3)
		cluster.Merge(formatKey(901))
		expectError(t, getError(db.Commit(newContext(t), request)), router.ErrUnavailable)
		cluster.FreezeDirectory(3)
		testkit.RequireNoError(t, getError(db.Commit(newContext(t), request)))
	})
}

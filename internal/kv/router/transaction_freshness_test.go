package router_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// runWithClockAhead has the keys from "m" on node 2, whose clock is ahead of that of node 1, which has the others.
// writer is another client than db, so that db does not know its commit timestamps.
func runWithClockAhead(t *testing.T, test func(t *testing.T, db, writer *router.Client)) {
	t.Helper()
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		t.Helper()
		cluster.Split("m")
		cluster.MoveLease("a", 1)
		cluster.MoveLease("z", 2)
		for _, key := range []string{"a", "z/1", "z/3", "z/5"} {
			cluster.Load(key, "old")
		}
		time.Sleep(time.Second)
		cluster.GetNode(2).SetClockOffset(300 * time.Millisecond)
		test(t, dialNode(t, cluster, 3), dialNode(t, cluster, 3))
	})
}

func deleteKey(t *testing.T, db *router.Client, key string) {
	t.Helper()
	_, err := db.Delete(t.Context(), []byte(key), router.WriteOptions{})
	testkit.RequireNoError(t, err)
}

func readInTransaction(t *testing.T, transaction *transactionRun, keys ...string) string {
	t.Helper()
	items, err := transaction.GetMany(t.Context(), convertToBytes(keys...))
	testkit.RequireNoError(t, err)
	return formatItems(items)
}

func scanInTransaction(ctx context.Context, transaction *transactionRun, request router.ScanRequest, maxRowCount int) (string, error) {
	var items []router.Item
	for item, err := range transaction.Scan(ctx, request) {
		if items = append(items, item); err != nil || len(items) == maxRowCount {
			return formatItems(items), err
		}
	}
	return formatItems(items), nil
}

func TestReadOnlyTransactionSeesWritesOfALeaseholderThatIsAhead(t *testing.T) {
	for _, test := range []struct {
		// keys are read, or else up to maxRowCount rows of a scan.
		keys             []string
		maxRowCount      int
		isReverse        bool
		putKey           string
		deletedKey       string
		expected         string
		expectedRunCount int
	}{
		{keys: []string{"z/1"}, putKey: "z/1", expected: "[z/1=new]", expectedRunCount: 2},
		{keys: []string{"z/1", "z/2"}, putKey: "z/2", expected: "[z/1=old z/2=new]", expectedRunCount: 2},
		{keys: []string{"z/1"}, deletedKey: "z/1", expected: "[]", expectedRunCount: 2},
		{keys: []string{"z/1", "z/2"}, putKey: "z/3", expected: "[z/1=old]", expectedRunCount: 1},
		{maxRowCount: 9, putKey: "z/6", expected: "[z/1=old z/3=old z/5=old z/6=new]", expectedRunCount: 2},
		{maxRowCount: 9, deletedKey: "z/5", expected: "[z/1=old z/3=old]", expectedRunCount: 2},
		{maxRowCount: 2, deletedKey: "z/3", expected: "[z/1=old z/5=old]", expectedRunCount: 2},
		{maxRowCount: 2, putKey: "z/5", expected: "[z/1=old z/3=old]", expectedRunCount: 1},
		{maxRowCount: 1, isReverse: true, putKey: "z/6", expected: "[z/6=new]", expectedRunCount: 2},
		{maxRowCount: 1, isReverse: true, putKey: "z/1", expected: "[z/5=old]", expectedRunCount: 1},
	} {
		t.Run(test.expected, func(t *testing.T) {
			runWithClockAhead(t, func(t *testing.T, db, writer *router.Client) {
				if test.putKey != "" {
					putKey(t, writer, test.putKey, "new")
				} else {
					deleteKey(t, writer, test.deletedKey)
				}
				rows, runCount := "", 0
				_, err := runTransaction(t.Context(), db, func(transaction *transactionRun) (err error) {
					runCount++
					if readInTransaction(t, transaction, "a"); test.keys != nil {
						rows = readInTransaction(t, transaction, test.keys...)
					} else {
						request := router.ScanRequest{Prefix: []byte("z/"), Limit: 1, Reverse: test.isReverse}
						rows, err = scanInTransaction(t.Context(), transaction, request, test.maxRowCount)
					}
					return err
				})
				testkit.RequireNoError(t, err)
				expectEqual(t, "rows", rows, test.expected)
				expectEqual(t, "run count", runCount, test.expectedRunCount)
			})
		})
	}
}

func TestTransactionReturnsNoErrorThatRestsOnAStaleSnapshot(t *testing.T) {
	runWithClockAhead(t, func(t *testing.T, db, writer *router.Client) {
		putKey(t, writer, "z/2", "new")
		errAbsent := errors.New("the key is absent")
		requireKey := func(key string) error {
			_, err := runTransaction(t.Context(), db, func(transaction *transactionRun) error {
				if readInTransaction(t, transaction, "a"); readInTransaction(t, transaction, key) == "[]" {
					return errAbsent
				}
				return nil
			})
			return err
		}
		testkit.RequireNoError(t, requireKey("z/2"))
		expectError(t, requireKey("z/4"), errAbsent)
	})
}

// Since before the transaction began, one of the keys "b" and "z/2" has always had a row.
func TestReadOnlyTransactionNoticesAKeyThatWasPutAndDeleted(t *testing.T) {
	runWithClockAhead(t, func(t *testing.T, db, writer *router.Client) {
		putKey(t, writer, "z/2", "new")
		var rows string
		_, err := runTransaction(t.Context(), db, func(transaction *transactionRun) error {
			isFirstRun := rows == ""
			if rows = readInTransaction(t, transaction, "b") + readInTransaction(t, transaction, "z/2"); isFirstRun {
				putKey(t, writer, "b", "new")
				deleteKey(t, writer, "z/2")
			}
			return nil
		})
		testkit.RequireNoError(t, err)
		expectEqual(t, "rows", rows, "[b=new][]")
	})
}

func TestReadOnlyTransactionDoesNotStarve(t *testing.T) {
	for keyCount, expectedRunCount := range map[int]int{1: 2, 100: 3} {
		t.Run(fmt.Sprintf("%d keys", keyCount), func(t *testing.T) {
			runWithClockAhead(t, func(t *testing.T, db, writer *router.Client) {
				runCount := 0
				_, err := runTransaction(t.Context(), db, func(transaction *transactionRun) error {
					runCount++
					key := fmt.Sprintf("z/queue/%d", runCount%keyCount)
					readInTransaction(t, transaction, "a")
					putKey(t, writer, key, "new")
					readInTransaction(t, transaction, key)
					return nil
				})
				testkit.RequireNoError(t, err)
				expectEqual(t, "run count", runCount, expectedRunCount)
			})
		})
	}
}

func TestTransactionConfirmsAnErrorThatWrapsAClientError(t *testing.T) {
	for code, expectedRunCount := range map[meta.Code]int{meta.CodeConditionFailed: 2, meta.CodeUnavailable: 2, meta.CodeOutcomeUnknown: 1} {
		t.Run(fmt.Sprint(code), func(t *testing.T) {
			runWithClockAhead(t, func(t *testing.T, db, writer *router.Client) {
				putKey(t, writer, "z/2", "new")
				runCount := 0
				_, err := runTransaction(t.Context(), db, func(transaction *transactionRun) error {
					runCount++
					if readInTransaction(t, transaction, "a"); readInTransaction(t, transaction, "z/2") == "[]" {
						return fmt.Errorf("the key is absent: %w", &router.Error{Code: code})
					}
					return nil
				})
				expectEqual(t, "run count", runCount, expectedRunCount)
				expectEqual(t, "has failed", err != nil, expectedRunCount == 1)
			})
		})
	}
}

// The function reads new keys on both sides of a range that denies all reads.
func TestReadOnlyTransactionDoesNotStarveBesideAnUnreadableRange(t *testing.T) {
	for name, test := range map[string]struct {
		listRequests     func(runCount int) []router.ScanRequest
		keyFormats       []string
		expectedRunCount int
	}{
		"both sides": {keyFormats: []string{"n/%d", "z/%d"}, expectedRunCount: 3},
		"alternating": {listRequests: func(runCount int) []router.ScanRequest {
			return []router.ScanRequest{{Prefix: fmt.Appendf(nil, "%c/%d", "nz"[runCount%2], runCount)}}
		}, expectedRunCount: 5},
		"one new bound": {listRequests: func(runCount int) []router.ScanRequest {
			return []router.ScanRequest{{Start: []byte("n/0"), End: fmt.Appendf(nil, "n/%d", runCount)}, {Start: fmt.Appendf(nil, "z/%d", 9-runCount)}}
		}, expectedRunCount: 3},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
				for key, nodeID := range map[string]meta.NodeID{"m": 2, "s": 3, "t": 2} {
					cluster.Split(key)
					cluster.MoveLease(key, nodeID)
				}
				cluster.MoveLease("a", 1)
				cluster.MoveReplicas("s", 3)
				time.Sleep(time.Second)
				cluster.GetNode(3).InterceptReads(func() *meta.Error { return meta.NewError(meta.CodePermissionDenied, "the test denies the range") })
				db, writer, runCount := dialNode(t, cluster, 1), dialNode(t, cluster, 1), 0
				_, err := runTransaction(t.Context(), db, func(transaction *transactionRun) error {
					if runCount++; runCount > 8 {
						return nil
					}
					readInTransaction(t, transaction, "a")
					putKey(t, writer, "a", "new")
					time.Sleep(10 * time.Millisecond)
					for _, format := range test.keyFormats {
						readInTransaction(t, transaction, fmt.Sprintf(format, runCount))
					}
					if test.listRequests != nil {
						for _, request := range test.listRequests(runCount) {
							_, err := scanInTransaction(t.Context(), transaction, request, 1)
							testkit.RequireNoError(t, err)
						}
					}
					return nil
				})
				testkit.RequireNoError(t, err)
				expectEqual(t, "run count", runCount, test.expectedRunCount)
			})
		})
	}
}

package router_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// contendedKey answers each of the first conflictCount commits with a conflict.
type contendedKey struct {
	conflictCount int
	// refuseRenewal returns the answer to a renewal.
	refuseRenewal func() *meta.Error

	mutex          sync.Mutex
	conflictCounts []uint8
	// reservedAt has the times of the renewals, and of the commits that reserve.
	reservedAt []time.Time
}

func (k *contendedKey) handleStep(request *meta.StepRequest) (meta.Vote, *meta.Error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if request.ConflictCount >= meta.MinReservingConflicts {
		k.reservedAt = append(k.reservedAt, time.Now())
	}
	if meta.IsRenewal(&request.Header, int(request.ConflictCount)) {
		return meta.Vote{}, k.refuseRenewal()
	}
	if k.conflictCounts = append(k.conflictCounts, request.ConflictCount); len(k.conflictCounts) <= k.conflictCount {
		return meta.Vote{Kind: meta.VoteFinal, Failure: meta.NewConflict(request.Header.Key, 1)}, nil
	}
	return meta.Vote{Kind: meta.VoteFinal, Timestamp: hlc.FromTime(time.Now())}, nil
}

func (k *contendedKey) handleClusterSteps(cluster *fakecluster.Cluster) {
	for nodeID := range router.NodeID(3) {
		cluster.GetNode(nodeID + 1).HandleSteps(k.handleStep)
	}
}

// runTransaction has one run of each of runDurations, and returns a minute after the commit, with the time of that commit.
func (k *contendedKey) runTransaction(t *testing.T, runDurations ...time.Duration) (committedAt time.Time) {
	t.Helper()
	k.conflictCount = len(runDurations) - 1
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		t.Helper()
		k.handleClusterSteps(cluster)
		_, err := runTransaction(t.Context(), dialNode(t, cluster, 1), func(transaction *transactionRun) error {
			transaction.Put([]byte("a"), []byte(readInTransaction(t, transaction, "a")))
			time.Sleep(runDurations[0])
			runDurations = runDurations[1:]
			return nil
		})
		testkit.RequireNoError(t, err)
		committedAt = time.Now()
		time.Sleep(time.Minute)
	})
	return committedAt
}

func acceptRenewal() *meta.Error { return meta.NewError(meta.CodeTimestampRefused, "renewed") }

func (k *contendedKey) findLongestGap() (longest time.Duration) {
	for i := 1; i < len(k.reservedAt); i++ {
		longest = max(longest, k.reservedAt[i].Sub(k.reservedAt[i-1]))
	}
	return longest
}

func (k *contendedKey) requireConflictCounts(t *testing.T, expected ...uint8) {
	t.Helper()
	if !slices.Equal(k.conflictCounts, expected) {
		t.Errorf("the commits have the conflict counts %v, expected %v", k.conflictCounts, expected)
	}
}

func TestTransactRenewsAShortReservationDuringLongRuns(t *testing.T) {
	key := &contendedKey{refuseRenewal: acceptRenewal}
	committedAt := key.runTransaction(t, slices.Repeat([]time.Duration{70 * time.Second}, 6)...)
	key.requireConflictCounts(t, 0, 1, 2, 3, 3, 3)
	if gap := key.findLongestGap(); gap >= meta.MinReservation {
		t.Errorf("the reservation had no renewal for %v, expected less than %v", gap, meta.MinReservation)
	}
	if delay := key.reservedAt[len(key.reservedAt)-1].Sub(committedAt); delay > renewalTolerance {
		t.Errorf("a renewal arrived %v after the commit", delay)
	}
}

// renewalTolerance covers a renewal that is in flight.
const renewalTolerance = 100 * time.Millisecond

func TestTransactAsksForALongReservationIfRenewalsFail(t *testing.T) {
	key := &contendedKey{refuseRenewal: func() *meta.Error { return meta.NewError(meta.CodeOutcomeUnknown, "the reply is lost") }}
	key.runTransaction(t, slices.Repeat([]time.Duration{2 * time.Second}, 6)...)
	key.requireConflictCounts(t, 0, 1, 2, 3, 4, 5)
}

// Each run takes a second. The rows expire during the seventh to the tenth of eleven runs, so the commits before those reserve nothing.
func TestTransactReservesNothingWhileItsRowsExpire(t *testing.T) {
	keys := []string{"a/0", "a/1", "a/2", "a/3"}
	for name, readRows := range map[string]func(*testing.T, *transactionRun){
		"get": func(t *testing.T, transaction *transactionRun) {
			t.Helper()
			readInTransaction(t, transaction, keys...)
		},
		"scan": func(t *testing.T, transaction *transactionRun) {
			t.Helper()
			_, err := scanInTransaction(t.Context(), transaction, router.ScanRequest{Prefix: []byte("a/"), KeysOnly: true}, len(keys))
			testkit.RequireNoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			key := &contendedKey{conflictCount: 10, refuseRenewal: acceptRenewal}
			runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
				t.Helper()
				key.handleClusterSteps(cluster)
				db := dialNode(t, cluster, 1)
				for i, rowKey := range keys {
					expiresAt := hlc.FromTime(time.Now().Add(6500*time.Millisecond + time.Duration(i)*time.Second))
					_, err := db.Put(t.Context(), []byte(rowKey), nil, router.WriteOptions{ExpiresAt: expiresAt})
					testkit.RequireNoError(t, err)
				}
				_, err := runTransaction(t.Context(), db, func(transaction *transactionRun) error {
					readRows(t, transaction)
					transaction.Put([]byte("a/count"), nil)
					time.Sleep(time.Second)
					return nil
				})
				testkit.RequireNoError(t, err)
			})
			key.requireConflictCounts(t, 0, 1, 2, 3, 3, 0, 0, 0, 0, 3, 3)
			if gap := key.findLongestGap(); gap < 4*time.Second {
				t.Errorf("the longest time without a renewal is %v, expected the four runs after commits without a reservation", gap)
			}
		})
	}
}

// runPartialScans has seven runs of a second, each of which reads only the oldest row. One row expires per expiryInterval.
func runPartialScans(t *testing.T, expiryInterval time.Duration) *contendedKey {
	t.Helper()
	key := &contendedKey{conflictCount: 6, refuseRenewal: acceptRenewal}
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		t.Helper()
		key.handleClusterSteps(cluster)
		db := dialNode(t, cluster, 1)
		for i := range byte(8) {
			expiresAt := hlc.FromTime(time.Now().Add(500*time.Millisecond + time.Duration(i)*expiryInterval))
			_, err := db.Put(t.Context(), []byte{'a', i}, nil, router.WriteOptions{ExpiresAt: expiresAt})
			testkit.RequireNoError(t, err)
		}
		_, err := runTransaction(t.Context(), db, func(transaction *transactionRun) error {
			_, scanErr := scanInTransaction(t.Context(), transaction, router.ScanRequest{Prefix: []byte("a")}, 1)
			transaction.Put([]byte("b"), nil)
			time.Sleep(time.Second)
			return scanErr
		})
		testkit.RequireNoError(t, err)
	})
	return key
}

func TestTransactReservesOnlyOnceIfItsPartialScansExpire(t *testing.T) {
	runPartialScans(t, time.Second).requireConflictCounts(t, 0, 1, 2, 3, 0, 0, 0)
}

func TestKnownIssuePartialScanReservesNothingForARunWithoutAnExpiry(t *testing.T) {
	var violation error
	// Rows expire during the fifth and the seventh run. The fifth commit precedes the run between them.
	if counts := runPartialScans(t, 2*time.Second).conflictCounts; counts[4] < meta.MinReservingConflicts {
		violation = fmt.Errorf("the commits have the conflict counts %v, expected a reservation from the fifth", counts)
	}
	testkit.RequireKnownIssue(t, violation)
}

// Each run reads a row that would expire during the next, but that another caller writes again.
func TestTransactReservesARowThatIsWrittenBeforeItsExpiry(t *testing.T) {
	key := &contendedKey{conflictCount: 5, refuseRenewal: acceptRenewal}
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		t.Helper()
		key.handleClusterSteps(cluster)
		writer := dialNode(t, cluster, 1)
		_, err := runTransaction(t.Context(), dialNode(t, cluster, 1), func(transaction *transactionRun) error {
			transaction.Put([]byte("b"), []byte(readInTransaction(t, transaction, "a")))
			time.Sleep(time.Second)
			_, putErr := writer.Put(t.Context(), []byte("a"), nil, router.WriteOptions{ExpiresAt: hlc.FromTime(time.Now().Add(1500 * time.Millisecond))})
			return putErr
		})
		testkit.RequireNoError(t, err)
	})
	key.requireConflictCounts(t, 0, 1, 2, 3, 3, 3)
}

func TestFunctionThatHangsLosesItsReservation(t *testing.T) {
	key := &contendedKey{refuseRenewal: acceptRenewal}
	key.runTransaction(t, time.Second, time.Second, time.Second, time.Second, time.Minute)
	if gap := key.findLongestGap(); gap < 50*time.Second {
		t.Errorf("the longest time without a renewal is %v, expected most of the last run", gap)
	}
}

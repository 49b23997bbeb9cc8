package router_test

import (
	"context"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

func TestGetManyDoesNotMixClusterGenerations(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{SplitKeys: []string{"m"}}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.MoveLease("z", 2)
		cluster.GetNode(2).SetGeneration(1)
		_, err := dialNode(t, cluster, 1).GetMany(newContext(t), convertToBytes("a", "z"), strong)
		expectError(t, err, router.ErrHistoryCollected)
	})
}

// setGeneration stands for a recovery.
func setGeneration(cluster *fakecluster.Cluster, generation meta.ClusterGeneration) {
	for nodeID := range meta.NodeID(3) {
		cluster.GetNode(nodeID + 1).SetGeneration(generation)
	}
}

func TestReadOnlyTransactionRunsAgainAfterARecovery(t *testing.T) {
	for name, readAfterRecovery := range map[string]func(context.Context, *transactionRun) error{
		"get": func(ctx context.Context, transaction *transactionRun) error {
			_, _, err := transaction.Get(ctx, []byte("z"))
			return err
		},
		"get of two keys": func(ctx context.Context, transaction *transactionRun) error {
			_, err := transaction.GetMany(ctx, convertToBytes("b", "z"))
			return err
		},
		"scan": func(ctx context.Context, transaction *transactionRun) error {
			_, err := scanInTransaction(ctx, transaction, router.ScanRequest{Start: []byte("m")}, 10)
			return err
		},
		"confirmation": func(context.Context, *transactionRun) error { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{SplitKeys: []string{"m"}}, func(t *testing.T, cluster *fakecluster.Cluster) {
				for _, key := range []string{"a", "b", "z"} {
					cluster.Load(key, "old")
				}
				setGeneration(cluster, 1)
				runCount := 0
				_, err := runTransaction(newContext(t), dialNode(t, cluster, 1), func(transaction *transactionRun) error {
					runCount++
					readInTransaction(t, transaction, "a")
					readInTransaction(t, transaction, "b")
					setGeneration(cluster, 2)
					err := readAfterRecovery(t.Context(), transaction)
					if runCount == 1 && name != "confirmation" {
						expectError(t, err, router.ErrHistoryCollected)
					}
					return err
				})
				expectEqual(t, "error", err, nil)
				expectEqual(t, "run count", runCount, 2)
			})
		})
	}
}

func TestTransactionFailsIfEachRunMixesTheSameGenerations(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{SplitKeys: []string{"m"}}, func(t *testing.T, cluster *fakecluster.Cluster) {
		_, err := runTransaction(newContext(t), dialNode(t, cluster, 1), func(transaction *transactionRun) error {
			setGeneration(cluster, 0)
			readInTransaction(t, transaction, "a")
			setGeneration(cluster, 1)
			_, _, _ = transaction.Get(t.Context(), []byte("z"))
			return nil
		})
		expectError(t, err, router.ErrHistoryCollected)
	})
}

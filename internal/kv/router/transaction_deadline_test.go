package router_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestReadBehindATransactionsFirstReadEndsAtItsOwnDeadline(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		const timeout = 50 * time.Millisecond
		cluster.MoveLease("a", 1)
		db := dialNode(t, cluster, 3)
		cluster.GetNode(1).SetReadDelay(10 * timeout)
		_, err := runTransaction(t.Context(), db, func(transaction *transactionRun) error {
			var firstRead sync.WaitGroup
			defer firstRead.Wait()
			firstRead.Go(func() { _, _, _ = transaction.Get(t.Context(), []byte("a")) })
			time.Sleep(time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			startedAt := time.Now()
			_, _, err := transaction.Get(ctx, []byte("b"))
			if duration := time.Since(startedAt); duration > timeout || !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, router.ErrUnavailable) {
				t.Errorf("the second read returned %v after %v, expected unavailable at its deadline", err, duration)
			}
			return nil
		})
		testkit.RequireNoError(t, err)
	})
}

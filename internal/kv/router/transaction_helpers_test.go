package router_test

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/kv/router/transaction"
)

type transactionRun = transaction.Transaction

// runTransaction is client.Client.Transact.
func runTransaction(ctx context.Context, db *router.Client, run func(*transactionRun) error) (router.Timestamp, error) {
	return transaction.RunFunction(ctx, db, 0, run)
}

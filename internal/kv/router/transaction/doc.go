// Package transaction runs the function of client.Client.Transact: its snapshot, its buffered writes and its repeats after conflicts.
//
// It only reads and commits through a Client, as the Python and Node.js packages do through a gateway. It knows no range or node.
// The router's tests cover it, because they have the cluster that it needs.
package transaction

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

// Client is what a transaction needs of a router.Client.
type Client interface {
	GetMany(ctx context.Context, keys [][]byte, options router.ReadOptions) (router.ReadResult, error)
	ScanPage(ctx context.Context, request router.ScanRequest, options router.ReadOptions) (router.ReadResult, error)
	Commit(ctx context.Context, request router.CommitRequest) (hlc.Timestamp, error)
	GetLastCommit() hlc.Timestamp
	GetTimeout(ctx context.Context, elapsed time.Duration) time.Duration
	ReadMonotonic() hlc.Instant
}

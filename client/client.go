package client

import (
	"context"
	"iter"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct{ router *router.Client }

// Dial learns the cluster's nodes from the first of config.Addresses that answers. Once one has had its share of the timeout, it also asks the next.
// Connections to nodes are opened when calls need them.
func Dial(ctx context.Context, config Config) (*Client, error) {
	dialed, err := router.Dial(ctx, config)
	if err != nil {
		return nil, err
	}
	return &Client{dialed}, nil
}

// Close ends all calls in progress and closes all connections.
func (c *Client) Close() { c.router.Close() }

// Get reads one key. An absent key is not an error.
func (c *Client) Get(ctx context.Context, key []byte, options ReadOptions) (GetResult, error) {
	return c.router.Get(ctx, key, options)
}

// GetMany reads up to 10,000 keys at one timestamp, and returns those that exist, in request order.
func (c *Client) GetMany(ctx context.Context, keys [][]byte, options ReadOptions) (ReadResult, error) {
	return c.router.GetMany(ctx, keys, options)
}

// GetAsync is Get without a goroutine, a context or an allocation per call. It copies key, and calls done
// exactly once, possibly before it returns. The result's key and value are valid only until done returns.
// done must not block, because it delays the other replies of its connection.
func (c *Client) GetAsync(key []byte, options ReadOptions, done func(GetResult, error)) {
	c.router.GetAsync(key, options, done)
}

// GetAsyncBatch is GetAsync for each of keys, at a fraction of the CPU time, and with one packet for each node.
// The reads are independent: unlike those of GetMany, they may fail separately, and have different timestamps
// unless options fix one. done is called once with each index of keys, in any order and possibly concurrently.
func (c *Client) GetAsyncBatch(keys [][]byte, options ReadOptions, done func(index int, result GetResult, err error)) {
	c.router.GetAsyncBatch(keys, options, done)
}

// Scan iterates over the selected keys in order, at one timestamp, a page at a time.
// It ends after yielding an error. Without a deadline in ctx, each page has Config.Timeout.
func (c *Client) Scan(ctx context.Context, request ScanRequest, options ReadOptions) iter.Seq2[Item, error] {
	return c.router.Scan(ctx, request, options)
}

// ScanPage reads one page. A page that reaches 3 MiB, or that has crossed thousands of ranges,
// has a cursor although it has fewer than Limit items.
func (c *Client) ScanPage(ctx context.Context, request ScanRequest, options ReadOptions) (ReadResult, error) {
	return c.router.ScanPage(ctx, request, options)
}

// Put sets a key, and returns the commit timestamp once the write is durable and applied on a majority.
// That timestamp is above those of all writes that this client has acknowledged before the call.
// A repeat with the same RequestID is not a new write, and returns the first timestamp.
func (c *Client) Put(ctx context.Context, key, value []byte, options WriteOptions) (Timestamp, error) {
	return c.router.Put(ctx, key, value, options)
}

// Delete removes a key, and returns the commit timestamp. Deleting an absent key succeeds.
func (c *Client) Delete(ctx context.Context, key []byte, options WriteOptions) (Timestamp, error) {
	return c.router.Delete(ctx, key, options)
}

// WriteBatch runs up to 10,000 independent writes of up to 16 MiB concurrently, and returns a result for each.
// It is neither atomic nor ordered. If it returns an error, no write was attempted.
func (c *Client) WriteBatch(ctx context.Context, writes []Write) ([]WriteResult, error) {
	return c.router.WriteBatch(ctx, writes)
}

// WriteAsync starts a write without a goroutine or a context. It copies the key and value, and calls done
// exactly once, possibly before it returns. done must not block, because it delays the other replies of its connection.
// If done is nil, the result is dropped.
func (c *Client) WriteAsync(write Write, done func(WriteResult)) {
	c.router.WriteAsync(write, done)
}

// NewSession returns a session that has written nothing.
func (c *Client) NewSession() *Session {
	return &Session{router: c.router, session: c.router.NewSession()}
}

// HoldHistory keeps timestamp from being garbage collected on every replica.
// It fails with ErrHistoryCollected if any replica may have collected it, which none has within the retention period.
func (c *Client) HoldHistory(ctx context.Context, timestamp Timestamp) (*Hold, error) {
	hold, err := c.router.HoldHistory(ctx, timestamp)
	if err != nil {
		return nil, err
	}
	return &Hold{hold}, nil
}

// WarmCache loads the location of every range, so that no later call waits for the directory.
// The cache takes about 150 bytes per range. Without a deadline in ctx, each page of the directory has Config.Timeout.
func (c *Client) WarmCache(ctx context.Context) error { return c.router.WarmCache(ctx) }

// ListRanges returns up to limit ranges in key order, from the one that contains startKey.
// To continue, pass the last range's End, unless it is empty.
func (c *Client) ListRanges(ctx context.Context, startKey []byte, limit int) ([]Range, error) {
	return c.router.ListRanges(ctx, startKey, limit)
}

// GetTopology returns the cluster's nodes as last fetched. The caller must not modify it.
func (c *Client) GetTopology() *tidemarkv1.Topology { return c.router.GetTopology() }

// FetchTopology asks a node for the current topology, which has the cluster generation. It does not change GetTopology.
func (c *Client) FetchTopology(ctx context.Context) (*tidemarkv1.Topology, error) {
	return c.router.FetchTopology(ctx)
}

// GetRegion returns the region whose replicas the client prefers.
func (c *Client) GetRegion() Region { return c.router.GetRegion() }

// ReadClock returns an estimate of the cluster time.
func (c *Client) ReadClock() Timestamp { return c.router.ReadClock() }

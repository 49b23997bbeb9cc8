package client

import (
	"context"
	"iter"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/router/transaction"
)

// Commit applies request.Writes at one timestamp, and returns it. Every read sees all of them or none.
// It fails with ErrConditionFailed, whose Key names the conflict, if a check does not hold or a read has changed.
func (c *Client) Commit(ctx context.Context, request CommitRequest) (Timestamp, error) {
	return c.router.Commit(ctx, request)
}

// Transact calls run with a snapshot, and commits its writes. The transaction is serializable.
// After a conflict, Transact calls run again with a newer snapshot, so run should have no other effects.
// If run returns an error, nothing is written, and Transact returns that error.
// A run that fails or writes nothing is repeated too, if its snapshot may lack a write that was acknowledged before the call.
//
// The result is the commit timestamp, or that of the snapshot if run has written nothing.
// A deadline of ctx bounds all runs together. Without one, each read and commit has Config.Timeout.
func (c *Client) Transact(ctx context.Context, run func(*Transaction) error) (Timestamp, error) {
	return transaction.RunFunction(ctx, c.router, 0, wrapTransaction(run))
}

// Increment adds delta to a value that is a decimal int64. An absent key counts as 0.
// Concurrent increments do not conflict. Any other value, or an overflow, fails with ErrConditionFailed.
func (c *Client) Increment(ctx context.Context, key []byte, delta int64, options WriteOptions) (IncrementResult, error) {
	return c.router.Increment(ctx, key, delta, options)
}

// Commit is Client.Commit within the session.
func (s *Session) Commit(ctx context.Context, request CommitRequest) (Timestamp, error) {
	return s.session.Commit(ctx, request)
}

// Transact is Client.Transact within the session.
func (s *Session) Transact(ctx context.Context, run func(*Transaction) error) (Timestamp, error) {
	timestamp, err := transaction.RunFunction(ctx, s.router, s.GetTimestamp(), wrapTransaction(run))
	s.ObserveTimestamp(timestamp)
	return timestamp, err
}

// Increment is Client.Increment within the session.
func (s *Session) Increment(ctx context.Context, key []byte, delta int64, options WriteOptions) (IncrementResult, error) {
	return s.session.Increment(ctx, key, delta, options)
}

// Transaction is one run of the function of Transact. It is safe for concurrent use until that function returns.
//
// Its first read is strong, and fixes the timestamp of all reads. They also see the transaction's own writes,
// as items whose Timestamp is zero. Writes stay in the client until the commit, which also checks their limits.
type Transaction struct{ transaction *transaction.Transaction }

func wrapTransaction(run func(*Transaction) error) func(*transaction.Transaction) error {
	return func(current *transaction.Transaction) error { return run(&Transaction{current}) }
}

// Get reads one key. An absent key is not an error.
func (t *Transaction) Get(ctx context.Context, key []byte) (item Item, isFound bool, err error) {
	return t.transaction.Get(ctx, key)
}

// GetMany returns those of keys that exist, in request order.
func (t *Transaction) GetMany(ctx context.Context, keys [][]byte) ([]Item, error) {
	return t.transaction.GetMany(ctx, keys)
}

// Scan iterates over the selected keys in order, with the writes that precede the iteration. It ends after yielding
// an error. The transaction conflicts with any change in the part of the interval that the iteration has reached.
func (t *Transaction) Scan(ctx context.Context, request ScanRequest) iter.Seq2[Item, error] {
	return t.transaction.Scan(ctx, request)
}

// Put sets a key when the transaction commits. It copies key and value.
func (t *Transaction) Put(key, value []byte) { t.transaction.Put(key, value) }

// PutWithTTL is Put for a row that is absent from the commit timestamp plus ttl, unless that is zero.
func (t *Transaction) PutWithTTL(key, value []byte, ttl time.Duration) {
	t.transaction.PutWithTTL(key, value, ttl)
}

// Delete removes a key when the transaction commits.
func (t *Transaction) Delete(key []byte) { t.transaction.Delete(key) }

// Add adds delta to the decimal int64 of key when the transaction commits. An absent key counts as 0.
// It conflicts with nothing, unless the function also reads key, which then shows the sum.
// If the value is no such number, or the sum overflows, Transact fails with ErrConditionFailed and writes nothing.
func (t *Transaction) Add(key []byte, delta int64) { t.transaction.Add(key, delta) }

package client

import (
	"context"
	"iter"

	"github.com/tidemark-db/tidemark/internal/kv/router"
)

// Session reads its own writes, from followers once they have caught up. It is safe for concurrent use.
//
// A session remembers the highest timestamp of its writes. A bounded read takes that as a further bound.
// A read with a Staleness that would be older reads at that timestamp instead. Strong reads, and reads with
// a Timestamp or a cursor, are unchanged.
type Session struct {
	router  *router.Client
	session *router.Session
}

// GetTimestamp returns the highest timestamp that the session has written or observed.
func (s *Session) GetTimestamp() Timestamp { return s.session.GetTimestamp() }

// ObserveTimestamp makes later reads see everything up to timestamp. It carries a session to another process,
// and with each ReadTimestamp it makes reads monotonic, at the cost of more reads from leaseholders.
func (s *Session) ObserveTimestamp(timestamp Timestamp) { s.session.ObserveTimestamp(timestamp) }

// Get is Client.Get within the session.
func (s *Session) Get(ctx context.Context, key []byte, options ReadOptions) (GetResult, error) {
	return s.session.Get(ctx, key, options)
}

// GetMany is Client.GetMany within the session.
func (s *Session) GetMany(ctx context.Context, keys [][]byte, options ReadOptions) (ReadResult, error) {
	return s.session.GetMany(ctx, keys, options)
}

// ScanPage is Client.ScanPage within the session.
func (s *Session) ScanPage(ctx context.Context, request ScanRequest, options ReadOptions) (ReadResult, error) {
	return s.session.ScanPage(ctx, request, options)
}

// Scan is Client.Scan within the session.
func (s *Session) Scan(ctx context.Context, request ScanRequest, options ReadOptions) iter.Seq2[Item, error] {
	return s.session.Scan(ctx, request, options)
}

// Put is Client.Put within the session.
func (s *Session) Put(ctx context.Context, key, value []byte, options WriteOptions) (Timestamp, error) {
	return s.session.Put(ctx, key, value, options)
}

// Delete is Client.Delete within the session.
func (s *Session) Delete(ctx context.Context, key []byte, options WriteOptions) (Timestamp, error) {
	return s.session.Delete(ctx, key, options)
}

// WriteBatch is Client.WriteBatch within the session.
func (s *Session) WriteBatch(ctx context.Context, writes []Write) ([]WriteResult, error) {
	return s.session.WriteBatch(ctx, writes)
}

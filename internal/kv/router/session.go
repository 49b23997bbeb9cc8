package router

import (
	"context"
	"iter"
	"sync/atomic"
)

// highestTimestamp is a running maximum. It is safe for concurrent use.
type highestTimestamp struct{ value atomic.Int64 }

func (h *highestTimestamp) Load() Timestamp { return Timestamp(h.value.Load()) }

func (h *highestTimestamp) Raise(timestamp Timestamp) {
	for seen := h.value.Load(); seen < int64(timestamp) && !h.value.CompareAndSwap(seen, int64(timestamp)); {
		seen = h.value.Load()
	}
}

// Session implements client.Session.
type Session struct {
	client    *Client
	timestamp highestTimestamp
}

// NewSession implements client.Client.NewSession.
func (c *Client) NewSession() *Session { return &Session{client: c} }

// GetTimestamp implements client.Session.GetTimestamp.
func (s *Session) GetTimestamp() Timestamp { return s.timestamp.Load() }

// ObserveTimestamp implements client.Session.ObserveTimestamp.
func (s *Session) ObserveTimestamp(timestamp Timestamp) { s.timestamp.Raise(timestamp) }

func (s *Session) raiseOptions(options ReadOptions) ReadOptions {
	return ApplySessionTimestamp(options, s.GetTimestamp())
}

// ApplySessionTimestamp returns options whose read is at or above seen, unless they select an exact Timestamp.
func ApplySessionTimestamp(options ReadOptions, seen Timestamp) ReadOptions {
	switch {
	case options.validateOptions() != nil:
	case options.Staleness > 0:
		options.sessionMinTimestamp = seen
	case options.MaxStaleness > 0 || options.MinTimestamp > 0:
		options.MinTimestamp = max(options.MinTimestamp, seen)
	}
	return options
}

// Get is Client.Get within the session.
func (s *Session) Get(ctx context.Context, key []byte, options ReadOptions) (GetResult, error) {
	return s.client.Get(ctx, key, s.raiseOptions(options))
}

// GetMany is Client.GetMany within the session.
func (s *Session) GetMany(ctx context.Context, keys [][]byte, options ReadOptions) (ReadResult, error) {
	return s.client.GetMany(ctx, keys, s.raiseOptions(options))
}

// ScanPage is Client.ScanPage within the session.
func (s *Session) ScanPage(ctx context.Context, request ScanRequest, options ReadOptions) (ReadResult, error) {
	if request.Cursor == "" {
		options = s.raiseOptions(options)
	}
	return s.client.ScanPage(ctx, request, options)
}

// Scan is Client.Scan within the session.
func (s *Session) Scan(ctx context.Context, request ScanRequest, options ReadOptions) iter.Seq2[Item, error] {
	return IterateItems(request, func(request ScanRequest) (ReadResult, error) { return s.ScanPage(ctx, request, options) })
}

// Put is Client.Put within the session.
func (s *Session) Put(ctx context.Context, key, value []byte, options WriteOptions) (Timestamp, error) {
	timestamp, err := s.client.Put(ctx, key, value, options)
	s.ObserveTimestamp(timestamp)
	return timestamp, err
}

// Delete is Client.Delete within the session.
func (s *Session) Delete(ctx context.Context, key []byte, options WriteOptions) (Timestamp, error) {
	timestamp, err := s.client.Delete(ctx, key, options)
	s.ObserveTimestamp(timestamp)
	return timestamp, err
}

// WriteBatch is Client.WriteBatch within the session.
func (s *Session) WriteBatch(ctx context.Context, writes []Write) ([]WriteResult, error) {
	results, err := s.client.WriteBatch(ctx, writes)
	for _, result := range results {
		s.ObserveTimestamp(result.Timestamp)
	}
	return results, err
}

// Commit is Client.Commit within the session.
func (s *Session) Commit(ctx context.Context, request CommitRequest) (Timestamp, error) {
	timestamp, err := s.client.Commit(ctx, request)
	s.ObserveTimestamp(timestamp)
	return timestamp, err
}

// Increment is Client.Increment within the session.
func (s *Session) Increment(ctx context.Context, key []byte, delta int64, options WriteOptions) (IncrementResult, error) {
	result, err := s.client.Increment(ctx, key, delta, options)
	s.ObserveTimestamp(result.Timestamp)
	return result, err
}

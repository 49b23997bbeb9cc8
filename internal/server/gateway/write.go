package gateway

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

func admitWrite(ctx context.Context, key []byte) error {
	return admitCall(ctx, func() access { return access{keys: [][]byte{key}, writeCount: 1} })
}

// Put needs access to key.
func (g *Gateway) Put(ctx context.Context, key, value []byte, options router.WriteOptions) (router.Timestamp, error) {
	if err := admitWrite(ctx, key); err != nil {
		return 0, err
	}
	return g.client.Put(ctx, key, value, options)
}

// Delete needs access to key.
func (g *Gateway) Delete(ctx context.Context, key []byte, options router.WriteOptions) (router.Timestamp, error) {
	if err := admitWrite(ctx, key); err != nil {
		return 0, err
	}
	return g.client.Delete(ctx, key, options)
}

// Increment needs access to key.
func (g *Gateway) Increment(ctx context.Context, key []byte, delta int64, options router.WriteOptions) (router.IncrementResult, error) {
	if err := admitWrite(ctx, key); err != nil {
		return router.IncrementResult{}, err
	}
	return g.client.Increment(ctx, key, delta, options)
}

// WriteBatch starts no write if one is denied.
func (g *Gateway) WriteBatch(ctx context.Context, writes []router.Write) ([]router.WriteResult, error) {
	err := admitCall(ctx, func() access {
		keys := make([][]byte, len(writes))
		for i := range writes {
			keys[i] = writes[i].Key
		}
		return access{keys: keys, writeCount: len(writes)}
	})
	if err != nil {
		return nil, err
	}
	return g.client.WriteBatch(ctx, writes)
}

// Commit also needs access to what it checks and has read, because a conflict reveals a key and its version.
func (g *Gateway) Commit(ctx context.Context, request router.CommitRequest) (router.Timestamp, error) {
	err := admitCall(ctx, func() access {
		keys := slices.Clone(request.ReadKeys)
		for _, write := range request.Writes {
			keys = append(keys, write.Key)
		}
		for _, check := range request.Checks {
			keys = append(keys, check.Key)
		}
		isRenewal := request.RequestID == "" && meta.IsRenewal(&meta.Write{MaxTimestamp: request.MaxTimestamp}, request.ConflictCount)
		return access{keys: keys, intervals: request.ReadIntervals, writeCount: 1, isRenewal: isRenewal}
	})
	if err != nil {
		return 0, err
	}
	return g.client.Commit(ctx, request)
}

// DeleteRange needs access to the whole interval.
func (g *Gateway) DeleteRange(ctx context.Context, request router.DeleteRangeRequest) (router.Timestamp, error) {
	err := admitCall(ctx, func() access {
		return access{intervals: []router.Interval{{Prefix: request.Prefix, Start: request.Start, End: request.End}}, writeCount: 1}
	})
	if err != nil {
		return 0, err
	}
	return g.client.DeleteRange(ctx, request)
}

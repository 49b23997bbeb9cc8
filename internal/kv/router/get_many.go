package router

import (
	"bytes"
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/rangecache"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// GetMany implements client.Client.GetMany.
func (c *Client) GetMany(ctx context.Context, keys [][]byte, options ReadOptions) (ReadResult, error) {
	if len(keys) == 1 {
		return c.readOneKey(ctx, keys[0], &options)
	}
	result, err := c.runMultiRead(ctx, &options, func(ctx context.Context) (ReadResult, *Error) { return c.readKeys(ctx, keys, &options) })
	if err != nil {
		return ReadResult{}, AddContextError(ctx, exportError(err))
	}
	return result, nil
}

// readOneKey is GetMany for one key, which is how a gateway reads it. Get reports invalid options.
func (c *Client) readOneKey(ctx context.Context, key []byte, options *ReadOptions) (ReadResult, error) {
	answer := &singleResult{}
	if c.gateway != nil {
		plan, err := c.planRead(options, c.time.ReadMonotonic(), 0)
		if err == nil && plan.needsLeaseholder() {
			if err := c.admitWaitingCall(ctx); err != nil {
				return ReadResult{}, exportError(err)
			}
		} else if err == nil && answer.readLocally(c, &plan, key) {
			return answer.getResult(), nil
		}
	}
	single, err := c.Get(ctx, key, *options)
	if err != nil {
		return ReadResult{}, err
	}
	if caller := c.findReservation(ctx); caller != nil && len(single.Value) > maxLocalValueBytes && !caller.ReserveSpare(ctx, len(single.Value), 0) {
		return ReadResult{}, exportError(budget.ErrExhausted)
	}
	answer.timestamp, answer.items[0], answer.servedBy[0] = single.ReadTimestamp, single.Item, single.ServedBy
	answer.source = single.source
	return answer.getResult(), nil
}

// singleResult holds the parts of the ReadResult of one key in one allocation.
type singleResult struct {
	timestamp Timestamp
	// items[0] is the zero value if the key is absent.
	items    [1]Item
	servedBy [1]ServedBy
	source   readGeneration
	// client and localReads belong to readLocally.
	client     *Client
	localReads [1]meta.PointRead
}

func (r *singleResult) getResult() ReadResult {
	result := ReadResult{ReadTimestamp: r.timestamp, ServedBy: r.servedBy[:], source: r.source}
	if r.items[0].Key != nil {
		result.Items = r.items[:]
	}
	return result
}

// keyRead is the state of one GetMany.
type keyRead struct {
	*multiRead
	// sortedKeys[i] is a copy of the key at requestIndexes[i] of the request.
	requestIndexes []int32
	// result.Items is indexed like the request until the absent keys are removed.
	result        ReadResult
	responseBytes int
	// maxPartCount bounds the ranges that are read at once. It falls whenever a replica has no memory for a part.
	maxPartCount int
}

// keyGroup is the interval [start, end) of sortedKeys.
type keyGroup struct {
	start, end int
	// entry is set by splitGroups.
	entry *rangecache.Entry
}

func (c *Client) readKeys(ctx context.Context, keys [][]byte, options *ReadOptions) (ReadResult, *Error) {
	if len(keys) == 0 {
		return ReadResult{}, meta.NewError(meta.CodeInvalidArgument, "request has no key, expected 1 to %d", meta.MaxRequestKeys)
	}
	if err := meta.ValidateKeys(keys); err != nil {
		return ReadResult{}, err
	}
	multi, err := c.beginMultiRead(ctx, options)
	if err != nil {
		return ReadResult{}, err
	}
	if len(keys) > dataprotocol.MaxSmallReadRows && c.gateway == nil {
		release, err := multi.admitKeys(len(keys))
		if err != nil {
			return ReadResult{}, err
		}
		defer release()
	}
	reply, err := multi.beginReply(budget.ReplyToGet, len(keys))
	if err != nil {
		return ReadResult{}, err
	}
	read := &keyRead{multiRead: multi, maxPartCount: len(keys)}
	if err = multi.reserveKeys(&reply, keys, options); err == nil {
		err = read.readAllGroups(keys)
	}
	read.result.source = read.readGeneration
	reply.endReply(&read.result, read.responseBytes, err)
	return read.result, err
}

func (r *keyRead) readAllGroups(keys [][]byte) (err *Error) {
	defer func() { r.memory.Release(r.heldBytes) }()
	r.result.Items = make([]Item, len(keys))
	r.sortKeys(keys)
	for groups := []keyGroup{{end: len(keys)}}; len(groups) > 0; r.isRetried = true {
		if groups, err = r.readGroups(groups); err != nil {
			return err
		}
	}
	r.result.Items = slices.DeleteFunc(r.result.Items, func(item Item) bool { return item.Key == nil })
	return nil
}

// sortKeys copies the keys, because calls in flight may outlive a failed GetMany.
// A zero byte follows each copy, so that extending a key by one byte gives its successor.
func (r *keyRead) sortKeys(keys [][]byte) {
	r.requestIndexes = make([]int32, len(keys))
	byteCount := 0
	for i, key := range keys {
		r.requestIndexes[i] = int32(i)
		byteCount += len(key) + 1
	}
	slices.SortFunc(r.requestIndexes, func(a, b int32) int { return bytes.Compare(keys[a], keys[b]) })
	r.sortedKeys = make([][]byte, len(keys))
	storage := make([]byte, byteCount)
	for i, index := range r.requestIndexes {
		size := copy(storage, keys[index])
		r.sortedKeys[i], storage = storage[:size], storage[size+1:]
	}
}

// readGroups reads the keys of groups, and returns the groups that remain after a split or a refusal.
func (r *keyRead) readGroups(groups []keyGroup) ([]keyGroup, *Error) {
	groups, err := r.splitGroups(groups)
	if err != nil {
		return nil, err
	}
	if len(groups) > 1 && r.plan.mode != meta.ReadExact {
		spans := make([]meta.Span, len(groups))
		for i, group := range groups {
			lastKey := r.sortedKeys[group.end-1]
			spans[i] = meta.Span{Start: r.sortedKeys[group.start], End: lastKey[:len(lastKey)+1]}
		}
		if err := r.resolveTimestamp(spans); err != nil {
			return nil, err
		}
	}
	r.result.ServedBy = slices.Grow(r.result.ServedBy, len(groups))
	if groups = r.readLocalGroups(groups); len(groups) == 0 {
		return nil, nil
	}
	r.memory.Charge(r.responseBytes - r.heldBytes)
	r.heldBytes = r.responseBytes
	batch := takeKeyParts(min(len(groups), r.maxPartCount))
	parts := batch.parts
	groups, missed := groups[:len(parts)], groups[len(parts):]
	if err := batch.runGroups(r, groups); err != nil {
		return nil, err
	}
	defer batch.releaseParts()
	for i, group := range groups {
		if parts[i].isRefused {
			r.maxPartCount = max(len(parts)/4, 1)
		}
		if parts[i].isSplit || parts[i].isRefused {
			missed = append(missed, group)
		} else if err := r.collectItems(&parts[i], group); err != nil {
			return nil, err
		}
	}
	return missed, nil
}

// splitGroups divides groups so that each is in one range.
func (r *keyRead) splitGroups(groups []keyGroup) ([]keyGroup, *Error) {
	split := make([]keyGroup, 0, min(len(r.sortedKeys), 64))
	for _, group := range groups {
		for start := group.start; start < group.end; {
			entry, err := r.findRange(r.sortedKeys[start])
			if err != nil {
				return nil, err
			}
			end := start + 1
			for end < group.end && entry.Span.EndsAfter(r.sortedKeys[end]) {
				end++
			}
			split, start = append(split, keyGroup{start, end, entry}), end
		}
	}
	return split, nil
}

func (r *keyRead) collectItems(part *readPart, group keyGroup) *Error {
	if r.responseBytes += len(part.reply.Rows); r.responseBytes > meta.MaxResponseBytes {
		return meta.NewResponseSizeError()
	}
	if err := r.checkGeneration(part.reply.Generation); err != nil {
		return err
	}
	r.addServedBy(&r.result, part)
	for index := group.start; len(part.reply.Rows) > 0; index++ {
		item, err := part.takeItem()
		if err != nil {
			return err
		}
		for index < group.end && !bytes.Equal(r.sortedKeys[index], item.Key) {
			index++
		}
		if index == group.end {
			return meta.NewError(meta.CodeUnavailable, "node %d returned key %.64q, which was not requested", part.target.ID, item.Key)
		}
		r.result.Items[r.requestIndexes[index]] = item
	}
	return nil
}

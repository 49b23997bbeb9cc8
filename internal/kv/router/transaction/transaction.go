package transaction

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	protocol "github.com/tidemark-db/tidemark/internal/kv/transaction"
)

// Transaction implements client.Transaction.
type Transaction struct {
	client Client
	// minTimestamp is the lower bound of readTimestamp.
	minTimestamp hlc.Timestamp
	isRepeat     bool
	// previousReadTimestamp is that of the last commit.
	previousReadTimestamp hlc.Timestamp

	// snapshotMutex guards readTimestamp and freshness, which all runs share. The first read holds it until it has chosen the timestamp.
	snapshotMutex *semaphore.Weighted
	readTimestamp hlc.Timestamp
	freshness     *protocol.Freshness

	mutex    sync.Mutex
	writes   map[string]router.CommitWrite
	readKeys map[string]struct{}
	scans    []*router.Interval
	// additionErr is that of the first Add that cannot apply to an earlier write of the function.
	additionErr error
	// hasExpiringRow is true if a row that the function has received will expire during the next run. It does not change once isFinished.
	hasExpiringRow bool
	// reads and its elements do not change once isFinished.
	reads      []*protocol.SnapshotRead
	isFinished bool
	// generation is that of the run's reads, or nil. generationErr and nextGeneration are the results of getGenerationError.
	generation     *uint32
	generationErr  error
	nextGeneration meta.ClusterGeneration
}

// RunFunction implements client.Client.Transact. The snapshot of each run is at or above minTimestamp.
func RunFunction(ctx context.Context, client Client, minTimestamp hlc.Timestamp, run func(*Transaction) error) (hlc.Timestamp, error) {
	var firstReadTimestamp, previousReadTimestamp hlc.Timestamp
	var generation meta.ClusterGeneration
	freshness := &protocol.Freshness{}
	committer := reservingCommitter{client: client, startedAt: client.ReadMonotonic()}
	defer committer.stopRenewal()
	for conflictCount := 0; ; {
		transaction := &Transaction{
			client: client, minTimestamp: max(minTimestamp, client.GetLastCommit(), freshness.Timestamp), isRepeat: firstReadTimestamp != 0,
			freshness: freshness, writes: map[string]router.CommitWrite{}, readKeys: map[string]struct{}{}, snapshotMutex: semaphore.NewWeighted(1),
			previousReadTimestamp: previousReadTimestamp,
		}
		runErr := run(transaction)
		request := transaction.finishRequest()
		runErr = cmp.Or(runErr, transaction.additionErr)
		_, generationErr := transaction.getGenerationError()
		if generationErr == nil && runErr != nil && !needsConfirmation(ctx, runErr) {
			return 0, runErr
		}
		if generationErr != nil || runErr != nil || len(request.Writes) == 0 {
			timestamp, isStale, err := transaction.confirmSnapshot(ctx)
			// Each recovery causes one more run. Nodes that stay in different generations cause an error.
			if nextGeneration, _ := transaction.getGenerationError(); nextGeneration > generation {
				generation, isStale = nextGeneration, true
			}
			if isStale {
				minTimestamp = max(minTimestamp, request.ReadTimestamp)
				continue
			}
			if err := cmp.Or(err, runErr); err != nil {
				return 0, err
			}
			return timestamp, nil
		}
		request.ConflictCount, request.FirstReadTimestamp = conflictCount, firstReadTimestamp
		timestamp, err := committer.sendCommit(ctx, request, transaction.hasExpiringRow)
		conflict, _ := errors.AsType[*meta.Error](err)
		if conflict == nil || conflict.Code != meta.CodeConditionFailed || isRefusedAddition(&request, conflict) {
			return timestamp, err
		}
		conflictCount++
		firstReadTimestamp, previousReadTimestamp = cmp.Or(firstReadTimestamp, request.ReadTimestamp), request.ReadTimestamp
		minTimestamp = max(request.ReadTimestamp, conflict.Timestamp)
	}
}

func (t *Transaction) finishRequest() router.CommitRequest {
	_ = t.snapshotMutex.Acquire(context.Background(), 1) // Only the end of its context fails it.
	defer t.snapshotMutex.Release(1)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isFinished = true
	request := router.CommitRequest{ReadTimestamp: t.readTimestamp, Writes: slices.Collect(maps.Values(t.writes))}
	for key := range t.readKeys {
		request.ReadKeys = append(request.ReadKeys, []byte(key))
	}
	for _, scanned := range t.scans {
		request.ReadIntervals = append(request.ReadIntervals, *scanned)
	}
	return request
}

// Put implements client.Transaction.Put.
func (t *Transaction) Put(key, value []byte) { t.PutWithTTL(key, value, 0) }

// PutWithTTL implements client.Transaction.PutWithTTL.
func (t *Transaction) PutWithTTL(key, value []byte, ttl time.Duration) {
	t.addWrite(router.CommitWrite{Key: bytes.Clone(key), Value: bytes.Clone(value), TTL: ttl})
}

// Delete implements client.Transaction.Delete.
func (t *Transaction) Delete(key []byte) {
	t.addWrite(router.CommitWrite{Key: bytes.Clone(key), IsDelete: true})
}

func (t *Transaction) addWrite(write router.CommitWrite) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.requireRunningLocked()
	t.writes[string(write.Key)] = write
}

func (t *Transaction) requireRunningLocked() {
	if t.isFinished {
		panic("tidemark: write to a Transaction whose function has returned")
	}
}

// recordRead adds result, which is a page if the read is a scan, to the reads that confirmSnapshot checks.
func (t *Transaction) recordRead(record *protocol.SnapshotRead, result *router.ReadResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isFinished {
		return
	}
	if record.Rows.ReadTimestamp == 0 {
		t.reads = append(t.reads, record)
	}
	addRows(&record.Rows, result)
	record.IsPartial = result.Cursor != ""
}

// readSnapshot is readAtTimestamp with recordRead.
func (t *Transaction) readSnapshot(ctx context.Context, record *protocol.SnapshotRead, read func(router.ReadOptions) (router.ReadResult, error)) (router.ReadResult, error) {
	result, err := t.checkResult(t.readAtTimestamp(ctx, record, read))
	if err == nil {
		t.recordRead(record, &result)
	}
	return result, err
}

// readAtTimestamp runs read at the transaction's timestamp. The first read is strong, and chooses that timestamp.
// A repeat may trust the lease, because its minTimestamp already covers the strong read of the first run.
func (t *Transaction) readAtTimestamp(ctx context.Context, record *protocol.SnapshotRead, read func(router.ReadOptions) (router.ReadResult, error)) (router.ReadResult, error) {
	if t.snapshotMutex.Acquire(ctx, 1) != nil {
		return router.ReadResult{}, router.AddContextError(ctx, meta.NewError(meta.CodeUnavailable, "the read has ended before the transaction's timestamp was known"))
	}
	if t.readTimestamp == 0 {
		result, err := read(router.ReadOptions{TrustLease: t.isRepeat})
		if err == nil {
			t.readTimestamp = max(result.ReadTimestamp, t.minTimestamp)
		}
		if err == nil && !t.isRepeat && !t.isFinished {
			t.freshness.AddStrongRead(record, result.ReadTimestamp)
		}
		if err != nil || result.ReadTimestamp == t.readTimestamp {
			t.snapshotMutex.Release(1)
			return result, err
		}
	}
	options := router.ReadOptions{Timestamp: t.readTimestamp}
	t.snapshotMutex.Release(1)
	return read(options)
}

// Get implements client.Transaction.Get.
func (t *Transaction) Get(ctx context.Context, key []byte) (item router.Item, isFound bool, err error) {
	items, err := t.GetMany(ctx, [][]byte{key})
	if len(items) == 0 {
		return router.Item{}, false, err
	}
	return items[0], true, nil
}

// GetMany implements client.Transaction.GetMany.
func (t *Transaction) GetMany(ctx context.Context, keys [][]byte) ([]router.Item, error) {
	writes, storedKeys := t.findWrites(keys)
	found := make(map[string]*router.Item, len(keys))
	if len(storedKeys) > 0 {
		record := &protocol.SnapshotRead{Keys: storedKeys}
		result, err := t.readSnapshot(ctx, record, func(options router.ReadOptions) (router.ReadResult, error) {
			return t.client.GetMany(ctx, storedKeys, options)
		})
		if err != nil {
			return nil, err
		}
		t.recordKeys(storedKeys)
		for _, item := range result.Items {
			found[string(item.Key)] = &item
			t.recordExpiry(&item)
		}
	}
	var items []router.Item
	for _, key := range keys {
		switch write, stored := writes[string(key)], found[string(key)]; {
		case write != nil && !write.IsDelete:
			item, err := applyWrite(write, stored)
			if err != nil {
				return nil, err
			}
			items = append(items, item)
		case stored != nil:
			items = append(items, *stored)
		}
	}
	return items, nil
}

// findWrites returns the transaction's writes of keys, and the keys that it has neither put nor deleted.
func (t *Transaction) findWrites(keys [][]byte) (writes map[string]*router.CommitWrite, storedKeys [][]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	writes = map[string]*router.CommitWrite{}
	for _, key := range keys {
		write, isWritten := t.writes[string(key)]
		if isWritten {
			writes[string(key)] = &write
		}
		if !isWritten || write.IsAddition {
			storedKeys = append(storedKeys, bytes.Clone(key))
		}
	}
	return writes, storedKeys
}

func (t *Transaction) recordKeys(keys [][]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range keys {
		t.readKeys[string(key)] = struct{}{}
	}
}

// recordExpiry reports whether item expires during this run. It assumes that this run and the next take as long as the previous one.
// A row that was written since then will probably be written again before it expires. A stored row has fixed readTimestamp.
func (t *Transaction) recordExpiry(item *router.Item) bool {
	if item.ExpiresAt == 0 || !t.isRepeat {
		return false
	}
	runDuration, lifetime := t.readTimestamp.Sub(t.previousReadTimestamp), item.ExpiresAt.Sub(t.readTimestamp)
	if runDuration < lifetime && lifetime <= 2*runDuration && item.Timestamp <= t.previousReadTimestamp {
		t.recordExpiringRow()
	}
	return lifetime <= runDuration
}

func (t *Transaction) recordExpiringRow() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isFinished {
		t.hasExpiringRow = true
	}
}

// Scan implements client.Transaction.Scan.
func (t *Transaction) Scan(ctx context.Context, request router.ScanRequest) iter.Seq2[router.Item, error] {
	return func(yield func(router.Item, error) bool) {
		span, spanErr := router.GetScanSpan(&request)
		if request.Cursor != "" {
			spanErr = meta.NewError(meta.CodeInvalidArgument, "a scan in a transaction takes no Cursor; use Start")
		}
		if spanErr != nil {
			yield(router.Item{}, spanErr)
			return
		}
		// Only the keys up to the last item that the caller has seen can conflict.
		var scanned *router.Interval
		recordInterval := func(start, end []byte) {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			if scanned == nil {
				scanned = &router.Interval{}
				t.scans = append(t.scans, scanned)
			}
			scanned.Start, scanned.End = start, end
		}
		record, writes := &protocol.SnapshotRead{Span: span, IsReverse: request.Reverse}, t.listWrites(span)
		storedRequest := request
		storedRequest.KeysOnly = request.KeysOnly && !slices.ContainsFunc(writes, func(write router.CommitWrite) bool { return write.IsAddition })
		stored := router.IterateItems(storedRequest, func(request router.ScanRequest) (router.ReadResult, error) {
			return t.readSnapshot(ctx, record, func(options router.ReadOptions) (router.ReadResult, error) {
				return t.client.ScanPage(ctx, request, options)
			})
		})
		hasExpiredRow := false
		for item, err := range mergeWrites(stored, writes, request.Reverse) {
			if err == nil && request.Reverse {
				recordInterval(bytes.Clone(item.Key), span.End)
			} else if err == nil {
				recordInterval(span.Start, append(bytes.Clone(item.Key), 0))
			}
			if hasExpiredRow = t.recordExpiry(&item) || hasExpiredRow; request.KeysOnly {
				item.Value = nil
			}
			if !yield(item, err) || err != nil {
				if hasExpiredRow { // The next run will get further, to rows that probably expire in turn.
					t.recordExpiringRow()
				}
				return
			}
		}
		recordInterval(span.Start, span.End)
	}
}

// listWrites returns the writes in span, in key order.
func (t *Transaction) listWrites(span meta.Span) (writes []router.CommitWrite) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, write := range t.writes {
		if span.ContainsKey(write.Key) {
			writes = append(writes, write)
		}
	}
	slices.SortFunc(writes, func(a, b router.CommitWrite) int { return bytes.Compare(a.Key, b.Key) })
	return writes
}

// mergeWrites applies writes, which are in key order, to stored.
func mergeWrites(stored iter.Seq2[router.Item, error], writes []router.CommitWrite, isReverse bool) iter.Seq2[router.Item, error] {
	direction := 1
	if isReverse {
		direction = -1
		slices.Reverse(writes)
	}
	return func(yield func(router.Item, error) bool) {
		for item, err := range stored {
			if err != nil {
				yield(router.Item{}, err)
				return
			}
			var replaced *router.Item
			for ; len(writes) > 0 && direction*bytes.Compare(writes[0].Key, item.Key) <= 0; writes = writes[1:] {
				if bytes.Equal(writes[0].Key, item.Key) {
					replaced = &item
				}
				if !yieldWrite(&writes[0], replaced, yield) {
					return
				}
			}
			if replaced == nil && !yield(item, nil) {
				return
			}
		}
		for _, write := range writes {
			if !yieldWrite(&write, nil, yield) {
				return
			}
		}
	}
}

// yieldWrite yields the row that write leaves in place of stored, if any, and reports whether the iteration continues.
func yieldWrite(write *router.CommitWrite, stored *router.Item, yield func(router.Item, error) bool) bool {
	if write.IsDelete {
		return true
	}
	item, err := applyWrite(write, stored)
	return yield(item, err) && err == nil
}

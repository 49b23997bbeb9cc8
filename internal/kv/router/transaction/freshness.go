package transaction

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	protocol "github.com/tidemark-db/tidemark/internal/kv/transaction"
)

// maxConcurrentRepeats bounds the reads that confirmSnapshot has in flight.
const maxConcurrentRepeats = 16

// needsConfirmation reports whether the error of a transaction's function may rest on the rows that it has read.
// A timeout says nothing about them, and a function must not run again after a write of its own with an unknown outcome.
func needsConfirmation(ctx context.Context, runErr error) bool {
	if cause, isRequestError := errors.AsType[*meta.Error](runErr); isRequestError {
		isWrapped := runErr != error(cause) //nolint:errorlint // A wrapper may add a conclusion from the rows.
		if cause.Code == meta.CodeOutcomeUnknown || cause.Code == meta.CodeUnavailable && !isWrapped {
			return false
		}
	}
	return ctx.Err() == nil || !errors.Is(runErr, ctx.Err())
}

// confirmSnapshot follows a run that commits nothing. It returns a timestamp at which the run's reads hold, and which is
// strong for all their keys. If the run is stale, the next one must read at or above freshness.Timestamp.
func (t *Transaction) confirmSnapshot(ctx context.Context) (timestamp hlc.Timestamp, isStale bool, _ error) {
	if _, err := t.getGenerationError(); err != nil {
		return 0, false, err
	}
	freshness := t.freshness
	uncovered := freshness.ListUncovered(t.reads)
	repeats, err := t.repeatReads(ctx, uncovered, 0)
	if err != nil || !freshness.AddStrongRepeats(uncovered, repeats) {
		return t.readTimestamp, false, err
	}
	if repeats, err = t.repeatReads(ctx, t.reads, freshness.Timestamp); err != nil {
		return 0, false, err
	}
	for i, read := range t.reads {
		if !read.HasSameRows(repeats[i]) {
			t.widenFreshness(ctx, freshness)
			return 0, true, nil
		}
	}
	return freshness.Timestamp, false, nil
}

// widenFreshness ignores errors, because its spans have keys that the transaction does not need, and may not be allowed to read.
func (t *Transaction) widenFreshness(ctx context.Context, freshness *protocol.Freshness) {
	spans := freshness.ListWideningSpans()
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxConcurrentRepeats)
	for _, span := range spans {
		group.Go(func() error {
			read := &protocol.SnapshotRead{Span: span}
			rows, err := t.repeatRead(router.WithTimeout(ctx, t.client.GetTimeout(ctx, 0)/2), read, 0)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				freshness.AddStrongRead(read, rows.ReadTimestamp)
			}
			return err
		})
	}
	_ = group.Wait()
}

func (t *Transaction) repeatReads(ctx context.Context, reads []*protocol.SnapshotRead, timestamp hlc.Timestamp) ([]protocol.RowSummary, error) {
	repeats := make([]protocol.RowSummary, len(reads))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRepeats)
	for i, read := range reads {
		group.Go(func() (err error) {
			repeats[i], err = t.repeatRead(ctx, read, timestamp)
			return err
		})
	}
	return repeats, group.Wait()
}

// repeatRead is strong if timestamp is zero. A scan then returns no rows.
func (t *Transaction) repeatRead(ctx context.Context, read *protocol.SnapshotRead, timestamp hlc.Timestamp) (rows protocol.RowSummary, _ error) {
	options := router.ReadOptions{Timestamp: timestamp}
	if read.Keys != nil {
		result, err := t.checkResult(t.client.GetMany(ctx, read.Keys, options))
		addRows(&rows, &result)
		return rows, err
	}
	request := router.ScanRequest{Start: read.Span.Start, End: read.Span.End, Reverse: read.IsReverse, KeysOnly: true, Limit: 1}
	if timestamp == 0 {
		page, err := t.checkResult(t.client.ScanPage(ctx, request, options))
		return protocol.RowSummary{ReadTimestamp: page.ReadTimestamp}, err
	}
	maxRowCount := read.Rows.RowCount
	if !read.IsPartial {
		maxRowCount++
	}
	for rows.RowCount < maxRowCount {
		request.Limit = min(maxRowCount-rows.RowCount, meta.MaxRequestKeys)
		page, err := t.checkResult(t.client.ScanPage(ctx, request, options))
		if addRows(&rows, &page); err != nil || page.Cursor == "" {
			return rows, err
		}
		request.Cursor = page.Cursor
	}
	return rows, nil
}

func addRows(rows *protocol.RowSummary, result *router.ReadResult) {
	rows.ReadTimestamp = result.ReadTimestamp
	for i := range result.Items {
		rows.AddRow(result.Items[i].Key, result.Items[i].Timestamp)
	}
}

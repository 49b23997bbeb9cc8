package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/retry"
)

const (
	// attemptTimeout bounds one attempt to write a batch, both on the client and in commit timestamps.
	attemptTimeout = 10 * time.Second
	// clockMargin is how far the clock of a leaseholder may be behind that of the client.
	clockMargin = time.Second
)

// batch is consecutive rows of the input, with distinct keys.
type batch struct {
	rows      []pendingRow
	byteCount int

	// done is closed after result and err are final.
	done   chan struct{}
	result ImportResult
	err    error
}

type pendingRow struct {
	Row
	// ambiguousFrom is just before the first attempt whose outcome is unknown, or zero.
	ambiguousFrom client.Timestamp
}

func newBatch() *batch {
	return &batch{rows: make([]pendingRow, 0, maxBatchRows), done: make(chan struct{})}
}

func (b *batch) isFull() bool { return len(b.rows) == maxBatchRows || b.byteCount >= maxBatchBytes }

// addRow copies a row.
func (b *batch) addRow(row Row) {
	storage := slices.Concat(row.Key, row.Value)
	b.rows = append(b.rows, pendingRow{Row: Row{Key: storage[:len(row.Key)], Value: storage[len(row.Key):], Line: row.Line}})
	b.byteCount += len(storage)
	b.result.LastLine = row.Line
}

// writeRows writes the rows, and closes done.
//
// The writes carry no request IDs, which the replicas would keep in memory. Instead, each attempt has
// a MaxTimestamp, and after an attempt with an unknown outcome the next one commits above it.
// So a delayed attempt can never overwrite a write that follows the import.
func (b *batch) writeRows(ctx context.Context, writer BatchWriter, options ImportOptions) {
	defer close(b.done)
	writeOptions := client.WriteOptions{SkipRequestID: true}
	if options.SkipExisting {
		writeOptions.IfTimestamp = new(client.Timestamp)
	}
	b.err = retry.RepeatAttempt(ctx, isTransient, func() error {
		if writeOptions.MinTimestamp != 0 {
			if err := retry.SleepFor(ctx, writeOptions.MinTimestamp.Sub(writer.ReadClock())); err != nil {
				return err
			}
		}
		writeOptions.MaxTimestamp = writer.ReadClock().Add(attemptTimeout)
		isAmbiguous, err := b.attemptWrites(ctx, writer, writeOptions)
		if isAmbiguous {
			writeOptions.MinTimestamp = writeOptions.MaxTimestamp + 1
		}
		return err
	})
}

// attemptWrites writes b.rows once, and leaves in it the rows that failed.
func (b *batch) attemptWrites(ctx context.Context, writer BatchWriter, options client.WriteOptions) (isAmbiguous bool, err error) {
	writes := make([]client.Write, len(b.rows))
	for i, row := range b.rows {
		writes[i] = client.Write{Key: row.Key, Value: row.Value, WriteOptions: options}
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	results, err := writer.WriteBatch(ctx, writes)
	if err != nil {
		return false, err
	}
	var failedRows []pendingRow
	for i, result := range results {
		row := b.rows[i]
		switch {
		case result.Err == nil || row.isOwnVersion(result.Err):
			b.result.WrittenCount++
		case errors.Is(result.Err, client.ErrConditionFailed):
			b.result.SkippedCount++
		default:
			if errors.Is(result.Err, client.ErrOutcomeUnknown) {
				isAmbiguous, row.ambiguousFrom = true, cmp.Or(row.ambiguousFrom, options.MaxTimestamp.Add(-attemptTimeout-clockMargin))
			}
			failedRows = append(failedRows, row)
			if err == nil || isTransient(err) && !isTransient(result.Err) {
				err = newLineError(row.Line, fmt.Errorf("writing key %.64q: %w", row.Key, result.Err))
			}
		}
	}
	b.rows = failedRows
	return isAmbiguous, err
}

// isOwnVersion reports whether the key exists because of an earlier attempt. It cannot tell that from
// another writer who has created the key during that attempt.
func (r *pendingRow) isOwnVersion(err error) bool {
	refusal, isRefusal := errors.AsType[*client.Error](err)
	return isRefusal && errors.Is(err, client.ErrConditionFailed) && r.ambiguousFrom != 0 && refusal.Timestamp >= r.ambiguousFrom
}

package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/retry"
)

// attemptTimeout bounds one attempt to write a batch, both on the client and in commit timestamps.
const attemptTimeout = 10 * time.Second

// batch is consecutive rows of the input, with distinct keys.
type batch struct {
	rows []Row
	// hashes is parallel to rows.
	hashes    []keyHash
	byteCount int
	// predecessors must be written first.
	predecessors []*batch

	// done is closed after result and err are final.
	done   chan struct{}
	result ImportResult
	err    error
}

func newBatch() *batch {
	return &batch{rows: make([]Row, 0, maxBatchRows), hashes: make([]keyHash, 0, maxBatchRows), done: make(chan struct{})}
}

// addRow copies a row. predecessor is the last earlier batch with the row's key, or nil.
func (b *batch) addRow(row Row, hash keyHash, predecessor *batch) {
	storage := slices.Concat(row.Key, row.Value)
	b.rows = append(b.rows, Row{Key: storage[:len(row.Key)], Value: storage[len(row.Key):], Line: row.Line})
	b.hashes = append(b.hashes, hash)
	b.byteCount += len(storage)
	b.result.RowCount++
	b.result.LastLine = row.Line
	if predecessor != nil && !slices.Contains(b.predecessors, predecessor) {
		b.predecessors = append(b.predecessors, predecessor)
	}
}

// mergeDuplicate folds row into the batch's row with the same hash. It returns false if their keys
// differ, or if the batch is full.
func (b *batch) mergeDuplicate(row Row, hash keyHash, options ImportOptions) bool {
	existing := &b.rows[slices.Index(b.hashes, hash)]
	if !bytes.Equal(existing.Key, row.Key) || b.byteCount >= maxBatchBytes {
		return false
	}
	if options.SkipExisting {
		b.result.SkippedCount++
	} else {
		existing.Value, existing.Line = bytes.Clone(row.Value), row.Line
		b.byteCount += len(row.Value)
	}
	b.result.RowCount++
	b.result.LastLine = row.Line
	return true
}

// writeRows writes the rows after those of the predecessors, and closes done.
//
// The writes carry no request IDs, which the replicas would keep in memory for a minute. Instead, each
// attempt has a MaxTimestamp, and after an attempt with an unknown outcome the next one commits above it.
// So a delayed attempt can never overwrite a later row with the same key.
func (b *batch) writeRows(ctx context.Context, writer BatchWriter, options ImportOptions) {
	defer close(b.done)
	for _, predecessor := range b.predecessors {
		if <-predecessor.done; predecessor.err != nil {
			b.err = predecessor.err
			return
		}
	}
	b.predecessors = nil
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
	var failedRows []Row
	for i, result := range results {
		switch {
		case result.Err == nil:
		case errors.Is(result.Err, client.ErrConditionFailed):
			b.result.SkippedCount++
		default:
			failedRows = append(failedRows, b.rows[i])
			isAmbiguous = isAmbiguous || errors.Is(result.Err, client.ErrOutcomeUnknown)
			if err == nil || isTransient(err) && !isTransient(result.Err) {
				err = newLineError(b.rows[i].Line, fmt.Errorf("writing key %.64q: %w", b.rows[i].Key, result.Err))
			}
		}
	}
	b.rows = failedRows
	return isAmbiguous, err
}

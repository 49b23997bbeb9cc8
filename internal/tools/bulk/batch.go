package bulk

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

// attemptTimeout bounds one attempt to write a batch on the client, and in overwriteRows also its commit timestamps.
const attemptTimeout = 10 * time.Second

const storageChunkBytes = 32 << 10

// batch is consecutive rows of the input, with distinct keys.
type batch struct {
	rows      []Row
	byteCount int
	// storage is the unused part of the last allocation for keys and values.
	storage []byte
	// options is set by writeRows.
	options ImportOptions

	// done is closed after result and err are final.
	done   chan struct{}
	result ImportResult
	err    error
}

func newBatch() *batch {
	return &batch{rows: make([]Row, 0, maxBatchRows), done: make(chan struct{})}
}

func (b *batch) isFull() bool { return len(b.rows) == maxBatchRows || b.byteCount >= maxBatchBytes }

func (b *batch) hasFailed() bool {
	select {
	case <-b.done:
		return b.err != nil
	default:
		return false
	}
}

// addRow copies a row.
func (b *batch) addRow(row Row) {
	sizeBytes := len(row.Key) + len(row.Value)
	if cap(b.storage) < sizeBytes {
		b.storage = make([]byte, 0, max(sizeBytes, storageChunkBytes))
	}
	b.storage = append(append(b.storage, row.Key...), row.Value...)
	row.Key, row.Value, b.storage = b.storage[:len(row.Key)], b.storage[len(row.Key):], b.storage[sizeBytes:]
	b.rows = append(b.rows, row)
	b.byteCount += sizeBytes
	b.result.LastFile, b.result.LastLine = row.File, row.Line
}

// writeRows writes the rows, and closes done.
func (b *batch) writeRows(ctx context.Context, writer BatchWriter, options ImportOptions, limit *concurrencyLimit) {
	defer close(b.done)
	b.options = options
	b.removeExpiredRows(writer.ReadClock())
	switch {
	case len(b.rows) == 0:
		limit.releaseToken(0)
	case options.SkipExisting:
		b.err = b.insertRows(ctx, writer, limit)
	default:
		b.err = b.overwriteRows(ctx, writer, limit)
	}
}

// removeExpiredRows keeps a row whose TTL has ended from deleting the live row of its key.
func (b *batch) removeExpiredRows(now client.Timestamp) {
	rowCount := len(b.rows)
	b.rows = slices.DeleteFunc(b.rows, func(row Row) bool {
		_, expiresAt := b.options.getExpiry(row)
		return expiresAt != 0 && expiresAt <= now
	})
	b.result.ExpiredCount = int64(rowCount - len(b.rows))
}

// insertRows gives all attempts one request ID: only its recorded result tells an earlier attempt's version from that
// of another writer. It sets no MaxTimestamp, since a rejection for that would be recorded too, and end every later attempt.
func (b *batch) insertRows(ctx context.Context, writer BatchWriter, limit *concurrencyLimit) error {
	writeOptions := client.WriteOptions{IfTimestamp: new(client.Timestamp), RequestID: rand.Text()}
	return b.repeatUntilWritten(ctx, limit, func() error {
		_, err := b.attemptWrites(ctx, writer, writeOptions, &limit.requestSize)
		return err
	})
}

// overwriteRows needs no request ID. Each attempt has a MaxTimestamp, and after an attempt with an unknown outcome
// the next one commits above it. So a delayed attempt can never overwrite a write that follows the import.
func (b *batch) overwriteRows(ctx context.Context, writer BatchWriter, limit *concurrencyLimit) error {
	writeOptions := client.WriteOptions{SkipRequestID: true}
	attempt := b.attemptCommit
	return b.repeatUntilWritten(ctx, limit, func() error {
		if writeOptions.MinTimestamp != 0 {
			if err := retry.SleepFor(ctx, writeOptions.MinTimestamp.Sub(writer.ReadClock())); err != nil {
				return err
			}
		}
		writeOptions.MaxTimestamp = writer.ReadClock().Add(attemptTimeout)
		isAmbiguous, err := attempt(ctx, writer, writeOptions, &limit.requestSize)
		if attempt = b.attemptWrites; isAmbiguous {
			writeOptions.MinTimestamp = writeOptions.MaxTimestamp + 1
		}
		return err
	})
}

// repeatUntilWritten calls attempt until b.rows is empty, and releases the caller's token.
func (b *batch) repeatUntilWritten(ctx context.Context, limit *concurrencyLimit, attempt func() error) error {
	for {
		if err := limit.repeatRequest(ctx, attempt); err != nil || len(b.rows) == 0 {
			return err
		}
		if err := limit.acquireToken(ctx); err != nil {
			return err
		}
	}
}

func (o *ImportOptions) getExpiry(row Row) (ttl time.Duration, expiresAt client.Timestamp) {
	if row.ExpiresAt == 0 {
		return o.TTL, 0
	}
	return 0, row.ExpiresAt.Add(min(o.ExpiryExtension, hlc.MaxTimestamp.Sub(row.ExpiresAt)))
}

// attemptCommit is attemptWrites with one commit instead of a request per row, if the rows are in key order and in one range.
// A commit across ranges would delay their readers.
func (b *batch) attemptCommit(ctx context.Context, writer BatchWriter, options client.WriteOptions, size *requestSize) (isAmbiguous bool, _ error) {
	if len(b.rows) < 2 || size.countRows(b.rows) < len(b.rows) || !slices.IsSortedFunc(b.rows, func(a, b Row) int { return bytes.Compare(a.Key, b.Key) }) {
		return b.attemptWrites(ctx, writer, options, size)
	}
	puts := make([]client.CommitWrite, len(b.rows))
	for i, row := range b.rows {
		puts[i] = client.CommitWrite{Key: row.Key, Value: row.Value}
		puts[i].TTL, puts[i].ExpiresAt = b.options.getExpiry(row)
	}
	request, startTime := router.NewCommitInOneRange(puts), time.Now()
	request.MinTimestamp, request.MaxTimestamp = options.MinTimestamp, options.MaxTimestamp
	commitCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	_, err := writer.Commit(commitCtx, request)
	b.recordOutcome(err)
	if err != nil && !isTransient(err) { // Single writes can span ranges, and tell which row is refused.
		return b.attemptWrites(ctx, writer, options, size)
	}
	if size.recordAttempt(time.Since(startTime), err); err != nil {
		return errors.Is(err, client.ErrOutcomeUnknown), newWriteError(b.rows[0], err)
	}
	b.result.WrittenCount, b.rows = b.result.WrittenCount+int64(len(b.rows)), nil
	return false, nil
}

func (b *batch) recordOutcome(err error) {
	b.result.MayHaveWritten = b.result.MayHaveWritten || err == nil || errors.Is(err, client.ErrOutcomeUnknown)
}

func newWriteError(row Row, err error) error {
	return newFileError(row.File, newLineError(row.Line, fmt.Errorf("writing key %.64q: %w", row.Key, err)))
}

// attemptWrites writes as many of b.rows as size permits once, and removes those that have succeeded.
func (b *batch) attemptWrites(ctx context.Context, writer BatchWriter, options client.WriteOptions, size *requestSize) (isAmbiguous bool, err error) {
	defer func(startTime time.Time) { size.recordAttempt(time.Since(startTime), err) }(time.Now())
	writes := make([]client.Write, size.countRows(b.rows))
	for i, row := range b.rows[:len(writes)] {
		writes[i] = client.Write{Key: row.Key, Value: row.Value, WriteOptions: options}
		writes[i].TTL, writes[i].ExpiresAt = b.options.getExpiry(row)
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	results, err := writer.WriteBatch(ctx, writes)
	if err != nil {
		return false, err
	}
	var failedRows []Row
	for i, result := range results {
		row := b.rows[i]
		switch b.recordOutcome(result.Err); {
		case result.Err == nil:
			b.result.WrittenCount++
		case errors.Is(result.Err, client.ErrConditionFailed):
			b.result.SkippedCount++
		default:
			isAmbiguous = isAmbiguous || errors.Is(result.Err, client.ErrOutcomeUnknown)
			failedRows = append(failedRows, row)
			if err == nil || isTransient(err) && !isTransient(result.Err) {
				err = newWriteError(row, result.Err)
			}
		}
	}
	b.rows = slices.Concat(failedRows, b.rows[len(writes):])
	return isAmbiguous, err
}

package bulk

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/client"
)

// At most 64,000 rows and about 64 MiB are in flight, which sustains 200,000 rows a second
// up to a latency of 300 ms.
const (
	maxBatchRows       = 1000
	maxBatchBytes      = 1 << 20
	maxBatchesInFlight = 64
)

// BatchWriter is the part of client.Client that Import uses.
type BatchWriter interface {
	TopologyFetcher
	WriteBatch(ctx context.Context, writes []client.Write) ([]client.WriteResult, error)
	Commit(ctx context.Context, request client.CommitRequest) (client.Timestamp, error)
	ReadClock() client.Timestamp
}

// ImportOptions says how rows are written.
type ImportOptions struct {
	// SkipExisting writes only the keys that are absent.
	SkipExisting bool
	// TTL is for the rows without an ExpiresAt, and ExpiryExtension is added to that of the others.
	TTL, ExpiryExtension time.Duration
}

// ImportResult counts the rows that have been handled.
type ImportResult struct {
	// SkippedCount counts the rows that SkipExisting has not written.
	WrittenCount, SkippedCount int64
	// ExpiredCount counts the rows that are not written because their TTL has ended.
	ExpiredCount int64
	// LastFile and LastLine locate the last of them. After an error, some later rows may be written too.
	LastFile string
	LastLine int
	// MayHaveWritten is true if any row is written, or any attempt has had an unknown outcome.
	MayHaveWritten bool
}

// importer writes batches concurrently. Their order does not matter, because a plan has each key once.
type importer struct {
	writer  BatchWriter
	options ImportOptions
	result  ImportResult

	// inFlight is in input order.
	inFlight []*batch
}

// Import writes the rows that plan selects. rows is a second pass over the input of plan.
// An import can be repeated after a failure.
func Import(ctx context.Context, writer BatchWriter, rows *Reader, plan *Plan, options ImportOptions) (ImportResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	m := &importer{writer: writer, options: options}
	err := WriteInOneGeneration(ctx, writer, func() error { return m.writeRows(ctx, plan.selectRows(rows)) })
	cancel()
	for _, pending := range m.inFlight {
		<-pending.done
		m.result.MayHaveWritten = m.result.MayHaveWritten || pending.result.MayHaveWritten
	}
	return m.result, err
}

func (m *importer) writeRows(ctx context.Context, batches iter.Seq2[*batch, error]) error {
	limit := newConcurrencyLimit(maxBatchesInFlight)
	for next, err := range batches {
		if err != nil {
			return err
		}
		if err := limit.acquireToken(ctx); err != nil {
			return cmp.Or(m.waitForBatches(0), err)
		}
		if slices.ContainsFunc(m.inFlight, (*batch).hasFailed) {
			limit.releaseToken(0)
			break
		}
		go next.writeRows(ctx, m.writer, m.options, limit)
		m.inFlight = append(m.inFlight, next)
		if err := m.waitForBatches(maxBatchesInFlight - 1); err != nil {
			return err
		}
	}
	return m.waitForBatches(0)
}

// waitForBatches waits until at most maxCount batches are in flight.
func (m *importer) waitForBatches(maxCount int) error {
	for len(m.inFlight) > maxCount {
		oldest := m.inFlight[0]
		if <-oldest.done; oldest.err != nil {
			return oldest.err
		}
		m.result.MayHaveWritten = m.result.MayHaveWritten || oldest.result.MayHaveWritten
		m.result.WrittenCount += oldest.result.WrittenCount
		m.result.SkippedCount += oldest.result.SkippedCount
		m.result.ExpiredCount += oldest.result.ExpiredCount
		if oldest.result.LastLine != 0 {
			m.result.LastFile, m.result.LastLine = oldest.result.LastFile, oldest.result.LastLine
		}
		m.inFlight = slices.Delete(m.inFlight, 0, 1)
	}
	return nil
}

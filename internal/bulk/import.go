package bulk

import (
	"context"
	"errors"
	"hash/maphash"
	"io"
	"slices"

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
	WriteBatch(ctx context.Context, writes []client.Write) ([]client.WriteResult, error)
	ReadClock() client.Timestamp
}

// ImportOptions says how rows are written.
type ImportOptions struct {
	// SkipExisting writes only the keys that are absent.
	SkipExisting bool
}

// ImportResult counts the rows of the input that have been handled.
type ImportResult struct {
	RowCount int64
	// SkippedCount is how many of them SkipExisting has not written.
	SkippedCount int64
	// LastLine is the line of the last of them. After an error, some later rows may be written too.
	LastLine int
}

// keyHash stands for a key. A collision only makes two batches wait for each other.
type keyHash uint64

// importer writes batches concurrently, except that a batch waits for the earlier ones that share a key with it.
type importer struct {
	writer  BatchWriter
	options ImportOptions
	result  ImportResult

	filling *batch
	// inFlight is in input order.
	inFlight []*batch
	// latestBatches maps each key of filling and inFlight to the last batch that has it.
	latestBatches map[keyHash]*batch
	hashSeed      maphash.Seed
}

// Import writes all rows. The result is as if they were written one by one in order: of several rows with
// one key the last remains, or with SkipExisting the first. An import can therefore be repeated after a failure.
func Import(ctx context.Context, writer BatchWriter, rows *Reader, options ImportOptions) (ImportResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	m := &importer{writer: writer, options: options, filling: newBatch(), latestBatches: make(map[keyHash]*batch), hashSeed: maphash.MakeSeed()}
	err := m.writeRows(ctx, rows)
	cancel()
	for _, pending := range m.inFlight {
		<-pending.done
	}
	return m.result, err
}

func (m *importer) writeRows(ctx context.Context, rows *Reader) error {
	for {
		row, readErr := rows.ReadRow()
		if readErr == nil {
			if err := m.addRow(ctx, row); err != nil {
				return err
			}
			continue
		}
		// The rows before an invalid one are written too, so that the result says where the import stopped.
		if err := m.sendBatch(ctx, 0); err != nil || errors.Is(readErr, io.EOF) {
			return err
		}
		return readErr
	}
}

func (m *importer) addRow(ctx context.Context, row Row) error {
	hash := keyHash(maphash.Bytes(m.hashSeed, row.Key))
	previous := m.latestBatches[hash]
	if previous == m.filling && m.filling.mergeDuplicate(row, hash, m.options) {
		return nil
	}
	if previous == m.filling || len(m.filling.rows) == maxBatchRows || m.filling.byteCount >= maxBatchBytes {
		if err := m.sendBatch(ctx, maxBatchesInFlight-1); err != nil {
			return err
		}
	}
	m.filling.addRow(row, hash, previous)
	m.latestBatches[hash] = m.filling
	return nil
}

// sendBatch starts to write the filling batch, and waits until at most maxCount batches are in flight.
func (m *importer) sendBatch(ctx context.Context, maxCount int) error {
	go m.filling.writeRows(ctx, m.writer, m.options)
	m.inFlight, m.filling = append(m.inFlight, m.filling), newBatch()
	for len(m.inFlight) > maxCount {
		oldest := m.inFlight[0]
		if <-oldest.done; oldest.err != nil {
			return oldest.err
		}
		for _, hash := range oldest.hashes {
			if m.latestBatches[hash] == oldest {
				delete(m.latestBatches, hash)
			}
		}
		m.result.RowCount += oldest.result.RowCount
		m.result.SkippedCount += oldest.result.SkippedCount
		m.result.LastLine = max(m.result.LastLine, oldest.result.LastLine)
		m.inFlight = slices.Delete(m.inFlight, 0, 1)
	}
	return nil
}

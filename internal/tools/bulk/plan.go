package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"iter"
	"slices"
	"sync"
)

var errInputChanged = errors.New("the input has changed since it was checked")

// PlanOptions says how an input is checked.
type PlanOptions struct {
	// KeepsLast accepts several rows with one key, of which only the last is written.
	KeepsLast bool
	// VisitRow, if set, sees every valid row.
	VisitRow func(Row) error
}

// Plan is the result of checking a whole input. It says which rows to write, so that no key is written twice.
type Plan struct {
	// RowCount counts all rows, and ReplacedCount those that have the key of a later row.
	RowCount, ReplacedCount int64
	// replacedPositions has their positions, without keys.
	replacedPositions keySorter
	// digests has one hash for each batch of the input.
	digests []uint64
	seed    maphash.Seed
}

// PlanImport reads all rows. It fails at an invalid row and, without KeepsLast, if two rows have one key.
// It sorts the keys in a temporary file if they exceed its memory. The caller closes the plan.
func PlanImport(ctx context.Context, rows *Reader, options PlanOptions) (*Plan, error) {
	plan, keys := &Plan{replacedPositions: keySorter{limitBytes: sorterBytes}}, keySorter{limitBytes: sorterBytes}
	defer keys.closeFile()
	plan.seed = maphash.MakeSeed()
	err := plan.readKeys(rows, &keys, options.VisitRow)
	if err == nil && keys.isUnordered {
		err = plan.findDuplicates(ctx, rows, &keys, options.KeepsLast)
	}
	if err != nil {
		plan.Close()
		return nil, err
	}
	return plan, nil
}

// Close releases the plan's temporary file.
func (p *Plan) Close() { p.replacedPositions.closeFile() }

func (p *Plan) readKeys(rows *Reader, keys *keySorter, visitRow func(Row) error) error {
	for next, err := range readBatchesAhead(rows) {
		if err != nil {
			return err
		}
		p.digests, p.RowCount = append(p.digests, p.computeDigest(next)), p.RowCount+int64(len(next.rows))
		for _, row := range next.rows {
			if err = keys.addEntry(row.Key, row.position); err == nil && visitRow != nil {
				err = visitRow(row)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// computeDigest returns the hash of the positions, expiries, keys and values of the batch's rows.
func (p *Plan) computeDigest(b *batch) uint64 {
	var digest maphash.Hash
	digest.SetSeed(p.seed)
	for _, row := range b.rows {
		maphash.WriteComparable(&digest, [...]uint64{uint64(row.position), uint64(row.ExpiresAt), maphash.Bytes(p.seed, row.Key), maphash.Bytes(p.seed, row.Value)})
	}
	return digest.Sum64()
}

// readBatchesAhead parses the next batch while the caller uses the last. It ends after an error, or a batch that is not full.
func readBatchesAhead(rows *Reader) iter.Seq2[*batch, error] {
	return func(yield func(*batch, error) bool) {
		const maxAheadCount = 4
		batches, stopped := make(chan *batch, maxAheadCount), make(chan struct{})
		var reader sync.WaitGroup
		defer reader.Wait()
		defer close(stopped)
		var err error
		reader.Go(func() {
			defer close(batches)
			for hasMore := true; hasMore; {
				next := newBatch()
				if err = next.readRows(rows); err != nil {
					return
				}
				hasMore = next.isFull()
				select {
				case batches <- next:
				case <-stopped:
					return
				}
			}
		})
		for next := range batches {
			if !yield(next, nil) {
				return
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

// readRows fills the batch, unless the input ends.
func (b *batch) readRows(rows *Reader) error {
	for !b.isFull() {
		row, err := rows.ReadRow()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return err
		}
		b.addRow(row)
	}
	return nil
}

func (p *Plan) findDuplicates(ctx context.Context, rows *Reader, keys *keySorter, keepsLast bool) error {
	var previous keyedPosition
	var first duplicateKeyError
	for entry, err := range keys.iterateSorted() {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if bytes.Equal(entry.key, previous.key) {
			if p.ReplacedCount++; keepsLast {
				if err := p.replacedPositions.addEntry(nil, previous.position); err != nil {
					return err
				}
			} else if first.position == 0 || entry.position < first.position {
				first = duplicateKeyError{rows: rows, key: string(entry.key), previousPosition: previous.position, position: entry.position}
			}
		}
		previous = keyedPosition{key: append(previous.key[:0], entry.key...), position: entry.position}
	}
	if first.rowCount = p.ReplacedCount; first.position != 0 {
		return first
	}
	return nil
}

// duplicateKeyError names the first of rowCount rows that have the key of an earlier row.
type duplicateKeyError struct {
	rows                       *Reader
	key                        string
	previousPosition, position int
	rowCount                   int64
}

func (e duplicateKeyError) Error() string {
	return fmt.Sprintf("%s: key %.200q is also on %s (rows that repeat a key: %d); "+
		"repeat --key-column for a key of several columns, or pass --keep-last to keep the last row of each key",
		e.rows.formatPosition(e.position), e.key, e.rows.formatPosition(e.previousPosition), e.rowCount)
}

// selectRows yields the rows to write from a second pass over the input, in batches that equal those of the first pass.
// It ends after an error.
func (p *Plan) selectRows(rows *Reader) iter.Seq2[*batch, error] {
	return func(yield func(*batch, error) bool) {
		getReplaced, stop := iter.Pull2(p.replacedPositions.iterateSorted())
		defer stop()
		replaced, replacedErr, _ := getReplaced()
		isReplaced := func(row Row) bool {
			if row.position != replaced.position {
				return false
			}
			replaced, replacedErr, _ = getReplaced()
			return true
		}
		digests := p.digests
		for next, err := range readBatchesAhead(rows) {
			if err == nil && (len(digests) == 0 || p.computeDigest(next) != digests[0]) {
				err = errInputChanged
			}
			if err == nil {
				next.rows, digests = slices.DeleteFunc(next.rows, isReplaced), digests[1:]
				err = replacedErr
			}
			if !yield(next, err) || err != nil {
				return
			}
		}
	}
}

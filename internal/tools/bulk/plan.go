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
	// replacedLines has their lines, without keys.
	replacedLines keySorter
	// digests has one hash for each batch of the input.
	digests []uint64
	seed    maphash.Seed
}

// PlanImport reads all rows. It fails at an invalid row and, without KeepsLast, if two rows have one key.
// It sorts the keys in a temporary file if they exceed its memory. The caller closes the plan.
func PlanImport(ctx context.Context, rows *Reader, options PlanOptions) (*Plan, error) {
	plan, keys := &Plan{replacedLines: keySorter{limitBytes: sorterBytes}}, keySorter{limitBytes: sorterBytes}
	defer keys.closeFile()
	plan.seed = maphash.MakeSeed()
	err := plan.readKeys(rows, &keys, options.VisitRow)
	if err == nil {
		err = plan.findDuplicates(ctx, &keys, options.KeepsLast)
	}
	if err != nil {
		plan.Close()
		return nil, err
	}
	return plan, nil
}

// Close releases the plan's temporary file.
func (p *Plan) Close() { p.replacedLines.closeFile() }

func (p *Plan) readKeys(rows *Reader, keys *keySorter, visitRow func(Row) error) error {
	for {
		next, digest, err := p.readBatch(rows)
		if err != nil {
			return err
		}
		p.digests, p.RowCount = append(p.digests, digest), p.RowCount+int64(len(next.rows))
		for _, row := range next.rows {
			if err = keys.addEntry(row.Key, row.Line); err == nil && visitRow != nil {
				err = visitRow(row)
			}
			if err != nil {
				return err
			}
		}
		if !next.isFull() {
			return nil
		}
	}
}

// readBatch returns the next rows, and the hash of their lines, keys and values. Only the input's last batch is not full.
func (p *Plan) readBatch(rows *Reader) (*batch, uint64, error) {
	var digest maphash.Hash
	digest.SetSeed(p.seed)
	next := newBatch()
	for !next.isFull() {
		row, err := rows.ReadRow()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, 0, err
		}
		maphash.WriteComparable(&digest, [...]uint64{uint64(row.Line), maphash.Bytes(p.seed, row.Key), maphash.Bytes(p.seed, row.Value)})
		next.addRow(row)
	}
	return next, digest.Sum64(), nil
}

func (p *Plan) findDuplicates(ctx context.Context, keys *keySorter, keepsLast bool) error {
	var previous keyedLine
	var first duplicateKeyError
	for entry, err := range keys.iterateSorted() {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if bytes.Equal(entry.key, previous.key) {
			if p.ReplacedCount++; keepsLast {
				if err := p.replacedLines.addEntry(nil, previous.line); err != nil {
					return err
				}
			} else if first.line == 0 || entry.line < first.line {
				first = duplicateKeyError{key: string(entry.key), previousLine: previous.line, line: entry.line}
			}
		}
		previous = keyedLine{key: append(previous.key[:0], entry.key...), line: entry.line}
	}
	if first.rowCount = p.ReplacedCount; first.line != 0 {
		return first
	}
	return nil
}

// duplicateKeyError names the first of rowCount rows that have the key of an earlier row.
type duplicateKeyError struct {
	key                string
	previousLine, line int
	rowCount           int64
}

func (e duplicateKeyError) Error() string {
	return fmt.Sprintf("line %d: key %.200q is also on line %d (rows that repeat a key: %d); "+
		"repeat --key-column for a key of several columns, or pass --keep-last to keep the last row of each key", e.line, e.key, e.previousLine, e.rowCount)
}

// selectRows yields the rows to write from a second pass over the input, in batches that equal those of the first pass.
// It ends after an error.
func (p *Plan) selectRows(rows *Reader) iter.Seq2[*batch, error] {
	return func(yield func(*batch, error) bool) {
		getReplaced, stop := iter.Pull2(p.replacedLines.iterateSorted())
		defer stop()
		replaced, replacedErr, _ := getReplaced()
		isReplaced := func(row Row) bool {
			if row.Line != replaced.line {
				return false
			}
			replaced, replacedErr, _ = getReplaced()
			return true
		}
		for _, expectedDigest := range p.digests {
			next, digest, err := p.readBatch(rows)
			if err == nil && digest != expectedDigest {
				err = errInputChanged
			}
			if err == nil {
				next.rows = slices.DeleteFunc(next.rows, isReplaced)
				err = replacedErr
			}
			if !yield(next, err) || err != nil {
				return
			}
		}
	}
}

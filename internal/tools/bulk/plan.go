package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"iter"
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
	// digest covers the keys and lines of all rows.
	digest maphash.Hash
}

// PlanImport reads all rows. It fails at an invalid row and, without KeepsLast, if two rows have one key.
// It sorts the keys in a temporary file if they exceed its memory. The caller closes the plan.
func PlanImport(ctx context.Context, rows *Reader, options PlanOptions) (*Plan, error) {
	plan, keys := &Plan{replacedLines: keySorter{limitBytes: sorterBytes}}, keySorter{limitBytes: sorterBytes}
	defer keys.closeFile()
	plan.digest.SetSeed(maphash.MakeSeed())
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
	for ; ; p.RowCount++ {
		row, err := rows.ReadRow()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			addToDigest(&p.digest, row)
			err = keys.addEntry(row.Key, row.Line)
		}
		if err == nil && visitRow != nil {
			err = visitRow(row)
		}
		if err != nil {
			return err
		}
	}
}

func addToDigest(digest *maphash.Hash, row Row) {
	maphash.WriteComparable(digest, [...]int{row.Line, len(row.Key)})
	_, _ = digest.Write(row.Key) // It never fails.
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

// selectRows yields the rows to write, from a second pass over the input. It ends after an error.
func (p *Plan) selectRows(rows *Reader) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		getReplaced, stop := iter.Pull2(p.replacedLines.iterateSorted())
		defer stop()
		var digest maphash.Hash
		digest.SetSeed(p.digest.Seed())
		replaced, err, _ := getReplaced()
		for err == nil {
			var row Row
			if row, err = rows.ReadRow(); err != nil {
				break
			}
			if addToDigest(&digest, row); row.Line == replaced.line {
				replaced, err, _ = getReplaced()
			} else if !yield(row, nil) {
				return
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(Row{}, err)
		} else if digest.Sum64() != p.digest.Sum64() {
			yield(Row{}, errInputChanged)
		}
	}
}

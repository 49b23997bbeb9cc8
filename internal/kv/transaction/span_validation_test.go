package transaction

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// storedRows is real storage, and counts the rows that its scans return.
type storedRows struct {
	Rows
	versions        *history.Store
	batch           *mvcc.Batch
	scannedRowCount int
}

// openStoredRows writes fillerCount rows at timestamp 1, whose keys lie between the keys 0 and 1 of drawLockKey.
func openStoredRows(t rapid.TB, fillerCount int) *storedRows {
	versions, err := history.Open(memengine.New(), history.Config{BufferBytes: 1 << 20, MaxSortedRunCount: 32})
	testkit.RequireNoError(t, err)
	data := mvcc.NewStore(versions)
	s := &storedRows{versions: versions, batch: data.NewBatch()}
	s.Rows = Rows{Get: data.Get, ReadChanges: versions.GetReader().ReadChanges, VisitExpiryCandidates: versions.GetReader().VisitExpiryCandidates}
	s.Scan = func(span meta.Span, at hlc.Timestamp, rowLimit, byteLimit int, rows meta.RowWriter) ([]byte, error) {
		resumeKey, rowCount, err := data.ReadSpan(&meta.Read{Span: span, RowLimit: rowLimit, ByteLimit: byteLimit}, at, rows)
		s.scannedRowCount += rowCount
		return resumeKey, err
	}
	for index := range fillerCount {
		s.batch.Put(fmt.Appendf(nil, "\x00%06d", index), nil, 1)
	}
	s.batch.Commit()
	return s
}

// applyRandomChange changes the storage and its model, rows, alike. No deletion has the filler rows.
func (s *storedRows) applyRandomChange(t *rapid.T, at hlc.Timestamp, rows *[lockKeyCount]meta.Lifetime, expirations []hlc.Timestamp) {
	span, mask := drawLockSpan(t)
	switch operation := rapid.IntRange(0, 7).Draw(t, "operation"); {
	case operation == 0:
		expiresAt := rapid.SampledFrom(expirations).Draw(t, "expiresAt")
		s.batch.PutExpiring(span.Start, nil, at, expiresAt)
		rows[span.Start[0]] = meta.Lifetime{Timestamp: at, ExpiresAt: expiresAt}
	case operation == 1:
		s.batch.Delete(span.Start, at)
		rows[span.Start[0]] = meta.Lifetime{}
	case operation == 2 && span.Start[0] > 0:
		s.batch.DeleteRange(span, at)
		clear(rows[span.Start[0]:bits.Len(mask)])
	case operation == 3:
		testkit.RequireNoError(t, s.versions.FlushNow())
	}
	s.batch.Commit()
}

func drawReads(t *rapid.T, readAt hlc.Timestamp) (*meta.Transaction, uint) {
	part, readMask := &meta.Transaction{ReadTimestamp: readAt}, uint(0)
	for range rapid.IntRange(1, 3).Draw(t, "readCount") {
		if span, mask := drawLockSpan(t); rapid.Bool().Draw(t, "isSpan") {
			part.ReadSpans, readMask = append(part.ReadSpans, span), readMask|mask
		} else {
			part.ReadKeys, readMask = append(part.ReadKeys, span.Start), readMask|1<<span.Start[0]
		}
	}
	return part, readMask
}

// The model has the version of each key of drawLockKey, and the mask of those whose row has changed after readAt.
func TestReadsConflictWithExactlyTheChangesOfTheirRows(t *testing.T) {
	const readAt, present = 10, 20
	rapid.Check(t, func(t *rapid.T) {
		// The filler rows exhaust maxScannedRowCount.
		s := openStoredRows(t, rapid.SampledFrom([]int{0, maxScannedRowCount + 1}).Draw(t, "fillerCount"))
		var rows [lockKeyCount]meta.Lifetime
		var changedMask uint
		for at := hlc.Timestamp(2); at <= present; at++ {
			before := rows
			s.applyRandomChange(t, at, &rows, []hlc.Timestamp{0, at + 1, readAt, present, present + 1, present + 5})
			for index := range rows {
				if at > readAt && rows[index].GetVersionAt(at) != before[index].GetVersionAt(at-1) {
					changedMask |= 1 << index
				}
			}
		}
		part, readMask := drawReads(t, readAt)
		verdict, err := Validate(part, present, s.Rows)
		testkit.RequireNoError(t, err)
		if failure := verdict.Failure; failure != nil {
			if index := failure.Key[0]; changedMask&readMask&(1<<index) == 0 || failure.Timestamp != rows[index].GetVersionAt(present) {
				t.Fatalf("the failure is %+v, expected a key of mask %b and its version in %v", failure, changedMask&readMask, rows)
			}
			return
		}
		expirations := []hlc.Timestamp{hlc.Timestamp(present).Add(expiryHorizon)}
		for index, row := range rows {
			if readMask&(1<<index) != 0 && row.GetVersionAt(present) != 0 {
				expirations = append(expirations, cmp.Or(row.ExpiresAt, hlc.MaxTimestamp))
			}
		}
		if changedMask&readMask != 0 || min(verdict.ValidUntil, expirations[0]) != slices.Min(expirations) {
			t.Fatalf("the reads hold until %d, expected a conflict in mask %b or else %d", verdict.ValidUntil, changedMask&readMask, slices.Min(expirations))
		}
	})
}

func TestValidationOfALargeSpanScansFewOfItsRows(t *testing.T) {
	s := openStoredRows(t, 10*maxScannedRowCount)
	verdict, err := Validate(&meta.Transaction{ReadTimestamp: 2, ReadSpans: []meta.Span{{}}}, 3, s.Rows)
	if err != nil || verdict.Failure != nil || s.scannedRowCount > maxScannedRowCount {
		t.Errorf("failure %+v and error %v after %d rows, expected neither, and at most %d rows", verdict.Failure, err, s.scannedRowCount, maxScannedRowCount)
	}
}

func TestValidationSkipsDeletedKeysAndFindsAChangeOnALaterPage(t *testing.T) {
	const fillerCount = 10_000
	s := openStoredRows(t, fillerCount)
	// The last 1,000 filler rows remain, and take two pages.
	for index := range fillerCount - 1000 {
		s.batch.Delete(fmt.Appendf(nil, "\x00%06d", index), 2)
	}
	s.batch.Put([]byte{1}, nil, 4)
	s.batch.Commit()
	pageCount := 0
	s.ReadChanges = func(query meta.ChangeQuery) (meta.ChangePage, error) {
		pageCount++
		return s.versions.GetReader().ReadChanges(query)
	}
	verdict, err := Validate(&meta.Transaction{ReadTimestamp: 3, ReadSpans: []meta.Span{{}}}, 5, s.Rows)
	if err != nil || verdict.Failure == nil || verdict.Failure.Timestamp != 4 || pageCount != 3 {
		t.Errorf("failure %+v and error %v after %d pages, expected a conflict with version 4 on page 3", verdict.Failure, err, pageCount)
	}
}

func TestValidUntilIsAtMostAnExpirationBeyondTheHorizon(t *testing.T) {
	s, expiresAt := openStoredRows(t, maxScannedRowCount+1), hlc.Timestamp(0).Add(2*expiryHorizon)
	s.batch.PutExpiring([]byte{1}, nil, 2, expiresAt)
	s.batch.Commit()
	verdict, err := Validate(&meta.Transaction{ReadTimestamp: 3, ReadSpans: []meta.Span{{}}}, 4, s.Rows)
	if err != nil || verdict.Failure != nil || verdict.ValidUntil > expiresAt {
		t.Errorf("verdict %+v and error %v, expected no failure and a ValidUntil of at most %d", verdict, err, expiresAt)
	}
}

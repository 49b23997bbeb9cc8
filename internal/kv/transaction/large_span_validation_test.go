package transaction

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history/historytest"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const (
	largeSpanReadAt, largeSpanValidatedAt hlc.Timestamp = 10, 20
	// keyAfterFillerRows is beyond the first page of changes, and beyond the rows that a validation scans.
	keyAfterFillerRows = "\x01"
)

// validateAllKeys validates a read of all keys at largeSpanReadAt.
func (s *storedRows) validateAllKeys(t *testing.T) Verdict {
	t.Helper()
	verdict, err := Validate(&meta.Transaction{ReadTimestamp: largeSpanReadAt, ReadSpans: []meta.Span{{}}}, largeSpanValidatedAt, s.Rows)
	testkit.RequireNoError(t, err)
	return verdict
}

// mergeIntoBase moves all versions through largeSpanReadAt to the base, whose expirations only the index lists.
func (s *storedRows) mergeIntoBase(t *testing.T) {
	t.Helper()
	testkit.RequireNoError(t, historytest.CollectVersions(s.versions, largeSpanReadAt, nil))
	if count := s.versions.GetStats().SortedRunCount; count != 0 {
		t.Fatalf("%d sorted runs remain after the merge, expected 0", count)
	}
}

// The deletions of absent keys are changes without a conflict. They fill the first pages even if storage skips unchanged rows.
func TestReadsConflictWithAChangeOnALaterPage(t *testing.T) {
	for _, deletionCount := range []int{0, changePageBytes} {
		s := openStoredRows(t, maxScannedRowCount+1)
		for index := range deletionCount {
			s.batch.Delete(fmt.Appendf(nil, "\x00%06d/absent", index), largeSpanReadAt+1)
		}
		s.batch.Commit()
		if failure := s.validateAllKeys(t).Failure; failure != nil {
			t.Fatalf("after %d deletions of absent keys the failure is %+v, expected none", deletionCount, failure)
		}
		s.batch.Put([]byte(keyAfterFillerRows), nil, largeSpanReadAt+2)
		s.batch.Commit()
		if failure := s.validateAllKeys(t).Failure; failure == nil || string(failure.Key) != keyAfterFillerRows || failure.Timestamp != largeSpanReadAt+2 {
			t.Errorf("after %d deletions the failure is %+v, expected key %q at %d", deletionCount, failure, keyAfterFillerRows, largeSpanReadAt+2)
		}
	}
}

func TestReadsEndAtTheExpirationOfAnUnscannedRow(t *testing.T) {
	horizon := largeSpanValidatedAt.Add(expiryHorizon)
	for _, isInBase := range []bool{false, true} {
		for _, expiresAt := range []hlc.Timestamp{largeSpanReadAt + 1, largeSpanValidatedAt, largeSpanValidatedAt + 1, horizon, horizon + 1} {
			t.Run(fmt.Sprintf("isInBase=%t,expiresAt=%d", isInBase, expiresAt), func(t *testing.T) {
				s := openStoredRows(t, maxScannedRowCount+1)
				s.batch.PutExpiring([]byte(keyAfterFillerRows), nil, 2, expiresAt)
				s.batch.Commit()
				if isInBase {
					s.mergeIntoBase(t)
				}
				verdict := s.validateAllKeys(t)
				if expiresAt <= largeSpanValidatedAt {
					if verdict.Failure == nil || string(verdict.Failure.Key) != keyAfterFillerRows {
						t.Errorf("the failure is %+v, expected a conflict of key %q", verdict.Failure, keyAfterFillerRows)
					}
				} else if lowest := min(expiresAt, horizon); verdict.Failure != nil || verdict.ValidUntil < lowest || verdict.ValidUntil > expiresAt {
					t.Errorf("the verdict is %+v, expected no failure and a ValidUntil in [%d, %d]", verdict, lowest, expiresAt)
				}
			})
		}
	}
}

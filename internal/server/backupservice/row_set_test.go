package backupservice

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestRowSetEqualsAReplayInAnyOrderAndMemory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		at, expected := hlc.Timestamp(rapid.IntRange(1, 40).Draw(t, "at")), map[byte]hlc.Timestamp{}
		span := meta.Span{Start: []byte{2}, End: []byte{12}}
		var changes []meta.Change
		for timestamp := hlc.Timestamp(1); timestamp <= 40; timestamp++ {
			key := rapid.ByteRange(1, 12).Draw(t, "key")
			change := meta.Change{
				Kind: rapid.SampledFrom([]meta.ChangeKind{meta.ChangePut, meta.ChangePut, meta.ChangeDelete, meta.ChangeDeleteRange}).Draw(t, "kind"),
				Key:  []byte{key}, End: []byte{key + 3}, Timestamp: timestamp, ExpiresAt: hlc.Timestamp(rapid.IntRange(0, 2).Draw(t, "expiry") * 20),
			}
			if changes = append(changes, change); timestamp > at {
				continue
			}
			switch delete(expected, key); {
			case change.Kind == meta.ChangeDeleteRange:
				delete(expected, key+1)
				delete(expected, key+2)
			case change.Kind == meta.ChangePut && span.ContainsKey(change.Key) && (change.ExpiresAt == 0 || change.ExpiresAt > at):
				expected[key] = timestamp
			}
		}
		maxBytes, actual := rapid.IntRange(1, 30).Draw(t, "capacity")*changeBytes, map[byte]hlc.Timestamp{}
		for span.EndsAfter(span.Start) {
			set := rowSet{span: span, timestamp: at, maxBytes: maxBytes}
			for _, change := range rapid.Permutation(changes).Draw(t, "order") {
				if testkit.RequireNoError(t, set.addRecords(backupformat.AppendRecord(nil, &change))); len(set.versions)*changeBytes > 2*maxBytes {
					t.Fatalf("the set has %d versions, above twice its %d bytes", len(set.versions), maxBytes)
				}
			}
			for _, row := range set.listRows() {
				actual[row.Key[0]] = row.Timestamp
			}
			span.Start = set.span.End
		}
		if !maps.Equal(actual, expected) {
			t.Fatalf("the rows are %v, expected %v", actual, expected)
		}
	})
}

func TestRowSetStaysWithinItsMemoryDuringOneBufferOfSmallRecords(t *testing.T) {
	const maxVersionCount = 100
	var records []byte
	for index := range 100 * maxVersionCount {
		records = backupformat.AppendRecord(records, &meta.Change{Kind: meta.ChangePut, Key: fmt.Appendf(nil, "%05d", index), Timestamp: 1})
	}
	set := rowSet{timestamp: 1, maxBytes: maxVersionCount * changeBytes}
	testkit.RequireNoError(t, set.addRecords(records))
	if capacity := cap(set.versions); capacity > 4*maxVersionCount {
		t.Errorf("the set has grown to %d versions, expected at most %d", capacity, 4*maxVersionCount)
	}
	if rows := set.listRows(); string(set.span.End) != fmt.Sprintf("%05d", len(rows)) {
		t.Errorf("the set has %d rows, and ends at key %q", len(rows), set.span.End)
	}
}

func TestBatchesCoverTheirRangesWithinTheLimitsOfACommit(t *testing.T) {
	var ranges []router.Range
	var rows []meta.Change
	for i := range byte(200) {
		ranges = append(ranges, router.Range{Start: []byte{i}, End: []byte{i + 1}})
	}
	for i := range 3 * maxBatchRows {
		rows = append(rows, meta.Change{Key: fmt.Appendf([]byte{3}, "%06d", i)})
	}
	rows = append(rows, meta.Change{Key: []byte{199}})
	end, rowCount := ranges[0].Start, 0
	for _, b := range planBatches(ranges, rows) {
		isOutside := func(row meta.Change) bool { return !b.span.ContainsKey(row.Key) }
		if !slices.Equal(b.span.Start, end) || b.span.Validate() != nil || slices.ContainsFunc(b.rows, isOutside) ||
			len(b.rows) > maxBatchRows || b.span.End[0]-b.span.Start[0] > maxBatchRanges {
			t.Fatalf("the batch after %q has span %q and %d rows", end, b.span, len(b.rows))
		}
		end, rowCount = b.span.End, rowCount+len(b.rows)
	}
	if end[0] != 200 || rowCount != len(rows) {
		t.Errorf("the batches end at %q with %d rows, expected 200 and %d", end, rowCount, len(rows))
	}
}

package backupservice

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// replayChanges returns the timestamps of the rows at a timestamp, if every key of one byte up to 15 had a row before changes.
func replayChanges(changes []meta.Change, at hlc.Timestamp) map[string]hlc.Timestamp {
	rows := map[string]hlc.Timestamp{}
	for key := range byte(16) {
		rows[string([]byte{key})] = 0
	}
	for _, change := range slices.SortedFunc(slices.Values(changes), meta.CompareChanges) {
		switch {
		case change.Timestamp > at:
		case change.Kind == meta.ChangePut:
			rows[string(change.Key)] = change.Timestamp
		case change.Kind == meta.ChangeDelete:
			delete(rows, string(change.Key))
		default:
			maps.DeleteFunc(rows, func(key string, _ hlc.Timestamp) bool { return change.GetDeletedSpan().ContainsKey([]byte(key)) })
		}
	}
	return rows
}

func TestEffectiveChangesGiveTheSameRowsAtEveryTimestamp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var changes []meta.Change
		for timestamp := range hlc.Timestamp(30) {
			key := rapid.ByteRange(1, 12).Draw(t, "key")
			change := meta.Change{Key: []byte{key}, Timestamp: 1 + timestamp}
			change.Kind = rapid.SampledFrom([]meta.ChangeKind{meta.ChangePut, meta.ChangeDelete, meta.ChangeDeleteRange}).Draw(t, "kind")
			if length := rapid.ByteRange(0, 6).Draw(t, "length"); length > 0 && change.Kind == meta.ChangeDeleteRange {
				change.End = []byte{key + length}
			}
			changes = append(changes, change)
		}
		selected, end := cutChanges(selectEffectiveChanges(slices.Clone(changes)), []byte{1}, rapid.IntRange(1, 1000).Draw(t, "maxBytes"))
		for at := range hlc.Timestamp(31) {
			expected, actual := replayChanges(changes, at), replayChanges(selected, at)
			for key := range byte(16) {
				if !(meta.Span{End: end}).EndsAfter([]byte{key}) {
					expected[string([]byte{key})] = 0
				}
			}
			if !maps.Equal(actual, expected) {
				t.Fatalf("the rows at %d are %v, expected %v with the end %q", at, actual, expected, end)
			}
		}
	})
}

// singleReplica serves the changes of one range that has all keys.
type singleReplica struct {
	Replicas
	store *history.Store
}

func (singleReplica) FindRange([]byte) (meta.RangeInfo, bool) {
	return meta.RangeInfo{Descriptor: &meta.Descriptor{}}, true
}

func (r singleReplica) ReadChanges(query meta.ChangeQuery) (meta.ChangePage, *meta.Error) {
	page, err := r.store.GetReader().ReadChanges(query)
	if err != nil {
		return page, meta.NewError(meta.CodeUnavailable, "%v", err)
	}
	return page, nil
}

func TestPagesOfATrimmedQueueHaveEachDeletionOnce(t *testing.T) {
	const rowCount = 2000
	store, err := history.Open(memengine.New(), history.Config{BufferBytes: 64 << 20, MaxSortedRunCount: 8})
	testkit.RequireNoError(t, err)
	for i := range hlc.Timestamp(rowCount) {
		store.AddVersion(fmt.Appendf(nil, "q/%04d", i), history.Version{Timestamp: 10 + 2*i, Value: make([]byte, 1000)})
		store.AddRangeTombstone(history.RangeTombstone{Span: meta.Span{Start: []byte("q/"), End: fmt.Appendf(nil, "q/%04d", i+1)}, Timestamp: 11 + 2*i})
	}
	store.Commit()
	reader, recordCount := &pageReader{replicas: singleReplica{store: store}, after: 1, through: hlc.MaxTimestamp}, 0
	for cursor := new(controlv1.BackupCursor); cursor != nil; {
		p, requestErr := reader.readPage(t.Context(), cursor)
		if requestErr != nil {
			t.Fatal(requestErr)
		}
		cursor, recordCount = p.next, recordCount+p.recordCount
	}
	if recordCount != 2*rowCount {
		t.Errorf("the pages have %d records, expected %d", recordCount, 2*rowCount)
	}
}

func TestRowSetKeepsDeletedIntervalsWithinItsMemory(t *testing.T) {
	set := rowSet{timestamp: hlc.MaxTimestamp, maxBytes: 100 * changeBytes}
	for i := range hlc.Timestamp(2000) {
		span := meta.NewPrefixSpan(fmt.Appendf(nil, "%04d/", i/2))
		deletion := meta.Change{Kind: meta.ChangeDeleteRange, Key: span.Start, End: span.End, Timestamp: 1 + i}
		if testkit.RequireNoError(t, set.addRecords(backupformat.AppendRecord(nil, &deletion))); len(set.deletedSpans) > 200 {
			t.Fatalf("the set has %d deleted intervals, above twice its %d bytes", len(set.deletedSpans), set.maxBytes)
		}
	}
}

package transaction

import (
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestAbsenceCheckFailsAfterAnyLaterChange(t *testing.T) {
	const since, present = 10, 20
	key := []byte("a")
	part := &meta.Transaction{Checks: []meta.Check{meta.NewAbsenceCheck(key, since)}}
	for changedAt, expected := range map[hlc.Timestamp]*meta.Failure{since: nil, since + 1: meta.NewConflict(key, 0), present: meta.NewConflict(key, 0)} {
		verdict, err := Validate(part, present, Rows{
			Get: func([][]byte, hlc.Timestamp, meta.RowWriter) error { return nil },
			ReadChanges: func(query meta.ChangeQuery) (meta.ChangePage, error) {
				// The first page is empty.
				page := meta.ChangePage{Next: meta.ChangePosition{Key: key}, IsLast: query.Position.Key != nil}
				if page.IsLast && query.Span.ContainsKey(key) && query.After < changedAt && changedAt <= query.Through {
					page.Changes = []meta.Change{{Kind: meta.ChangeDelete, Key: key, Timestamp: changedAt}}
				}
				return page, nil
			},
		})
		if err != nil || !reflect.DeepEqual(verdict.Failure, expected) {
			t.Errorf("delete at %d: failure %+v and error %v, expected %+v", changedAt, verdict.Failure, err, expected)
		}
	}
}

func TestAbsenceChecksFailOnlyForTheirOwnKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rowKey, _ := drawLockKey(t)
		deletedKey, _ := drawLockKey(t)
		const deletedAt, present = 2, 3
		part, expectsFailure := &meta.Transaction{AbsentSince: hlc.Timestamp(rapid.IntRange(1, deletedAt).Draw(t, "since"))}, false
		part.Writes, _ = drawAscendingWrites(t)
		for _, write := range part.Writes {
			expectsFailure = expectsFailure || write.Key[0] == rowKey[0] || write.Key[0] == deletedKey[0] && part.AbsentSince < deletedAt
		}
		writeRow := func(span meta.Span, rows meta.RowWriter) {
			if span.ContainsKey(rowKey) {
				rows.WriteRow(rowKey, nil, 1, 0)
			}
		}
		verdict, err := Validate(part, present, Rows{
			Scan: func(span meta.Span, _ hlc.Timestamp, _, _ int, rows meta.RowWriter) ([]byte, error) {
				writeRow(span, rows)
				return nil, nil
			},
			Get: func(keys [][]byte, _ hlc.Timestamp, rows meta.RowWriter) error {
				writeRow(newClosedSpan(keys[0], keys[0]), rows)
				return nil
			},
			ReadChanges: func(query meta.ChangeQuery) (page meta.ChangePage, _ error) {
				if page.IsLast = true; query.Span.ContainsKey(deletedKey) && query.After < deletedAt {
					page.Changes = []meta.Change{{Kind: meta.ChangeDelete, Key: deletedKey, Timestamp: deletedAt}}
				}
				return page, nil
			},
		})
		if err != nil || (verdict.Failure != nil) != expectsFailure {
			t.Fatalf("failure %+v and error %v, expected a failure: %t", verdict.Failure, err, expectsFailure)
		}
	})
}

func TestInsertionReadsOnlyTheKeysThatFollowARowOrChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const keyStride, since, present = 8, 1, 3
		rowKeys, deletedKeys := rapid.SliceOfN(rapid.ByteMin(1), 0, 4).Draw(t, "rowKeys"), rapid.SliceOfN(rapid.ByteMin(1), 0, 4).Draw(t, "deletedKeys")
		part := &meta.Transaction{AbsentSince: since}
		for key := keyStride; key < 256; key += keyStride {
			part.Writes = append(part.Writes, meta.Mutation{Key: []byte{byte(key)}})
		}
		selectKeys := func(keys []byte, span meta.Span) []byte {
			return slices.DeleteFunc(slices.Clone(keys), func(key byte) bool { return !span.ContainsKey([]byte{key}) })
		}
		writeFirstRow := func(span meta.Span, rows meta.RowWriter) {
			if keys := selectKeys(rowKeys, span); len(keys) > 0 {
				rows.WriteRow([]byte{slices.Min(keys)}, nil, since, 0)
			}
		}
		getCount := 0
		verdict, err := Validate(part, present, Rows{
			Scan: func(span meta.Span, _ hlc.Timestamp, _, _ int, rows meta.RowWriter) ([]byte, error) {
				writeFirstRow(span, rows)
				return nil, nil
			},
			Get: func(keys [][]byte, _ hlc.Timestamp, rows meta.RowWriter) error {
				getCount++
				writeFirstRow(newClosedSpan(keys[0], keys[0]), rows)
				return nil
			},
			ReadChanges: func(query meta.ChangeQuery) (meta.ChangePage, error) {
				page := meta.ChangePage{IsLast: true}
				for _, key := range selectKeys(deletedKeys, query.Span) {
					page.Changes = append(page.Changes, meta.Change{Kind: meta.ChangeDelete, Key: []byte{key}, Timestamp: since + 1})
				}
				return page, nil
			},
		})
		storedKeys := slices.Concat(rowKeys, deletedKeys)
		expectsFailure := slices.ContainsFunc(storedKeys, func(key byte) bool { return key%keyStride == 0 })
		if err != nil || (verdict.Failure != nil) != expectsFailure || getCount > len(storedKeys) {
			t.Fatalf("failure %+v and error %v after %d gets, expected a failure: %t, and at most %d gets", verdict.Failure, err, getCount, expectsFailure, len(storedKeys))
		}
	})
}

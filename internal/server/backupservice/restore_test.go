package backupservice

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

func TestBatchThatConflictsInEveryAttemptIsDivided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, maxConflictFreeRowCount = 201, 3
		var whole batch
		for index := range byte(rowCount) {
			whole.rows = append(whole.rows, meta.Change{Key: []byte{index}})
		}
		var writeCounts [rowCount]atomic.Int32
		err := repeatOrDivideBatch(t.Context(), whole, func(_ context.Context, b batch) error {
			if !b.expectsChanges || len(b.rows) > maxConflictFreeRowCount {
				return router.ErrConditionFailed
			}
			for _, row := range b.rows {
				if writeCounts[row.Key[0]].Add(1); !b.span.ContainsKey(row.Key) {
					t.Errorf("key %q is outside the span %v of its batch", row.Key, b.span)
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		for index := range writeCounts {
			if writeCount := writeCounts[index].Load(); writeCount != 1 {
				t.Errorf("row %d was written %d times, expected once", index, writeCount)
			}
		}
	})
}

func TestBatchOfAnEndedRestoreFailsAtOnceWithConditionFailed(t *testing.T) {
	var attemptCount atomic.Int32
	whole := batch{rows: []meta.Change{{Key: []byte("a")}, {Key: []byte("b")}}, expectsChanges: true}
	err := repeatOrDivideBatch(t.Context(), whole, func(context.Context, batch) error {
		attemptCount.Add(1)
		return errRestoreEnded
	})
	if !errors.Is(err, router.ErrConditionFailed) || attemptCount.Load() != 1 {
		t.Errorf("the error is %v after %d attempts, expected condition_failed after one", err, attemptCount.Load())
	}
}

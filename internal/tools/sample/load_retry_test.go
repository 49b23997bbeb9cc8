package sample

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
)

func TestRefusedBatchIsRetriedWhileOthersAreStored(t *testing.T) {
	refusal := meta.NewError(meta.CodeOverloaded, "the node has no capacity")
	for addedRowCount, expected := range []error{refusal, nil} {
		synctest.Test(t, func(t *testing.T) {
			var storedCount atomic.Int64
			startedAt := time.Now()
			err := retryBatch(t.Context(), &storedCount, func() error {
				if storedCount.Add(int64(addedRowCount)); time.Since(startedAt) < 3*retry.Timeout {
					return refusal
				}
				return nil
			})
			if !errors.Is(err, expected) {
				t.Errorf("with %d other rows stored per attempt, the error is %v, expected %v", addedRowCount, err, expected)
			}
		})
	}
}

func TestLoadRepeatsOnlyTheRowsThatWereRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, admittedCount = 1000, 30
		writeCount, reportedCount := 0, 0
		load := Load{Shape: Shipments, KeyCount: keyCount, ValueBytes: 64, Concurrency: 1}
		load.ReportProgress = func(rowCount int) { reportedCount = rowCount }
		err := load.Run(t.Context(), func(_ context.Context, rows []Row) ([]Row, error) {
			if writeCount += min(len(rows), admittedCount); len(rows) <= admittedCount {
				return nil, nil
			}
			return rows[admittedCount:], meta.NewError(meta.CodeOverloaded, "the node has no capacity")
		})
		if err != nil || writeCount != keyCount || reportedCount != keyCount {
			t.Errorf("wrote %d rows and reported %d, with error %v; expected %d", writeCount, reportedCount, err, keyCount)
		}
	})
}

func TestWorkersOfAFinishedStreamJoinASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount, workerCount, batchesPerStream, slowDuration = 2, 8, 80, time.Second
		const streamKeyCount = batchesPerStream * maxBatchRows
		load := Load{Shape: Shipments, KeyCount: streamCount * streamKeyCount, ValueBytes: MinValueBytes, Concurrency: workerCount, StreamCount: streamCount}
		var storedCount atomic.Int64
		startedAt := time.Now()
		err := load.Run(t.Context(), func(_ context.Context, rows []Row) ([]Row, error) {
			if index, _ := Shipments.ParseKey(rows[0].Key); index < streamKeyCount {
				// Each round of the workers takes the next batches of the stream.
				expected := time.Duration(index/maxBatchRows/workerCount) * slowDuration
				if actual := time.Since(startedAt); actual != expected {
					t.Errorf("the batch at key %d starts after %v, expected %v", index, actual, expected)
				}
				time.Sleep(slowDuration)
			}
			storedCount.Add(int64(len(rows)))
			return nil, nil
		})
		if err != nil || storedCount.Load() != int64(load.KeyCount) {
			t.Errorf("stored %d rows with error %v, expected %d", storedCount.Load(), err, load.KeyCount)
		}
	})
}

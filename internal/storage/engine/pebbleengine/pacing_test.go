package pebbleengine

import (
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// slowTable takes chunkDuration for each chunk.
type slowTable struct {
	vfs.File
	chunkDuration time.Duration
}

func (t slowTable) SyncTo(int64) (isFullSync bool, err error) {
	time.Sleep(t.chunkDuration)
	return true, nil
}

// measureBusyShares returns the share of the time for which the writers of each priority wait for the disk.
// The log's syncs take syncDuration.
func measureBusyShares(chunkDuration, syncDuration time.Duration, writerCounts [3]int) (shares [3]float64) {
	const duration = 60 * time.Second
	var p pacer
	var writers sync.WaitGroup
	var chunkCounts [3]atomic.Int64
	startedAt := time.Now()
	writers.Go(func() {
		for ; time.Since(startedAt) < duration; time.Sleep(syncDuration) {
			p.recordSync(syncDuration)
		}
	})
	for workPriority, writerCount := range writerCounts {
		for range writerCount {
			writers.Go(func() {
				table := p.paceTable(slowTable{chunkDuration: chunkDuration}, func() priority { return priority(workPriority) })
				for ; time.Since(startedAt) < duration; chunkCounts[workPriority].Add(1) {
					_, _ = table.SyncTo(0)
				}
			})
		}
	}
	writers.Wait()
	for index := range shares {
		shares[index] = float64(chunkDuration) / float64(duration) * float64(chunkCounts[index].Load())
	}
	return shares
}

func TestWritersOfTablesShareTheTimeByPriority(t *testing.T) {
	const chunk, fastSync = 10 * time.Millisecond, slowSyncDuration / 4
	// Both arrays are in the order deferrable, urgent, required.
	for name, test := range map[string]struct {
		chunkDuration, syncDuration time.Duration
		writerCounts                [3]int
		expectedShares              [3]float64
	}{
		"fast disk":                {2 * time.Millisecond, fastSync, [3]int{1, 0, 0}, [3]float64{0.5, 0, 0}},
		"slow disk":                {100 * time.Millisecond, fastSync, [3]int{1, 0, 0}, [3]float64{0.5, 0, 0}},
		"five writers":             {chunk, fastSync, [3]int{5, 0, 0}, [3]float64{0.5, 0, 0}},
		"beside a checkpoint":      {chunk, fastSync, [3]int{1, 0, 1}, [3]float64{0.01, 0, 1}},
		"urgent writers":           {chunk, fastSync, [3]int{0, 3, 1}, [3]float64{0, 3, 1}},
		"slow log":                 {chunk, 2 * slowSyncDuration, [3]int{1, 0, 0}, [3]float64{0.25, 0, 0}},
		"urgent beside a slow log": {chunk, 2 * slowSyncDuration, [3]int{0, 3, 1}, [3]float64{0, 0.5, 1}},
		"very slow log":            {chunk, 6 * slowSyncDuration, [3]int{0, 3, 1}, [3]float64{0, 1.0 / maxSlowdown, 1}},
		"saturated disk":           {chunk, 20 * slowSyncDuration, [3]int{0, 3, 1}, [3]float64{0, 0.17, 0.83}},
	} {
		synctest.Test(t, func(t *testing.T) {
			shares := measureBusyShares(test.chunkDuration, test.syncDuration, test.writerCounts)
			for index, expectedShare := range test.expectedShares {
				if math.Abs(shares[index]-expectedShare) > min(0.01, expectedShare/2) {
					t.Errorf("%s: the writers were busy for %.3f of the time, expected %.3f", name, shares, test.expectedShares)
				}
			}
		})
	}
}

func TestCompactionThatKeepsRemovedTablesIsUrgent(t *testing.T) {
	for _, test := range []struct {
		compactionCount int64
		pinnedBytes     uint64
		isExpected      bool
	}{{1, urgentPinnedBytes, true}, {1, urgentPinnedBytes - 1, false}, {0, urgentPinnedBytes, false}} {
		var metrics pebble.Metrics
		metrics.Compact.NumInProgress, metrics.Table.ZombieSize = test.compactionCount, test.pinnedBytes
		if isUrgent := isCompactionUrgent(&metrics); isUrgent != test.isExpected {
			t.Errorf("%+v: the compaction is urgent: %t", test, isUrgent)
		}
	}
}

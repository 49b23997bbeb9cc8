package pebbleengine

import (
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

// measureBusyShares returns the shares of the time that the deferrable writers, and the urgent ones, wait for the disk.
func measureBusyShares(chunkDuration time.Duration, deferrableCount, urgentCount int) (deferrableShare, urgentShare float64) {
	const duration = 20 * time.Second
	var p pacer
	var writers sync.WaitGroup
	var deferrableChunkCount, urgentChunkCount atomic.Int64
	for index := range deferrableCount + urgentCount {
		isUrgent, chunkCount := index < urgentCount, &deferrableChunkCount
		if isUrgent {
			chunkCount = &urgentChunkCount
		}
		writers.Go(func() {
			table := p.paceTable(slowTable{chunkDuration: chunkDuration}, func() bool { return isUrgent })
			for startedAt := time.Now(); time.Since(startedAt) < duration; chunkCount.Add(1) {
				_, _ = table.SyncTo(0)
			}
		})
	}
	writers.Wait()
	chunkShare := float64(chunkDuration) / float64(duration)
	return chunkShare * float64(deferrableChunkCount.Load()), chunkShare * float64(urgentChunkCount.Load())
}

func TestDeferrableWritersShareWhatUrgentOnesLeave(t *testing.T) {
	for name, test := range map[string]struct {
		chunkDuration                time.Duration
		deferrableCount, urgentCount int
		minShare, maxShare           float64
	}{
		"fast disk":           {2 * time.Millisecond, 1, 0, 0.49, 0.51},
		"slow disk":           {100 * time.Millisecond, 1, 0, 0.49, 0.51},
		"five writers":        {10 * time.Millisecond, 5, 0, 0.49, 0.51},
		"beside a checkpoint": {10 * time.Millisecond, 1, 1, 0.005, 0.02},
	} {
		synctest.Test(t, func(t *testing.T) {
			deferrableShare, urgentShare := measureBusyShares(test.chunkDuration, test.deferrableCount, test.urgentCount)
			if deferrableShare < test.minShare || deferrableShare > test.maxShare || urgentShare < 0.99*float64(test.urgentCount) {
				t.Errorf("%s: deferrable writers were busy for %.3f of the time, expected %v to %v; urgent ones for %.3f, expected %d",
					name, deferrableShare, test.minShare, test.maxShare, urgentShare, test.urgentCount)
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

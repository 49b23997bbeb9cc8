package pebbleengine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestOnlyCompactionsOnABusyDiskPause(t *testing.T) {
	for name, test := range map[string]struct {
		category               vfs.DiskWriteCategory
		isUrgent               bool
		latency, expectedPause time.Duration
	}{
		"idle disk":    {diskspace.CategoryCompaction, false, time.Millisecond, 0},
		"busy disk":    {diskspace.CategoryCompaction, false, 10 * time.Millisecond, 160 * time.Millisecond},
		"stalled disk": {diskspace.CategoryCompaction, false, time.Minute, maxPause},
		"backlog":      {diskspace.CategoryCompaction, true, time.Second, 0},
		"checkpoint":   {vfs.WriteCategoryUnspecified, false, time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := &Engine{}
			e.isCompactionUrgent.Store(test.isUrgent)
			var diskTime time.Duration
			disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
				diskTime += test.latency
				time.Sleep(test.latency)
				return nil
			}))
			startedAt := time.Now()
			file, err := pacingFS{disk, e}.Create("1.sst", test.category)
			testkit.RequireNoError(t, err)
			_, err = file.SyncTo(0)
			testkit.RequireNoError(t, err)
			if pause := time.Since(startedAt) - diskTime; pause != test.expectedPause {
				t.Errorf("%s: the pause is %v, expected %v", name, pause, test.expectedPause)
			}
		})
	}
}

package flowcontrol

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	testWindowBytes = 1 << 20
	testStart       = hlc.Instant(time.Hour)
)

func TestUnreplicatedEntryLeavesOnlyAtItsMaximumAge(t *testing.T) {
	const stuckEntry = 1
	w := Window[int]{MinBytes: testWindowBytes}
	w.AddEntry(stuckEntry, testWindowBytes/2, testStart)
	w.AddEntry(stuckEntry+1, testWindowBytes, testStart)
	for _, step := range []struct {
		age           time.Duration
		expectedBytes int64
	}{{0, testWindowBytes / 2}, {maxInflightAge - 1, testWindowBytes / 2}, {maxInflightAge, 0}} {
		w.ReleaseEntries(testStart.Add(step.age), func(entry int) bool { return entry != stuckEntry })
		if w.inflightBytes != step.expectedBytes {
			t.Errorf("at age %v the window holds %d bytes, expected %d", step.age, w.inflightBytes, step.expectedBytes)
		}
	}
}

func TestCapacityFollowsTheReplicatedBytes(t *testing.T) {
	const interval = maxStandingLatency / 2
	w, now := Window[int]{MinBytes: testWindowBytes}, testStart
	for _, phase := range []struct{ intervalBytes, expectedBytes int64 }{{8 * testWindowBytes, 16 * testWindowBytes}, {0, testWindowBytes}} {
		for range 32 {
			now = now.Add(interval)
			w.replicated.intervalBytes = phase.intervalBytes
			w.UpdateCapacity(now)
		}
		if actual := w.getCapacityBytes(); actual < phase.expectedBytes-1 || actual > phase.expectedBytes {
			t.Errorf("at %d bytes per %v the capacity is %d, expected %d", phase.intervalBytes, interval, actual, phase.expectedBytes)
		}
	}
}

// Each sync writes what the window holds.
func TestWindowKeepsSyncsShortAndRecoversWithTheDisk(t *testing.T) {
	const slowBytesPerSecond = 1 << 20
	w := Window[int]{MinBytes: 8 * slowBytesPerSecond}
	syncWindow := func(bytesPerSecond int64) time.Duration {
		w.inflightBytes = w.getCapacityBytes()
		duration := time.Duration(w.inflightBytes) * time.Second / time.Duration(bytesPerSecond)
		w.RecordSync(duration)
		return duration
	}
	for range 5 {
		syncWindow(slowBytesPerSecond)
	}
	if duration := syncWindow(slowBytesPerSecond); duration < targetSyncDuration || duration > targetSyncDuration*5/4 || !w.IsLimitedByDisk() {
		t.Errorf("the sixth sync of a slow disk takes %v, expected about %v", duration, targetSyncDuration)
	}
	for range 3 {
		syncWindow(500 * slowBytesPerSecond)
	}
	if capacityBytes := w.getCapacityBytes(); capacityBytes != w.MinBytes {
		t.Errorf("the capacity is %d after three fast syncs, expected %d", capacityBytes, w.MinBytes)
	}
}

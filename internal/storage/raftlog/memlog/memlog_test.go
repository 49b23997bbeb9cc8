package memlog

import (
	"errors"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func checkRecords(t *testing.T, log *Log, firstSegment uint64, expected string) {
	t.Helper()
	actual := ""
	err := log.Replay(firstSegment, func(record []byte) error { actual += string(record); return nil })
	if err != nil || actual != expected {
		t.Fatalf("Replay(%d) gave %q and %v, expected %q", firstSegment, actual, err, expected)
	}
}

func TestCrashKeepsSyncedRecordsAndTheChosenPrefix(t *testing.T) {
	log := New()
	log.Append([]byte("a"))
	log.Sync(func(meta.DiskCounter, error) {})
	log.Append([]byte("b"))
	log.Rotate()
	log.Append([]byte("c"))
	log.Sync(func(meta.DiskCounter, error) { t.Error("a sync completed after the crash") })
	log.CompleteSync()
	for keepCount, expected := range []string{"a", "ab", "ab", "abc", "abc"} {
		clone := log.Clone()
		clone.Crash(keepCount)
		checkRecords(t, clone, 0, expected)
	}
	log.Crash(0)
	if log.CompleteSync() || log.GetCounter() != 1 || log.Replay(1, nil) == nil {
		t.Fatalf("counter %d: the pending sync or its segment survived the crash", log.GetCounter())
	}
}

// A boot marker would accept a clone that has the original's counter and fewer records.
func TestCrashThatKeepsRecordsAdvancesTheCounterBeyondAClone(t *testing.T) {
	log := New()
	log.Append([]byte("a"))
	log.Append([]byte("b"))
	clone := log.Clone()
	clone.TruncateUnsynced(1)
	log.Crash(2)
	checkRecords(t, clone, 0, "a")
	checkRecords(t, log, 0, "ab")
	if log.GetCounter() != 1 || clone.GetCounter() != 0 {
		t.Fatalf("the log has counter %d and its clone %d, expected 1 and 0", log.GetCounter(), clone.GetCounter())
	}
}

func TestRemovalNeedsASyncedSegment(t *testing.T) {
	log := New()
	log.Append([]byte("a"))
	segment := log.Rotate()
	if log.RemoveBefore(segment) == nil {
		t.Fatal("RemoveBefore accepted a segment that was not synced")
	}
	for _, record := range []string{"b", "c"} {
		log.Append([]byte(record))
		log.Sync(func(meta.DiskCounter, error) {})
	}
	log.CompleteSync()
	if err := log.RemoveBefore(segment); err != nil || log.Replay(0, nil) == nil {
		t.Fatalf("RemoveBefore returned %v, or segment 0 remains", err)
	}
	log.CompleteSync()
	checkRecords(t, log, log.GetOldestSegment(), "bc")
}

func TestFailedSyncMakesNothingDurable(t *testing.T) {
	log, expected := New(), errors.New("injected")
	var actual error
	log.FailSyncs(expected)
	log.Append([]byte("a"))
	log.Sync(func(_ meta.DiskCounter, err error) { actual = err })
	log.CompleteSync()
	if !errors.Is(actual, expected) || log.GetUnsyncedCount() != 1 {
		t.Fatalf("Sync returned %v with %d unsynced records", actual, log.GetUnsyncedCount())
	}
}

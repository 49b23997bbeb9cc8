package e2e

import (
	"cmp"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/bulk"
)

// countProlongedHolds runs exportCount exports of one timestamp into a closed pipe.
func countProlongedHolds(t *testing.T, exportCount int) int {
	t.Helper()
	testkit.SkipIfShort(t)
	t.Parallel()
	c := startBackupCluster(t, 1)
	timestamp := c.putRows("a/", 10, 10)
	reader, writer, err := os.Pipe()
	testkit.RequireNoError(t, err)
	defer writer.Close()
	testkit.RequireNoError(t, reader.Close())
	for range exportCount {
		command := c.cli.withLongTimeout().newCommand("export", "-", "--timestamp", timestamp.String())
		if command.Stdout = writer; command.Run() == nil {
			t.Fatal("an export into a closed pipe has succeeded")
		}
	}
	return c.countHoldsAboveAMinute()
}

func (c backupCluster) countHoldsAboveAMinute() int {
	holds := decodeJSON[map[string][]holdJSON](c.t, c.cli.requireSuccess("hold", "list", "--json"))["holds"]
	return len(slices.DeleteFunc(holds, func(hold holdJSON) bool { return hold.TTLSeconds <= 60 }))
}

func TestExportToAClosedPipeKeepsItsHold(t *testing.T) {
	if holdCount := countProlongedHolds(t, 1); holdCount != 1 {
		t.Errorf("%d holds have a TTL above a minute, expected 1", holdCount)
	}
}

func TestFailedExportsOfOneTimestampShareAHold(t *testing.T) {
	if holdCount := countProlongedHolds(t, 5); holdCount != 1 {
		t.Errorf("%d holds have a TTL above a minute, expected 1", holdCount)
	}
}

func TestExportKeepsItsHoldIfItsCompleteOutputCannotBeStored(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c := startBackupCluster(t, 1)
	options := bulk.ExportOptions{Timestamp: c.putRows("a/", 10, 10)}
	failRename := func(write func(io.Writer) error) error { return cmp.Or[error](write(io.Discard), syscall.ENOSPC) }
	if _, err := bulk.ExportToDestination(t.Context(), c.database, failRename, options); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the export returned %v, expected %v", err, syscall.ENOSPC)
	}
	if holdCount := c.countHoldsAboveAMinute(); holdCount != 1 {
		t.Errorf("%d holds have a TTL above a minute, expected 1", holdCount)
	}
}

// An outage can end the export, and then no call can prolong the hold.
func TestRunningExportOfATimestampHasALastingHold(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c := startBackupCluster(t, 1)
	runningCount := 0
	countHolds := func(write func(io.Writer) error) error {
		runningCount = c.countHoldsAboveAMinute()
		return write(io.Discard)
	}
	_, err := bulk.ExportToDestination(t.Context(), c.database, countHolds, bulk.ExportOptions{Timestamp: c.putRows("a/", 10, 10)})
	testkit.RequireNoError(t, err)
	if runningCount != 1 {
		t.Errorf("%d holds have a TTL above a minute during the export, expected 1", runningCount)
	}
}

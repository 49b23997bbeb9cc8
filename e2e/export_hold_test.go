package e2e

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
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
	holds := decodeJSON[map[string][]holdJSON](t, c.cli.requireSuccess("hold", "list", "--json"))["holds"]
	return len(slices.DeleteFunc(holds, func(hold holdJSON) bool { return hold.TTLSeconds <= 60 }))
}

func TestExportToAClosedPipeKeepsItsHold(t *testing.T) {
	if holdCount := countProlongedHolds(t, 1); holdCount != 1 {
		t.Errorf("%d holds have a TTL above a minute, expected 1", holdCount)
	}
}

func TestKnownIssueEachFailedExportAddsAHold(t *testing.T) {
	const exportCount = 5
	var violation error
	if holdCount := countProlongedHolds(t, exportCount); holdCount > 1 {
		violation = fmt.Errorf("%d failed exports of one timestamp keep %d holds", exportCount, holdCount)
	}
	testkit.RequireKnownIssue(t, violation)
}

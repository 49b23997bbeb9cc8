package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// revert prints its skipped key before it writes, and import prints its result afterwards.
func TestBulkWriteIntoAClosedPipeFinishesAndExitsWith5(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c := startBackupCluster(t, 1)
	from, to := c.putRows("a/", 10, 10), c.putRows("a/", 20, 10)
	c.cli.requireSuccess("put", "a/00000", "later")
	reader, writer, err := os.Pipe()
	testkit.RequireNoError(t, err)
	defer writer.Close()
	testkit.RequireNoError(t, reader.Close())
	for _, arguments := range [][]string{{"revert", "--prefix", "a/", "--from", from.String(), "--to", to.String()}, {"import", "-"}} {
		command := c.cli.withLongTimeout().newCommand(arguments...)
		command.Stdin, command.Stdout = strings.NewReader("key,value\na/imported,1\n"), writer
		if err := command.Run(); command.ProcessState.ExitCode() != exitOutcomeUnknown {
			t.Errorf("%s has ended with %v, expected exit code %d", arguments[0], err, exitOutcomeUnknown)
		}
	}
	if rowCount := len(c.readRows("a/", 0)); rowCount != 11 {
		t.Errorf("%d rows remain, expected 10 and the imported one", rowCount)
	}
}

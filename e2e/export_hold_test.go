package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/bulk"
)

type failingWriter struct{}

func (failingWriter) Write([]byte) (int, error) { return 0, errors.New("no space left on device") }

func TestKnownIssueFailedExportReleasesItsHold(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c := startBackupCluster(t, 1)
	timestamp := c.putRows("a/", 10, 10)
	_, err := bulk.Export(t.Context(), c.database, failingWriter{}, bulk.ExportOptions{Timestamp: timestamp})
	requireContains(t, fmt.Sprint(err), "no space left on device")
	var violation error
	if len(decodeJSON[map[string][]holdJSON](t, c.cli.requireSuccess("hold", "list", "--json"))["holds"]) == 0 {
		violation = fmt.Errorf("no hold keeps timestamp %s for a repeat", timestamp)
	}
	testkit.RequireKnownIssue(t, violation)
}

package e2e

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/bulk"
)

type failingWriter struct{}

func (failingWriter) Write([]byte) (int, error) { return 0, errors.New("no space left on device") }

func TestFailedExportOfAGivenTimestampKeepsItsHold(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c := startBackupCluster(t, 1)
	timestamp := c.putRows("a/", 10, 10)
	for _, options := range []bulk.ExportOptions{{}, {Timestamp: timestamp - 1, IsTimestampRelative: true}, {Timestamp: timestamp}} {
		_, err := bulk.Export(t.Context(), c.database, failingWriter{}, options)
		requireContains(t, fmt.Sprint(err), "no space left on device")
	}
	_, err := bulk.Export(t.Context(), c.database, io.Discard, bulk.ExportOptions{Timestamp: timestamp})
	testkit.RequireNoError(t, err)
	// A hold whose release has timed out expires within a minute.
	holds := slices.DeleteFunc(decodeJSON[map[string][]holdJSON](t, c.cli.requireSuccess("hold", "list", "--json"))["holds"],
		func(hold holdJSON) bool { return hold.TTLSeconds <= 60 })
	if len(holds) != 1 || fmt.Sprint(holds[0].Timestamp) != timestamp.String() {
		t.Errorf("the holds with a TTL above a minute are %+v, expected one at timestamp %s", holds, timestamp)
	}
}

package bulk

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The outage is long enough for a read to fail before its timeout.
func TestExportAtATimestampRetriesItsFirstRead(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.Start(fakecluster.Config{Regions: slices.Repeat(fakecluster.ThreeRegions, 2)})
	defer cluster.Close()
	cluster.MoveReplicas("", 4)
	cluster.MoveLease("", 4)
	database, err := client.Dial(t.Context(), client.Config{Addresses: []string{cluster.GetNode(1).GetAddress()}})
	testkit.RequireNoError(t, err)
	defer database.Close()
	cluster.GetNode(4).Kill()
	exportErrors := make(chan error, 1)
	go func() {
		_, err := Export(t.Context(), database, io.Discard, ExportOptions{Timestamp: database.ReadClock().Add(-3 * time.Second)})
		exportErrors <- err
	}()
	time.Sleep(3 * time.Second)
	cluster.GetNode(4).Start()
	testkit.RequireNoError(t, <-exportErrors)
}

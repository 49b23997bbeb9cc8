package e2e

import (
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/backup"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
)

func TestRevertRetriesAnAbsentKeyBelowAPresentKey(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c := startBackupCluster(t, 1)
	from := c.putRows("p/", 4, 10)
	expected := c.readRows("p/", 0)
	c.cli.requireSuccess("delete", "p/00001")
	for _, key := range []string{"p/00002", "p/00003"} {
		c.cli.requireSuccess("put", key, "bad")
	}
	to := c.putRows("p/", 1, 10)
	c.cli.requireSuccess("put", "p/00000", "kept")
	cluster, err := backup.Dial(t.Context(), rpcclient.Config{Address: c.GetManifest().Nodes[0].Address, Timeout: time.Minute}, func(string, int64, int64) {})
	testkit.RequireNoError(t, err)
	defer cluster.Close()
	// p/00000 is reported between the reads and the writes of the first attempt.
	writeConcurrently := sync.OnceFunc(func() {
		c.cli.requireSuccess("delete", "p/00001")
		c.cli.requireSuccess("put", "p/00002", "kept")
	})
	options := backup.RevertOptions{Prefix: []byte("p/"), From: from, To: to, ReportSkipped: func([]byte) { writeConcurrently() }}
	if result, err := cluster.RunRevert(t.Context(), options); err != nil || result != (backup.RevertResult{SkippedCount: 3, RestoredCount: 1, MayHaveWritten: true}) {
		t.Errorf("the result is %+v (error %v), expected 3 skipped keys and 1 restored", result, err)
	}
	expected["p/00000"], expected["p/00002"] = "kept 0", "kept 0"
	delete(expected, "p/00001")
	c.requireRows(expected)
}

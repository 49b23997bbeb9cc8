package raftlog

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestKnownIssueDamageToTheLastWritePassesForATornOne(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, fs)
	testkit.RequireNoError(t, syncRecords(log, "first"))
	testkit.RequireNoError(t, syncRecords(log, "second"))
	path := log.getSegmentPath(0)
	writeFile(t, fs, path, bytes.Replace(readFile(t, fs, path), []byte("second"), []byte("recond"), 1))
	var violation error
	if _, records, err := replayLog(t, fs, testDirectory, 0); err == nil && len(records) < 2 {
		violation = fmt.Errorf("the replay returned the records %q of 2 synced ones, and no error", records)
	}
	testkit.RequireKnownIssue(t, violation)
}

package pebbleengine

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestScratchFileIsReadableUntilItsRemovalOrARestart(t *testing.T) {
	fs := vfs.NewMem()
	e, _ := openEngine(t, fs)
	requireFileCount := func(expected int) {
		t.Helper()
		if names, err := fs.List(fs.PathJoin(e.config.Directory, stagingName)); err != nil || len(names) != expected {
			t.Fatalf("the scratch files are %v with error %v, expected %d", names, err, expected)
		}
	}
	for _, isRemoved := range []bool{true, false} {
		file, err := e.CreateScratchFile()
		testkit.RequireNoError(t, err)
		for index := range byte(3) {
			testkit.RequireNoError(t, file.Append(bytes.Repeat([]byte{index}, chunkBytes)))
		}
		data := make([]byte, 2)
		if _, err := file.ReadAt(data, 2*chunkBytes-1); err != nil || !bytes.Equal(data, []byte{1, 2}) {
			t.Fatalf("the file has %v with error %v, expected [1 2]", data, err)
		}
		if isRemoved {
			testkit.RequireNoError(t, file.Remove())
		} else {
			testkit.RequireNoError(t, file.(*scratchFile).Close()) // The process ends.
		}
	}
	requireFileCount(1)
	testkit.RequireNoError(t, e.Close())
	e, _ = openEngine(t, fs)
	requireFileCount(0)
	testkit.RequireNoError(t, e.Close())
}

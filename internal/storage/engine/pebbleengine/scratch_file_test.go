package pebbleengine

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// sizedFS reports availableBytes as its free space.
type sizedFS struct {
	vfs.FS
	availableBytes uint64
}

func (fs *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.availableBytes, TotalBytes: 1 << 40}, nil
}

func TestScratchFileOutlastsARestartUnlessTheDiskIsNearlyFull(t *testing.T) {
	fs := &sizedFS{FS: vfs.NewMem(), availableBytes: minScratchFreeBytes}
	e, _ := openEngine(t, fs)
	requireContent := func(file engine.ScratchFile) {
		t.Helper()
		data := make([]byte, 2)
		if _, err := file.ReadAt(data, 2*chunkBytes-1); err != nil || !bytes.Equal(data, []byte{1, 2}) || file.GetSizeBytes() != 3*chunkBytes {
			t.Fatalf("the file has %v of %d bytes with error %v, expected [1 2] of %d", data, file.GetSizeBytes(), err, 3*chunkBytes)
		}
	}
	for name, endUse := range map[string]func(engine.ScratchFile) error{"removed": engine.ScratchFile.Remove, "kept": engine.ScratchFile.Close} {
		file, err := e.CreateScratchFile(name)
		testkit.RequireNoError(t, err)
		for index := range byte(3) {
			testkit.RequireNoError(t, file.Append(bytes.Repeat([]byte{index}, chunkBytes)))
		}
		requireContent(file)
		testkit.RequireNoError(t, endUse(file))
	}
	for _, expectedCount := range []int{1, 0} {
		testkit.RequireNoError(t, e.Close())
		e, _ = openEngine(t, fs)
		files, err := e.OpenScratchFiles()
		if err != nil || len(files) != expectedCount {
			t.Fatalf("the scratch files are %v with error %v, expected %d", files, err, expectedCount)
		}
		if expectedCount > 0 {
			requireContent(files["kept"])
			testkit.RequireNoError(t, files["kept"].Close())
		}
		fs.availableBytes--
	}
	testkit.RequireNoError(t, e.Close())
}

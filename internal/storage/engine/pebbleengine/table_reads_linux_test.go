//go:build amd64 || arm64

package pebbleengine

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// An iterator would hide an error of either mode, because it repeats the read in another way.
func TestBothReadModesReturnTheBytesOfAnEvictedFile(t *testing.T) {
	source, content, path := rand.NewChaCha8([32]byte{}), make([]byte, 100_001), filepath.Join(t.TempDir(), "table")
	_, _ = source.Read(content)
	testkit.RequireNoError(t, os.WriteFile(path, content, 0o600))
	file, err := vfs.Default.Open(path)
	testkit.RequireNoError(t, err)
	defer file.Close()
	testkit.RequireNoError(t, file.Sync())
	f := &tableFile{owner: &tableFiles{maxOpenCount: 1}, path: path, access: getFileAccess(file)}
	defer f.unloadFile(true)
	var buffer blockBuffer
	for random, count := rand.New(source), 0; count < 200; count++ {
		mode, start := modeBuffered, random.IntN(len(content))
		if f.access.sectorBytes > 0 && random.IntN(2) == 0 {
			mode = modeUnbuffered
		}
		end := min(start+1+random.IntN(20_000), len(content))
		testkit.RequireNoError(t, unix.Fadvise(int(file.Fd()), int64(random.IntN(len(content))), 0, unix.FADV_DONTNEED))
		testkit.RequireNoError(t, f.fillBufferIn(mode, &buffer, uint64(start), uint64(end), false))
		if offset := int(buffer.storedOffset); offset > start || offset+len(buffer.stored) < end || !bytes.HasPrefix(content[offset:], buffer.stored) {
			t.Fatalf("a read of [%d, %d) in mode %d stored %d bytes from offset %d, or other bytes than the file's", start, end, mode, len(buffer.stored), offset)
		}
		if f.fillBufferIn(mode, &buffer, uint64(start), uint64(len(content)+1), false) == nil {
			t.Fatalf("a read beyond the end of the file in mode %d has no error", mode)
		}
	}
	// A hit ends the bypass.
	_, err = os.ReadFile(path)
	testkit.RequireNoError(t, err)
	if f.missScore.Store(minBypassScore); f.access.sectorBytes > 0 {
		testkit.RequireNoError(t, f.fillBuffer(&buffer, 10, 20))
		if score := f.missScore.Load(); score >= minBypassScore {
			t.Errorf("missScore is %d after a sampled read of a cached file, expected less than %d", score, minBypassScore)
		}
	}
}

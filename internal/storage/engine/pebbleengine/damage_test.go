package pebbleengine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// listEngineFiles returns the sorted paths whose name starts with prefix and ends with suffix.
func listEngineFiles(t *testing.T, fs vfs.FS, prefix, suffix string) (paths []string) {
	t.Helper()
	names, err := fs.List(testDirectory)
	testkit.RequireNoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, prefix) && strings.HasSuffix(name, suffix) {
			paths = append(paths, fs.PathJoin(testDirectory, name))
		}
	}
	return paths
}

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	t.Helper()
	file, err := fs.Open(path)
	testkit.RequireNoError(t, err)
	content, err := io.ReadAll(file)
	testkit.RequireNoError(t, cmp.Or(err, file.Close()))
	return content
}

// cloneWithFile returns a copy of the engine's directory in which path has content.
func cloneWithFile(t *testing.T, original vfs.FS, path string, content []byte) vfs.FS {
	t.Helper()
	fs := vfs.NewMem()
	_, err := vfs.Clone(original, fs, testDirectory, testDirectory)
	testkit.RequireNoError(t, err)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	testkit.RequireNoError(t, err)
	_, err = file.Write(slices.Clone(content))
	testkit.RequireNoError(t, cmp.Or(err, file.Close()))
	return fs
}

func flipBit(content []byte, bitIndex int) []byte {
	flipped := slices.Clone(content)
	flipped[bitIndex/8] ^= 1 << (bitIndex % 8)
	return flipped
}

// countStoredKeys opens the engine in fs, reads all keys, and closes it.
func countStoredKeys(t *testing.T, fs vfs.FS) (int, error) {
	t.Helper()
	e, err := Open(Config{FS: fs, Directory: testDirectory, MustExist: true, MemoryBytes: MinMemoryBytes, Logger: slog.New(slog.DiscardHandler), OnFatalError: func(error) {}})
	if err != nil {
		return 0, err
	}
	count, err := countKeys(t, e)
	return count, cmp.Or(err, e.Close())
}

func TestDamagedManifestIsNamedAndNoFileIsDeleted(t *testing.T) {
	t.Parallel()
	original := vfs.NewMem()
	e, _ := openEngine(t, original)
	testkit.RequireNoError(t, cmp.Or(writeKeys(e, 0, 1), writeKeys(e, 1, 2), writeKeys(e, 2, 3), e.Close()))
	path := listEngineFiles(t, original, "MANIFEST-", "")[0]
	content := readFile(t, original, path)
	for offset := range content {
		for kind, damaged := range map[string][]byte{"a flipped bit": flipBit(content, 8*offset), "a truncation": content[:offset]} {
			fs := cloneWithFile(t, original, path, damaged)
			if count, err := countStoredKeys(t, fs); !strings.Contains(fmt.Sprint(err), path+" is corrupt") {
				t.Fatalf("%s at offset %d gives %d keys and the error %v, expected the corruption of %s", kind, offset, count, err, path)
			}
			if actual, expected := listEngineFiles(t, fs, "", ".sst"), listEngineFiles(t, original, "", ".sst"); !slices.Equal(actual, expected) {
				t.Fatalf("%s at offset %d leaves the tables %v, expected %v", kind, offset, actual, expected)
			}
		}
	}
}

func TestTornManifestRecordIsDropped(t *testing.T) {
	original := vfs.NewMem()
	e, _ := openEngine(t, original)
	testkit.RequireNoError(t, cmp.Or(writeKeys(e, 0, 3), e.Close()))
	path := listEngineFiles(t, original, "MANIFEST-", "")[0]
	checkKeyCount(t, cloneWithFile(t, original, path, append(readFile(t, original, path), "torn record"...)), 3)
}

// A killed process can leave an edit that is readable and not durable. Pebble deletes the tables that it has replaced.
func TestOpenSyncsTheManifestThatItReads(t *testing.T) {
	fs := vfs.NewMem()
	e, _ := openEngine(t, fs)
	testkit.RequireNoError(t, cmp.Or(writeKeys(e, 0, 3), e.Close()))
	path := listEngineFiles(t, fs, "MANIFEST-", "")[0]
	var isSynced atomic.Bool
	checkKeyCount(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && operation.Path == path {
			isSynced.Store(true)
		}
		return nil
	})), 3)
	if !isSynced.Load() {
		t.Errorf("Open did not sync %s", path)
	}
}

func TestFlippedBitInTableFooterIsNamedOrHarmless(t *testing.T) {
	t.Parallel()
	const keyCount, footerBytes = 20, 53
	original := vfs.NewMem()
	e, _ := openEngine(t, original)
	testkit.RequireNoError(t, cmp.Or(writeKeys(e, 0, keyCount), e.Close()))
	path := listEngineFiles(t, original, "", ".sst")[0]
	content := readFile(t, original, path)
	for bitIndex := 8 * (len(content) - footerBytes); bitIndex < 8*len(content); bitIndex++ {
		count, err := countStoredKeys(t, cloneWithFile(t, original, path, flipBit(content, bitIndex)))
		if isHarmless := err == nil && count == keyCount; !isHarmless && !strings.Contains(fmt.Sprint(err), path+" is corrupt") {
			t.Errorf("bit %d of %d gives %d keys and the error %v, expected the corruption of %s", bitIndex, 8*len(content), count, err, path)
		}
	}
}

func TestFailedManifestWriteExitsWithoutPanic(t *testing.T) {
	var isFull atomic.Bool
	fs, exitErrors := vfs.NewCrashableMem(), make(chan error)
	e, _ := openEngine(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST-") {
			return syscall.ENOSPC
		}
		return nil
	})))
	e.config.ExitProcess = func(err error) {
		exitErrors <- err
		select {} // The goroutine holds Pebble's locks, so the engine is never closed.
	}
	testkit.RequireNoError(t, writeKeys(e, 0, 3))
	isFull.Store(true)
	go func() { exitErrors <- fmt.Errorf("Commit returned, with an error: %t", writeKeys(e, 3, 6) != nil) }()
	if err := <-exitErrors; !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("got %v, expected an exit with ENOSPC", err)
	}
	checkKeyCount(t, fs.CrashClone(vfs.CrashCloneCfg{}), 3)
}

func TestDamageToPebblesOtherFilesIsNamed(t *testing.T) {
	original := vfs.NewMem()
	e, _ := openEngine(t, original)
	testkit.RequireNoError(t, cmp.Or(writeKeys(e, 0, 3), e.Close()))
	for _, prefix := range []string{"OPTIONS-", "marker.manifest.", "marker.format-version."} {
		path := listEngineFiles(t, original, prefix, "")[0]
		fs := cloneWithFile(t, original, path, []byte("[Options]\n  trunc"))
		if prefix != "OPTIONS-" {
			testkit.RequireNoError(t, fs.Remove(path))
		}
		if _, err := countStoredKeys(t, fs); !strings.Contains(fmt.Sprint(err), prefix) {
			t.Errorf("damage to %s gives the error %v, expected its name", path, err)
		}
	}
}

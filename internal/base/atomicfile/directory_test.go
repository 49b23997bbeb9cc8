package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestSyncPathSyncsEveryAncestorOfTheTarget(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	testkit.RequireNoError(t, err)
	t.Chdir(root)
	testkit.RequireNoError(t, errors.Join(CreateDirectory("a/b/c", 0o700), os.Symlink("a/b", "link")))
	var synced []string
	testkit.RequireNoError(t, syncPath("link/c", func(path string) error {
		synced = append(synced, path)
		return nil
	}))
	if expected := []string{root + "/a/b/c", root + "/a/b", root + "/a", root}; !slices.Equal(synced[:4], expected) || synced[len(synced)-1] != "/" {
		t.Errorf("synced %q, expected %q and their ancestors", synced, expected)
	}
}

func TestSyncPathSkipsOnlyAncestorsThatCannotBeSynced(t *testing.T) {
	for failure, expected := range map[error]error{syscall.EACCES: nil, syscall.EINVAL: nil, syscall.EROFS: nil, syscall.EIO: syscall.EIO} {
		err := syncPath(t.TempDir(), func(path string) error {
			if path == "/" {
				return failure
			}
			return nil
		})
		if !errors.Is(err, expected) {
			t.Errorf("with %v at the root, the error is %v, expected %v", failure, err, expected)
		}
		if err := syncPath(t.TempDir(), func(string) error { return failure }); !errors.Is(err, failure) {
			t.Errorf("with %v at the directory itself, the error is %v", failure, err)
		}
	}
}

package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/storage/objectstore"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/backup"
)

func TestResumedRestoreOfClearedKeysDoesNotSucceedWithoutRows(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 10, 10)
	c.cli.requireSuccess("put", "schema-version", "7")
	rows := c.readRows("", 0)
	c.runBackup(directory)
	c.cli.requireSuccess("delete-range", "--all")
	c.interruptRestoreAt("Verifying", backup.RestoreOptions{Location: objectstore.Location{Directory: directory}})
	c.cli.requireSuccess("delete-range", "--all")
	c.cli.requireSuccess("put", "schema-version", "7")
	c.cli.requireFailure(exitOutcomeUnknown, "10 of 11 rows were not restored", "restore", "--from", directory)
	c.cli.requireSuccess("delete-range", "--all")
	c.cli.requireSuccess("restore", "--from", directory)
	c.requireRows(rows)
}

func TestRestoreThatIsCanceledBeforeItsRecordWritesNoRow(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 10, 10)
	c.runBackup(directory)
	c.runBackup(directory)
	c.cli.requireSuccess("delete-range", "--all")
	finishRestore := c.startBlockedRestore(directory)
	c.cli.requireSuccess("restore", "--cancel")
	if err := finishRestore(); !errors.Is(err, client.ErrConditionFailed) || len(c.readRows("", 0)) > 0 {
		t.Errorf("the canceled restore has ended with %v and %d rows", err, len(c.readRows("", 0)))
	}
	c.requireNoLastingHold()
}

func TestRestoreContinuesAfterAnotherAttemptHasReplacedItsStartHold(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 10, 10)
	rows := c.readRows("", 0)
	c.runBackup(directory)
	c.runBackup(directory)
	c.cli.requireSuccess("delete-range", "--all")
	finishRestore := c.startBlockedRestore(directory)
	c.interruptRestoreAt("Restoring", backup.RestoreOptions{Location: objectstore.Location{Directory: directory}})
	testkit.RequireNoError(t, finishRestore())
	c.requireRows(rows)
	c.requireNoLastingHold()
}

func TestRestoreThatIsCanceledDuringItsVerificationLeavesNoHold(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 10, 10)
	c.runBackup(directory)
	c.cli.requireSuccess("delete-range", "--all")
	options := backup.RestoreOptions{Location: objectstore.Location{Directory: directory}}
	canceler := c.dialBackupCluster(func(string) {})
	cancelRestore := sync.OnceValue(func() error { return canceler.CancelRestore(t.Context(), options.Keys) })
	_, err := c.dialBackupCluster(func(stage string) {
		if stage == "Verifying" {
			_ = cancelRestore() // It is checked below.
		}
	}).RunRestore(t.Context(), options)
	testkit.RequireNoError(t, cancelRestore())
	if err == nil || len(c.readRows("", 0)) > 0 {
		t.Errorf("the canceled restore has ended with %v and %d rows", err, len(c.readRows("", 0)))
	}
	c.requireNoLastingHold()
}

func TestCanceledRestoreKeepsTheStartHoldOfANewerOne(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 10, 10)
	rows := c.readRows("", 0)
	c.runBackup(directory)
	c.cli.requireSuccess("delete-range", "--all")
	options := backup.RestoreOptions{Location: objectstore.Location{Directory: directory}}
	isVerifying, isReplaced, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	waitForNewerRestore := sync.OnceFunc(func() {
		close(isVerifying)
		select {
		case <-isReplaced:
		case <-t.Context().Done():
		}
	})
	older := c.dialBackupCluster(func(stage string) {
		if stage == "Verifying" {
			waitForNewerRestore()
		}
	})
	go func() {
		_, err := older.RunRestore(t.Context(), options)
		result <- err
	}()
	<-isVerifying
	c.cli.requireSuccess("restore", "--cancel")
	c.interruptRestoreAt("Verifying", options)
	close(isReplaced)
	if err := <-result; err == nil {
		t.Fatal("the canceled restore has succeeded")
	}
	c.cli.requireSuccess("restore", "--from", directory)
	c.requireRows(rows)
	c.requireNoLastingHold()
}

// startBlockedRestore returns once a restore has only its start hold, and reads the first manifest, which is a FIFO only for that read.
func (c backupCluster) startBlockedRestore(directory string) (finishRestore func() error) {
	t := c.t
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "manifests", "*1"))
	testkit.RequireNoError(t, err)
	requireMatches(t, "first manifest", len(paths))
	manifest := readFile(t, paths[0])
	testkit.RequireNoError(t, errors.Join(os.Remove(paths[0]), syscall.Mkfifo(paths[0], 0o600)))
	cluster, result := c.dialBackupCluster(func(string) {}), make(chan error, 1)
	go func() {
		_, err := cluster.RunRestore(t.Context(), backup.RestoreOptions{Location: objectstore.Location{Directory: directory}})
		result <- err
	}()
	fifo, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, errors.Join(os.Remove(paths[0]), os.WriteFile(paths[0], []byte(manifest), 0o600)))
	return func() error {
		_, err := fifo.WriteString(manifest)
		testkit.RequireNoError(t, errors.Join(err, fifo.Close()))
		return <-result
	}
}

package e2e

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/storage/objectstore"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/backup"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

func TestDamagedHeadStopsNoBackupAndNoRestoreOfATimestamp(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 10, 10)
	expected, timestamp := c.readRows("", 0), fmt.Sprint(c.runBackup(directory).Timestamp)
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, "head"), []byte("damaged"), 0o600))
	c.cli.requireSuccess("delete-range", "--all")
	c.cli.requireFailure(exitUsage, "--timestamp "+timestamp, "restore", "--from", directory)
	c.cli.requireSuccess("restore", "--from", directory, "--timestamp", timestamp)
	c.requireRows(expected)
	c.runBackup(directory)
	requireContains(t, c.cli.requireSuccess("restore", "--from", directory, "--dry-run"), "Verified 2 runs")
}

func TestPeriodicBackupOutlastsAFailureOfItsDestination(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	backups := c.cli.startCommand("backup", "--to", directory, "--every", "1s")
	backups.waitForOutput("Run 1 ")
	// No run has had a row, so a file can take the name of the directory of the parts.
	path := filepath.Join(directory, "parts")
	testkit.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	c.putRows("a/", 7, 10)
	backups.waitForOutput("not a directory")
	testkit.RequireNoError(t, os.Remove(path))
	timestamp := fmt.Sprint(c.putRows("b/", 1, 10))
	backups.waitForOutput("Retrying")
	c.cli.waitForOutput("Verified", "restore", "--dry-run", "--from", directory, "--timestamp", timestamp)
	if exitCode := backups.stopProcess(os.Interrupt); exitCode != 0 {
		t.Errorf("backup --every has exit code %d, expected 0", exitCode)
	}
}

func TestRunsThatCannotStoreTheirManifestShareAHold(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	// The directory seems empty, and cannot be created.
	testkit.RequireNoError(t, os.Symlink("absent/manifests", filepath.Join(directory, "manifests")))
	for range 3 {
		c.cli.requireFailure(exitFailure, "manifests", "backup", "--to", directory)
	}
	holds := decodeJSON[map[string][]holdJSON](t, c.cli.requireSuccess("hold", "list", "--json"))["holds"]
	if holds = slices.DeleteFunc(holds, func(hold holdJSON) bool { return hold.TTLSeconds <= 60 }); len(holds) != 1 {
		t.Errorf("the lasting holds are %+v, expected one", holds)
	}
}

func TestRunThatAConcurrentOneHasOvertakenCanBeRepeated(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1, "--retention", "5s"), t.TempDir()
	first := c.runBackup(directory)
	// A named pipe keeps the slow run in its read of the first manifest.
	path := filepath.Join(directory, "manifests", "0000000001")
	manifest := readFile(t, path)
	testkit.RequireNoError(t, os.Rename(path, path+".moved"))
	testkit.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	cluster, result := c.dialBackupCluster(func(string) {}), make(chan error, 1)
	go func() {
		_, err := cluster.RunBackup(t.Context(), objectstore.Location{Directory: directory})
		result <- err
	}()
	pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
	testkit.RequireNoError(t, err)
	defer pipe.Close()
	testkit.RequireNoError(t, os.Rename(path+".moved", path))
	c.runBackup(directory)
	c.waitForCollection(client.Timestamp(first.Timestamp))
	_, err = pipe.WriteString(manifest)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, pipe.Close())
	if err := <-result; !backup.IsTransient(err) {
		t.Errorf("the slow run has ended with %v, expected a transient error", err)
	}
}

func TestRestoreFillsAnIntervalBetweenNewerRows(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 100, 10)
	earlier := c.readRows("", 0)
	c.runBackup(directory)
	c.putRows("a/", 100, 10)
	bounds := []string{"--start", "a/00037", "--end", "a/00062"}
	arguments := append([]string{"restore", "--from", directory}, bounds...)
	c.cli.requireFailure(exitConditionFailed, "not empty", arguments...)
	c.cli.requireFailure(exitUsage, "excludes", append(arguments, "--prefix", "a/")...)
	c.cli.requireFailure(exitUsage, "is not below", "restore", "--from", directory, "--start", "b", "--end", "a")
	c.cli.requireSuccess(append([]string{"delete-range"}, bounds...)...)
	c.cli.requireSuccess("delete", "a/00062")
	maps.DeleteFunc(earlier, func(key, _ string) bool { return key < bounds[1] || key >= bounds[3] })
	expected := c.readRows("", 0)
	maps.Copy(expected, earlier)

	c.interruptRestoreAt("Restoring", backup.RestoreOptions{
		Location: objectstore.Location{Directory: directory}, Keys: backup.KeySelection{Start: []byte(bounds[1]), End: []byte(bounds[3])},
	})
	for _, other := range [][]string{{"--prefix", "a/000"}, {"--start", "a/00037", "--end", "a/00063"}} {
		c.cli.requireFailure(exitConditionFailed, "is unfinished", append([]string{"restore", "--from", directory}, other...)...)
	}
	c.cli.requireSuccess(arguments...)
	c.requireRows(expected)
	c.requireNoLastingHold()
}

func TestRestoreReleasesOnlyItsOwnSplitKeys(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	var requestedKeys []string
	for i := 100; i < 1000; i += 100 {
		requestedKeys = append(requestedKeys, fmt.Sprintf("a/%05d", i))
		c.cli.requireSuccess("split", requestedKeys[len(requestedKeys)-1])
	}
	c.putRows("a/", 1000, 50_000)
	c.runBackup(directory)
	c.cli.requireSuccess("delete-range", "--all")
	c.cli.requireSuccess("restore", "--from", directory)
	log := readFile(t, c.ListProcesses()[0].GetLogPath())
	for line := range strings.Lines(log) {
		if strings.Contains(line, "Admin/Unsplit") && !strings.Contains(line, "!restore-") {
			t.Errorf("the restore has released a requested key: %s", line)
		}
	}
	requireContains(t, log, "Admin/Unsplit")

	other := startBackupCluster(t, 1)
	other.interruptRestoreAt("Restoring", backup.RestoreOptions{Location: objectstore.Location{Directory: directory}})
	testkit.WaitUntil(t, clustertest.Timeout, "the directory has the split", func() bool {
		return strings.Contains(other.cli.requireSuccess("ranges"), "!restore-")
	})
	other.cli.requireSuccess("restore", "--cancel")
	requireContains(t, readFile(t, other.ListProcesses()[0].GetLogPath()), "Admin/Unsplit")
}

func TestRevertOfRowsThatExceedTheMemoryForOneReply(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c := startBackupCluster(t, 1, "--memory", "256MiB")
	c.putRows("p/0", 1400, 1) // The size of an attempt rises on these.
	from := c.putRows("p/1", 600, 100_000)
	expected := c.readRows("", 0)
	to := strings.TrimSpace(c.cli.requireSuccess("delete-range", "p/"))
	c.cli.requireSuccess("revert", "--prefix", "p/", "--from", from.String(), "--to", to)
	c.requireRows(expected)
}

package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/storage/objectstore"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/backup"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
)

// dialBackupCluster connects as the commands do. reportStage runs before each task of a stage.
func (c backupCluster) dialBackupCluster(reportStage func(stage string)) *backup.Cluster {
	c.t.Helper()
	config := rpcclient.Config{Address: c.GetManifest().Nodes[0].Address, Timeout: time.Minute}
	cluster, err := backup.Dial(c.t.Context(), config, func(stage string, _, _ int64) { reportStage(stage) })
	testkit.RequireNoError(c.t, err)
	c.t.Cleanup(cluster.Close)
	return cluster
}

// interruptRestoreAt cancels a restore at the start of stage.
func (c backupCluster) interruptRestoreAt(stage string, options backup.RestoreOptions) {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	_, err := c.dialBackupCluster(func(reported string) {
		if reported == stage {
			cancel()
		}
	}).RunRestore(ctx, options)
	if err == nil || ctx.Err() == nil {
		c.t.Fatalf("the restore has ended with %v, expected its cancellation in stage %s", err, stage)
	}
}

type holdJSON struct {
	Timestamp  client.Timestamp `json:"timestamp,string"`
	TTLSeconds float64          `json:"ttl_seconds"`
	Label      string
}

// listUnfinishedHolds returns the holds of restores and reverts.
func (c backupCluster) listUnfinishedHolds() []holdJSON {
	c.t.Helper()
	holds := decodeJSON[map[string][]holdJSON](c.t, c.cli.requireSuccess("hold", "list", "--json"))["holds"]
	return slices.DeleteFunc(holds, func(hold holdJSON) bool { return !strings.HasPrefix(hold.Label, "unfinished ") })
}

// requireNoLastingHold ignores a hold whose creation has timed out, and which expires within seconds.
func (c backupCluster) requireNoLastingHold() {
	c.t.Helper()
	if holds := c.listUnfinishedHolds(); slices.ContainsFunc(holds, func(hold holdJSON) bool { return hold.TTLSeconds > 10 }) {
		c.t.Errorf("the holds are %+v, expected none", holds)
	}
}

func (c backupCluster) requireLastingHold(timestamp client.Timestamp, minTTL time.Duration) {
	c.t.Helper()
	holds := c.listUnfinishedHolds()
	if !slices.ContainsFunc(holds, func(hold holdJSON) bool { return hold.Timestamp == timestamp && hold.TTLSeconds > minTTL.Seconds() }) {
		c.t.Errorf("the holds are %+v, expected one of timestamp %s for over %s", holds, timestamp, minTTL)
	}
}

type revertJSON struct {
	SkippedKeys   []string `json:"skipped_keys"`
	RewrittenKeys []string `json:"rewritten_keys"`
}

func TestFailedRevertKeepsItsHistoryAndListsLaterWrites(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c := startBackupCluster(t, 1)
	from := c.putRows("p/", 3, 10)
	expected := c.readRows("", 0)
	c.cli.requireSuccess("delete-range", "p/")
	to := c.putRows("p/new/", 3, 10)
	// These keys are absent, as at from.
	c.cli.requireSuccess("delete", "p/new/00000")
	c.cli.requireSuccess("delete-range", "p/new/00001")
	expectedKeys := []string{"p/new/00000", "p/new/00001"}
	arguments := []string{"revert", "--prefix", "p/", "--from", from.String(), "--to", to.String(), "--json"}
	if report := decodeJSON[revertJSON](t, c.cli.requireSuccess(append(arguments, "--dry-run")...)); !slices.Equal(report.SkippedKeys, expectedKeys) {
		t.Errorf("the dry run reports %+v, expected the skipped keys %q", report, expectedKeys)
	}
	c.requireLastingHold(from, time.Minute)

	c.cli.requireSuccess("put", "p/00000", "kept")
	expected["p/00000"], expectedKeys = "kept 0", slices.Insert(expectedKeys, 0, "p/00000")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := backup.RevertOptions{Prefix: []byte("p/"), From: from, To: to, ReportSkipped: func([]byte) { cancel() }}
	if _, err := c.dialBackupCluster(func(string) {}).RunRevert(ctx, options); err == nil {
		t.Fatal("the canceled revert has succeeded")
	}
	c.requireLastingHold(from, 25*time.Hour)

	c.cli.requireSuccess("delete", "p/new/00002")
	report := decodeJSON[revertJSON](t, c.cli.requireSuccess(arguments...))
	if !slices.Equal(report.SkippedKeys, expectedKeys) || !slices.Contains(report.RewrittenKeys, "p/new/00002") {
		t.Errorf("the repeat reports %+v, expected the skipped keys %q, and p/new/00002 as rewritten", report, expectedKeys)
	}
	if report := decodeJSON[revertJSON](t, c.cli.requireSuccess(arguments...)); !slices.Equal(report.SkippedKeys, expectedKeys) {
		t.Errorf("the repeat after the success reports %+v, expected the skipped keys %q", report, expectedKeys)
	}
	c.requireRows(expected)
	c.requireNoLastingHold()
}

func TestRestoreRepeatedAfterADamagedBackupKeepsLaterChanges(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 10, 10)
	rows := c.readRows("", 0)
	c.runBackup(directory)
	for _, name := range []string{"parts", "manifests"} {
		c.cli.requireSuccess("delete-range", "--all")
		path := filepath.Join(directory, name)
		testkit.RequireNoError(t, os.Rename(path, path+".moved"))
		c.cli.requireFailure(exitUsage, "is missing", "restore", "--from", directory)
		testkit.RequireNoError(t, os.Rename(path+".moved", path))
		c.cli.requireSuccess("delete", "a/00001")
		c.cli.requireSuccess("put", "a/00002", "kept")
		c.cli.requireSuccess("restore", "--from", directory)
		delete(rows, "a/00001")
		rows["a/00002"] = "kept 0"
		c.requireRows(rows)
		c.requireNoLastingHold()
	}
}

// countingContext ends at a certain call of Done, which each RPC makes.
type countingContext struct {
	context.Context
	cancel         context.CancelFunc
	mutex          sync.Mutex
	remainingCount int
}

func (c *countingContext) Done() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.remainingCount--; c.remainingCount <= 0 {
		c.cancel()
	}
	return c.Context.Done()
}

func TestRestoreInterruptedAtAnyCallResumes(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 10, 10)
	expected := c.readRows("", 0)
	c.runBackup(directory)
	cluster, options := c.dialBackupCluster(func(string) {}), backup.RestoreOptions{Location: objectstore.Location{Directory: directory}}
	for callCount := 1; ; callCount++ {
		_, err := c.database.DeleteRange(clustertest.NewContext(t), client.DeleteRangeRequest{Prefix: []byte("a/")})
		testkit.RequireNoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		_, err = cluster.RunRestore(&countingContext{Context: ctx, cancel: cancel, remainingCount: callCount}, options)
		cancel()
		if len(c.readRows("", 0)) == len(expected) {
			break
		}
		if _, repeatErr := cluster.RunRestore(t.Context(), options); repeatErr != nil {
			t.Fatalf("the restore has failed at call %d with %v, and its repeat with %v", callCount, err, repeatErr)
		}
		c.requireRows(expected)
	}
}

func TestRunningRestoreRenewsItsHold(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 10, 10)
	c.runBackup(directory)
	c.cli.requireSuccess("delete-range", "--all")
	isRestoring, isRenewed := make(chan struct{}), make(chan struct{})
	waitForRenewal := sync.OnceFunc(func() { close(isRestoring); <-isRenewed })
	cluster := c.dialBackupCluster(func(stage string) {
		if stage == "Restoring" {
			waitForRenewal()
		}
	})
	result := make(chan error, 1)
	go func() {
		_, err := cluster.RunRestore(t.Context(), backup.RestoreOptions{Location: objectstore.Location{Directory: directory}})
		result <- err
	}()
	select {
	case <-isRestoring:
	case err := <-result:
		t.Fatalf("the restore has ended with %v before its first write", err)
	}
	previousSeconds := float64(1 << 30)
	testkit.WaitUntil(t, clustertest.Timeout, "the TTL of the restore's hold rises", func() bool {
		time.Sleep(200 * time.Millisecond)
		seconds := 0.0
		for _, hold := range c.listUnfinishedHolds() {
			seconds = max(seconds, hold.TTLSeconds)
		}
		hasRisen := seconds > previousSeconds
		previousSeconds = seconds
		return hasRisen
	})
	close(isRenewed)
	testkit.RequireNoError(t, <-result)
}

func TestRestoreAdvisesNoDeletionBeforeItHasCheckedTheBackup(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 10, 10)
	uncovered := fmt.Sprint(c.runBackup(directory).Timestamp + 1)
	c.cli.requireFailure(exitConditionFailed, "--dry-run", "restore", "--from", directory)
	for _, prefix := range []string{"a/", "empty/"} {
		c.cli.requireFailure(exitUsage, "after the last run", "restore", "--from", directory, "--prefix", prefix, "--timestamp", uncovered)
	}
	testkit.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "manifests")))
	c.cli.requireFailure(exitUsage, "gap", "restore", "--from", directory)
	c.requireNoLastingHold()
}

func TestRestoreAfterItsAdvisedDeletionIgnoresALaterRun(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 10, 10)
	expected, timestamp := c.readRows("", 0), fmt.Sprint(c.runBackup(directory).Timestamp)
	arguments := []string{"restore", "--from", directory, "--prefix", "a/"}
	c.cli.requireFailure(exitConditionFailed, "add --timestamp "+timestamp, arguments...)
	c.cli.requireSuccess("delete-range", "a/")
	lastTimestamp := fmt.Sprint(c.runBackup(directory).Timestamp)

	c.cli.requireFailure(exitConditionFailed, "no row was restored", arguments...)
	c.requireNoLastingHold()
	c.cli.requireSuccess(append(arguments, "--timestamp", lastTimestamp)...)
	startBackupCluster(t, 1).cli.requireSuccess(arguments...)
	c.cli.requireSuccess(append(arguments, "--timestamp", timestamp)...)
	c.requireRows(expected)
}

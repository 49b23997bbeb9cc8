package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/testing/seaweed"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/backup"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// backupCluster is an empty cluster, with both kinds of client.
type backupCluster struct {
	*localcluster.Cluster
	t        *testing.T
	cli      program
	database *client.Client
}

func startBackupCluster(t *testing.T, nodeCount int, nodeArguments ...string) backupCluster {
	t.Helper()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: nodeCount, NodeArguments: nodeArguments})
	database, err := cluster.Dial(t.Context(), localcluster.RegionUSEast)
	testkit.RequireNoError(t, err)
	t.Cleanup(database.Close)
	return backupCluster{cluster, t, newCLI(t, cluster.GetManifest().Nodes[0]), database}
}

// readRows returns each key's value and expiry.
func (c backupCluster) readRows(prefix string, at client.Timestamp) map[string]string {
	c.t.Helper()
	rows := map[string]string{}
	for item, err := range c.database.Scan(clustertest.NewContext(c.t), client.ScanRequest{Prefix: []byte(prefix)}, client.ReadOptions{Timestamp: at}) {
		testkit.RequireNoError(c.t, err)
		rows[string(item.Key)] = fmt.Sprintf("%s %d", item.Value, item.ExpiresAt)
	}
	return rows
}

func (c backupCluster) requireRows(expected map[string]string) {
	c.t.Helper()
	requireMatches(c.t, "expected rows", len(expected))
	if actual := c.readRows("", 0); !maps.Equal(actual, expected) {
		c.t.Fatalf("the cluster has %d rows, expected %d:\n%.2000s\n%.2000s", len(actual), len(expected), fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func (c backupCluster) putRows(prefix string, rowCount, valueBytes int) (last client.Timestamp) {
	c.t.Helper()
	var writes []client.Write
	for i := range rowCount {
		value := make([]byte, valueBytes)
		_, _ = rand.Read(value)
		if writes = append(writes, client.Write{Key: fmt.Appendf(nil, "%s%05d", prefix, i), Value: value}); len(writes)*valueBytes < 256<<10 && i < rowCount-1 {
			continue
		}
		clustertest.WaitUntil(c.t, func() error {
			results, err := c.database.WriteBatch(c.t.Context(), writes)
			for _, result := range results {
				err, last = errors.Join(err, result.Err), max(last, result.Timestamp)
			}
			return err
		})
		writes = nil
	}
	return last
}

type backupJSON struct {
	Run, Versions int
	Timestamp     int64  `json:"timestamp,string"`
	HoldID        string `json:"hold_id"`
}

func (c backupCluster) runBackup(url string) backupJSON {
	c.t.Helper()
	return decodeJSON[backupJSON](c.t, c.cli.requireSuccess("backup", "--to", url, "--json"))
}

// startTransactionLoad commits puts, TTLs and deletes across ranges, and deletes intervals.
// Its result waits for some commits, and returns the timestamp of the last.
func (c backupCluster) startTransactionLoad() (waitForCommits func() client.Timestamp, stop func()) {
	ctx, cancel := context.WithCancel(clustertest.NewContext(c.t))
	commits := make(chan client.Timestamp)
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				index, value := mathrand.N(2000), []byte(rand.Text())
				if index%50 == 0 {
					_, _ = c.database.DeleteRange(ctx, client.DeleteRangeRequest{Prefix: fmt.Appendf(nil, "b/%04d", index/10)})
				}
				timestamp, err := c.database.Commit(ctx, client.CommitRequest{Writes: []client.CommitWrite{
					{Key: fmt.Appendf(nil, "a/%05d", index), Value: value},
					{Key: fmt.Appendf(nil, "b/%05d", index), Value: value, TTL: time.Hour},
					{Key: fmt.Appendf(nil, "c/%05d", index), IsDelete: true},
				}})
				if err == nil {
					select {
					case commits <- timestamp:
					default:
					}
				}
			}
		})
	}
	waitForCommits = func() (timestamp client.Timestamp) {
		for range 100 {
			select {
			case timestamp = <-commits:
			case <-ctx.Done():
				c.t.Fatal("the load has stopped committing")
			}
		}
		return timestamp
	}
	return waitForCommits, func() { cancel(); group.Wait() }
}

func TestBackupThroughANodeDeathRestoresEqualRows(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	source, directory := startBackupCluster(t, 4), t.TempDir()
	for _, prefix := range []string{"a/", "b/", "c/"} {
		source.putRows(prefix, 2000, 500)
		source.cli.requireSuccess("split", prefix+"01000")
	}
	source.cli.requireSuccess("split", "y")
	source.cli.requireSuccess("split", "z")
	waitForCommits, stopLoad := source.startTransactionLoad()
	defer stopLoad()
	waitForCommits()
	timestamps := []client.Timestamp{client.Timestamp(source.runBackup(directory).Timestamp)}
	source.putRows("z/", 10, 10)
	backups := source.cli.startCommand("backup", "--to", directory, "--every", "1s")
	backups.waitForOutput("Run 2 ")
	for range 10 { // These versions of one key take several pages.
		timestamps = append(timestamps[:1], source.putRows("b/00500-", 1, 50_000)-1)
	}
	source.cli.requireSuccess("split", "b/00500")
	source.cli.requireSuccess("unsplit", "z")
	testkit.WaitUntil(t, clustertest.Timeout, "the last two ranges have merged", func() bool {
		time.Sleep(100 * time.Millisecond)
		ranges, err := source.database.ListRanges(t.Context(), []byte("y"), 2)
		return err == nil && len(ranges) == 1
	})

	// A paused node answers no call, so a run is in progress at its death. It is also the command's --host.
	victim := source.ListProcesses()[0]
	testkit.RequireNoError(t, victim.Pause())
	time.Sleep(1500 * time.Millisecond)
	testkit.RequireNoError(t, victim.Kill())
	source.cli = newCLI(t, source.GetManifest().Nodes[1])
	timestamps = append(timestamps, waitForCommits())
	source.cli.waitForOutput("Verified", "restore", "--dry-run", "--from", directory, "--timestamp", timestamps[2].String())
	stopLoad()
	if exitCode := backups.stopProcess(os.Interrupt); exitCode != 0 {
		t.Fatalf("backup --every has exit code %d, expected 0", exitCode)
	}

	target := startBackupCluster(t, 3)
	for _, timestamp := range timestamps {
		target.cli.requireSuccess("restore", "--from", directory, "--timestamp", timestamp.String())
		target.requireRows(source.readRows("", timestamp))
		target.cli.requireFailure(exitConditionFailed, "not empty", "restore", "--from", directory)
		target.cli.requireSuccess("delete-range", "--all")
	}
}

func TestBackupCommandsNeedTheAdministratorRole(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	manifest, directory := clustertest.Start(t, localcluster.Config{NodeCount: 3, HasTLS: true}).GetManifest(), t.TempDir()
	cli := newCLI(t, manifest.Nodes[0]).withVariables("TIDEMARK_CERTS_DIR=" + manifest.CertsDirectory)
	from, to := strings.TrimSpace(cli.requireSuccess("put", "a", "1")), strings.TrimSpace(cli.requireSuccess("put", "b", "2"))
	cli.requireSuccess("certs", "create-client", "writer", "--role", "writer")
	for _, arguments := range [][]string{
		{"backup", "--to", directory}, {"revert", "--prefix", "b", "--from", from, "--to", to}, {"restore", "--from", directory, "--prefix", "b"},
	} {
		cli.withVariables("TIDEMARK_CLIENT=writer").requireFailure(exitDenied, "permission_denied", arguments...)
		cli.withVariables("TIDEMARK_CLIENT=admin").requireSuccess(arguments...)
	}
}

func TestBackupToABucket(t *testing.T) {
	t.Parallel()
	location := seaweed.StartServer(t)
	c, url, keys := startBackupCluster(t, 3), location.String(), location.Credentials
	c.cli = c.cli.withVariables("AWS_ENDPOINT_URL_S3="+location.Endpoint, "AWS_REGION="+location.Region, "AWS_SESSION_TOKEN=",
		"AWS_ACCESS_KEY_ID="+keys.AccessKeyID, "AWS_SECRET_ACCESS_KEY="+keys.SecretAccessKey)
	c.cli.withVariables("AWS_SECRET_ACCESS_KEY=wrong").requireFailure(exitFailure, "permission denied", "backup", "--to", url)
	c.putRows("a/", 1000, 5000)
	c.runBackup(url)
	c.putRows("b/", 7, 10)
	if run := c.runBackup(url); run.Run != 2 || run.Versions != 7 {
		t.Errorf("the incremental run is %+v, expected run 2 with 7 versions", run)
	}
	expected := c.readRows("", 0)
	c.cli.requireSuccess("delete-range", "a/")
	c.cli.requireSuccess("restore", "--from", url, "--prefix", "a/")
	c.requireRows(expected)
	for _, process := range c.ListProcesses() {
		if log := readFile(t, process.GetLogPath()); strings.Contains(log, keys.SecretAccessKey) || strings.Contains(log, keys.AccessKeyID) {
			t.Errorf("%s has credentials", process.GetLogPath())
		}
	}
}

func (c backupCluster) waitForCollection(timestamp client.Timestamp) {
	c.t.Helper()
	testkit.WaitUntil(c.t, clustertest.Timeout, "the timestamp can no longer be held", func() bool {
		hold, err := c.database.HoldHistory(c.t.Context(), timestamp)
		if err == nil {
			testkit.RequireNoError(c.t, hold.Release(c.t.Context()))
			time.Sleep(time.Second) // The bound rises only with a heartbeat between two holds.
		}
		return errors.Is(err, client.ErrHistoryCollected)
	})
}

func TestBackupChainHoldsHistoryUntilItsRelease(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	c, directory := startBackupCluster(t, 1, "--retention", "5s"), t.TempDir()
	c.cli.requireSuccess("setting", "set", "backup_hold", "2h")
	requireContains(t, c.cli.requireSuccess("status"), "No backup", "2h")
	c.runBackup(directory)
	c.cli.requireSuccess("put", "expiring", "value", "--ttl", "1s")
	overwrittenAt := c.putRows("a/", 3, 10)
	expected := c.readRows("a/", 0)
	c.putRows("a/", 3, 10)
	time.Sleep(7 * time.Second) // This exceeds the retention period.
	run := c.runBackup(directory)
	if holds := c.cli.requireSuccess("hold", "list"); run.Versions != 7 || strings.Count(holds, "backup chain") != 1 || !strings.Contains(holds, run.HoldID) {
		t.Errorf("the run is %+v, expected 7 versions and only its hold:\n%s", run, holds)
	}
	requireContains(t, c.cli.requireSuccess("status"), "The last backup")
	metrics, err := c.ListProcesses()[0].CallHTTP(t.Context(), http.MethodGet, "/metrics", nil)
	testkit.RequireNoError(t, err)
	requireContains(t, string(metrics), "\ntidemark_last_backup_age_seconds ")

	c.cli.requireSuccess("hold", "release", run.HoldID)
	c.waitForCollection(client.Timestamp(run.Timestamp))
	c.cli.requireFailure(exitFailure, "start a new chain", "backup", "--to", directory)
	other := startBackupCluster(t, 1)
	other.cli.requireFailure(exitConditionFailed, "start a new chain", "backup", "--to", directory)
	other.cli.requireSuccess("restore", "--from", directory, "--timestamp", overwrittenAt.String())
	other.requireRows(expected)
}

func TestRecoverEndsOnlyTheHoldOfABackupChain(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c := startBackupCluster(t, 2) // Node 1 is the only voter, so it has every hold.
	run := c.runBackup(t.TempDir())
	node, err := rpcclient.New(rpcclient.Config{Address: c.GetManifest().Nodes[0].Address, Timeout: time.Minute})
	testkit.RequireNoError(t, err)
	defer node.Close()
	clustertest.WaitUntil(t, func() error {
		created, err := node.Directory.CreateHold(t.Context(), &tidemarkv1.CreateHoldRequest{Timestamp: run.Timestamp, Label: "report"})
		if err == nil {
			_, err = node.Directory.RenewHold(t.Context(), &tidemarkv1.RenewHoldRequest{HoldId: created.GetHold().GetId(), Ttl: durationpb.New(time.Hour)})
		}
		return err
	})
	requireContains(t, c.cli.requireSuccess("hold", "list"), "backup chain")
	killNodes(t, c.Cluster, func(node localcluster.Node) bool { return node.ID == 2 })
	c.cli.requireSuccess("recover", "--lost-nodes", "2", "--confirm-stopped")
	c.cli.waitForOutput("report", "hold", "list")
	if holds := c.cli.requireSuccess("hold", "list"); strings.Contains(holds, "backup chain") {
		t.Errorf("the recovered cluster has these holds, expected none of a backup chain:\n%s", holds)
	}
}

func TestRestoreRefusesIncompleteBackupsBeforeItWrites(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	c, directory := startBackupCluster(t, 1), t.TempDir()
	var runs []backupJSON
	for range 3 {
		c.putRows("a/", 10, 10)
		runs = append(runs, c.runBackup(directory))
	}
	c.cli.requireSuccess("delete-range", "--all")
	c.cli.requireFailure(exitUsage, "before the full backup", "restore", "--from", directory, "--timestamp", fmt.Sprint(runs[0].Timestamp-1))
	c.cli.requireFailure(exitUsage, "after the last run", "restore", "--from", directory, "--timestamp", fmt.Sprint(runs[2].Timestamp+1))
	overwrite := func(path string) error { return os.WriteFile(path, make([]byte, 1000), 0o600) }
	for _, test := range []struct {
		pattern, expectedText string
		damage                func(path string) error
	}{
		{"chain", "no backup", os.Remove},
		{"[hm]*", "incomplete", os.RemoveAll},
		{"manifests/*2", "gap", os.Remove},
		{"manifests/*3", "gap", os.Remove},
		{"manifests/*3", "checksum", overwrite},
		{"parts/*3/*", "missing", os.Remove},
		{"parts/*1/*", "checksum", overwrite},
	} {
		damaged := t.TempDir()
		testkit.RequireNoError(t, os.CopyFS(damaged, os.DirFS(directory)))
		paths, err := filepath.Glob(filepath.Join(damaged, test.pattern))
		for _, path := range paths {
			testkit.RequireNoError(t, errors.Join(err, test.damage(path)))
		}
		c.cli.requireFailure(exitUsage, test.expectedText, "restore", "--from", damaged)
		c.cli.requireFailure(exitUsage, test.expectedText, "restore", "--from", damaged, "--dry-run")
	}
	if rows := c.readRows("", 0); len(rows) > 0 {
		t.Fatalf("the refused restores have written %d rows", len(rows))
	}
}

func TestConcurrentBackupsFormOneChain(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	c, directory := startBackupCluster(t, 1), t.TempDir()
	var group sync.WaitGroup
	for i := range 4 {
		group.Go(func() {
			for j := range 3 {
				c.putRows(fmt.Sprint(i, "/", j, "/"), 5, 10)
				if output, err := c.cli.newCommand("backup", "--to", directory).CombinedOutput(); err != nil && !strings.Contains(string(output), "concurrent backup") {
					t.Errorf("backup has failed with %v: %s", err, output)
				}
			}
		})
	}
	group.Wait()
	c.runBackup(directory)
	expected := c.readRows("", 0)
	c.cli.requireSuccess("delete-range", "--all")
	c.cli.requireSuccess("restore", "--from", directory)
	c.requireRows(expected)
}

// interruptRestore empties the cluster, and kills a restore that has written a row.
func (c backupCluster) interruptRestore(directory string) {
	c.t.Helper()
	// The attempt repeats if the restore was faster than the kill.
	for isInterrupted := false; !isInterrupted; isInterrupted = strings.Contains(c.cli.requireSuccess("status"), "is unfinished") {
		c.cli.requireSuccess("delete-range", "--all")
		restore := c.cli.startCommand("restore", "--from", directory)
		c.waitForFirstKey()
		restore.stopProcess(os.Kill)
	}
}

func (c backupCluster) waitForFirstKey() string {
	c.t.Helper()
	var page client.ReadResult
	testkit.WaitUntil(c.t, clustertest.Timeout, "the first row is restored", func() bool {
		page, _ = c.database.ScanPage(c.t.Context(), client.ScanRequest{Limit: 1}, client.ReadOptions{})
		return len(page.Items) > 0
	})
	return string(page.Items[0].Key)
}

func (c backupCluster) listRestoreHoldIDs() (ids []string) {
	c.t.Helper()
	for line := range strings.Lines(c.cli.requireSuccess("hold", "list")) {
		if strings.Contains(line, "unfinished restore") {
			ids = append(ids, strings.Fields(line)[0])
		}
	}
	return ids
}

func TestRestoreKeepsConcurrentWritesAndDeletions(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	// The fourth node restores rows of ranges of which it has no replica.
	c, directory := startBackupCluster(t, 4), t.TempDir()
	const rowCount = 10_000
	c.putRows("a/", rowCount, 5000)
	expected := c.readRows("", 0)
	c.runBackup(directory)
	c.interruptRestore(directory)
	changeKeys := func(firstIndex int) {
		for i := firstIndex; i < rowCount; i += 100 {
			deletedKey, writtenKey := fmt.Sprintf("a/%05d", i), fmt.Sprintf("a/%05d", i+1)
			clustertest.WaitUntil(t, func() error {
				results, err := c.database.WriteBatch(t.Context(), []client.Write{{Key: []byte(deletedKey), IsDelete: true}, {Key: []byte(writtenKey)}})
				for _, result := range results {
					err = errors.Join(err, result.Err)
				}
				return err
			})
			delete(expected, deletedKey)
			expected[writtenKey] = " 0"
		}
	}
	restore := c.cli.startCommand("restore", "--from", directory)
	for firstIndex := 0; firstIndex < 6; firstIndex += 2 {
		changeKeys(firstIndex)
	}
	restore.waitForOutput("Restored ")
	c.requireRows(expected)
}

func TestRestoreKilledDuringVerificationKeepsLaterChanges(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 1000, 50_000)
	expected := c.readRows("", 0)
	c.runBackup(directory)
	// The attempt repeats if the restore was faster than the kill.
	for len(c.readRows("", 0)) == len(expected) {
		c.cli.requireSuccess("delete-range", "--all")
		restore := c.cli.startCommand("restore", "--from", directory)
		restore.waitForOutput("Verifying")
		restore.stopProcess(os.Kill)
	}
	c.cli.requireSuccess("delete", "a/00042")
	delete(expected, "a/00042")
	c.cli.requireSuccess("restore", "--from", directory)
	c.requireRows(expected)
}

func TestRestoreDoesNotResumeWithoutItsHold(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 1000, 50_000)
	c.runBackup(directory)
	c.interruptRestore(directory)
	for _, id := range c.listRestoreHoldIDs() {
		c.cli.runCommand("hold", "release", id) // The hold of the killed process may have expired.
	}
	c.cli.requireFailure(exitConditionFailed, "has no history hold", "restore", "--from", directory)
}

func TestInterruptedRestoreResumes(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	c, directory := startBackupCluster(t, 1), t.TempDir()
	c.putRows("a/", 1000, 50_000)
	expected := c.readRows("", 0)
	c.runBackup(directory)
	c.interruptRestore(directory)
	c.runBackup(directory) // The resumed restore must keep its timestamp.
	c.cli.requireFailure(exitConditionFailed, "unfinished", "restore", "--from", directory, "--prefix", "z")
	restoredKey := c.waitForFirstKey()
	c.cli.requireSuccess("delete", restoredKey)
	c.cli.requireSuccess("delete-range", "--prefix", "a/009")
	maps.DeleteFunc(expected, func(key, _ string) bool { return key == restoredKey || strings.HasPrefix(key, "a/009") })
	supersededCount := float64(1000 - len(expected))
	for _, key := range []string{"a/00950", "foreign"} {
		c.cli.requireSuccess("put", key, "value")
		expected[key] = "value 0"
	}
	result := decodeJSON[map[string]any](t, c.cli.requireSuccess("restore", "--from", directory, "--json"))
	if result["is_resumed"] != true || result["superseded_rows"] != supersededCount {
		t.Errorf("the result is %v, expected is_resumed and %v superseded_rows", result, supersededCount)
	}
	if ids := c.listRestoreHoldIDs(); len(ids) > 0 {
		t.Errorf("the restore has left the holds %v", ids)
	}
	c.requireRows(expected)
	startTime := time.Now()
	c.cli.requireFailure(exitConditionFailed, "no restore", "restore", "--cancel")
	if elapsed := time.Since(startTime); elapsed < backupstate.LateWriteWindow {
		t.Errorf("restore --cancel has returned after %s, expected a wait of %s for late writes", elapsed, backupstate.LateWriteWindow)
	}
}

func TestRevertUndoesAPeriodAndSkipsLaterWrites(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	c := startBackupCluster(t, 3)
	c.cli.requireSuccess("split", "p/01300")
	c.cli.requireSuccess("put", "p/ttl", "old", "--ttl", "1h")
	from := c.putRows("p/", 2500, 100)
	expected := c.readRows("", 0)

	c.putRows("p/", 1200, 200)
	c.cli.requireSuccess("delete-range", "--start", "p/01100", "--end", "p/02400")
	c.cli.requireSuccess("delete", "p/02450")
	c.cli.requireSuccess("put", "p/ttl", "bad")
	c.cli.requireSuccess("put", "q", "kept")
	to := c.putRows("p/01500-", 1, 10)

	c.cli.requireSuccess("put", "p/00001", "kept")
	c.cli.requireSuccess("delete", "p/00002")
	c.cli.requireSuccess("delete", "p/02000")
	c.cli.requireSuccess("delete-range", "p/02001")
	expected["q"], expected["p/00001"] = "kept 0", "kept 0"
	for _, key := range []string{"p/00002", "p/02000", "p/02001"} {
		delete(expected, key)
	}

	before, arguments := c.readRows("", 0), []string{"revert", "--prefix", "p/", "--from", from.String(), "--to", to.String()}
	requireContains(t, c.cli.requireSuccess(append(arguments, "--dry-run")...), "Would restore 2,398 keys and delete 1. Would skip 4.")
	c.requireRows(before)
	requireContains(t, c.cli.requireSuccess(arguments...), "Restored 2,398 keys and deleted 1.", "p/00001", "p/00002", "p/02000", "p/02001")
	c.requireRows(expected)
	requireContains(t, c.cli.requireSuccess(arguments...), "Restored 0 keys and deleted 0. Skipped 4.")
	c.cli.requireSuccess("put", "p/00003", "later")
	requireContains(t, c.cli.requireSuccess(arguments...), "Restored 0 keys and deleted 0. Skipped 5.", "skipped: p/00003")
	c.cli.requireFailure(exitUsage, "expected from < to", "revert", "--prefix", "p/", "--from", to.String(), "--to", from.String())
}

func TestRevertKeepsWritesBetweenItsReadsAndItsWrites(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c := startBackupCluster(t, 1)
	from := c.putRows("p/", 8, 10)
	untouchedRow := c.readRows("p/", 0)["p/00007"]
	c.cli.requireSuccess("delete-range", "p/")
	to := c.putRows("p/", 2, 10)
	c.cli.requireSuccess("put", "p/00000", "kept")
	config := rpcclient.Config{Address: c.GetManifest().Nodes[0].Address, Timeout: time.Minute}
	cluster, err := backup.Dial(t.Context(), config, func(string, int64, int64) {})
	testkit.RequireNoError(t, err)
	defer cluster.Close()
	var lastClientWrite client.Timestamp
	// The first skipped key is reported after the reads of its batch. The keys from p/00002 on are absent.
	writeConcurrently := sync.OnceFunc(func() {
		c.cli.requireSuccess("put", "p/00001", "kept")
		c.cli.requireSuccess("delete", "p/00002")
		c.cli.requireSuccess("delete-range", "p/00003")
		c.cli.requireSuccess("put", "p/00004", "deleted")
		c.cli.requireSuccess("commit", "delete", "p/00004")
		c.cli.requireSuccess("put", "p/00005", "expired", "--ttl", "1s")
		c.cli.requireSuccess("put", "p/00006", "kept")
		testkit.WaitUntil(t, clustertest.Timeout, "p/00005 has expired", func() bool { return len(c.readRows("p/00005", 0)) == 0 })
		lastClientWrite = c.putRows("q/", 1, 0)
	})
	options := backup.RevertOptions{Prefix: []byte("p/"), From: from, To: to, ReportSkipped: func([]byte) { writeConcurrently() }}
	if result, err := cluster.RunRevert(t.Context(), options); err != nil || result != (backup.RevertResult{SkippedCount: 7, RestoredCount: 1, MayHaveWritten: true}) {
		t.Errorf("the result is %+v (error %v), expected 7 skipped keys and 1 restored", result, err)
	}
	c.requireRows(map[string]string{"p/00000": "kept 0", "p/00001": "kept 0", "p/00006": "kept 0", "p/00007": untouchedRow, "q/00000": " 0"})

	// A version that the revert deleted again would remain if it died in between. A dry run counts the keys with any new version.
	options.From, options.To, options.IsDryRun = lastClientWrite, c.putRows("q/", 1, 0), true
	if result, err := cluster.RunRevert(t.Context(), options); err != nil || result != (backup.RevertResult{DeletedCount: 1}) {
		t.Errorf("the keys that the revert has written count as %+v (error %v), expected only p/00007", result, err)
	}
}

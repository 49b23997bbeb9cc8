package server

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func expectCode(t *testing.T, err error, expected meta.Code, expectedText string) {
	t.Helper()
	if err == nil || apiconvert.FromStatus(err).Code != expected || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected %s with %q", err, expected, expectedText)
	}
}

func TestInit(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3)
	nodes[0].expectHTTP("/healthz", "", http.StatusOK, "ok")
	nodes[0].expectHTTP("/readyz", "", http.StatusServiceUnavailable, "tidemark init")
	nodes[0].expectHTTP("/v1/get?key=a", "", http.StatusServiceUnavailable, "tidemark init")
	_, err := nodes[0].getAdmin().GetClusterStatus(newContext(t), &tidemarkv1.GetClusterStatusRequest{})
	expectCode(t, err, meta.CodeUnavailable, "tidemark init")
	_, err = nodes[0].getAdmin().Init(newContext(t), &tidemarkv1.InitRequest{SplitKeys: [][]byte{{'b'}, {'a'}}})
	expectCode(t, err, meta.CodeInvalidArgument, "split key 2")
	testkit.WaitUntil(t, testTimeout, "the reply to Init precedes its deadline", func() bool {
		shortCtx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err = nodes[1].getAdmin().Init(shortCtx, &tidemarkv1.InitRequest{ExpectedNodeCount: 4})
		return status.Code(err) != codes.DeadlineExceeded
	})
	expectCode(t, err, meta.CodeUnavailable, "of 4 expected nodes")

	var successCount atomic.Int32
	var group sync.WaitGroup
	for _, n := range nodes {
		admin, ctx := n.getAdmin(), newContext(t)
		group.Go(func() {
			response, err := admin.Init(ctx, &tidemarkv1.InitRequest{ExpectedNodeCount: 3})
			if err == nil && len(response.GetNodes()) == 3 {
				successCount.Add(1)
			} else if err == nil || apiconvert.FromStatus(err).Code != meta.CodeConditionFailed {
				t.Errorf("concurrent Init returned %v, %v", response, err)
			}
		})
	}
	group.Wait()
	if successCount.Load() != 1 {
		t.Fatalf("%d concurrent calls of Init succeeded, expected 1", successCount.Load())
	}
	waitUntilReady(nodes...)
	for _, a := range nodes {
		for _, b := range nodes {
			if a.config.ListenAddress < b.config.ListenAddress && a.getID() > b.getID() {
				t.Errorf("node IDs do not follow the order of %s and %s", a.config.ListenAddress, b.config.ListenAddress)
			}
		}
	}
	_, err = nodes[0].getAdmin().Init(newContext(t), &tidemarkv1.InitRequest{})
	expectCode(t, err, meta.CodeConditionFailed, "already initialized")
}

func TestSingleNodeRestartsAndGrows(t *testing.T) {
	testkit.SkipInQuickRun(t)
	first := startCluster(t, 1)[0]
	first.putValue("a", "loaded")
	stopNodes(first)
	waitUntilReady(first.startNode())
	first.expectValue("a", "loaded")
	for i, region := range testRegions[1:] {
		added := newTestNode(t, func(c *Config) { c.Region, c.JoinAddresses = region, []string{first.config.ListenAddress} }).startNode()
		if i == 0 {
			first.restartWithSeeds(added)
		}
		waitUntilReady(added)
		added.expectValue("a", "loaded")
		defer added.waitForLocalValue("a", "loaded")
	}
}

func TestAllNodesRestartAtNewAddresses(t *testing.T) {
	nodes := startCluster(t, 3)
	nodes[0].putValue("c", "delivered")
	stopNodes(nodes...)
	for i, n := range nodes {
		n.config.ListenAddress, n.config.HTTPAddress = "127.0.0.1:0", "127.0.0.1:0"
		if i > 0 {
			n.config.JoinAddresses = []string{nodes[0].config.ListenAddress}
		}
		n.startNode()
	}
	for _, n := range nodes {
		n.waitForHTTP("/readyz", "", "tidemark recover")
	}
	if outcome := recoverCluster(nodes[0]); outcome.MajorityRangeCount != 4 || outcome.NewClusterID != "" {
		t.Errorf("the outcome is %+v, expected 4 ranges with a majority under the same cluster ID", outcome)
	}
	waitUntilReady(nodes...)
	for _, n := range nodes {
		n.expectValue("c", "delivered")
	}
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	nodes := startCluster(t, 3)
	ctx := newContext(t)
	database, err := client.Dial(ctx, client.Config{Addresses: []string{nodes[0].config.ListenAddress}, Timeout: testTimeout})
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	var isFinished atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isFinished.Store(true)
	for _, key := range []string{"a", "b", "c", "d"} {
		group.Go(func() {
			for sequence := 0; !isFinished.Load(); sequence++ {
				expected := fmt.Sprint(sequence)
				_, writeErr := database.Put(ctx, []byte(key), []byte(expected), client.WriteOptions{})
				result, readErr := database.Get(ctx, []byte(key), client.ReadOptions{})
				if err := errors.Join(writeErr, readErr); err != nil || string(result.Value) != expected {
					t.Errorf("key %s: read %q (error %v), expected %q", key, result.Value, err, expected)
					return
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	for _, n := range nodes {
		stopNodes(n)
		waitUntilReady(n.startNode())
	}
}

func TestEmptyAndOldDisksJoinUnderNewIDs(t *testing.T) {
	nodes := startCluster(t, 3)
	restarted, oldCopy := nodes[1], filepath.Join(t.TempDir(), "copy")
	stopNodes(restarted)
	if err := os.CopyFS(oldCopy, os.DirFS(restarted.config.DataDirectory)); err != nil {
		t.Fatal(err)
	}
	waitUntilReady(restarted.startNode())
	restarted.putValue("a", "after the copy")

	for i, dataDirectory := range []string{oldCopy, t.TempDir()} {
		stopNodes(restarted)
		restarted.config.DataDirectory = dataDirectory
		waitUntilReady(restarted.startNode())
		if nodeID := restarted.getID(); nodeID != uint32(4+i) {
			t.Fatalf("node ID is %d, expected %d", nodeID, 4+i)
		}
		restarted.waitForLocalValue("a", "after the copy")
		restarted.waitForHTTP("/metrics", "", "tidemark_replicas 4\n")
	}
	if kept, _ := filepath.Glob(oldCopy + "/set-aside-node-*/engine"); len(kept) != 1 {
		t.Errorf("directories set aside are %q, expected one", kept)
	}
}

func TestDecommission(t *testing.T) {
	nodes := startCluster(t, 4)
	nodes[0].putValue("b", "kept")
	removed := nodes[3]
	nodes[1].waitForHTTP("/v1/admin/decommission", fmt.Sprintf(`{"node_id": %d}`, removed.getID()), `"is_complete":true`)
	if err := removed.waitForExit(); !errors.Is(err, system.ErrDecommissioned) {
		t.Errorf("Run returned %v, expected %v", err, system.ErrDecommissioned)
	}
	nodes[0].waitForLocalValue("b", "kept")
	if status, reply := nodes[1].callHTTP("/v1/admin/decommission", fmt.Sprintf(`{"node_id": %d}`, nodes[0].getID())); status/100 != 4 {
		t.Errorf("decommissioning one of the last three nodes: status %d, reply %s", status, reply)
	}
}

func TestStoppingNodeSavesALongLogInACheckpoint(t *testing.T) {
	const valueCount = 20
	n := startCluster(t, 1)[0]
	value := strings.Repeat("x", meta.MaxValueBytes)
	for range valueCount {
		n.putValue("key", value)
	}
	countFiles := func() int {
		return len(requireValue(filepath.Glob(filepath.Join(n.config.DataDirectory, "store", "engine", "*.run"))))
	}
	countBefore := countFiles()
	if stopNodes(n); countFiles() <= countBefore {
		t.Errorf("the node has %d block files after its stop, expected more than %d", countFiles(), countBefore)
	}
	n.startNode().waitForLocalValue("key", value)
}

func TestCheckpointOnASlowDiskEndsAtTheShutdownTimeout(t *testing.T) {
	const valueCount = 40
	t.Parallel()
	n := startNodes(t, 1, func(config *Config) { config.ShutdownTimeout, config.MemoryBytes = 2*time.Second, 2<<30 })[0]
	requireValue(n.getAdmin().Init(newContext(t), &tidemarkv1.InitRequest{ExpectedNodeCount: 1}))
	waitUntilReady(n)
	var value strings.Builder
	for value.Len() < meta.MaxValueBytes*9/10 {
		value.WriteString(rand.Text())
	}
	for range valueCount {
		n.putValue("key", value.String())
	}
	n.expectHTTP("/v1/faults", `{"disk_bytes_per_second": 5000000}`, http.StatusOK, "")
	measureBlockFiles := func() (sizeBytes int64) {
		for _, path := range requireValue(filepath.Glob(filepath.Join(n.config.DataDirectory, "store", "engine", "*.run"))) {
			sizeBytes += requireValue(os.Stat(path)).Size()
		}
		return sizeBytes
	}
	// The fault ends with the shutdown timeout, so a checkpoint that continues beyond it stores all values.
	maxBytes := measureBlockFiles() + int64(valueCount*value.Len()/2)
	if stopNodes(n); measureBlockFiles() > maxBytes {
		t.Errorf("the node has %d bytes of block files after its stop, expected at most %d", measureBlockFiles(), maxBytes)
	}
	n.startNode().waitForLocalValue("key", value.String())
}

func TestLostManifestDeletesNoTable(t *testing.T) {
	n := startCluster(t, 1)[0]
	stopNodes(n)
	enginePath := filepath.Join(n.config.DataDirectory, "store", "engine")
	tables := requireValue(filepath.Glob(enginePath + "/*.sst"))
	for _, path := range requireValue(filepath.Glob(enginePath + "/marker.manifest*")) {
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	err := n.startNode().waitForExit()
	if remaining := requireValue(filepath.Glob(enginePath + "/*.sst")); err == nil || len(tables) == 0 || len(remaining) != len(tables) {
		t.Errorf("Run returned %v and left %q, expected an error and %q", err, remaining, tables)
	}
}

func TestRunRefusesUnusableSetup(t *testing.T) {
	running, other := startCluster(t, 1)[0], startNodes(t, 1)[0]
	if _, err := other.getAdmin().Init(newContext(t), &tidemarkv1.InitRequest{ExpectedNodeCount: 1}); err != nil {
		t.Fatal(err)
	}
	stopNodes(other)
	for expected, option := range map[string]func(*Config){
		"in use by another process": func(c *Config) { c.DataDirectory = running.config.DataDirectory },
		"belongs to another cluster": func(c *Config) {
			c.DataDirectory, c.Region, c.JoinAddresses = other.config.DataDirectory, other.config.Region, []string{running.config.ListenAddress}
		},
		"address already in use":    func(c *Config) { c.HTTPAddress = running.config.HTTPAddress },
		"--certs-dir or --insecure": func(c *Config) { c.HTTPAddress = "0.0.0.0:0" },
		"--advertise must name one": func(c *Config) { c.ListenAddress = ":0" },
		`--join "7400" is not`:      func(c *Config) { c.JoinAddresses = []string{"7400"} },
		`--region "us east"`:        func(c *Config) { c.Region = "us east" },
		"--retention 1s is below":   func(c *Config) { c.Retention = time.Second },
		"could not serve 3s-old":    func(c *Config) { c.CloseInterval = 3 * time.Second },
		"--memory 1024 is below":    func(c *Config) { c.MemoryBytes = 1024 },
	} {
		if err := Run(newContext(t), newTestNode(t, option).config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

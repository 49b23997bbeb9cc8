package e2e

import (
	"bytes"
	"errors"
	"maps"
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

// releasedFillerBytes is the size of the values that forced each release to write a checkpoint.
const releasedFillerBytes = 140 * 1_000_000

// releasedWrite is a write that a release acknowledged; see testdata/releases/generate.py.
type releasedWrite struct {
	Key       string
	Value     *string          // nil for a deletion
	Timestamp client.Timestamp `json:",string"`
}

type releasedVersion struct {
	value     string
	timestamp client.Timestamp
}

func TestDataOfEachReleaseOpensWhole(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	for _, name := range []string{
		"8f6abe5-killed", "8f6abe5-stopped", "697212c-killed", "5fbf26e-killed", "2d09ae0-killed", "27f54bb-killed", "9720c0a-killed",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			archive, err := filepath.Abs(filepath.Join("testdata", "releases", name+".tar.gz"))
			testkit.RequireNoError(t, err)
			tar := newProgram(t, clustertest.FindProgram(t, "tar"))
			tar.requireSuccess("-xzf", archive)
			writes := decodeJSON[[]releasedWrite](t, readFile(t, tar.directory, "writes.json"))
			requireMatches(t, "writes", len(writes))
			config := localcluster.Config{Directory: tar.directory, NodeCount: 3, NodeArguments: []string{"--retention=876000h"}}
			// The second start opens what the first has migrated, after a SIGKILL.
			for range 2 {
				cluster := clustertest.Start(t, config)
				checkReleasedHistory(t, cluster, writes)
				cli := newCLI(t, cluster.GetManifest().Nodes[0])
				requireContains(t, cli.requireSuccess("lease-preference", "list"), "order/1", "us-west")
				cli.requireSuccess("put", "upgraded", name)
				testkit.RequireNoError(t, cluster.Close())
			}
		})
	}
}

// checkReleasedHistory compares every replica with the acknowledged writes, at the timestamp of each.
func checkReleasedHistory(t *testing.T, cluster *localcluster.Cluster, writes []releasedWrite) {
	t.Helper()
	ctx := clustertest.NewContext(t)
	for _, node := range cluster.GetManifest().Nodes {
		db, err := cluster.Dial(ctx, node.Region)
		testkit.RequireNoError(t, err)
		defer db.Close()
		expected := map[string]releasedVersion{}
		for i, write := range writes {
			if delete(expected, write.Key); write.Value != nil {
				expected[write.Key] = releasedVersion{*write.Value, write.Timestamp}
			}
			if i+1 < len(writes) && writes[i+1].Timestamp == write.Timestamp {
				continue
			}
			actual := map[string]releasedVersion{}
			options := client.ReadOptions{Timestamp: write.Timestamp, Route: client.RouteNearestOnly}
			scanPrefix(t, db, "order/", options, func(item client.Item) {
				actual[string(item.Key)] = releasedVersion{string(item.Value), item.Timestamp}
			})
			if !maps.Equal(actual, expected) {
				t.Fatalf("node %d at %d has %v, expected %v", node.ID, write.Timestamp, actual, expected)
			}
		}
		fillerBytes := 0
		scanPrefix(t, db, "filler/", client.ReadOptions{Timestamp: writes[len(writes)-1].Timestamp}, func(item client.Item) {
			fillerBytes += bytes.Count(item.Value, []byte("x"))
		})
		if fillerBytes != releasedFillerBytes {
			t.Fatalf("node %d has %d bytes of filler, expected %d", node.ID, fillerBytes, releasedFillerBytes)
		}
	}
}

func TestExportOfEachReleaseImportsWhole(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	c := startBackupCluster(t, 1)
	for _, commit := range []string{"8f6abe5", "697212c", "5fbf26e"} {
		path, err := filepath.Abs(filepath.Join("testdata", "releases", commit+"-export.jsonl"))
		testkit.RequireNoError(t, err)
		t.Logf("importing %s", path)
		c.cli.requireSuccess("import", path)
		// testdata/releases/generate-export has written these rows, without an expiry.
		c.requireRows(map[string]string{
			"order/1": `{"city": "Zürich", "note": "<a&b>"} 0`, "order/2": "line\r\n\ttab\\ 0", "order/empty": " 0", "\xff\x00": "\x00\x01\xfe 0",
		})
		c.cli.requireSuccess("delete-range", "--all")
	}
}

// scanPrefix visits each row once. It resumes after the refusals of a node that is short of CPU time.
func scanPrefix(t *testing.T, db *client.Client, prefix string, options client.ReadOptions, visitItem func(client.Item)) {
	t.Helper()
	span := meta.NewPrefixSpan([]byte(prefix))
	clustertest.WaitUntil(t, func() error {
		for item, err := range db.Scan(t.Context(), client.ScanRequest{Start: span.Start, End: span.End}, options) {
			if errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable) {
				return err
			}
			testkit.RequireNoError(t, err)
			visitItem(item)
			span.Start = append(bytes.Clone(item.Key), 0)
		}
		return nil
	})
}

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

// maxBenchTimeoutVariable sets the highest --timeout that the bench command accepts.
const maxBenchTimeoutVariable = "TIDEMARK_TIMEOUT=1m"

type benchJSON struct {
	Keys                int
	CheckedReads        int     `json:"checked_reads"`
	CheckedWrites       int     `json:"checked_writes"`
	FailedReads         int     `json:"failed_reads"`
	FailedWrites        int     `json:"failed_writes"`
	FollowerHitFraction float64 `json:"follower_hit_fraction"`
}

func TestBench(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3, Sample: localcluster.Sample{KeyCount: 777, RangeCount: 10}, SkipsLoad: true})
	// Like a file that a user writes, this one does not say what is loaded.
	content, err := json.Marshal(localcluster.Manifest{Nodes: cluster.GetManifest().Nodes})
	testkit.RequireNoError(t, err)
	path := filepath.Join(t.TempDir(), "cluster.json")
	testkit.RequireNoError(t, os.WriteFile(path, content, 0o600))
	cli := newCLI(t, cluster.GetManifest().Nodes[0]).withVariables("TIDEMARK_CLUSTER="+path, maxBenchTimeoutVariable, "TIDEMARK_DURATION=2s", "TIDEMARK_WARM_UP=0s")
	for _, part := range []string{"0/2", "1/2"} {
		cli.requireSuccess("bench", "load", "--keys", "777", "--generator", part, "--timeout", "10s")
	}

	checkForeignRowIsKept(t, cli)
	checkSeveralGenerators(t, cli)
	checkBenchInterfaces(t, cli)
	checkForeignWriteIsAViolation(t, cli)
	cli.requireFailure(exitUsage, `rate "fast"`, "bench", "--reads-per-second", "fast")
	cli.requireFailure(exitUsage, "needs a history file", "bench", "--generator", "0/2")
	cli.requireFailure(exitFailure, `the region is "mars"`, "bench", "--region", "mars")
	cli.requireFailure(exitFailure, "was not written by tidemark bench", "bench", "check", path)
}

func checkForeignRowIsKept(t *testing.T, cli program) {
	t.Helper()
	const key, refusal = "shipment/0000000776", `"shipment/0000000776" was not written by bench`
	workloadPath := filepath.Join(t.TempDir(), "workload.yaml")
	testkit.RequireNoError(t, os.WriteFile(workloadPath, []byte("written_range_fraction: 1"), 0o600))
	cli.requireSuccess("put", key, "a real shipment")
	cli.requireFailure(exitUsage, refusal, "bench", "--workload", workloadPath)
	cli.requireFailure(exitUsage, refusal, "bench", "load", "--keys", "777", "--generator", "1/2")
	cli.requireSuccess("bench", "load", "--keys", "776")
	requireContains(t, cli.requireSuccess("get", key), "a real shipment")
	cli.requireSuccess("bench", "load", "--keys", "777", "--overwrite")
}

func checkSeveralGenerators(t *testing.T, cli program) {
	t.Helper()
	var generators []*backgroundProcess
	for i, region := range []string{"us-east", "eu-west"} {
		generators = append(generators, cli.startCommand("bench", "--generator", fmt.Sprint(i, "/2"), "--region", region, "--history", region,
			"--expect-loaded", "--staleness", "0", "--reads-per-second", "100", "--writes-per-second", "50"))
	}
	for _, generator := range generators {
		if exitCode := generator.waitForExit(); exitCode != 0 {
			t.Fatalf("a generator exited with %d:\n%s", exitCode, readFile(t, generator.outputPath))
		}
	}
	output := cli.requireSuccess("bench", "check", "us-east", "eu-west", "--json")
	if report := decodeJSON[benchJSON](t, output); report.Keys != 777 || report.CheckedReads != 400 || report.CheckedWrites != 200 {
		t.Errorf("the merged report is %+v, expected 777 keys, 400 reads and 200 writes", report)
	}
	requireContains(t, output, `"reads_per_second"`, `"writes_per_second"`, `"read_p99_ms"`, `"write_p99_ms"`, `"violations": 0`, `"server_cpu_seconds"`)
}

func checkBenchInterfaces(t *testing.T, cli program) {
	t.Helper()
	workloadPath := filepath.Join(clustertest.GetModuleRoot(t), "benchmarks", "workloads", "contention.yaml")
	for _, api := range []string{"client", "pipeline", "grpc", "http"} {
		report := decodeJSON[benchJSON](t, cli.requireSuccess("bench", "--json", "--interface", api, "--workload", workloadPath, "--keys", "777", "--reads-per-second", "200"))
		if report.FailedReads+report.FailedWrites > 0 || report.CheckedReads == 0 || report.FollowerHitFraction == 0 {
			t.Errorf("the report of interface %s is %+v", api, report)
		}
	}
}

func checkForeignWriteIsAViolation(t *testing.T, cli program) {
	t.Helper()
	generator := cli.startCommand("bench", "--keys", "1", "--staleness", "0", "--reads-per-second", "100", "--writes-per-second", "0", "--duration", "3s")
	for i := 0; ; i++ {
		select {
		case <-generator.exited:
			if output := readFile(t, generator.outputPath); generator.waitForExit() != exitFailure || !strings.Contains(output, "VIOLATION corrupt_value") {
				t.Errorf("bench accepted foreign writes:\n%s", output)
			}
			return
		default:
			cli.requireSuccess("put", "shipment/0000000000", fmt.Sprint("foreign ", i))
		}
	}
}

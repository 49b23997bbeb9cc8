// Package clients tests the installed Python and Node.js packages against real clusters. Run it through clients/check.
package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/faults"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

// installDirectoryVariable names the directory in which clients/check has installed the packages and their tests.
const installDirectoryVariable = "CLIENTS_INSTALL_DIRECTORY"

type language struct{ testCommand, workloadCommand, actionCommand []string }

var languages = map[string]language{
	"python": {
		testCommand:     []string{"venv/bin/python", "-m", "pytest", "-q", "tests"},
		workloadCommand: []string{"venv/bin/python", "tests/workload.py"},
		actionCommand:   []string{"venv/bin/python", "tests/action.py"},
	},
	"nodejs": {
		testCommand:     []string{"node", "--test", "--test-reporter=spec", "test/client.test.js", "test/writes.test.js", "test/cluster_clock.test.js"},
		workloadCommand: []string{"node", "test/workload.js"},
		actionCommand:   []string{"node", "test/action.js"},
	},
}

func runForEachLanguage(t *testing.T, run func(*testing.T, language)) {
	t.Helper()
	if os.Getenv(installDirectoryVariable) == "" {
		t.Skip("clients/check installs the packages, and runs this test")
	}
	for name, commands := range languages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, commands)
		})
	}
}

// newContext has time for a whole test suite, or for several faults.
func newContext(t *testing.T) context.Context {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*clustertest.Timeout)
	t.Cleanup(cancel)
	return ctx
}

// startCluster returns a cluster with TLS, and a command whose environment describes it.
func startCluster(t *testing.T, nodeCount int, arguments []string) (*localcluster.Cluster, *exec.Cmd) {
	t.Helper()
	const roundTrip = 20 * time.Millisecond
	cluster := clustertest.Start(t, localcluster.Config{
		NodeCount: nodeCount, HasTLS: true, HasFaultInjection: true,
		RoundTrips: localcluster.NewRoundTrips(roundTrip, roundTrip, roundTrip),
		Sample:     localcluster.Sample{KeyCount: 1200, RangeCount: 12, ValueBytes: 32},
		// The clients leave a cut-off gateway once it refuses their calls.
		NodeArguments: []string{"--wait-when-cut-off=false"},
	})
	command := exec.CommandContext(newContext(t), arguments[0], arguments[1:]...)
	command.Dir = os.Getenv(installDirectoryVariable)
	command.Env = append(os.Environ(), "CLUSTER_MANIFEST="+cluster.GetManifestPath())
	return cluster, command
}

func TestOperations(t *testing.T) {
	runForEachLanguage(t, func(t *testing.T, commands language) {
		t.Helper()
		cluster, command := startCluster(t, 6, commands.testCommand)
		limits := security.Limits{Prefixes: [][]byte{[]byte("shipment/")}}
		token, err := security.CreateToken(cluster.GetManifest().CertsDirectory, "reader", security.RoleReader, limits)
		testkit.RequireNoError(t, err)
		time.Sleep(2 * time.Second) // Nodes reread their tokens within a second.
		plaintextNode := clustertest.Start(t, localcluster.Config{NodeCount: 1}).GetManifest().Nodes[0]
		command.Env = append(command.Env, "READER_TOKEN="+token, "PLAINTEXT_ADDRESS="+plaintextNode.Address)
		output, err := command.CombinedOutput()
		t.Logf("%s", output)
		testkit.RequireNoError(t, err)
	})
}

// The workload increments counters by conditional puts, and reads each back in a session, until its input ends.
// It exits at any error or unexpected value. A put that took effect twice would fail its own condition.
// It answers each line of input, once every worker has completed further increments, with a report.
type workloadReport struct {
	// Versions has the commit timestamps of each key. The value at Versions[key][i] is i.
	Versions map[string][]json.Number `json:"versions"`
	// Region has served a read of a sample shipment.
	Region string `json:"region"`
}

func TestGatewayFaults(t *testing.T) {
	runForEachLanguage(t, func(t *testing.T, commands language) {
		t.Helper()
		// The first node is the workload's only address, and the only node of its region.
		cluster, command := startCluster(t, 3, commands.workloadCommand)
		ctx, gateway := newContext(t), cluster.ListProcesses()[0]
		input, err := command.StdinPipe()
		testkit.RequireNoError(t, err)
		output, err := command.StdoutPipe()
		testkit.RequireNoError(t, err)
		var stderr bytes.Buffer
		command.Stderr = &stderr
		testkit.RequireNoError(t, command.Start())

		var report workloadReport
		reports := json.NewDecoder(output)
		waitForReads := func(phase string, isRegionExpected bool) {
			for isFirst := true; isFirst || (report.Region == string(gateway.GetNode().Region)) != isRegionExpected; isFirst = false {
				_, _ = input.Write([]byte("\n")) // Decode fails too if the workload has exited.
				if err := reports.Decode(&report); err != nil {
					t.Fatalf("%s: the workload ended with %v:\n%s", phase, command.Wait(), &stderr)
				}
			}
		}
		restartGateway := func() error { return gateway.Restart() }
		otherNodeIDs := []meta.NodeID{cluster.GetManifest().Nodes[1].ID, cluster.GetManifest().Nodes[2].ID}
		waitForReads("before any fault", true)
		for _, fault := range []struct {
			name         string
			inject, heal func() error
		}{
			{"freeze", gateway.Pause, gateway.Resume},
			{"kill", gateway.Kill, restartGateway},
			{"shutdown", func() error { return gateway.Stop(ctx) }, restartGateway},
			{
				"partition",
				func() error { return gateway.SetFaults(ctx, faults.Faults{BlockedNodes: otherNodeIDs}) },
				func() error { return gateway.SetFaults(ctx, faults.Faults{}) },
			},
		} {
			testkit.RequireNoError(t, fault.inject())
			waitForReads("during the "+fault.name, false)
			testkit.RequireNoError(t, fault.heal())
			testkit.RequireNoError(t, cluster.WaitUntilServing(ctx))
			waitForReads("after the "+fault.name, true)
		}
		testkit.RequireNoError(t, input.Close())
		if err := command.Wait(); err != nil || stderr.Len() > 0 {
			t.Fatalf("the workload ended with %v:\n%s", err, &stderr)
		}
		checkVersions(t, cluster, report)
	})
}

// checkVersions reads the acknowledged writes through the Go client, at their exact commit timestamps.
func checkVersions(t *testing.T, cluster *localcluster.Cluster, report workloadReport) {
	t.Helper()
	ctx := newContext(t)
	reader, err := cluster.Dial(ctx, localcluster.RegionEUWest)
	testkit.RequireNoError(t, err)
	defer reader.Close()
	writeCount := 0
	for key, versions := range report.Versions {
		for index, version := range versions {
			timestamp, err := version.Int64()
			testkit.RequireNoError(t, err)
			result, err := reader.Get(ctx, []byte(key), client.ReadOptions{Timestamp: client.Timestamp(timestamp)})
			testkit.RequireNoError(t, err)
			if int64(result.Timestamp) != timestamp || string(result.Value) != strconv.Itoa(index) {
				t.Fatalf("%s is %q with version %d, expected %d with version %d", key, result.Value, result.Timestamp, index, timestamp)
			}
			writeCount++
		}
	}
	if writeCount == 0 {
		t.Fatal("the workload reported no write")
	}
	t.Logf("checked %d writes", writeCount)
}

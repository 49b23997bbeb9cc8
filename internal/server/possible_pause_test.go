package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

// startNodesBehindTheClient returns three nodes whose clocks are an hour behind. The first one serves the key "a".
func startNodesBehindTheClient(t *testing.T) []*testNode {
	t.Helper()
	nodes := startNodes(t, 3, func(config *Config) { config.ClockOffset = -time.Hour })
	testkit.RequireNoError(t, nodes[0].requestInit(3))
	waitUntilReady(nodes...)
	nodes[0].putValue("a", "delivered")
	nodes[0].waitForHTTP("/v1/get?key=a&max_staleness=10m&route=local", "", "delivered")
	return nodes
}

// A node whose wall clock and cluster time are an hour behind is in the state that a pause of both its clocks leaves.
func TestNewClientNeedsAConfirmedTimeFromANodeThatIsBehindIt(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const staleness = 10 * time.Minute
	binary := clustertest.BuildBinary(t)
	nodes := startNodesBehindTheClient(t)
	readWithClient := func(staleness, timeout time.Duration) error {
		database := nodes[0].dialClient()
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := database.Get(ctx, []byte("a"), client.ReadOptions{MaxStaleness: staleness})
		return err
	}
	readWithCommand := func(staleness, timeout time.Duration) (string, error) {
		output, err := exec.CommandContext(t.Context(), binary, "get", "a", "--max-staleness", staleness.String(),
			"--timeout", timeout.String(), "--host", nodes[0].config.ListenAddress).CombinedOutput()
		return string(output), err
	}
	expectReads := func(staleness time.Duration) {
		t.Helper()
		testkit.RequireNoError(t, readWithClient(staleness, testTimeout))
		if output, err := readWithCommand(staleness, testTimeout); err != nil {
			t.Fatalf("with staleness %s, the command fails with %v: %s", staleness, err, output)
		}
	}
	expectReads(staleness)

	stopNodes(nodes[1:]...)
	expectReads(1000 * time.Hour) // Its tolerance exceeds the hour.
	expectReads(time.Hour + staleness)
	if err := readWithClient(staleness, time.Second); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("without a majority, the client's get returns %v, expected unavailable", err)
	}
	if output, err := readWithCommand(staleness, time.Second); err == nil || strings.Contains(output, "delivered") {
		t.Errorf("without a majority, the command prints %q, expected an error", output)
	}
}

// No pause has happened, and the node's data is seconds old.
func TestKnownIssueClientWithAFastClockGetsNoBoundedReadWithoutAMajority(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	nodes := startNodesBehindTheClient(t)
	stopNodes(nodes[1:]...)
	nodes[0].waitForHTTP("/v1/get?key=a&max_staleness=10m", "", "delivered")
	_, err := nodes[0].dialClient().Get(router.WithTimeout(t.Context(), time.Second), []byte("a"), client.ReadOptions{MaxStaleness: 10 * time.Minute})
	if err != nil && !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("the get returns %v, expected unavailable", err)
	}
	testkit.RequireKnownIssue(t, err)
}

func TestSlowWallClockOfANodeStopsNoBoundedReadOfANewClient(t *testing.T) {
	testkit.SkipIfShort(t)
	binary, nodes := clustertest.BuildBinary(t), startCluster(t, 3)
	n := nodes[0]
	n.putValue("a", "delivered")
	n.waitForHTTP("/v1/get?key=a&max_staleness=10m&route=local", "", "delivered")
	stopNodes(nodes[1:]...)
	n.expectHTTP("/v1/faults", `{"clock_offset": "-1h"}`, http.StatusOK, "")
	requireValue(n.dialClient().Get(newContext(t), []byte("a"), client.ReadOptions{MaxStaleness: 10 * time.Minute}))
	output, err := exec.CommandContext(t.Context(), binary, "get", "a", "--max-staleness", "10m", "--host", n.config.ListenAddress).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "delivered") {
		t.Errorf("the command prints %q and returns %v, expected the value", output, err)
	}
}

func TestWaitOfDialHidesNoPause(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const pause, connectionDelay = 1800 * time.Millisecond, time.Second
	n := startNodes(t, 1, func(config *Config) { config.ClockOffset = -pause })[0]
	testkit.RequireNoError(t, n.requestInit(1))
	waitUntilReady(n)
	n.putValue("a", "delivered")
	waitOnce := sync.OnceFunc(func() { time.Sleep(connectionDelay) })
	database := requireValue(router.DialWithDialer(newContext(t), router.Config{Addresses: []string{n.config.ListenAddress}, Timeout: testTimeout},
		func(ctx context.Context, address string, _ *tls.Config, _ string) (net.Conn, error) {
			waitOnce()
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}))
	defer database.Close()
	minExpiration := database.GetTopology().GetAgeClock() + int64(4*time.Second)
	requireValue(database.Get(newContext(t), []byte("a"), router.ReadOptions{MaxStaleness: time.Second}))
	if expiration := requireValue(database.FetchTopology(newContext(t))).GetAgeExpiration(); expiration < minExpiration {
		t.Errorf("the read has ended at expiration %d, expected a later heartbeat with at least %d", expiration, minExpiration)
	}
}

func TestExportCountsAPossiblePauseInTheAgeOfItsSnapshot(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	nodes := startNodesBehindTheClient(t)
	nodes[0].waitForExport(10*time.Minute, "<nil>")
	stopNodes(nodes[1:]...)
	nodes[0].waitForExport(10*time.Minute, "is unknown")
	nodes[0].waitForExport(time.Hour+10*time.Minute, "<nil>")
}

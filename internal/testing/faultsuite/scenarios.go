package faultsuite

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
)

var (
	oneRegion = []meta.Region{localcluster.RegionUSEast}
	// With one thread per node, the rest of the machine can offer several times their capacity.
	overloadArguments = []string{"--max-procs=1", fmt.Sprintf("--memory=%dMiB", overloadMemoryBytes/mebibyte)}
)

// Scenarios lists every scenario.
var Scenarios = []Scenario{
	{
		Name: "random", Summary: "every fault, alone and in pairs, during transfers, splits, merges, joins and decommissions, for --duration",
		nodeArguments: []string{"--retention=1m"}, run: runRandomFaults,
	},
	{
		Name: "transactions", Summary: "the same faults with commits and increments, and with transactions that would show lost updates, write skew or phantoms",
		nodeArguments: []string{"--retention=1m"}, run: runTransactions,
	},
	{Name: "transaction-failover", Summary: "a coordinator and leaseholder is killed and paused, and no 3 s read fails or takes 500 ms", run: runTransactionFailover},

	{
		Name: "idle-messages", Summary: "an idle cluster sends as many messages with 100 times the ranges",
		scale: Scale{RangeCount: 1000}, nodeArguments: []string{"--memory=1GiB"}, run: runIdleMessages,
	},
	{Name: "held-write", Summary: "a write held for 10 s stops follower reads of its own range only", run: runHeldWrite},
	{Name: "transfers", Summary: "continuous lease transfers fail no request", run: runTransfers},
	{Name: "dropped-connections", Summary: "dropped connections between nodes fail no request", run: runDroppedConnections},
	{Name: "delayed-apply", Summary: "a follower that applies late refuses reads, and fails no request", run: runDelayedApply},
	{Name: "restart-all", Summary: "all nodes are killed, and follower reads resume without a write", run: runRestartAll},

	{Name: "leaseholder", Summary: "a leaseholder is killed, paused, restarted with an old clock, stalled, and cut off from all its followers and from one node", run: runLeaseholderFaults},
	{Name: "system-leader", Summary: "the system group's leader is killed, paused and stalled, and no other node loses its epoch", run: runSystemLeaderFaults},
	{Name: "system-quorum", Summary: "the system group loses its quorum and regains it", run: runSystemQuorumLoss},
	{Name: "outdated-directory", Summary: "a system member without a link to its leader finds replicas that have moved since", run: runOutdatedDirectory},
	{Name: "cut-off-region", Summary: "a cut-off region answers bounded reads and scans, and refuses the rest within a second", run: runCutOffRegion},

	{
		Name: "grow-and-shrink", Summary: "the cluster doubles and shrinks back, evenly and without a failed request",
		scale: Scale{RangeCount: 1000, KeyCount: 100_000}, run: runGrowAndShrink,
	},
	{
		Name: "rolling-restart", Summary: "no request fails, and running followers serve 99.9% of their reads",
		scale: Scale{RangeCount: 1000, KeyCount: 100_000, ReadsPerSecond: 10_000, WritesPerSecond: 800}, run: runRollingRestart,
	},
	{
		Name: "destroyed-node", Summary: "a node is lost for good, and its region's reads become local again without a write",
		nodeArguments: []string{"--dead-node-timeout=10s"}, run: runDestroyedNode,
	},
	{Name: "one-node", Summary: "a single node gains replicas as nodes join", scale: Scale{NodeCount: 1}, regions: oneRegion, run: runAddedRegions},
	{Name: "one-region", Summary: "a single region spreads to those that join", scale: Scale{NodeCount: 3}, regions: oneRegion, run: runAddedRegions},
	{Name: "lease-preference", Summary: "the leases of a prefix move to a region, and return after its outage", run: runLeasePreference},
	{Name: "read-only-region", Summary: "a read-only region is filled, cut off, slowed, stalled and shrunk, and serves while another region is cut off", run: runReadOnlyRegion},

	{Name: "lost-disks", Summary: "empty and old disks, on system members and others, also with a second replica down", run: runLostDisks},
	{Name: "lost-disks-3", Summary: "the same in a cluster of three nodes", scale: Scale{NodeCount: 3}, run: runLostDisks},
	{
		Name: "corruption", Summary: "a damaged table or log stops the node with a clear message, and is never served",
		scale: Scale{NodeCount: 3, KeyCount: 200_000}, run: runCorruption,
	},

	{
		Name: "retention", Summary: "overwrites and deletes with a 1-minute retention for --duration; disk and memory level off",
		scale: Scale{NodeCount: 3, KeyCount: 50_000, WritesPerSecond: 2000}, nodeArguments: []string{"--retention=1m"}, run: runRetention,
	},
	{
		Name: "collected-scan", Summary: "a paged scan that outlasts the retention period gets history_collected, never fewer rows",
		scale: Scale{NodeCount: 3, WritesPerSecond: 2000}, nodeArguments: []string{"--retention=5s"}, run: runCollectedScan,
	},
	{
		Name: "uncached-rows", Summary: "deletes, conditions and request IDs on more rows than the cache holds, for one rewrite per second of --duration; all replicas then agree",
		scale: Scale{NodeCount: 3, RangeCount: 10}, regions: oneRegion, nodeArguments: uncachedRowArguments, run: runUncachedRows,
	},
	{
		Name: "light-writes", Summary: "at 20 writes a second, expiries do not read the written ranges",
		scale:         Scale{NodeCount: 3, KeyCount: 1_000_000, ReadsPerSecond: 10, WritesPerSecond: 20},
		nodeArguments: []string{"--retention=" + lightWritesRetention.String()}, run: runLightWrites,
	},
	{Name: "ascending-load", Summary: "2 GB of appended rows slow their 32 writers down, and none is refused", scale: Scale{NodeCount: 3, RangeCount: 1}, run: runAscendingLoad},
	{Name: "ascending-light", Summary: "the same holds for 8 writers", scale: Scale{NodeCount: 3, RangeCount: 1}, run: runAscendingLoadWithinShare},
	{
		Name: "ascending-local", Summary: "the same in one region, where storage limits the rate",
		scale: Scale{NodeCount: 3, RangeCount: 1}, regions: oneRegion, run: runAscendingLoadWithinShare,
	},
	{
		Name: "hot-key", Summary: "one key with 200 writes of 64 KiB a second fails no request to its neighbours, and moves within the memory budget",
		scale: Scale{NodeCount: 3, RangeCount: 1, KeyCount: 1000}, run: runHotKey,
	},
	{
		Name: "split-by-size", Summary: "appended keys do not pile up in one range",
		scale: Scale{RangeCount: 10, WritesPerSecond: 2000}, nodeArguments: []string{fmt.Sprintf("--split-size=%dMiB", smallSplitBytes/mebibyte)}, run: runSplitBySize,
	},
	{
		Name: "merges", Summary: "nodes are killed while ranges merge under load, for --duration; all replicas then agree with a model",
		scale: Scale{NodeCount: 3, RangeCount: 1, KeyCount: 200, ReadsPerSecond: 80, WritesPerSecond: 8}, nodeArguments: mergeArguments, run: runMerges,
	},
	{Name: "split-by-load", Summary: "a hot range splits", scale: Scale{RangeCount: 10, WritesPerSecond: 5000}, run: runSplitByLoad},

	{
		Name: "overload", Summary: "at five times capacity, memory is bounded, errors are quick and no epoch ends",
		scale: Scale{NodeCount: 3}, nodeArguments: overloadArguments, run: runOverload,
	},
	{
		Name: "overload-pause", Summary: "the same bounds hold if a node pauses for 1.5 s during the writes",
		scale: Scale{NodeCount: 3}, nodeArguments: overloadArguments, run: runPauseUnderOverload,
	},
	{
		Name: "stuck-clients", Summary: "clients that read no replies cost bounded memory and no epoch",
		scale: Scale{NodeCount: 3, RangeCount: 10, KeyCount: 100_000}, nodeArguments: overloadArguments, run: runStuckClients,
	},
	{
		Name: "client-limits", Summary: "paused clients, large requests and thousands of connections cost bounded memory, and fail no other client's read",
		scale: Scale{NodeCount: 3, RangeCount: 10}, run: runClientLimits,
	},
	{
		Name: "large-replies", Summary: "the same holds for 900 connections that scan or get megabytes, and none of those times out",
		scale: Scale{NodeCount: 3, RangeCount: 100, KeyCount: 110_000}, run: runLargeReplies,
	},
}

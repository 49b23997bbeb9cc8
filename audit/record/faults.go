package record

import (
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

const (
	healthyDuration = 2 * time.Second
	// With slowClockOffset, a failed node's wall clock is between its last write and its liveness expiration
	// while its successors take their first writes. Only the monotonic clock then prevents a stale strong read.
	slowClockOffset = "-4s"
	// The times after which docs/guarantees.md says that writes resume.
	nodeResumeTime   = 3500 * time.Millisecond
	regionResumeTime = 6 * time.Second
	relayResumeTime  = 3 * time.Second
	noResumeTime     = time.Nanosecond // Writes continue.
	// outageDuration exceeds the minute for which a node keeps the results of writes in memory, and ignores a step of its clock.
	outageDuration = 68 * time.Second
	// spareNodeCount is the size from which each region has a second node.
	spareNodeCount = 6
)

// stage is the part of a run in which a fault is injected.
type stage int

const (
	stageRounds   stage = iota
	stageOpening        // It creates the cluster anew, so a run has at most one.
	stageFinal          // It moves the cluster time away from the time of day.
	stageDisaster       // It ends the cluster generation.
)

// fault is a kind of failure. Restarting and resuming the affected nodes and clearing their faults undoes it.
type fault struct {
	name         string
	chooseNodes  func(*injection) []history.NodeIndex
	inject       func(*injection) error // If not nil, it runs before the phase.
	run          func(*injection) error // If not nil, it runs at the start of the phase, so expectation applies to it.
	duration     time.Duration
	expectation  history.Expectation
	keepsProbes  bool   // It takes no applied write away from a replica.
	previous     *fault // If not nil, it is injected first, with no healthy phase in between.
	stage        stage
	minNodeCount int
}

func createFailure(
	name string, chooseNodes func(*injection) []history.NodeIndex, inject func(*injection) error,
	duration time.Duration, expectation history.Expectation,
) fault {
	return fault{name: name, chooseNodes: chooseNodes, inject: inject, duration: duration, expectation: expectation}
}

// A degraded node must cost no more than a dead one, also through its own gateway.
var (
	degraded = history.Expectation{ResumeTime: nodeResumeTime}
)

var tolerated = history.Expectation{ResumeTime: noResumeTime, IsTolerated: true}

func listFaults() []fault {
	type in = injection
	const long, short, degradedDuration = 6500 * time.Millisecond, 3 * time.Second, 10 * time.Second
	nodeFailure := history.Expectation{ResumeTime: nodeResumeTime, IsNodeDown: true}
	regionFailure := history.Expectation{ResumeTime: regionResumeTime, IsNodeDown: true}
	cutOff := history.Expectation{ResumeTime: regionResumeTime, IsCutOff: true}
	relayed := history.Expectation{ResumeTime: relayResumeTime}
	linkFailure := history.Expectation{ResumeTime: noResumeTime, IsLinkFailure: true}
	killAll := fault{name: "kill all nodes", chooseNodes: (*in).listAllNodes, inject: (*in).killNodes}
	return []fault{
		createFailure("kill a node", (*in).chooseOneNode, (*in).killNodes, long, nodeFailure),
		createFailure("pause a node", (*in).chooseOneNode, (*in).pauseNodes, long, nodeFailure),
		createFailure("stall a disk", (*in).chooseOneNode, (*in).stallDisks, long, degraded),
		createFailure("isolate a node", (*in).chooseOneNode, (*in).isolateNodes, long, nodeFailure),
		createFailure("terminate a node", (*in).chooseOneNode, (*in).terminateNodes, short, nodeFailure),
		createFailure("kill the system leader", (*in).chooseSystemLeader, (*in).killNodes, long, nodeFailure),
		createFailure("stall the system leader's disk", (*in).chooseSystemLeader, (*in).stallDisks, long, degraded),
		createFailure("kill a region", (*in).chooseRegion, (*in).killNodes, regionResumeTime+short, regionFailure),
		createFailure("cut off a region", (*in).chooseRegion, (*in).isolateNodes, regionResumeTime+short, cutOff),
		{
			name: "cut off a region after a replacement", chooseNodes: (*in).chooseRegionWithReplica, inject: (*in).replaceNodeAndIsolate,
			run: (*in).readThroughIdleGateway, duration: regionResumeTime + short, expectation: cutOff, minNodeCount: spareNodeCount,
		},
		{name: "cut followers, keep the system leader", chooseNodes: (*in).chooseNeighborOfSystemLeader, inject: (*in).cutFromOtherRegions, duration: long, expectation: relayed, minNodeCount: spareNodeCount},
		{name: "cut followers, keep a system member", chooseNodes: (*in).chooseNeighborOfSystemFollower, inject: (*in).cutFromOtherRegions, duration: long, expectation: relayed, minNodeCount: spareNodeCount},
		createFailure("cut one link", (*in).chooseLink, (*in).cutLink, long, linkFailure),
		createFailure("cut the link of lease transfers", (*in).chooseTransferLink, (*in).cutTransferLink, long, linkFailure),
		createFailure("fail the target of lease transfers", (*in).chooseTransferTarget, (*in).failTransferTarget, long, nodeFailure),
		{name: "interrupt lease transfers", chooseNodes: (*in).listAllNodes, inject: (*in).interruptTransfers},
		{name: "decommission with a system link cut", chooseNodes: (*in).chooseSystemLinkAndRemovals, inject: (*in).cutLink, run: (*in).decommissionNodes, expectation: linkFailure, minNodeCount: spareNodeCount},
		{name: "step any number of clocks", chooseNodes: (*in).chooseRandomNodes, run: (*in).stepAndSampleClocks, expectation: tolerated},
		{name: "step all clocks", chooseNodes: (*in).listAllNodes, run: (*in).stepAndSampleClocks, expectation: tolerated},
		{name: "kill all nodes during a checkpoint", chooseNodes: (*in).listAllNodes, inject: (*in).killDuringCheckpoint},
		{name: "step a clock", chooseNodes: (*in).chooseOneNode, run: (*in).stepClocks, duration: long, expectation: tolerated},
		{name: "step a region's clocks forward", chooseNodes: (*in).chooseRegion, run: (*in).stepClocksForward, expectation: tolerated},
		{name: "isolate a node with a slow clock", chooseNodes: (*in).chooseOneNode, inject: (*in).isolateWithSlowClock, duration: long, expectation: nodeFailure},
		{name: "pause a node with a slow clock", chooseNodes: (*in).chooseOneNode, inject: (*in).pauseWithSlowClock, duration: long, expectation: nodeFailure},
		{name: "kill a node after a full restart", chooseNodes: (*in).chooseOneNode, inject: (*in).killNodes, duration: long, expectation: nodeFailure, previous: &killAll},
		killAll,
		{name: "pause a system majority", chooseNodes: (*in).chooseSystemMajority, inject: (*in).pauseNodes, duration: long, minNodeCount: spareNodeCount},
		{name: "pause a node during a flood of writes", chooseNodes: (*in).chooseOneNode, inject: (*in).pauseDuringFlood},
		{name: "block random links", chooseNodes: (*in).listAllNodes, inject: (*in).blockRandomLinks},
		{name: "fill a disk", chooseNodes: (*in).chooseOneNode, inject: (*in).fillDisks, duration: long, expectation: nodeFailure, keepsProbes: true},
		{name: "delay applying", chooseNodes: (*in).chooseTwoRegions, inject: (*in).delayApplying, duration: short, keepsProbes: true},
		{name: "hold a write", chooseNodes: (*in).listAllNodes, inject: (*in).holdWrite, keepsProbes: true},
		{name: "restart on an empty disk", chooseNodes: (*in).chooseOneNode, inject: (*in).eraseDisk},
		{name: "restart on an old disk", chooseNodes: (*in).chooseOneNode, inject: (*in).restoreOldDisk},
		{name: "overlap random failures", chooseNodes: (*in).listAllNodes, inject: (*in).overlapFailures},
		{name: "step most clocks and fail the system leader", chooseNodes: (*in).chooseSystemLeader, inject: (*in).failWithWrongClocks, duration: long, expectation: nodeFailure},
		{name: "restart a cut-off node with a slow clock", chooseNodes: (*in).chooseOneNode, inject: (*in).restartCutOffWithSlowClock},
		{name: "suspend a leaseholder", chooseNodes: (*in).chooseLeaseholder, inject: (*in).suspendNodes},
		{name: "suspend a region", chooseNodes: (*in).chooseRegion, inject: (*in).suspendNodes},
		{name: "suspend the system leader", chooseNodes: (*in).chooseSystemLeader, inject: (*in).suspendNodes},
		createFailure("pause a gateway for over a minute", (*in).chooseOneNode, (*in).pauseNodes, outageDuration, nodeFailure),
		{name: "pause two regions for over a minute", chooseNodes: (*in).chooseTwoRegions, inject: (*in).pauseNodes, duration: outageDuration},
		{name: "restore an old disk without its verifier", chooseNodes: (*in).chooseReplicas, inject: (*in).restoreDiskWithoutVerifier},
		{name: "restore an old disk during a power loss", chooseNodes: (*in).chooseReplicas, inject: (*in).restoreDiskDuringPowerLoss},
		{name: "restart nodes while a disk is lost", chooseNodes: (*in).chooseReplicas, inject: (*in).restartWithLostDisk},
		{name: "lose a disk after missed splits", chooseNodes: (*in).chooseReplicas, inject: (*in).loseDiskAfterMissedSplits},
		createFailure("degrade a node by a delay", (*in).chooseOneNode, (*in).delayPackets, degradedDuration, degraded),
		createFailure("degrade the system leader by a delay", (*in).chooseSystemLeader, (*in).delayPackets, degradedDuration, degraded),
		createFailure("degrade a node by packet loss", (*in).chooseOneNode, (*in).losePackets, degradedDuration, degraded),
		createFailure("degrade a node by low bandwidth", (*in).chooseOneNode, (*in).limitBandwidth, degradedDuration, degraded),
		createFailure("degrade a node by a slow disk", (*in).chooseOneNode, (*in).slowDownDisks, degradedDuration, degraded),
		{name: "degrade a node beyond the timeout", chooseNodes: (*in).chooseOneNode, inject: (*in).delayBeyondTimeout},
		{name: "degrade all replicas", chooseNodes: (*in).chooseReplicas, inject: (*in).degradeReplicas, duration: degradedDuration},
		{name: "degrade and restart random nodes", chooseNodes: (*in).listAllNodes, inject: (*in).degradeRandomNodes},
		{name: "read on a node as soon as it is ready", chooseNodes: (*in).chooseOneNode, inject: (*in).restartAndProbeReadiness},
		{name: "restart all nodes in turn", chooseNodes: (*in).listAllNodes, run: (*in).restartNodesInTurn, expectation: nodeFailure},
		{name: "stall clients", chooseNodes: (*in).chooseOneNode, run: (*in).stallClients, expectation: tolerated},
		{name: "send oversized requests", chooseNodes: (*in).chooseOneNode, run: (*in).sendOversizedRequests, expectation: tolerated},
		{name: "send large batches", chooseNodes: (*in).chooseOneNode, run: (*in).sendLargeBatches},
		{name: "open too many connections", chooseNodes: (*in).chooseOneNode, run: (*in).openConnections, expectation: tolerated},
		{name: "lose a disk of a new cluster", chooseNodes: (*in).listAllNodes, inject: (*in).loseDiskOfNewCluster, stage: stageOpening},
		{name: "lose a disk of a growing cluster", chooseNodes: (*in).listAllNodes, inject: (*in).loseDiskOfGrowingCluster, stage: stageOpening},
		{name: "restore a disk from before the cluster grew", chooseNodes: (*in).listAllNodes, inject: (*in).restoreDiskOfSingleNode, stage: stageOpening},
		{name: "run a copy of the first node alone", chooseNodes: (*in).listAllNodes, inject: (*in).runCopyAlone, stage: stageOpening},
		{name: "step all clocks for good", chooseNodes: (*in).listAllNodes, inject: (*in).stepClocksForGood, duration: outageDuration, stage: stageFinal},
		{name: "restart all nodes with wrong clocks", chooseNodes: (*in).listAllNodes, inject: (*in).restartWithWrongClocks, duration: long, stage: stageFinal},
		{name: "lose two regions", chooseNodes: (*in).chooseTwoRegions, inject: (*in).loseRegions, stage: stageDisaster},
	}
}

package record

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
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
	linkResumeTime   = time.Nanosecond // Writes continue.
)

// fault is a kind of failure. Restarting and resuming the affected nodes and clearing their faults undoes it.
type fault struct {
	name        string
	chooseNodes func(*injection) []history.NodeIndex
	inject      func(*injection) error
	run         func(*injection) error // If not nil, it runs at the start of the phase, so expectation applies to it.
	duration    time.Duration
	expectation history.Expectation
	keepsProbes bool   // It takes no applied write away from a replica.
	previous    *fault // If not nil, it is injected first, with no healthy phase in between.
}

func createFailure(
	name string, chooseNodes func(*injection) []history.NodeIndex, inject func(*injection) error,
	duration time.Duration, expectation history.Expectation,
) fault {
	return fault{name: name, chooseNodes: chooseNodes, inject: inject, duration: duration, expectation: expectation}
}

func listFaults() []fault {
	type in = injection
	const long, short = 6500 * time.Millisecond, 3 * time.Second
	nodeFailure := history.Expectation{ResumeTime: nodeResumeTime}
	regionFailure := history.Expectation{ResumeTime: regionResumeTime}
	cutOff := history.Expectation{ResumeTime: regionResumeTime, IsCutOff: true}
	relayed := history.Expectation{ResumeTime: relayResumeTime}
	linkFailure := history.Expectation{ResumeTime: linkResumeTime, IsLinkFailure: true}
	clockStep := history.Expectation{HasClockStep: true}
	killAll := fault{name: "kill all nodes", chooseNodes: (*in).listAllNodes, inject: (*in).killNodes}
	return []fault{
		createFailure("kill a node", (*in).chooseOneNode, (*in).killNodes, long, nodeFailure),
		createFailure("pause a node", (*in).chooseOneNode, (*in).pauseNodes, long, nodeFailure),
		createFailure("stall a disk", (*in).chooseOneNode, (*in).stallDisks, long, nodeFailure),
		createFailure("isolate a node", (*in).chooseOneNode, (*in).isolateNodes, long, nodeFailure),
		createFailure("terminate a node", (*in).chooseOneNode, (*in).terminateNodes, short, nodeFailure),
		createFailure("kill the system leader", (*in).chooseSystemLeader, (*in).killNodes, long, nodeFailure),
		createFailure("stall the system leader's disk", (*in).chooseSystemLeader, (*in).stallDisks, long, nodeFailure),
		createFailure("kill a region", (*in).chooseRegion, (*in).killNodes, regionResumeTime+short, regionFailure),
		createFailure("cut off a region", (*in).chooseRegion, (*in).isolateNodes, regionResumeTime+short, cutOff),
		{
			name: "cut off a region after a replacement", chooseNodes: (*in).chooseRegionWithReplica, inject: (*in).replaceNodeAndIsolate,
			run: (*in).readThroughIdleGateway, duration: regionResumeTime + short, expectation: cutOff,
		},
		createFailure("cut followers, keep the system leader", (*in).chooseNeighborOfSystemLeader, (*in).cutFromOtherRegions, long, relayed),
		createFailure("cut followers, keep a system member", (*in).chooseNeighborOfSystemFollower, (*in).cutFromOtherRegions, long, relayed),
		createFailure("cut one link", (*in).chooseLink, (*in).cutLink, long, linkFailure),
		createFailure("cut the link of lease transfers", (*in).chooseTransferLink, (*in).cutTransferLink, long, linkFailure),
		createFailure("fail the target of lease transfers", (*in).chooseTransferTarget, (*in).failTransferTarget, long, nodeFailure),
		{name: "interrupt lease transfers", chooseNodes: (*in).listAllNodes, inject: (*in).interruptTransfers},
		{name: "decommission with a system link cut", chooseNodes: (*in).chooseSystemLinkAndRemovals, inject: (*in).cutLink, run: (*in).decommissionNodes, expectation: linkFailure},
		{name: "step two clocks", chooseNodes: (*in).chooseTwoNodes, inject: (*in).stepTwoClocks, expectation: clockStep},
		{name: "kill all nodes during a checkpoint", chooseNodes: (*in).listAllNodes, inject: (*in).killDuringCheckpoint},
		{name: "step a clock", chooseNodes: (*in).chooseOneNode, inject: (*in).stepClocks, duration: long, expectation: clockStep},
		{name: "step a region's clocks forward", chooseNodes: (*in).chooseRegion, inject: (*in).stepClocksForward, expectation: clockStep},
		{name: "isolate a node with a slow clock", chooseNodes: (*in).chooseOneNode, inject: (*in).isolateWithSlowClock, duration: long, expectation: clockStep},
		{name: "pause a node with a slow clock", chooseNodes: (*in).chooseOneNode, inject: (*in).pauseWithSlowClock, duration: long, expectation: clockStep},
		{name: "kill a node after a full restart", chooseNodes: (*in).chooseOneNode, inject: (*in).killNodes, duration: long, expectation: nodeFailure, previous: &killAll},
		killAll,
		{name: "pause a system majority", chooseNodes: (*in).chooseSystemMajority, inject: (*in).pauseNodes, duration: long},
		{name: "pause a node during a flood of writes", chooseNodes: (*in).chooseOneNode, inject: (*in).pauseDuringFlood},
		{name: "block random links", chooseNodes: (*in).listAllNodes, inject: (*in).blockRandomLinks},
		{name: "fill a disk", chooseNodes: (*in).chooseOneNode, inject: (*in).fillDisks, duration: short, keepsProbes: true},
		{name: "delay applying", chooseNodes: (*in).chooseTwoRegions, inject: (*in).delayApplying, duration: short, keepsProbes: true},
		{name: "hold a write", chooseNodes: (*in).listAllNodes, inject: (*in).holdWrite, keepsProbes: true},
		{name: "restart on an empty disk", chooseNodes: (*in).chooseOneNode, inject: (*in).eraseDisk},
		{name: "restart on an old disk", chooseNodes: (*in).chooseOneNode, inject: (*in).restoreOldDisk},
		{name: "overlap random failures", chooseNodes: (*in).listAllNodes, inject: (*in).overlapFailures, expectation: clockStep},
	}
}

func selectFaults(filter *regexp.Regexp) []fault {
	return slices.DeleteFunc(listFaults(), func(f fault) bool { return !filter.MatchString(f.name) })
}

// runFaults injects every fault once per round, in random order, with a healthy phase before each. It always completes the first round.
func (r *recorder) runFaults(ctx context.Context, random *rand.Rand, faults []fault) error {
	for round, deadline := 0, time.Now().Add(r.config.Duration); ; round++ {
		for _, index := range random.Perm(len(faults)) {
			r.isProbing.Store(true)
			healthy := history.Phase{Name: "healthy", Expectation: history.Expectation{IsHealthy: true}, Start: r.getNow()}
			sleepFor(ctx, healthyDuration)
			healthy.End = r.getNow()
			r.addPhase(healthy)
			if ctx.Err() != nil || round > 0 && time.Now().After(deadline) {
				return ctx.Err()
			}
			if err := (&injection{recorder: r, ctx: ctx, random: random}).runFault(faults[index]); err != nil {
				return fmt.Errorf("fault %q: %w", faults[index].name, err)
			}
		}
	}
}

func (in *injection) runFault(f fault) (err error) {
	if f.previous != nil {
		if err := in.runFault(*f.previous); err != nil {
			return err
		}
	}
	in.isProbing.Store(f.keepsProbes)
	if in.nodes, err = waitForSelection(in.ctx, func() []history.NodeIndex { return f.chooseNodes(in) }); err != nil {
		return err
	}
	phase := history.Phase{Name: f.name, Expectation: f.expectation, AffectedNodes: in.nodes, DisturbedFrom: in.getNow()}
	if err := f.inject(in); err != nil {
		return err
	}
	phase.Start = in.getNow()
	if f.run != nil {
		if err := f.run(in); err != nil {
			return err
		}
	}
	sleepFor(in.ctx, f.duration)
	phase.End = in.getNow()
	if err := in.narrowTo(in.listAllNodes()...).healNodes(); err != nil { // Unaffected nodes may have skewed clocks.
		return err
	}
	return in.recordRecovery(in.ctx, phase, in.verifyRecovered)
}

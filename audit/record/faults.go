package record

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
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
	duration    time.Duration
	expectation history.Expectation
	keepsProbes bool   // It takes no applied write away from a replica.
	previous    *fault // If not nil, it is injected first, with no healthy phase in between.
}

func listFaults() []fault {
	type in = injection
	const long, short = 6500 * time.Millisecond, 3 * time.Second
	nodeFailure := history.Expectation{ResumeTime: nodeResumeTime}
	regionFailure := history.Expectation{ResumeTime: regionResumeTime}
	cutOff := history.Expectation{ResumeTime: regionResumeTime, IsCutOff: true}
	relayed := history.Expectation{ResumeTime: relayResumeTime}
	clockStep := history.Expectation{HasClockStep: true}
	killAll := fault{name: "kill all nodes", chooseNodes: (*in).listAllNodes, inject: (*in).killNodes}
	return []fault{
		{"kill a node", (*in).chooseOneNode, (*in).killNodes, long, nodeFailure, false, nil},
		{"pause a node", (*in).chooseOneNode, (*in).pauseNodes, long, nodeFailure, false, nil},
		{"stall a disk", (*in).chooseOneNode, (*in).stallDisks, long, nodeFailure, false, nil},
		{"isolate a node", (*in).chooseOneNode, (*in).isolateNodes, long, nodeFailure, false, nil},
		{"terminate a node", (*in).chooseOneNode, (*in).terminateNodes, short, nodeFailure, false, nil},
		{"kill the system leader", (*in).chooseSystemLeader, (*in).killNodes, long, nodeFailure, false, nil},
		{"stall the system leader's disk", (*in).chooseSystemLeader, (*in).stallDisks, long, nodeFailure, false, nil},
		{"kill a region", (*in).chooseRegion, (*in).killNodes, regionResumeTime + short, regionFailure, false, nil},
		{"cut off a region", (*in).chooseRegion, (*in).isolateNodes, regionResumeTime + short, cutOff, false, nil},
		{"cut followers, keep the system leader", (*in).chooseNeighborOfSystemLeader, (*in).cutFromOtherRegions, long, relayed, false, nil},
		{"cut followers, keep a system member", (*in).chooseNeighborOfSystemFollower, (*in).cutFromOtherRegions, long, relayed, false, nil},
		{"cut one link", (*in).chooseLink, (*in).cutLink, long, history.Expectation{ResumeTime: linkResumeTime, IsLinkFailure: true}, false, nil},
		{name: "step two clocks", chooseNodes: (*in).chooseTwoNodes, inject: (*in).stepTwoClocks, expectation: clockStep},
		{name: "kill all nodes during a checkpoint", chooseNodes: (*in).listAllNodes, inject: (*in).killDuringCheckpoint},
		{name: "step a clock", chooseNodes: (*in).chooseOneNode, inject: (*in).stepClocks, duration: long, expectation: clockStep},
		{name: "isolate a node with a slow clock", chooseNodes: (*in).chooseOneNode, inject: (*in).isolateWithSlowClock, duration: long, expectation: clockStep},
		{name: "pause a node with a slow clock", chooseNodes: (*in).chooseOneNode, inject: (*in).pauseWithSlowClock, duration: long, expectation: clockStep},
		{name: "kill a node after a full restart", chooseNodes: (*in).chooseOneNode, inject: (*in).killNodes, duration: long, expectation: nodeFailure, previous: &killAll},
		killAll,
		{name: "pause a system majority", chooseNodes: (*in).chooseSystemMajority, inject: (*in).pauseNodes, duration: long},
		{name: "block random links", chooseNodes: (*in).listAllNodes, inject: (*in).blockRandomLinks},
		{name: "fill a disk", chooseNodes: (*in).chooseOneNode, inject: (*in).fillDisks, duration: short, keepsProbes: true},
		{name: "delay applying", chooseNodes: (*in).chooseTwoRegions, inject: (*in).delayApplying, duration: short, keepsProbes: true},
		{name: "hold a write", chooseNodes: (*in).listAllNodes, inject: (*in).holdWrite, keepsProbes: true},
		{name: "restart on an empty disk", chooseNodes: (*in).chooseOneNode, inject: (*in).eraseDisk},
		{name: "restart on an old disk", chooseNodes: (*in).chooseOneNode, inject: (*in).restoreOldDisk},
		{name: "overlap random failures", chooseNodes: (*in).listAllNodes, inject: (*in).overlapFailures, expectation: clockStep},
	}
}

func selectFaults(filter string) []fault {
	return slices.DeleteFunc(listFaults(), func(f fault) bool { return !strings.Contains(f.name, filter) })
}

// runFaults injects every fault once per round, in random order, with a healthy phase before each.
func (r *recorder) runFaults(ctx context.Context, random *rand.Rand, faults []fault) error {
	for deadline := time.Now().Add(r.config.Duration); ; {
		for _, index := range random.Perm(len(faults)) {
			r.isProbing.Store(true)
			healthy := history.Phase{Name: "healthy", Expectation: history.Expectation{IsHealthy: true}, Start: r.getNow()}
			sleepFor(ctx, healthyDuration)
			healthy.End = r.getNow()
			r.addPhase(healthy)
			if ctx.Err() != nil || time.Now().After(deadline) {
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
	sleepFor(in.ctx, f.duration)
	phase.End = in.getNow()
	if err := in.healNodes(); err != nil {
		return err
	}
	return in.recordRecovery(in.ctx, phase, in.verifyRecovered)
}

package record

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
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

// injection is one application of a fault.
type injection struct {
	*recorder
	ctx    context.Context
	random *rand.Rand
	nodes  []history.NodeIndex // The affected nodes.
}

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

func (in *injection) runFault(f fault) error {
	if f.previous != nil {
		if err := in.runFault(*f.previous); err != nil {
			return err
		}
	}
	in.isProbing.Store(f.keepsProbes)
	in.nodes = f.chooseNodes(in)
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

// forEachNode calls action for each affected node.
func (in *injection) forEachNode(action func(history.NodeIndex, *node) error) (err error) {
	for _, index := range in.nodes {
		err = errors.Join(err, action(index, in.cluster.Nodes[index]))
	}
	return err
}

func (in *injection) healNodes() error {
	if err := in.forEachNode(func(_ history.NodeIndex, n *node) error { return n.ensureRunning() }); err != nil {
		return err
	}
	return waitUntil(in.ctx, func() error { return in.setFaults(jsonObject{}) })
}

func (in *injection) setFaults(faults jsonObject) error {
	return in.forEachNode(func(index history.NodeIndex, _ *node) error {
		_, err := in.sendControl(index, "/v1/faults", faults)
		return err
	})
}

func (in *injection) narrowTo(index history.NodeIndex) *injection {
	return &injection{in.recorder, in.ctx, in.random, []history.NodeIndex{index}}
}

func (in *injection) chooseOneNode() []history.NodeIndex {
	return []history.NodeIndex{in.chooseNode(in.random)}
}

func (in *injection) chooseRegion() []history.NodeIndex {
	chosen := in.chooseNode(in.random)
	return in.listNodes(func(index history.NodeIndex) bool { return in.isSameRegion(index, chosen) })
}

func (in *injection) chooseTwoRegions() []history.NodeIndex {
	excluded := in.chooseRegion()
	return in.listNodes(func(index history.NodeIndex) bool { return !slices.Contains(excluded, index) })
}

func (in *injection) getStatus(index history.NodeIndex) response {
	_, reply := in.sendRequest(index, "/v1/status/node", nil)
	return reply
}

func (in *injection) chooseSystemLeader() []history.NodeIndex {
	return in.listNodes(func(index history.NodeIndex) bool { return in.getStatus(index).System != nil })
}

func (in *injection) listSystemMembers() []history.NodeIndex {
	return in.listNodes(func(index history.NodeIndex) bool { return in.getStatus(index).Status.Node.IsSystemMember })
}

func (in *injection) chooseSystemMajority() []history.NodeIndex {
	members := in.listSystemMembers()
	return members[len(members)/2:]
}

// chooseNeighbor returns a node that is not the system leader, and shares a region with another node that is in relays.
func (in *injection) chooseNeighbor(relays []history.NodeIndex) []history.NodeIndex {
	candidates := in.listNodes(func(index history.NodeIndex) bool {
		return in.getStatus(index).System == nil && slices.ContainsFunc(relays, func(relay history.NodeIndex) bool {
			return relay != index && in.isSameRegion(relay, index)
		})
	})
	in.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return candidates[:min(1, len(candidates))]
}

func (in *injection) chooseNeighborOfSystemLeader() []history.NodeIndex {
	return in.chooseNeighbor(in.chooseSystemLeader())
}

func (in *injection) chooseNeighborOfSystemFollower() []history.NodeIndex {
	leaders := in.chooseSystemLeader()
	return in.chooseNeighbor(slices.DeleteFunc(in.listSystemMembers(), func(member history.NodeIndex) bool {
		return slices.ContainsFunc(leaders, func(leader history.NodeIndex) bool { return in.isSameRegion(leader, member) })
	}))
}

// chooseLink returns two nodes of different regions.
func (in *injection) chooseLink() []history.NodeIndex {
	first := in.chooseNode(in.random)
	others := in.listNodes(func(index history.NodeIndex) bool { return !in.isSameRegion(index, first) })
	return []history.NodeIndex{first, chooseElement(in.random, others...)}
}

func (in *injection) isSameRegion(a, b history.NodeIndex) bool {
	return in.cluster.Nodes[a].Region == in.cluster.Nodes[b].Region
}

// listNodeIDs returns every ID that the matching nodes have had.
func (in *injection) listNodeIDs(isMatch func(history.NodeIndex) bool) (ids []history.NodeID) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	for _, index := range in.listNodes(isMatch) {
		ids = append(ids, in.history.Nodes[index].IDs...)
	}
	return ids
}

func (in *injection) killNodes() error {
	return in.forEachNode(func(_ history.NodeIndex, n *node) error { return n.stopWith(syscall.SIGKILL) })
}

func (in *injection) terminateNodes() error {
	return in.forEachNode(func(_ history.NodeIndex, n *node) error { return n.stopWith(syscall.SIGTERM) })
}

func (in *injection) pauseNodes() error {
	return in.forEachNode(func(_ history.NodeIndex, n *node) error { return n.process.Signal(syscall.SIGSTOP) })
}

func (in *injection) stallDisks() error { return in.setFaults(jsonObject{"disk_stall": true}) }

func (in *injection) fillDisks() error { return in.setFaults(jsonObject{"disk_full": true}) }

func (in *injection) delayApplying() error {
	return in.setFaults(jsonObject{"apply_delay": chooseElement(in.random, "300ms", "1s", "4s")})
}

func (in *injection) stepClocks() error {
	return in.setFaults(jsonObject{"clock_offset": chooseElement(in.random, "-1h", "-5s", "-700ms", "700ms", "5s", "1h")})
}

func (in *injection) listUnaffectedNodeIDs() []history.NodeID {
	return in.listNodeIDs(func(index history.NodeIndex) bool { return !slices.Contains(in.nodes, index) })
}

func (in *injection) isolateNodes() error {
	return in.setFaults(jsonObject{"blocked_nodes": in.listUnaffectedNodeIDs()})
}

// cutFromOtherRegions leaves a node none of its followers, which are all in other regions.
func (in *injection) cutFromOtherRegions() error {
	return in.forEachNode(func(index history.NodeIndex, _ *node) error {
		isRemote := func(other history.NodeIndex) bool { return !in.isSameRegion(index, other) }
		return in.narrowTo(index).setFaults(jsonObject{"blocked_nodes": in.listNodeIDs(isRemote)})
	})
}

func (in *injection) cutLink() error {
	isFarEnd := func(index history.NodeIndex) bool { return index == in.nodes[1] }
	return in.narrowTo(in.nodes[0]).setFaults(jsonObject{"blocked_nodes": in.listNodeIDs(isFarEnd)})
}

func (in *injection) isolateWithSlowClock() error {
	return in.setFaults(jsonObject{"blocked_nodes": in.listUnaffectedNodeIDs(), "clock_offset": slowClockOffset})
}

// pauseWithSlowClock also isolates the node, so that it answers its queued requests before it hears of new leases.
func (in *injection) pauseWithSlowClock() error {
	return errors.Join(in.isolateWithSlowClock(), in.pauseNodes())
}

// blockRandomLinks changes each node's one-way blocks several times, and drops connections.
func (in *injection) blockRandomLinks() error {
	isBlocked := func(history.NodeIndex) bool { return in.random.IntN(6) == 0 }
	for range 4 {
		if err := in.forEachNode(func(index history.NodeIndex, _ *node) error {
			return in.narrowTo(index).setFaults(jsonObject{
				"blocked_outgoing": in.listNodeIDs(isBlocked), "blocked_incoming": in.listNodeIDs(isBlocked),
				"drop_connections": in.random.IntN(3) == 0,
			})
		}); err != nil {
			return err
		}
		sleepFor(in.ctx, chooseDuration(in.random, 500*time.Millisecond, 3500*time.Millisecond))
	}
	return nil
}

// overlapFailures keeps two nodes failing in different ways, and replaces one failure at a time.
func (in *injection) overlapFailures() error {
	var active []*injection
	for _, index := range in.random.Perm(len(in.nodes)) {
		if len(active) == 2 {
			if err := active[0].healNodes(); err != nil {
				return err
			}
			active = active[1:]
		}
		next := in.narrowTo(history.NodeIndex(index))
		inject := chooseElement(in.random, next.killNodes, next.pauseNodes, next.stallDisks, next.isolateNodes, next.stepClocks, next.delayApplying)
		if err := inject(); err != nil {
			return err
		}
		active = append(active, next)
		sleepFor(in.ctx, chooseDuration(in.random, 200*time.Millisecond, 2500*time.Millisecond))
	}
	return nil
}

// holdWrite sends a put whose replication is held, while the load keeps reading the other keys of its range.
func (in *injection) holdWrite() error {
	const holdDuration = 3 * time.Second
	in.administrationMutex.Lock() // A new leaseholder could commit the write before the hold ends.
	defer in.administrationMutex.Unlock()
	write := in.createPut(in.keys[heldKeyIndex])
	if err := in.setFaults(jsonObject{"hold_writes": jsonObject{"key": write.Key, "duration": holdDuration.String()}}); err != nil {
		return err
	}
	call := in.sendWrite(in.chooseTarget(in.random), &write, "")
	if heldUntil := call.Start.Add(holdDuration); call.End >= heldUntil {
		write.HeldUntil = heldUntil
	}
	in.addWrite(write)
	return nil
}

func (in *injection) eraseDisk() error {
	if err := in.killNodes(); err != nil {
		return err
	}
	return os.RemoveAll(in.cluster.Nodes[in.nodes[0]].DataDirectory)
}

// restoreOldDisk copies the data directory of the paused node, lets the node run on, and then puts the copy in its place.
func (in *injection) restoreOldDisk() error {
	n := in.cluster.Nodes[in.nodes[0]]
	copyDirectory := n.DataDirectory + ".copy"
	if err := in.pauseNodes(); err != nil {
		return err
	}
	sleepFor(in.ctx, pollInterval) // A signal is asynchronous.
	if err := errors.Join(os.CopyFS(copyDirectory, os.DirFS(n.DataDirectory)), n.ensureRunning()); err != nil {
		return err
	}
	sleepFor(in.ctx, chooseDuration(in.random, 1500*time.Millisecond, 4*time.Second))
	if err := in.eraseDisk(); err != nil {
		return err
	}
	return os.Rename(copyDirectory, n.DataDirectory)
}

package record

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// injection is one application of a fault.
type injection struct {
	*recorder
	ctx    context.Context
	random *rand.Rand
	nodes  []history.NodeIndex // The affected nodes.
	// networkFault is that of the current fault, if it has a promise of availability.
	networkFault history.NetworkFault
}

// forEachNode calls action for each affected node.
func (in *injection) forEachNode(action func(history.NodeIndex, *node) error) (err error) {
	for _, index := range in.nodes {
		err = errors.Join(err, action(index, in.cluster.Nodes[index]))
	}
	return err
}

// runSteps calls each step until one fails.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// createDelay returns a step that sleeps for a random duration in [low, high).
func (in *injection) createDelay(low, high time.Duration) func() error {
	return func() error {
		sleepFor(in.ctx, chooseDuration(in.random, low, high))
		return in.ctx.Err()
	}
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

func (in *injection) narrowTo(nodes ...history.NodeIndex) *injection {
	return &injection{recorder: in.recorder, ctx: in.ctx, random: in.random, nodes: nodes}
}

func (in *injection) selectOthers() *injection {
	return in.narrowTo(in.listNodes(func(index history.NodeIndex) bool { return !slices.Contains(in.nodes, index) })...)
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

// findNode returns the index of the node that has or had id, or -1.
func (in *injection) findNode(id history.NodeID) history.NodeIndex {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	return history.NodeIndex(slices.IndexFunc(in.history.Nodes, func(n history.Node) bool { return slices.Contains(n.IDs, id) }))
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

// failWithWrongClocks steps the clocks of all other nodes, so that they elect a leader with a wrong one.
func (in *injection) failWithWrongClocks() error {
	if err := in.selectOthers().stepClocks(); err != nil {
		return err
	}
	return chooseElement(in.random, in.killNodes, in.pauseNodes, in.isolateNodes)()
}

package store

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// checkWait is what a check waited for when it last advanced.
type checkWait struct {
	// awaited are the verifiers that have not answered, and ahead those whose log keeps the replica from campaigning.
	awaited, ahead []meta.NodeID
	isOverdueVoter bool
}

// checkWaitCounts sums the checkWaits of all checks, so that no periodic task visits them.
type checkWaitCounts struct {
	awaited, ahead    nodeCounts
	overdueVoterCount int
}

// nodeCounts has no zero values.
type nodeCounts map[meta.NodeID]int

func (n *nodeCounts) addCounts(nodeIDs []meta.NodeID, delta int) {
	if *n == nil {
		*n = nodeCounts{}
	}
	for _, nodeID := range nodeIDs {
		if (*n)[nodeID] += delta; (*n)[nodeID] == 0 {
			delete(*n, nodeID)
		}
	}
}

func (w *checkWaitCounts) addWait(wait checkWait, delta int) {
	w.awaited.addCounts(wait.awaited, delta)
	w.ahead.addCounts(wait.ahead, delta)
	if wait.isOverdueVoter {
		w.overdueVoterCount += delta
	}
}

func (w *checkWaitCounts) replaceWait(c *restartCheck, wait checkWait) {
	w.addWait(wait, 1)
	w.addWait(c.wait, -1)
	c.wait = wait
}

// recordAwaited takes a check that has not passed. It omits the round trip that the check of a new replica takes.
func (wc *restartChecks) recordAwaited(r *localReplica, awaited []meta.NodeID) {
	c := r.check
	isOverdue := wc.isOverdue(c)
	if !isOverdue {
		wc.scheduler.scheduleWake(r, wc.getOverdueTime(c))
	}
	if !c.isRecovered && !isOverdue {
		awaited = nil
	}
	wc.waits.replaceWait(c, checkWait{awaited: awaited, isOverdueVoter: isOverdue && c.MayVote()})
}

// listAwaitedNodes returns the nodes without which some replica cannot vote or campaign, in ascending order.
func (wc *restartChecks) listAwaitedNodes() []meta.NodeID {
	nodeIDs := slices.DeleteFunc(slices.Collect(maps.Keys(wc.waits.ahead)), wc.peers.IsLive)
	nodeIDs = slices.AppendSeq(nodeIDs, maps.Keys(wc.waits.awaited))
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

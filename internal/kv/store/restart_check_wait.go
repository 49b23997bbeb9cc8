package store

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// A replica that waits for a verifier is on a live node, and yet counts toward no quorum. It says so in answer to a Raft message,
// and the sender treats it as failed. The end of the wait must not get lost, so it travels with every update of the node.

// waitVersion counts the waits that a process has reported and that have ended.
type waitVersion uint64

// peerWaits holds the ranges whose replica on a peer was waiting at version.
type peerWaits struct {
	version waitVersion
	ranges  map[meta.RangeID]bool
}

// isWaiting reports whether the range's replica on a node is known to wait for a verifier.
func (ps *peerSet) isWaiting(nodeID meta.NodeID, rangeID meta.RangeID) bool {
	p := ps.getPeer(nodeID)
	return p != nil && p.waits.ranges != nil && p.waits.ranges[rangeID]
}

// isReplicaLive reports whether the range's replica on a node can take part in Raft.
func (ps *peerSet) isReplicaLive(nodeID meta.NodeID, rangeID meta.RangeID) bool {
	return ps.isLive(nodeID) && !ps.isWaiting(nodeID, rangeID)
}

// isOverdue reports whether a check has waited for longer than live verifiers take to answer.
func (wc *restartChecks) isOverdue(c *restartCheck) bool {
	return !c.hasPassed && wc.now > wc.getOverdueTime(c)
}

func (wc *restartChecks) getOverdueTime(c *restartCheck) hlc.Instant {
	return max(c.startedAt.Add(wc.config.PeerTimeout), wc.startBurstEnd)
}

func (wc *restartChecks) reportWait(r *localReplica, to meta.Replica) {
	if wc.isOverdue(r.check) {
		r.check.isWaitReported = true
		wc.outboxes.sendToReplica(r, to, &envelope{kind: envelopeWaiting, waitVersion: wc.health.waitVersion})
	}
}

func (wc *restartChecks) endReportedWait(c *restartCheck) {
	if c.isWaitReported {
		c.isWaitReported = false
		wc.health.waitVersion++
	}
}

func (rp *replicator) handleWaitReport(r *localReplica, sender meta.NodeID, version waitVersion) {
	p := rp.peers.getPeer(sender)
	if rp.recordWaitVersion(p, version); version < p.waits.version {
		return
	}
	if p.waits.ranges == nil {
		p.waits.ranges = map[meta.RangeID]bool{}
	}
	p.waits.ranges[r.getRangeID()] = true
	rp.scheduler.requestReconcile(r)
}

func (rp *replicator) recordWaitVersion(p *peer, version waitVersion) {
	if version > p.waits.version {
		rp.resetWaits(p, version)
	}
}

// resetWaits has all of a peer's waiting replicas contacted again.
func (rp *replicator) resetWaits(p *peer, version waitVersion) {
	for _, rangeID := range slices.Sorted(maps.Keys(p.waits.ranges)) {
		if r := rp.replicas.findShared(p, rangeID); r != nil {
			rp.scheduler.requestReconcile(r)
		}
	}
	p.waits = peerWaits{version: version}
}

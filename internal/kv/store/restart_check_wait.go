package store

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
)

// A replica that waits for a verifier is on a live node, and yet counts toward no quorum. It says so in answer to a Raft message,
// and the sender treats it as failed. The end of the wait must not get lost, so it travels with every update of the node.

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

func (rp *replicator) handleWaitReport(r *localReplica, sender meta.NodeID, version peers.WaitVersion) {
	p := rp.peers.GetPeer(sender)
	if rp.recordWaitVersion(p, version); version < p.Waits.Version {
		return
	}
	if p.Waits.Ranges == nil {
		p.Waits.Ranges = map[meta.RangeID]bool{}
	}
	p.Waits.Ranges[r.getRangeID()] = true
	rp.scheduler.requestReconcile(r)
}

func (rp *replicator) recordWaitVersion(p *peers.Peer, version peers.WaitVersion) {
	if version > p.Waits.Version {
		rp.resetWaits(p, version)
	}
}

// resetWaits has all of a peer's waiting replicas contacted again.
func (rp *replicator) resetWaits(p *peers.Peer, version peers.WaitVersion) {
	for _, rangeID := range slices.Sorted(maps.Keys(p.Waits.Ranges)) {
		if r := rp.replicas.findShared(p, rangeID); r != nil {
			rp.scheduler.requestReconcile(r)
		}
	}
	p.Waits = peers.Waits{Version: version}
}

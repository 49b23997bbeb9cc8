package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// peerRetention is how long a node that shares no range is remembered after its last update.
const peerRetention = 10 * time.Second

// failureDetector updates the health of this node and of its peers, and wakes the replicas that a change affects.
type failureDetector struct {
	*environment
	replicas   *replicaIndex
	scheduler  *scheduler
	health     *health
	exclusions *restartcheck.Exclusions
	peers      *peerSet
	log        *logWriter
	closing    *closer
	incoming   *snapshot.Receiver
	elector    *elector
	replicator *replicator
	flow       *flowControl
	reader     *replicaReader
	checks     *restartChecks

	// evaluatedPeers is the buffer of evaluateNode.
	evaluatedPeers []*peerhealth.Peer
}

// detectFailures runs once per interval, in O(peers).
func (fd *failureDetector) detectFailures() {
	stoppedFor := max(fd.now.Sub(fd.closing.nextAt), 0)
	fd.peers.RemovePeers(func(p *peers.Peer) bool {
		if stoppedFor > fd.config.CloseInterval {
			p.ExcludePause(stoppedFor, fd.now)
		}
		fd.refreshPeer(p)
		return p.SharedRanges.GetCount() == 0 && p.FollowerCount == 0 && !p.Sender.HasChanges() && fd.now.Sub(p.ReceivedAt) > peerRetention
	})
	fd.checkDiskStall()
	fd.checkCutOff()
	fd.evaluateNode()
	fd.checks.updateRestartChecks()
	fd.elector.resumeElections()
}

func (fd *failureDetector) evaluatePeer(p *peers.Peer) peerhealth.State {
	switch {
	case !fd.peers.HasRecentUpdate(p) || !p.Status.IsAvailable || fd.exclusions.IsExcluded(p.ID):
		return peerhealth.StateFailed
	case p.Stream == nil || fd.hasEpochEnded(p.ID, p.Stream.GetEpoch()):
		return peerhealth.StateLive
	}
	return peerhealth.StateServing
}

// refreshPeer wakes the shared ranges once when a peer fails or returns. A peer that stays dead costs nothing per range.
func (fd *failureDetector) refreshPeer(p *peers.Peer) {
	state := fd.evaluatePeer(p)
	switch previous := p.SetState(state, fd.now); {
	case previous == state:
		return
	case state == peerhealth.StateFailed:
		fd.incoming.AbandonTransfers(p.ID)
	case previous == peerhealth.StateFailed:
		fd.scheduler.pace.ExpectExchanges(fd.now, p.SharedRanges.GetCount())
	}
	// The peer's own leases come first, because their closed timestamps stand still.
	var others []*localReplica
	for r := range visitReplicasPrefetched(fd.replicas.listShared(p), 0) {
		if r.state.Lease.Holder.NodeID == p.ID {
			fd.scheduler.addToBacklog(r)
		} else if r.leader != nil || r.followed == nil || r.hasPendingWork() { // An idle follower of another node is unaffected.
			others = append(others, r)
		}
	}
	for _, r := range others {
		fd.scheduler.addToBacklog(r)
	}
}

func (fd *failureDetector) handlePeerUpdate(p *peers.Peer, payload []byte) error {
	b, err := peers.DecodeUpdate(payload)
	if err != nil {
		return err
	}
	fd.replicator.recordFullDisk(p, b.Status.IsDiskFull)
	p.RecordStatus(b.Status, fd.now)
	if p.DetectOwnSuspension() {
		fd.deps.Time.RecordSuspension()
	}
	if fd.replicator.recordStartEpoch(p, b.StartEpoch); b.StartEpoch == p.StartEpoch {
		fd.replicator.recordWaitVersion(p, b.WaitVersion)
	}
	if b.Status.NeedsFullUpdate {
		p.Sender.RequestFull()
	}
	fd.closing.receiveUpdate(p, &b.Closed)
	fd.refreshPeer(p)
	return nil
}

// refreshLiveness picks up the latest acknowledged heartbeat.
func (fd *failureDetector) refreshLiveness() {
	liveness := fd.deps.Cluster.GetLiveness()
	if liveness.Epoch == 0 {
		fd.health.liveness.ValidUntil = 0
		return
	}
	isNewEpoch := liveness.Epoch != fd.health.liveness.Epoch
	fd.health.liveness = liveness
	if !isNewEpoch {
		return
	}
	if !fd.health.isVerified() {
		fd.health.verifiedAt = fd.now
		fd.health.detectCrashLoop()
		fd.checks.startRestartChecks()
	}
	// The old epoch's leases are void. Each is regained by a takeover, above that epoch's expiration.
	fd.clock.Reset()
	for _, p := range fd.peers.All {
		p.Sender = closedts.Sender{}
	}
	fd.replicas.visitAll(func(r *localReplica) {
		r.announced = nil
		fd.scheduler.addToBacklog(r)
	})
	fd.closing.nextAt = fd.now
}

// setHealthFlag sets a flag that decides whether leaders may go on leading.
func (fd *failureDetector) setHealthFlag(flag *bool, value bool) {
	if *flag != value {
		*flag = value
		fd.wakeLeaders()
	}
}

// wakeLeaders starts with the ranges that were written last, so that their leases are the first to leave.
func (fd *failureDetector) wakeLeaders() {
	var leaders []*localReplica
	fd.replicas.visitAll(func(r *localReplica) {
		if r.leader != nil {
			leaders = append(leaders, r)
		}
	})
	slices.SortStableFunc(leaders, func(a, b *localReplica) int {
		return cmp.Compare(b.state.GetWriteLowerBound(), a.state.GetWriteLowerBound())
	})
	for _, r := range leaders {
		fd.scheduler.addToBacklog(r)
	}
}

func (fd *failureDetector) checkDiskStall() {
	syncAge := fd.log.GetSyncAge(fd.now)
	isStalled := syncAge > diskStallTimeout
	if isStalled && !fd.health.isDiskStalled {
		fd.deps.Logger.Warn("a sync of the Raft log is stalled; peers will take over", "duration", syncAge)
	}
	fd.setHealthFlag(&fd.health.isDiskStalled, isStalled)
}

// checkCutOff notices that heartbeats go unanswered for this node only. If they still arrive,
// its epoch never ends, so no peer would take over the leases that it cannot use.
func (fd *failureDetector) checkCutOff() {
	hasEligiblePeer := slices.ContainsFunc(fd.peers.All, func(p *peers.Peer) bool { return !p.IsReadOnly && fd.peers.isAcceptingLeases(p.ID) })
	if fd.now < fd.health.liveness.ValidUntil || !hasEligiblePeer {
		fd.health.cutOffSince = 0
	} else if fd.health.cutOffSince == 0 {
		fd.health.cutOffSince = fd.now
	}
	fd.setHealthFlag(&fd.health.isCutOff, fd.health.cutOffSince != 0 && fd.now.Sub(fd.health.cutOffSince) > cutOffTimeout)
}

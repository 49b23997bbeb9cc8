package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

// diskStallTimeout is the age of a sync at which the node reports itself unavailable to its peers.
// Followers of a written range stop advancing at the start of the stall, and must recover within 3 s.
const diskStallTimeout = 1500 * time.Millisecond

// cutOffTimeout exceeds the time in which all nodes regain their liveness after an outage of the system group.
const cutOffTimeout = 2 * time.Second

// health is what a node knows about its own ability to vote, to lead and to write.
type health struct {
	liveness meta.Liveness
	// openedAt is when the store opened, and verifiedAt when it got its first epoch.
	openedAt, verifiedAt     hlc.Instant
	bootCounter, diskCounter meta.DiskCounter

	// cutOffSince is when the node was first without valid liveness while a peer had it, or zero.
	// isCutOff follows after cutOffTimeout.
	cutOffSince hlc.Instant
	isCutOff    bool

	// couldLead is canLead as of the last interval.
	couldLead     bool
	isDiskStalled bool
	isDiskLow     bool
	// isShuttingDown is set by the node itself, and isRetiring by its record in the system group.
	isShuttingDown, isRetiring bool
}

// isVerified reports whether the system group has accepted this disk as current.
func (h *health) isVerified() bool { return h.verifiedAt != 0 }

func (h *health) isDraining() bool { return h.isShuttingDown || h.isRetiring }

// canLead reports whether the node could use a lease now.
func (s *Store) canLead() bool {
	return s.now < s.health.liveness.ValidUntil && !s.health.isDiskStalled
}

// acceptsLeases reports whether peers should give this node leases, or leave elections to it.
func (s *Store) acceptsLeases() bool { return s.canLead() && !s.health.isDraining() }

// refreshLiveness picks up the latest acknowledged heartbeat.
func (s *Store) refreshLiveness() {
	liveness := s.deps.Cluster.GetLiveness()
	if liveness.Epoch == 0 {
		s.health.liveness.ValidUntil = 0
		return
	}
	isNewEpoch := liveness.Epoch != s.health.liveness.Epoch
	s.health.liveness = liveness
	if !isNewEpoch {
		return
	}
	if !s.health.isVerified() {
		s.health.verifiedAt = s.now
		s.startWitnessChecks()
	}
	// The old epoch's leases are void. Each is regained by a takeover, above that epoch's expiration.
	s.clock.Reset()
	for _, p := range s.peers.all {
		p.sender = closedts.Sender{}
	}
	s.replicas.visitAll(func(r *localReplica) {
		r.announced = nil
		r.requestReconcile()
	})
	s.closing.nextAt = s.now
}

// HandleNodeChange reacts to a new record of a node, or to a new epoch of this one.
func (s *Store) HandleNodeChange(nodeID meta.NodeID) {
	s.readClock()
	s.readmitNode(nodeID)
	if nodeID == s.config.NodeID {
		s.refreshLiveness()
		record, _ := s.deps.Cluster.GetNode(nodeID)
		s.setHealthFlag(&s.health.isRetiring, record.Membership != meta.MembershipActive)
	} else if p := s.peers.getPeer(nodeID); p != nil {
		s.refreshPeer(p)
	}
}

// SetDraining makes the node hand over its leases and decline new ones.
func (s *Store) SetDraining(isDraining bool) { s.setHealthFlag(&s.health.isShuttingDown, isDraining) }

// SetDiskLow makes the node, and the leaseholders that replicate to it, refuse puts.
func (s *Store) SetDiskLow(isLow bool) { s.health.isDiskLow = isLow }

// setHealthFlag sets a flag that decides whether leaders may go on leading.
func (s *Store) setHealthFlag(flag *bool, value bool) {
	if *flag == value {
		return
	}
	*flag = value
	s.replicas.visitAll(func(r *localReplica) {
		if r.leader != nil {
			r.requestReconcile()
		}
	})
}

func (s *Store) checkDiskStall() {
	startedAt := s.pipeline.syncStartedAt
	isStalled := startedAt != 0 && s.now.Sub(startedAt) > diskStallTimeout
	if isStalled && !s.health.isDiskStalled {
		s.deps.Logger.Warn("a sync of the Raft log is stalled; peers will take over", "duration", s.now.Sub(startedAt))
	}
	s.setHealthFlag(&s.health.isDiskStalled, isStalled)
}

// checkCutOff notices that heartbeats go unanswered for this node only. If they still arrive,
// its epoch never ends, so no peer would take over the leases that it cannot use.
func (s *Store) checkCutOff() {
	h := &s.health
	hasEligiblePeer := slices.ContainsFunc(s.peers.all, func(p *peer) bool { return s.isAcceptingLeases(p.id) })
	if s.now < h.liveness.ValidUntil || !hasEligiblePeer {
		h.cutOffSince = 0
	} else if h.cutOffSince == 0 {
		h.cutOffSince = s.now
	}
	s.setHealthFlag(&h.isCutOff, h.cutOffSince != 0 && s.now.Sub(h.cutOffSince) > cutOffTimeout)
}

// GetBootCounter returns the log's counter of synced writes as it was at Open.
func (s *Store) GetBootCounter() meta.DiskCounter { return s.health.bootCounter }

package store

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/fifo"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

// maxResumedBytesPerPass bounds the entries that one pass sends from the appendQueues.
const maxResumedBytesPerPass = 4 << 20

// appendQueues hold back the appends for a peer that has granted no credit, and grant this node's credit.
//
// The entries stay in the logs of their ranges, and all appends of a range become one. So a follower that is
// slow for a moment loses nothing and is not probed, and its work per entry falls while it is behind.
type appendQueues struct {
	*environment
	scheduler  *scheduler
	health     *health
	peers      *peerSet
	log        *logWriter
	storage    *storage
	outboxes   *outboxSet
	replicator *replicator

	// blocked has a queue for each peer for which IsBlocked is true.
	blocked        []*appendQueue
	nextIntervalAt hlc.Instant
	message        raftpb.Message
}

// appendQueue lists the ranges that have entries for one peer, in the order of their turns.
type appendQueue struct {
	peer *peers.Peer
	// replicas may also list some that appends no longer has.
	replicas fifo.Queue[*localReplica]
	appends  map[*localReplica]*raftdriver.DelayedAppend
}

// LimitIntake replaces Config.IntakeBytes.
func (s *Store) LimitIntake(sizeBytes int64) { s.config.IntakeBytes = sizeBytes }

// delayAppend takes a message of a finished Ready, and reports whether it must wait for credit.
func (aq *appendQueues) delayAppend(r *localReplica, message *raftpb.Message) bool {
	if message.Type != raftpb.MsgApp || len(message.Entries) == 0 && len(aq.blocked) == 0 {
		return false
	}
	follower := r.findFollower(meta.ReplicaID(message.To))
	if follower == nil || r.leader.term != meta.Term(message.Term) {
		return false
	}
	p := aq.peers.GetPeer(follower.NodeID)
	if !p.IsBlocked() && (len(message.Entries) == 0 || aq.outboxes.HasCredit(p) || !aq.canReach(p)) {
		return false
	}
	queue := aq.getQueue(p)
	delayed := queue.appends[r]
	if delayed == nil {
		if len(message.Entries) == 0 {
			return false // It follows no delayed append of its range.
		}
		delayed = &raftdriver.DelayedAppend{}
		aq.counts.DelayedAppendCount++
		queue.appends[r] = delayed
		queue.replicas.Append(r)
	}
	delayed.AddMessage(message)
	return true
}

// isDelayed reports whether entries of r wait for the credit of a node.
func (aq *appendQueues) isDelayed(r *localReplica, nodeID meta.NodeID) bool {
	return slices.ContainsFunc(aq.blocked, func(queue *appendQueue) bool { return queue.peer.ID == nodeID && queue.appends[r] != nil })
}

// pauseDelayedFollowers runs before entries of r leave memory. Those that a blocked peer has not applied then go to a catch-up
// queue on disk. That includes the ones in transit, because the queue cannot start after a gap.
func (aq *appendQueues) pauseDelayedFollowers(r *localReplica) {
	for _, queue := range aq.blocked {
		member, _ := r.state.Descriptor.FindNode(queue.peer.ID)
		if follower := r.findFollower(member.ID); follower == nil || follower.Applied >= r.state.AppliedIndex || r.isAdopting() {
			continue
		}
		r.group.PauseReplication(member.ID)
		aq.scheduler.wakeAfter(r, retransmitTimeout)
		delete(queue.appends, r)
	}
}

// removeAppend starts the timer that finds a lost append. A range has none while it waits for credit.
func (aq *appendQueues) removeAppend(queue *appendQueue, r *localReplica) {
	if follower := r.findFollower(queue.appends[r].To); follower != nil {
		if follower.WaitingSince != 0 {
			follower.WaitingSince = aq.now
		}
		aq.scheduler.wakeAfter(r, retransmitTimeout)
	}
	delete(queue.appends, r)
}

func (aq *appendQueues) canReach(p *peers.Peer) bool {
	return aq.peers.IsReachable(p.ID) && aq.outboxes.canExchange(p.ID, envelopeRaft)
}

func (aq *appendQueues) getQueue(p *peers.Peer) *appendQueue {
	for _, queue := range aq.blocked {
		if queue.peer == p {
			return queue
		}
	}
	queue := &appendQueue{peer: p, appends: map[*localReplica]*raftdriver.DelayedAppend{}}
	aq.blocked = append(aq.blocked, queue)
	aq.outboxes.SetBlocked(p, true)
	return queue
}

// updateCredit runs at the start of a pass, before anything is sent.
func (aq *appendQueues) updateCredit() {
	aq.outboxes.HasCredits = aq.deps.Versions.IsActive(clusterversion.PeerCredits)
	if aq.now < aq.nextIntervalAt {
		return
	}
	aq.nextIntervalAt = aq.now.Add(aq.config.CloseInterval / 2)
	aq.outboxes.DivideBudget(aq.peers.All, aq.log.getIntakeBytes())
	for _, queue := range aq.blocked {
		if aq.canReach(queue.peer) {
			aq.outboxes.SetBlocked(queue.peer, true)
		}
	}
}

// resumeAppends runs at the end of a pass. It sends what the peers' credit allows, and answers their requests for credit.
func (aq *appendQueues) resumeAppends() {
	aq.outboxes.IsIntakePaused = aq.storage.versions.IsFull()
	if aq.err != nil || !aq.health.isVerified() {
		return
	}
	if aq.log.IsIdle() && len(aq.scheduler.queue) == 0 {
		// Entries that were rejected, or that the log already had, start no sync.
		peers.RecordSyncStart(aq.peers.All)
		peers.RecordSyncEnd(aq.peers.All)
	}
	aq.outboxes.GrantCredit(aq.peers.All)
	aq.blocked = slices.DeleteFunc(aq.blocked, func(queue *appendQueue) bool {
		isFinished := aq.sendQueued(queue)
		if isFinished {
			aq.outboxes.SetBlocked(queue.peer, false)
		}
		return isFinished
	})
}

// sendQueued reports whether the queue is empty afterwards. The appends for a failed peer are lost, like any message to it.
func (aq *appendQueues) sendQueued(queue *appendQueue) bool {
	canReach := aq.canReach(queue.peer)
	for sentBytes := 0; queue.replicas.GetLength() > 0; {
		if canReach && !aq.outboxes.HasCredit(queue.peer) {
			return false
		}
		if sentBytes >= maxResumedBytesPerPass {
			aq.postTask(func() {})
			return false
		}
		r := queue.replicas.GetAll()[0]
		queue.replicas.RemoveFirst(1)
		delayed := queue.appends[r]
		if delayed == nil {
			continue
		}
		canSend := canReach && !r.isRemoved() && !r.isAdopting() && r.group.TakeDelayedAppend(delayed, queue.peer.GetCredit(), &aq.message)
		if canSend {
			sentBytes += raftdriver.GetCreditBytes(aq.message.Entries)
			aq.replicator.sendRaftMessage(r, &aq.message)
			aq.message.Entries = nil
			aq.outboxes.SendPromptly(queue.peer) // A deferral would lengthen each round trip of the credit.
		}
		if canSend && !delayed.IsEmpty() {
			queue.replicas.Append(r)
		} else {
			aq.removeAppend(queue, r)
		}
	}
	return true
}

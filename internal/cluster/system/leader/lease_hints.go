package leader

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// Lease hints are not logged, so no command may depend on them (journal/lease-hints.md). Each agent tells each new leader
// of its leases, and the leader copies its hints to the other members.

const (
	// maxCopiedLeaseCount bounds the hints in one message to a member, and so the time for which it occupies that member's thread.
	maxCopiedLeaseCount = 16 << 10
	// leaseHintBytes is the usual size of an encoded hint.
	leaseHintBytes = 8
)

// leaseCopy is the progress of copying the leader's hints to one process of a member.
type leaseCopy struct {
	incarnation liveness.Incarnation
	cursor      directory.LeaseCursor
	// unacknowledged is the message in flight, or nil. It is next sent at sendAt.
	unacknowledged *protocol.MemberMessage
	sendAt         hlc.Instant
	// sizer keeps a message's time on a slow link far below the election timeout.
	sizer       snapshot.ChunkSizer
	firstSentAt hlc.Instant
}

// HandleMemberMessage takes every message that the replica handles.
func (l *Leader) HandleMemberMessage(message *protocol.MemberMessage, now hlc.Instant) {
	if nodeID := state.MemberID(message.Raft.From).GetNodeID(); l.state.GetNode(nodeID) != nil {
		l.getSession(nodeID).leaseCopy.handleMessage(message, now)
	}
}

// RestartLeaseCopy follows the start of a snapshot, which replaces the member's hints.
func (l *Leader) RestartLeaseCopy(id state.MemberID) {
	if l.state.GetNode(id.GetNodeID()) != nil {
		l.getSession(id.GetNodeID()).leaseCopy = leaseCopy{}
	}
}

// copyLeases sends each member that has caught up the next hints that it lacks.
func (l *Leader) copyLeases(now hlc.Instant) {
	for _, node := range l.state.Nodes {
		if node.MemberID == 0 || node.MemberID == l.id || !l.isCaughtUp(node.MemberID, now) {
			continue
		}
		c := &l.getSession(node.ID).leaseCopy
		if c.unacknowledged == nil {
			hints := l.state.Directory.ListLeases(&c.cursor, min(maxCopiedLeaseCount, c.sizer.GetChunkBytes()/leaseHintBytes))
			if len(hints) == 0 {
				continue
			}
			c.sendAt, c.firstSentAt, c.unacknowledged = now, now, &protocol.MemberMessage{
				Kind: protocol.MessageLeases, Raft: raftpb.Message{From: uint64(l.id), To: uint64(node.MemberID)},
				Nonce: l.deps.Random.Uint64(), Chunk: codec.AppendList(nil, hints, directory.LeaseHint.AppendTo),
			}
		}
		if now >= c.sendAt {
			c.sendAt = now.Add(l.config.StallTimeout + min(now.Sub(c.firstSentAt), l.config.LivenessTTL))
			l.deps.SendToMember(node.ID, c.unacknowledged)
		}
	}
}

// handleMessage takes any message of the member.
func (c *leaseCopy) handleMessage(message *protocol.MemberMessage, now hlc.Instant) {
	if c.incarnation != message.Incarnation {
		*c = leaseCopy{incarnation: message.Incarnation} // A restart has dropped the member's hints.
	} else if message.Kind == protocol.MessageLeasesAck && c.unacknowledged != nil && c.unacknowledged.Nonce == message.Nonce {
		if 2*len(c.unacknowledged.Chunk) >= c.sizer.GetChunkBytes() {
			c.sizer.RecordReply(now.Sub(c.firstSentAt))
		}
		c.unacknowledged = nil
	}
}

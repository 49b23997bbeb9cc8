package system

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// memberCounter is the highest counter that a node's system log is known to have reached.
type memberCounter struct {
	nodeID  meta.NodeID
	counter meta.DiskCounter
}

func (c memberCounter) appendTo(buffer []byte) []byte {
	return wire.AppendInt(wire.AppendInt(buffer, c.nodeID), c.counter)
}

func decodeMemberCounter(decoder *wire.Decoder) memberCounter {
	return memberCounter{nodeID: decodeNodeID(decoder), counter: wire.ReadInt[meta.DiskCounter](decoder)}
}

// counterTable is in ascending order of node ID. Every message between members carries the whole table,
// so that followers, which talk only to the leader, can verify each other's disks while it is down.
type counterTable []memberCounter

func (t *counterTable) raiseCounter(update memberCounter) {
	index, isPresent := slices.BinarySearchFunc(*t, update, func(a, b memberCounter) int { return cmp.Compare(a.nodeID, b.nodeID) })
	if isPresent {
		(*t)[index].counter = max((*t)[index].counter, update.counter)
	} else {
		*t = slices.Insert(*t, index, update)
	}
}

// mergeCounters takes the table of a message. It fails if the sender knows of writes that this node's log lacks.
func (h *host) mergeCounters(from meta.NodeID, counters []memberCounter) error {
	for _, update := range counters {
		if update.nodeID == h.config.NodeID && update.counter > h.writer.counter {
			return fmt.Errorf("%w: the system log has disk counter %d, and node %d has seen %d",
				ErrStaleDisk, h.writer.counter, from, update.counter)
		}
		h.counters.raiseCounter(update)
	}
	return nil
}

// diskCheck keeps a restarted replica out of Raft until other members have had the chance to report that
// its log is an old copy. Members answer probes during their own check, so a full restart cannot deadlock.
type diskCheck struct {
	*host
	nonce     uint64
	startedAt hlc.Instant
	nextProbe hlc.Instant
	witnesses []meta.NodeID
	// voters is as of votersIndex, the latest that this node or a witness has applied.
	// The recovered voters may have left the group, and would never answer.
	voters      voterConfig
	votersIndex uint64
}

func (c *diskCheck) updateVoters(voters voterConfig, appliedIndex uint64) {
	if appliedIndex > c.votersIndex {
		c.voters, c.votersIndex = voters, appliedIndex
	}
}

func (c *diskCheck) hasAnswered(id memberID) bool {
	return id.getNodeID() == c.config.NodeID || slices.Contains(c.witnesses, id.getNodeID())
}

func (c *diskCheck) handleMessage(from meta.NodeID, message *memberMessage) {
	switch {
	case slices.Contains(c.witnesses, from):
	case message.kind == messageProbeReply && message.nonce == c.nonce:
		c.witnesses = append(c.witnesses, from)
		c.updateVoters(message.voters, message.appliedIndex)
	case message.kind == messageRaft && c.voters.getRole(memberID(message.raft.From)) == roleNonVoter:
		c.sendToMember(from, &memberMessage{kind: messageProbe, nonce: c.nonce})
	}
}

// advanceCheck probes the voters that have not answered, and reports whether the check has passed:
// all have answered, or after DiskCheckTimeout enough to form a majority with this node.
func (c *diskCheck) advanceCheck(now hlc.Instant) bool {
	silentVoters := slices.DeleteFunc(c.voters.listAll(), c.hasAnswered)
	if len(silentVoters) == 0 || c.voters.hasQuorum(c.hasAnswered) && now.Sub(c.startedAt) >= c.config.DiskCheckTimeout {
		return true
	}
	if now >= c.nextProbe {
		c.nextProbe = now.Add(c.config.TickInterval)
		for _, id := range silentVoters {
			c.sendToMember(id.getNodeID(), &memberMessage{kind: messageProbe, nonce: c.nonce})
		}
	}
	return false
}

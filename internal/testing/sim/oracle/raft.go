package oracle

import (
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
)

// RaftModel checks Raft's safety properties on all groups of a run, the system group included:
// a term has one leader, an index has one entry per term, and all replicas apply the same log.
type RaftModel struct {
	groups map[meta.RangeID]*groupHistory
}

type groupHistory struct {
	name    string
	leaders map[meta.Term]*RaftChecker
	sent    map[entryID]entryDigest
	applied map[meta.LogIndex]entryDigest
	// lastApplied is the highest entry of applied, and acknowledged the last that each node has reported as durable.
	lastApplied  entryID
	acknowledged map[meta.NodeID]entryID
}

type entryID struct {
	index meta.LogIndex
	term  meta.Term
}

type entryDigest struct {
	term      meta.Term
	entryType raftpb.EntryType
	checksum  uint32
}

// RaftChecker reports one process to a RaftModel. It implements raftutil.Observer.
type RaftChecker struct {
	model  *RaftModel
	nodeID meta.NodeID
}

// NewProcessChecker returns the checker of a process that runs as nodeID.
func (m *RaftModel) NewProcessChecker(nodeID meta.NodeID) *RaftChecker {
	return &RaftChecker{model: m, nodeID: nodeID}
}

func (m *RaftModel) getGroup(groupID meta.RangeID) *groupHistory {
	if group := m.groups[groupID]; group != nil {
		return group
	}
	group := &groupHistory{
		name:    fmt.Sprint("range ", groupID),
		leaders: map[meta.Term]*RaftChecker{}, sent: map[entryID]entryDigest{}, applied: map[meta.LogIndex]entryDigest{},
		acknowledged: map[meta.NodeID]entryID{},
	}
	if groupID == raftutil.SystemGroupID {
		group.name = "the system group"
	}
	m.groups[groupID] = group
	return group
}

// NewRaftModel returns the model of a run that has not started.
func NewRaftModel() *RaftModel { return &RaftModel{groups: map[meta.RangeID]*groupHistory{}} }

// ObserveSend checks the messages that only a leader sends. Two processes of one node count as two leaders.
func (c *RaftChecker) ObserveSend(groupID meta.RangeID, message *raftpb.Message) {
	if message.Type == raftpb.MsgAppResp && !message.Reject && groupID == raftutil.SystemGroupID {
		c.model.getGroup(groupID).acknowledged[c.nodeID] = entryID{index: meta.LogIndex(message.Index), term: meta.Term(message.Term)}
	}
	if message.Type != raftpb.MsgApp && message.Type != raftpb.MsgHeartbeat {
		return
	}
	group, term := c.model.getGroup(groupID), meta.Term(message.Term)
	if first := recordFirst(group.leaders, term, c); first != c {
		Fail("term %d of %s has two leaders: a process of node %d, and then one of node %d", term, group.name, first.nodeID, c.nodeID)
	}
	for i := range message.Entries {
		digest := computeDigest(&message.Entries[i])
		id := entryID{index: meta.LogIndex(message.Entries[i].Index), term: digest.term}
		if first := recordFirst(group.sent, id, digest); first != digest {
			Fail("node %d sends %+v at index %d of %s, which held %+v", c.nodeID, digest, id.index, group.name, first)
		}
	}
}

// ObserveApply checks that every replica applies the same entry at an index.
func (c *RaftChecker) ObserveApply(groupID meta.RangeID, entry *raftpb.Entry) {
	group, digest := c.model.getGroup(groupID), computeDigest(entry)
	if first := recordFirst(group.applied, meta.LogIndex(entry.Index), digest); first != digest {
		Fail("node %d applies %+v at index %d of %s, where %+v is committed", c.nodeID, digest, entry.Index, group.name, first)
	}
	if index := meta.LogIndex(entry.Index); index > group.lastApplied.index {
		group.lastApplied = entryID{index: index, term: digest.term}
	}
}

// HasWholeSystemLog reports whether a node has acknowledged every entry that any replica of the system group has applied.
func (m *RaftModel) HasWholeSystemLog(nodeID meta.NodeID) bool {
	group := m.getGroup(raftutil.SystemGroupID)
	acknowledged := group.acknowledged[nodeID]
	return acknowledged.index >= group.lastApplied.index && acknowledged.term >= group.lastApplied.term
}

func computeDigest(entry *raftpb.Entry) entryDigest {
	return entryDigest{term: meta.Term(entry.Term), entryType: entry.Type, checksum: crc32.ChecksumIEEE(entry.Data)}
}

// recordFirst returns the first value that it was given for key.
func recordFirst[K comparable, V any](values map[K]V, key K, value V) V {
	if first, isKnown := values[key]; isKnown {
		return first
	}
	values[key] = value
	return value
}

package system

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
)

// NodeSummary describes one node.
type NodeSummary struct {
	Record meta.NodeRecord
	// IsDead is true while the node's replicas are being, or have been, replaced.
	IsDead        bool
	IsSystemVoter bool
	// IsWrittenOff means that restarted nodes have stopped waiting for the node.
	IsWrittenOff bool
	// Counts comes from the directory, and is the progress of a drain or a decommission.
	Counts directory.NodeCounts
	// Load is the node's last report, without HotRanges.
	Load meta.NodeLoad
	// Degradation is known only to the leader, and is nil for a healthy node.
	Degradation *peerhealth.Degradation
	// AwaitedNodes is set only while IsWrittenOff, to the other absent nodes that the system group or some range still waits for.
	AwaitedNodes []meta.NodeID
}

// Summary describes the cluster, as one member knows it.
type Summary struct {
	// Leader is zero if no leader is known.
	Leader     meta.NodeID
	RangeCount int
	// Health is known only to the leader. Any other member counts all ranges as under-replicated.
	Health
	// Nodes[i].Record.ID is i+1.
	Nodes            []NodeSummary
	LeasePreferences []placement.LeasePreference
	Upgrade          UpgradeSummary
	Backup           backupstate.State
	Settings         settings.Values
}

// SetMembership drains a node, decommissions it, or returns it to service. Only the decommission of a node
// whose absence prevents a leader works without one; see override.go.
// A decommission is refused unless the nodes of group could be decommissioned too.
//
// It is safe for concurrent use. done is called at most once, from any goroutine, and must not block;
// it is not called after the system thread has stopped. Its error is a *NotLeaderError or a *meta.Error.
func (m *Member) SetMembership(nodeID meta.NodeID, membership meta.Membership, done func(NodeSummary, error), group ...meta.NodeID) {
	if nodeID == 0 || membership >= meta.MembershipRemoved {
		done(NodeSummary{}, meta.NewError(meta.CodeInvalidArgument, "cannot set membership %d on node %d", membership, nodeID))
		return
	}
	group = slices.Compact(slices.Sorted(slices.Values(append([]meta.NodeID{nodeID}, group...))))
	m.Executor.Post(func() {
		if m.replica == nil || m.replica.leader == nil {
			if err := m.setMembershipWithoutLeader(nodeID, membership, group); err != nil {
				done(NodeSummary{}, err)
				return
			}
			summary := m.summarizeOverride(nodeID)
			m.writer.runWhenDurable(func() { done(summary, nil) })
			return
		}
		l := m.replica.leader
		l.setMembership(nodeID, membership, group, func(err error) {
			if err != nil {
				done(NodeSummary{}, err)
				return
			}
			done(l.state.summarizeNode(l.state.getNode(nodeID)), nil)
		})
	})
}

// SetLeasePreference replaces the preference of a prefix. An empty Region removes it.
// It follows the calling convention of SetMembership.
func (m *Member) SetLeasePreference(preference placement.LeasePreference, done func(error)) {
	if len(preference.Prefix) > meta.MaxKeyBytes || len(preference.Region) > maxNameBytes {
		done(meta.NewError(meta.CodeInvalidArgument, "prefix has %d bytes and region has %d, expected at most %d and %d",
			len(preference.Prefix), len(preference.Region), meta.MaxKeyBytes, maxNameBytes))
		return
	}
	m.proposeCommand(setPreferenceCommand{preference}, func(_ *state, err error) { done(err) })
}

// GetSummary answers from local state, with no quorum. It fails if this node holds no replica of the group.
// It follows the calling convention of SetMembership.
func (m *Member) GetSummary(done func(Summary, error)) { m.GetSummaryWithout(nil, done) }

// GetSummaryWithout is GetSummary for a caller that got no answer from unreachableNodes. Their ranges count as under-replicated.
func (m *Member) GetSummaryWithout(unreachableNodes []meta.NodeID, done func(Summary, error)) {
	m.Executor.Post(func() {
		if !m.hasState() {
			done(Summary{}, &NotLeaderError{})
			return
		}
		summary := m.replica.state.buildSummary()
		summary.Leader = m.GetLeader()
		if l := m.replica.leader; l != nil {
			summary.Health = l.assessHealth(unreachableNodes)
			awaitedNodes := l.listAbsentVerifiers()
			for i, node := range summary.Nodes {
				summary.Nodes[i].Degradation = l.getSession(node.Record.ID).hints.degradation
				if node.IsWrittenOff && node.Record.Membership != meta.MembershipRemoved {
					summary.Nodes[i].AwaitedNodes = awaitedNodes
				}
			}
		}
		for i, node := range summary.Nodes {
			summary.Nodes[i] = m.summarizeMembership(node)
		}
		done(summary, nil)
	})
}

// GetDirectory returns the local directory, or false if this node holds no replica of the group.
// It is safe for concurrent use.
func (m *Member) GetDirectory() (directory.Snapshot, bool) {
	if snapshot := m.publishedDirectory.Load(); snapshot != nil {
		return *snapshot, true
	}
	return directory.Snapshot{}, false
}

// IsDirectoryOutdated reports whether this member has applied no entry for longer than a failover takes.
// Heartbeats keep the log growing, so it has then lost its leader or its disk. It is safe for concurrent use.
func (m *Member) IsDirectoryOutdated() bool {
	return m.Time.ReadMonotonic().Sub(hlc.Instant(m.lastAppliedAt.Load())) > 2*m.config.StallTimeout
}

// GetLeader returns the leader that this member knows, or zero. It is safe for concurrent use.
func (m *Member) GetLeader() meta.NodeID { return meta.NodeID(m.publishedLeader.Load()) }

// CanHandOverLeadership reports whether this node leads the group and another voter could.
// A shutdown waits until it is false. It is safe for concurrent use.
func (m *Member) CanHandOverLeadership() bool { return m.hasSuccessor.Load() }

// IsGroupForming reports whether this node leads a group that still waits for initial nodes or changes its
// membership. It is safe for concurrent use.
func (m *Member) IsGroupForming() bool { return m.isForming.Load() }

func (m *Member) runOnLeader(refuse func(error), task func(*leader)) {
	m.Executor.Post(func() {
		if m.replica == nil || m.replica.leader == nil {
			refuse(&NotLeaderError{Leader: m.GetLeader()})
			return
		}
		task(m.replica.leader)
	})
}

// proposeCommand passes done the state right after c has applied, unless there is an error.
func (m *Member) proposeCommand(c encodableCommand, done func(*state, error)) {
	m.runOnLeader(func(err error) { done(nil, err) }, func(l *leader) {
		l.proposals.enqueueUrgently(c, func(err error) { done(l.state, err) })
	})
}

func (s *state) buildSummary() Summary {
	summary := Summary{RangeCount: s.directory.CountRanges(), LeasePreferences: s.preferences, Upgrade: s.summarizeUpgrade()}
	summary.Backup, summary.Settings = s.backup, s.getSettings()
	summary.UnderReplicatedCount = summary.RangeCount
	for _, node := range s.nodes {
		summary.Nodes = append(summary.Nodes, s.summarizeNode(node))
	}
	return summary
}

func (s *state) summarizeNode(node *nodeState) NodeSummary {
	return NodeSummary{
		Record:        node.getRecord(),
		IsDead:        node.isDead,
		IsSystemVoter: node.isVoter(),
		IsWrittenOff:  node.revocation == revocationLost,
		Counts:        s.counts.GetNodeCounts(node.id),
		Load:          node.report.load,
	}
}

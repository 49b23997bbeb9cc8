package member

import (
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/leader"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// SetMembership drains a node, decommissions it, or returns it to service. Only the decommission of a node
// whose absence prevents a leader works without one; see olddisk/override.go.
// A decommission is refused unless the nodes of group could be decommissioned too.
//
// It is safe for concurrent use. done is called at most once, from any goroutine, and must not block;
// it is not called after the system thread has stopped. Its error is a *NotLeaderError or a *meta.Error.
func (m *Member) SetMembership(nodeID meta.NodeID, membership meta.Membership, done func(system.NodeSummary, error), group ...meta.NodeID) {
	if nodeID == 0 || membership >= meta.MembershipRemoved {
		done(system.NodeSummary{}, meta.NewError(meta.CodeInvalidArgument, "cannot set membership %d on node %d", membership, nodeID))
		return
	}
	group = slices.Compact(slices.Sorted(slices.Values(append([]meta.NodeID{nodeID}, group...))))
	m.Executor.Post(func() {
		if m.replica == nil || m.replica.leader == nil {
			if err := m.guard.SetMembershipWithoutLeader(nodeID, membership, group, m.GetLeader()); err != nil {
				done(system.NodeSummary{}, err)
				return
			}
			summary := m.guard.SummarizeOverride(nodeID)
			m.writer.runWhenDurable(func() { done(summary, nil) })
			return
		}
		s := m.replica.state
		m.replica.leader.SetMembership(nodeID, membership, group, func(err error) {
			if err != nil {
				done(system.NodeSummary{}, err)
				return
			}
			done(s.SummarizeNode(s.GetNode(nodeID)), nil)
		})
	})
}

// SetLeasePreference replaces the preference of a prefix. An empty Region removes it.
// It follows the calling convention of SetMembership.
func (m *Member) SetLeasePreference(preference placement.LeasePreference, done func(error)) {
	if len(preference.Prefix) > meta.MaxKeyBytes || len(preference.Region) > system.MaxNameBytes {
		done(meta.NewError(meta.CodeInvalidArgument, "prefix has %d bytes and region has %d, expected at most %d and %d",
			len(preference.Prefix), len(preference.Region), meta.MaxKeyBytes, system.MaxNameBytes))
		return
	}
	m.proposeCommand(state.SetPreferenceCommand{Preference: preference}, func(_ *state.State, err error) { done(err) })
}

// GetSummary answers from local state, with no quorum. It fails if this node holds no replica of the group.
// It follows the calling convention of SetMembership.
func (m *Member) GetSummary(done func(system.Summary, error)) { m.GetSummaryWithout(nil, done) }

// GetSummaryWithout is GetSummary for a caller that got no answer from unreachableNodes. Their ranges count as under-replicated.
func (m *Member) GetSummaryWithout(unreachableNodes []meta.NodeID, done func(system.Summary, error)) {
	m.Executor.Post(func() {
		if !m.hasState() {
			done(system.Summary{}, &system.NotLeaderError{})
			return
		}
		summary := m.replica.state.BuildSummary()
		summary.Leader = m.GetLeader()
		if l := m.replica.leader; l != nil {
			l.CompleteSummary(&summary, unreachableNodes)
		}
		for i, node := range summary.Nodes {
			summary.Nodes[i] = m.guard.SummarizeMembership(node)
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

func (m *Member) runOnLeader(refuse func(error), task func(*leader.Leader)) {
	m.Executor.Post(func() {
		if m.replica == nil || m.replica.leader == nil {
			refuse(&system.NotLeaderError{Leader: m.GetLeader()})
			return
		}
		task(m.replica.leader)
	})
}

// proposeCommand passes done the state right after c has applied, unless there is an error.
func (m *Member) proposeCommand(c state.Command, done func(*state.State, error)) {
	m.runOnLeader(func(err error) { done(nil, err) }, func(l *leader.Leader) {
		s := m.replica.state
		l.ProposeCommand(c, func(err error) { done(s, err) })
	})
}

// CheckStop passes done true if a range or the system group may have no majority without the node and unreachableNodes,
// and without the draining and decommissioning nodes, which may stop at any time. It follows the calling convention of SetMembership.
func (m *Member) CheckStop(nodeID meta.NodeID, unreachableNodes []meta.NodeID, done func(isNeeded bool, err error)) {
	m.runOnLeader(func(err error) { done(false, err) }, func(l *leader.Leader) { l.CheckStop(nodeID, unreachableNodes, done) })
}

// DescribeTerm returns a text that changes whenever this member learns of another leadership. It is safe for concurrent use.
func (m *Member) DescribeTerm() string {
	return fmt.Sprintf("%d.%d", m.publishedTerm.Load(), m.GetLeader())
}

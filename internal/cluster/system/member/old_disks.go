package member

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/leader"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// RetireCopy succeeds if the copy may be set aside, and fails with meta.CodeConditionFailed while a recovery may need it.
// A copy at the node's recorded address has replaced the node's disk, so its ID is revoked, which ends every wait for it.
// At another address, the original may return. It follows the calling convention of SetMembership.
func (m *Member) RetireCopy(request system.RetireRequest, done func(error)) {
	m.Executor.Post(func() {
		if record, _ := m.GetView().GetNode(request.NodeID); record.Address == request.Address && m.hasState() {
			m.guard.OverrideWait(request.NodeID)
		}
	})
	m.runOnLeader(done, func(l *leader.Leader) { l.RetireCopy(request, done) })
}

// ReportDivergence has the ID of a node that has stopped with ErrDiverged written off. That is no override: the node's current
// disk is gone, and the copy has verified nothing that an answer could report. It is safe for concurrent use.
func (m *Member) ReportDivergence(nodeID meta.NodeID) {
	m.Executor.Post(func() { m.guard.ReportDivergence(nodeID) })
}

// ListAwaitedNodes returns the nodes without which this member cannot vote or campaign. It is safe for concurrent use.
func (m *Member) ListAwaitedNodes() []meta.NodeID { return m.guard.ListAwaitedNodes() }

// IsMoveUncommitted reports whether the member must not vote, because the other nodes have yet to record its address.
// It is safe for concurrent use.
func (m *Member) IsMoveUncommitted() bool { return m.guard.IsMoveUncommitted() }

// AdmitSender reports whether a message may be handled although the agent's view, which lags, lacks its sender.
func (m *Member) AdmitSender(sender meta.NodeID) bool { return m.guard.AdmitSender(sender) }

// refuseDisk stops the process that has sent r through from.
func (m *Member) refuseDisk(from meta.NodeID, r *protocol.Request, outcome protocol.HeartbeatOutcome) {
	m.Network.Send(from, meta.ChannelSystemReply, r.NewDiskRefusal(outcome, m.GetLeader()).EncodeReply())
}

// GetState implements olddisk.Replica.
func (r *replica) GetState() *state.State { return r.state }

// IsLeader implements olddisk.Replica.
func (r *replica) IsLeader() bool { return r.leader != nil }

// PermitCampaign implements olddisk.Replica.
func (r *replica) PermitCampaign(now hlc.Instant) { r.scheduleElection(now, 0) }

// DecodeUnapplied implements olddisk.Replica.
func (r *replica) DecodeUnapplied() state.UnappliedEntries {
	unapplied, err := state.DecodeUnappliedEntries(r.listUnappliedEntries())
	r.recordFatalError(err)
	return unapplied
}

// RevokeDivergedNode implements olddisk.Replica.
func (r *replica) RevokeDivergedNode(nodeID meta.NodeID) {
	if r.leader != nil {
		r.leader.RevokeDivergedNode(nodeID)
	}
}

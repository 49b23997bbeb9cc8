package store

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// proposal is an entry that this leader has appended, until a majority has applied it.
// It is never proposed again: a retry is a new proposal with a new timestamp.
type proposal struct {
	index  meta.LogIndex
	writes []pendingWrite
	// done, if not nil, gets the outcome of a command other than writes.
	done       func(*meta.Error)
	isRejected bool
}

// proposeCommand appends command under the applied lease. The caller is the leader, and has not begun a handover.
func (r *localReplica) proposeCommand(command *replica.Command, sizeHint int, p proposal) {
	leader := r.leader
	r.startWaitingForFollowers()
	command.LeaseSequence = r.state.Lease.Sequence
	var isAppended bool
	if p.index, isAppended = r.group.Propose(command, sizeHint); !isAppended {
		p.failProposal(r.store, r.newNotLeaseholderError())
		return
	}
	if command.Kind != replica.CommandWrite {
		leader.controlIndex = p.index
	}
	leader.proposals = r.store.pipeline.freeProposals.appendTo(leader.proposals, p)
	r.markChanged()
	r.store.pipeline.enqueueReplica(r)
}

func (p *proposal) failProposal(s *Store, refusal *meta.Error) {
	for i := range p.writes {
		p.writes[i].finishWrite(s, 0, refusal)
	}
	if p.done != nil {
		p.done(refusal)
	}
}

// recordOutcome stores the effect of an applied entry in its proposal, if this leader made it.
func (r *localReplica) recordOutcome(entry *raftpb.Entry, effect *replica.Effect) {
	leader := r.leader
	if leader == nil || leader.appliedCount == len(leader.proposals) {
		return
	}
	p := &leader.proposals[leader.appliedCount]
	if p.index != meta.LogIndex(entry.Index) {
		return
	}
	leader.appliedCount++
	p.isRejected = effect.IsRejected
	for i := range p.writes {
		p.writes[i].result = effect.Results[i]
	}
}

// acknowledgeProposals answers the proposals that a majority of the voters has applied.
func (r *localReplica) acknowledgeProposals() {
	leader := r.leader
	if leader == nil || leader.appliedCount == 0 || r.store.err != nil {
		return
	}
	majorityApplied := leader.followers.GetMajorityApplied(r.state.Descriptor, r.state.AppliedIndex)
	for leader.appliedCount > 0 && leader.proposals[0].index <= majorityApplied {
		p := leader.proposals[0]
		leader.proposals, leader.appliedCount = r.store.pipeline.freeProposals.removeFirst(leader.proposals, 1), leader.appliedCount-1
		for i := range p.writes {
			r.answerWrite(&p.writes[i], r.store.now.Sub(p.writes[0].admittedAt))
		}
		r.store.pipeline.freeWrites.releaseSlice(p.writes)
		if p.done != nil && p.isRejected {
			p.done(meta.NewError(meta.CodeUnavailable, "range %d changed while the request was in progress", r.getRangeID()))
		} else if p.done != nil {
			p.done(nil)
		}
	}
	if leader.handover != nil {
		r.requestReconcile()
	}
	r.checkSize()
}

// abandonSplitOffWrites runs before a snapshot. A follower that skips a split by snapshot reports an index
// beyond the writes to the right half, which it has not applied.
func (r *localReplica) abandonSplitOffWrites() {
	isSplitOff := func(pending pendingWrite) bool { return !r.state.Descriptor.Span.ContainsKey(pending.write.Key) }
	if slices.ContainsFunc(r.leader.proposals, func(p proposal) bool { return slices.ContainsFunc(p.writes, isSplitOff) }) {
		r.abandonProposals("the range split before a majority applied the request")
	}
}

// abandonProposals answers all proposals with outcome_unknown. Their entries may still commit.
func (r *localReplica) abandonProposals(reason string) {
	leader := r.leader
	if len(leader.proposals) == 0 {
		return
	}
	refusal := meta.NewError(meta.CodeOutcomeUnknown, "range %d on node %d: %s", r.getRangeID(), r.store.config.NodeID, reason)
	proposals := leader.proposals
	leader.proposals, leader.appliedCount = nil, 0
	for i := range proposals {
		proposals[i].failProposal(r.store, refusal)
	}
}

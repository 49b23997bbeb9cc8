package member

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
	"github.com/tidemark-db/tidemark/internal/cluster/system/leader"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

func (r *replica) startLeading(term meta.Term) *leader.Leader {
	return leader.New(leader.Dependencies{
		Config: &r.config, Time: r.Time, Clock: r.Clock, Network: r.Network, Executor: r.Executor, Logger: r.Logger, Random: r.random,
		Replica: r, Group: &r.group, State: r.state, History: &r.history,
		ListOverriddenNodes: r.guard.ListOverriddenNodes, SendToMember: r.sendToMember, RecordFatalError: r.recordFatalError,
	}, leader.Election{
		MemberID: r.id, Term: term, Reason: r.election.campaignReason, PreviousLeader: r.election.lastLeader, LogChangedAt: r.logChangedAt,
	})
}

func (r *replica) stopLeading() {
	r.snapshots.transfers = nil
	r.hasSuccessor.Store(false)
	r.isForming.Store(false)
	if former := r.leader; former != nil {
		r.leader = nil
		former.Stop()
	}
}

// GetVoters implements leader.Replica and olddisk.Replica.
func (r *replica) GetVoters() state.VoterConfig { return r.voters }

// IsDraining implements leader.Replica and olddisk.Replica.
func (r *replica) IsDraining() bool { return r.isDraining }

// IsVoterChangeKnown implements leader.Replica.
func (r *replica) IsVoterChangeKnown() bool { return r.state.AppliedIndex > r.lastIndexAtChange }

// IsDiskStalled implements leader.Replica.
func (r *replica) IsDiskStalled(now hlc.Instant) bool {
	return r.writer.getSyncDuration(now) > r.config.StallTimeout
}

// GetUnpausedSince implements leader.Replica.
func (r *replica) GetUnpausedSince() hlc.Instant { return r.election.unpausedSince }

// GetLastAppliedAt implements leader.Replica.
func (r *replica) GetLastAppliedAt() hlc.Instant { return hlc.Instant(r.lastAppliedAt.Load()) }

// GetPublishedDirectory implements leader.Replica.
func (r *replica) GetPublishedDirectory() *directory.Snapshot { return r.publishedDirectory.Load() }

package store

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// proposer appends the commands of leaders, and answers each once a majority has applied it.
type proposer struct {
	*environment
	replicas  *replicaIndex
	scheduler *scheduler
	admission *flowcontrol.Controller
	health    *health
	closing   *closer
	results   *writeResults
	storage   *storage
	// checkSize follows each acknowledgement.
	checkSize func(*localReplica)

	freeWrites freeList[pendingWrite]
}

// proposal is an entry that this leader has appended, until a majority has applied it.
// It is never proposed again: a retry is a new proposal with a new timestamp.
type proposal struct {
	index  meta.LogIndex
	writes []pendingWrite
	// data is that of the entry, while it has the only copy of some of writes.
	data []byte
	// done, if not nil, gets the outcome of a command other than writes.
	done       func(*meta.Error)
	isRejected bool
	proposedAt hlc.Instant
}

// getWrites returns p.writes, in each of which write is set.
func (p *proposal) getWrites() []pendingWrite {
	if p.data != nil {
		var command replica.Command
		_ = command.Decode(p.data) // This node has encoded it.
		for i := range p.writes {
			if p.writes[i].write == nil {
				p.writes[i].write = &command.Writes[i].Write
			}
		}
		p.data = nil
	}
	return p.writes
}

// releaseBorrowed lets data, which is that of the entry, replace the writes that p borrows.
func (p *proposal) releaseBorrowed(data []byte) {
	for i := range p.writes {
		if pending := &p.writes[i]; pending.isBorrowed {
			pending.write, pending.isBorrowed, p.data = nil, false, data
		}
	}
}

// proposeCommand appends command under getProposalLease. The caller is the leader, and has not begun a handover.
func (pr *proposer) proposeCommand(r *localReplica, command *replica.Command, sizeHint int, p proposal) {
	leader := r.leader
	pr.startWaitingForFollowers(r, command)
	command.LeaseSequence = r.getProposalLease().Sequence
	data := command.AppendTo(make([]byte, 0, sizeHint))
	p.releaseBorrowed(data)
	var isAppended bool
	if p.index, isAppended = r.group.Propose(command, data); !isAppended {
		leader.locks.cancelNextEntry(r)
		pr.results.failProposal(&p, pr.newNotLeaseholderError(r))
		return
	}
	if command.IsControl() {
		leader.controlIndex = p.index
	}
	p.proposedAt = pr.now
	leader.proposals.Append(p)
	pr.closing.markChanged(r)
	pr.scheduler.enqueueReplica(r)
}

// recordOutcome stores the effect of an applied entry in its proposal, if this leader made it.
func (r *localReplica) recordOutcome(entry *raftpb.Entry, effect *replica.Effect) {
	leader := r.leader
	if leader == nil || leader.appliedCount == leader.proposals.GetLength() {
		return
	}
	p := &leader.proposals.GetAll()[leader.appliedCount]
	if p.index != meta.LogIndex(entry.Index) {
		return
	}
	leader.appliedCount++
	prefetch.LoadWholeSlice(p.writes)
	p.isRejected = effect.IsRejected
	for i := range p.writes {
		if p.writes[i].result = effect.Results[i]; effect.Results[i].Outcome != replica.OutcomeCommitted {
			p.getWrites() // answerWrite reads the write to explain the outcome.
		}
	}
}

// acknowledgeProposals answers the proposals that a majority of the voters has applied.
func (pr *proposer) acknowledgeProposals(r *localReplica) {
	leader := r.leader
	if leader == nil || leader.appliedCount == 0 || pr.err != nil {
		return
	}
	majorityApplied := leader.followers.GetMajorityApplied(r.state.Descriptor, r.state.AppliedIndex)
	for leader.appliedCount > 0 && leader.proposals.GetAll()[0].index <= majorityApplied {
		p := leader.proposals.GetAll()[0]
		leader.proposals.RemoveFirst(1)
		leader.appliedCount--
		for i := range p.writes {
			pr.answerWrite(r, &p.writes[i], pr.now.Sub(p.writes[0].admittedAt))
		}
		pr.freeWrites.releaseSlice(p.writes)
		if p.done != nil && p.isRejected {
			p.done(meta.NewError(meta.CodeUnavailable, "range %d changed while the request was in progress", r.getRangeID()))
		} else if p.done != nil {
			p.done(nil)
		}
	}
	if leader.handover != nil {
		pr.scheduler.requestReconcile(r)
	}
	pr.checkSize(r)
}

// abandonSplitOffWrites runs before a snapshot. A follower that skips a split by snapshot reports an index
// beyond the writes to the right half, which it has not applied.
func (pr *proposer) abandonSplitOffWrites(r *localReplica) {
	isSplitOff := func(pending pendingWrite) bool {
		span := r.state.Descriptor.Span
		return !span.ContainsKey(pending.write.Key) || pending.step != nil && !pending.step.Part.IsWithin(span)
	}
	if slices.ContainsFunc(r.leader.proposals.GetAll(), func(p proposal) bool { return slices.ContainsFunc(p.getWrites(), isSplitOff) }) {
		pr.abandonProposals(r, "the range split before a majority applied the request")
	}
}

// abandonProposals answers all proposals with outcome_unknown. Their entries may still commit.
func (pr *proposer) abandonProposals(r *localReplica, reason string) {
	leader := r.leader
	if leader.proposals.GetLength() == 0 {
		return
	}
	requestErr := meta.NewError(meta.CodeOutcomeUnknown, "range %d on node %d: %s", r.getRangeID(), pr.config.NodeID, reason)
	proposals := slices.Clone(leader.proposals.GetAll())
	leader.proposals.Truncate(0)
	leader.appliedCount, leader.abandonedIndex = 0, r.group.GetLastIndex()
	for i := range proposals {
		pr.results.failProposal(&proposals[i], requestErr)
	}
}

// startWaitingForFollowers runs before an append, which puts every follower behind.
func (pr *proposer) startWaitingForFollowers(r *localReplica, command *replica.Command) {
	for i := range r.leader.followers {
		if follower := &r.leader.followers[i]; follower.Applied >= r.group.GetLastIndex() {
			follower.WaitingSince = pr.now
		}
	}
	if command.Kind == replica.CommandWrite {
		pr.scheduler.awaitProgress(r, pr.now.Add(retransmitTimeout))
	} else {
		pr.scheduler.wakeAfter(r, retransmitTimeout)
	}
}

// verifyZeroSum resolves replica.OutcomeSumUnverified by the version of key that the recorded write has left at timestamp.
// It can wait for the disk, but only for a record from before clusterversion.RecordedAbsentSums.
func (pr *proposer) verifyZeroSum(r *localReplica, key []byte, timestamp hlc.Timestamp) replica.Outcome {
	var counter replica.Counter
	switch {
	case !r.state.Descriptor.Span.ContainsKey(key):
		return replica.OutcomeOutsideRange
	case pr.storage.data.Get([][]byte{key}, max(timestamp, r.state.CollectionThreshold), &counter) != nil:
		return replica.OutcomeSumUnverified
	case counter.Timestamp != timestamp && timestamp < r.state.CollectionThreshold:
		// The version was replaced, or has expired, at or below the threshold.
		return replica.OutcomeSumUnverified
	case counter.Timestamp == timestamp && !counter.IsInvalid && counter.Value == 0:
		return replica.OutcomeCommitted
	}
	return replica.OutcomeRequestIDReused
}

// answerWrite translates the result of an applied write. latency is that of the oldest write of its entry,
// because the newest may have arrived just before its range's turn, and would hide a queue.
func (pr *proposer) answerWrite(r *localReplica, pending *pendingWrite, latency time.Duration) {
	result := &pending.result
	pr.admission.RecordAcknowledgement(pending.sizeBytes, latency)
	if pending.step != nil && result.Outcome != replica.OutcomeOutsideRange && result.Outcome != replica.OutcomeLeaseChanged {
		pr.answerStep(r, pending)
		return
	}
	if result.Outcome == replica.OutcomeSpanDivided && !r.state.Descriptor.Span.ContainsKey(pending.write.Key) {
		// A later split has moved the range's end below the interval.
		result.Outcome = replica.OutcomeOutsideRange
	}
	if result.Outcome == replica.OutcomeSpanDivided && r.state.Descriptor.Span.ContainsSpan(pending.write.GetDeletedSpan()) {
		// A later merge has moved it above the interval, so a retry succeeds. One with IsRetry would get the recorded result again.
		if pending.write.IsRetry {
			pr.results.finishWrite(pending, 0, meta.NewMergedSpanError())
			return
		}
		result.Outcome = replica.OutcomeLeaseChanged
	}
	if result.Outcome == replica.OutcomeSumUnverified {
		result.Outcome = pr.verifyZeroSum(r, pending.write.Key, result.Timestamp)
	}
	var requestErr *meta.Error
	switch result.Outcome {
	case replica.OutcomeCommitted:
		pr.results.acknowledgeWrite(pending, result.Timestamp)
		return
	case replica.OutcomeConditionFailed:
		requestErr = meta.NewError(meta.CodeConditionFailed, "the key's version is %d, not if_timestamp %d", result.Timestamp, pending.write.IfTimestamp)
		requestErr.Timestamp = result.Timestamp
	case replica.OutcomeAboveMaxTimestamp:
		requestErr = pending.write.NewTimestampBoundError(result.Timestamp)
	case replica.OutcomeRequestIDExpired:
		requestErr = pending.write.RequestID.NewExpiredError(result.Timestamp)
	case replica.OutcomeRequestIDReused:
		requestErr = meta.NewError(meta.CodeConditionFailed, "the request_id belongs to a put, delete or commit of the key at timestamp %s", result.Timestamp)
	case replica.OutcomeSumUnverified:
		requestErr = meta.NewError(meta.CodeRequestIDExpired,
			"the request_id belongs to a put, delete, commit or increment to 0 at timestamp %s, whose version is no longer readable", result.Timestamp)
	case replica.OutcomeNotInteger:
		requestErr = meta.NewError(meta.CodeConditionFailed, "the value of key %.64q is not a decimal 64-bit integer", pending.write.Key)
		requestErr.Timestamp = result.Timestamp
	case replica.OutcomeOverflow:
		requestErr = meta.NewError(meta.CodeConditionFailed, "adding delta %d to the value %d overflows a 64-bit integer", pending.write.Delta, result.Value)
		requestErr.Timestamp = result.Timestamp
	case replica.OutcomeSpanDivided:
		requestErr = meta.NewDividedSpanError(r.state.Descriptor.Span.End)
	case replica.OutcomeOutsideRange:
		requestErr = pr.replicas.newMismatchError(r.state.GetInfo())
	case replica.OutcomeLeaseChanged:
		requestErr = pr.newNotLeaseholderError(r)
	default:
		requestErr = meta.NewError(meta.CodeConditionFailed, "a commit with the same request_id has failed")
	}
	pr.results.finishWrite(pending, 0, requestErr)
}

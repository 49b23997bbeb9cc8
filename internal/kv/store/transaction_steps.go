package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
)

// resolutionTimeout is the waitTimeout of queries and decisions. It is longer, because a lost decision costs a recovery.
const resolutionTimeout = 4 * time.Second

// pendingStep is what a pendingWrite of the transaction protocol has beyond its header.
type pendingStep struct {
	header meta.Write
	replica.ValidatedStep
	// requestedFailure is the Failure that the coordinator has sent.
	requestedFailure *meta.Failure
	sharing          meta.LockSharing
	hasWaitedForLock bool
	// senderActiveAt is that of meta.StepRequest. isAborting is true once abortQueuedParts has refused the part.
	senderActiveAt *atomic.Int64
	isAborting     bool
	vote           meta.Vote
}

// ExecuteStep proposes a valid request of a coordinator, and calls done as Write does. A vote with a timestamp waits until
// the cluster time has reached it. A meta.StepQuery or meta.StepDecide is never refused for overload, because it releases locks.
func (s *Store) ExecuteStep(rangeID meta.RangeID, request *meta.StepRequest, done func(meta.Vote, *meta.Error)) {
	present := hlc.ReadTime(s.deps.Time)
	startDelay := min(request.GetStartDelay(present), meta.MaxStartDelay)
	latestStart := present.Add(startDelay)
	if !request.HasPart() {
		latestStart = present.Add(meta.MaxStartDelay) // A query or a decision may abort an attempt before its start.
	}
	if requestErr := request.ID.Attempt.CheckLifetime(latestStart); requestErr != nil {
		requestErr.Timestamp = present
		done(meta.Vote{}, requestErr)
		return
	}
	if !s.deps.Versions.IsActive(clusterversion.ShortAnchors) && request.HasShortAnchor() {
		done(meta.Vote{}, meta.NewError(meta.CodeInvalidArgument, "the shortened anchor %.64q needs cluster version %d", request.Header.Key, clusterversion.ShortAnchors))
		return
	}
	if !s.deps.Versions.IsActive(clusterversion.SharedWriteLocks) && request.Part.HasAddition() {
		// The coordinator has seen that version, so this node is about to.
		done(meta.Vote{}, meta.NewError(meta.CodeUnavailable, "an addition needs cluster version %d, which node %d does not use yet", clusterversion.SharedWriteLocks, s.config.NodeID))
		return
	}
	if startDelay > 0 {
		s.partSchedule.addPart(scheduledPart{present.Add(startDelay), rangeID, request, done})
		return
	}
	s.writer.submitStep(rangeID, request, done)
}

// submitStep is safe for concurrent use.
func (wt *writer) submitStep(rangeID meta.RangeID, request *meta.StepRequest, done func(meta.Vote, *meta.Error)) {
	step := &pendingStep{header: request.Header, ValidatedStep: replica.ValidatedStep{Step: request.Step}, requestedFailure: request.Failure, senderActiveAt: request.SenderActiveAt}
	step.sharing = request.Sharing
	step.RecordsConflictKey = step.Kind == meta.StepCommit && wt.deps.Versions.IsActive(clusterversion.RecordedConflictKeys)
	step.header.IsBelowFairShare = step.header.IsBelowFairShare || !step.HasPart()
	pending := &pendingWrite{write: &step.header, step: step, admittedAt: wt.deps.Time.ReadMonotonic()}
	stamped := pending.convertToStamped(0)
	pending.sizeBytes = getAdmissionBytes(pending.write) + int64(stamped.EstimateSize()+transaction.EstimateLockBytes(&step.Part))
	if requestErr := wt.admitWrite(pending.write, pending.sizeBytes, flowcontrol.GetPriority(&step.Step)); requestErr != nil {
		done(meta.Vote{}, requestErr)
		return
	}
	pending.callback = meta.NewWriteCallback(func(result meta.WriteResult) { done(step.vote, result.Err) })
	wt.submitWrite(rangeID, pending)
}

func (w *pendingWrite) isResolution() bool { return w.step != nil && !w.step.HasPart() }

// convertToStamped returns the write as a log entry has it.
func (w *pendingWrite) convertToStamped(timestamp hlc.Timestamp) replica.StampedWrite {
	return replica.StampedWrite{Write: *w.write, Timestamp: timestamp, Step: w.getValidatedStep()}
}

func (w *pendingWrite) getValidatedStep() *replica.ValidatedStep {
	if w.step == nil {
		return nil
	}
	return &w.step.ValidatedStep
}

// answerStep translates the result of an applied step whose anchor was in the range.
func (pr *proposer) answerStep(r *localReplica, pending *pendingWrite) {
	step := pending.step
	step.vote = pending.result.ConvertToVote()
	step.vote.Generation, step.vote.HasWaitedForLock = pr.config.Generation, step.hasWaitedForLock
	step.vote.StampedThrough = pr.getStampedThrough(r, step.ID)
	switch recorded := step.vote.Failure; {
	case pending.result.Outcome == replica.OutcomePartDivided:
		step.vote.Ranges = pr.replicas.newMismatchError(r.state.GetInfo()).Ranges
	case step.Kind == meta.StepPrepare && step.vote.Kind == meta.VotePrepared && !step.Participants[step.ID.Index].MatchesDescriptor(r.state.Descriptor):
		// The other participants judge this range's availability by those voters, and only this answer can correct them.
		step.vote.Ranges = []meta.RangeInfo{r.state.GetInfo()}
	case pending.result.Outcome == replica.OutcomeAttemptAborted:
		step.vote.Failure = step.Failure
	case recorded != nil && step.Failure != nil && recorded.KeyHash == step.Failure.KeyHash:
		recorded.Key = step.Failure.Key
	case step.header.Nonce != 0 && recorded != nil && len(recorded.Key) == 0 && isConflict(recorded) && isConflict(step.Failure):
		// The record of a nonce drops a long key. The caller has not received that result, so it gets the conflict of this validation.
		step.vote.Failure = step.Failure
	}
	pr.results.acknowledgeWrite(pending, step.vote.Timestamp)
}

func isConflict(failure *meta.Failure) bool {
	return failure != nil && failure.Kind == meta.FailureConflict
}

// serveResolutions proposes the waiting queries and decisions. They take no new timestamp, so an unsettled lease suffices,
// and they pass flow control, because the readers of the range wait for them.
func (wt *writer) serveResolutions(r *localReplica) {
	waiting := r.waiting
	if len(waiting.resolutions) == 0 {
		return
	}
	if wt.availability.isServing(r) && !r.isPausedByMerge() && !wt.availability.mayBeReplaced(r) && !r.isPersisting() && wt.now >= r.heldUntil {
		waiting.resolutions = wt.proposeResolutions(r, waiting.resolutions)
	}
	mayBeReplaced := len(waiting.resolutions) > 0 && wt.availability.mayBeReplaced(r)
	waiting.resolutions = slices.DeleteFunc(waiting.resolutions, func(pending pendingWrite) bool {
		isExpired := mayBeReplaced || wt.now.Sub(pending.admittedAt) >= resolutionTimeout
		if isExpired {
			wt.results.finishWrite(&pending, 0, wt.availability.newUnavailableError(r))
		}
		return isExpired
	})
}

// proposeResolutions appends one entry, which also deletes the votes that are due.
// It returns the resolutions that must wait for the clock or for a predecessor, in the memory of resolutions.
func (wt *writer) proposeResolutions(r *localReplica, resolutions []pendingWrite) (remaining []pendingWrite) {
	command, locks := &wt.command, wt.locks.getLocks(r)
	*command = replica.Command{Kind: replica.CommandResolve, Writes: command.Writes[:0], Resolutions: command.Resolutions[:0]}
	proposed := wt.proposer.freeWrites.takeSlice(max(len(resolutions), 1))
	entryBytes, remaining := 0, resolutions[:0]
	wt.orderResolutions(locks, resolutions)
	for _, pending := range resolutions {
		step := pending.step
		// A leader without the part's lock may have been replaced by the one that shares it, and only the log shows that.
		confirmsLock := step.IsConfirmation() && locks.parts[step.ID] != nil
		if confirmsLock && !wt.clock.Advance(step.CommitTimestamp, wt.health.liveness.Expiration) {
			remaining = append(remaining, pending)
			continue
		}
		if confirmsLock && wt.answerConfirmation(r, &pending) {
			continue
		}
		resolution := replica.Resolution{Anchor: step.header.Key, ID: step.ID, IsDecision: step.Kind == meta.StepDecide, CommitTimestamp: step.CommitTimestamp}
		if lock := locks.parts[step.ID]; lock != nil && resolution.Decides(lock.Owner.preparedAt) {
			// The decision raises the range's last write, which all later timestamps must exceed.
			if !wt.clock.Advance(step.CommitTimestamp, wt.health.liveness.Expiration) || step.CommitTimestamp != 0 && r.findPredecessor(lock) != nil {
				remaining = append(remaining, pending)
				continue
			}
			locks.recordDecision(r, lock, step.CommitTimestamp != 0)
		}
		command.Resolutions, proposed = append(command.Resolutions, resolution), append(proposed, pending)
		entryBytes += len(resolution.Anchor) + replica.WriteOverheadBytes
	}
	if command.VoteExpiry = wt.takeVoteExpiry(r); len(proposed) > 0 || command.VoteExpiry != nil {
		wt.proposer.proposeCommand(r, command, entryBytes, proposal{writes: proposed})
	}
	clear(resolutions[len(remaining):])
	return remaining
}

// takeVoteExpiry returns nil if no vote is due, or no timestamp can be assigned.
func (wt *writer) takeVoteExpiry(r *localReplica) *replica.VoteExpiry {
	sweep := r.leader.voteSweep
	if sweep == nil || len(sweep.due.IDs) == 0 || !wt.availability.isWritable(r) {
		return nil
	}
	timestamp, isStamped := wt.clock.Next(r.getProposalLowerBound(), wt.health.liveness.Expiration)
	if !isStamped {
		return nil
	}
	expiry := sweep.due
	expiry.Timestamp, sweep.due, sweep.proposedIndex = timestamp, replica.VoteExpiry{}, r.group.GetLastIndex()+1
	for _, id := range expiry.IDs {
		delete(sweep.isDue, id)
	}
	return &expiry
}

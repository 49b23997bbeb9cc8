package retrypolicy

import "github.com/tidemark-db/tidemark/internal/base/meta"

// Failure describes the attempt that a call has last added to its Round.
type Failure struct {
	Cause *meta.Error
	// IsUnanswered is true if the request was sent, and Cause is not the node's answer to it.
	IsUnanswered bool
	// IsFromLeaseholder and IsFromReplica give the node's role in the cached range by which the attempt was routed.
	IsFromLeaseholder, IsFromReplica bool
	// IsFromCurrentLeaseholder also takes the ranges in Cause into account.
	IsFromCurrentLeaseholder bool
	IsFromOtherRegion        bool
	// IsRedirect is true if an overloaded node has named another leaseholder, to which a write may go on.
	IsRedirect bool
	// IsChargedToCaller is true if the node needed the caller's memory for its reply, as every other node would.
	IsChargedToCaller bool
}

// Action is what a call does after a Failure.
type Action uint8

const (
	// ActionFail ends the call with the failure's cause.
	ActionFail Action = iota
	// ActionRetry goes on with the round.
	ActionRetry
	// ActionShed is ActionRetry if the client's budget permits more load on another replica, and otherwise ActionFail.
	ActionShed
)

// DecideRetry returns the state and the action that follow a failed attempt.
func (p Policy) DecideRetry(state State, failure Failure) (State, Action) {
	cause, action := failure.Cause, ActionRetry
	if p.IsWrite() && failure.IsUnanswered || cause.Code == meta.CodeOutcomeUnknown {
		state.IsAmbiguous = true
	}
	switch cause.Code {
	case meta.CodeOutcomeUnknown, meta.CodeNotLeaseholder, meta.CodeUnavailable:
		if cause.AwaitsClockDecision() {
			action = ActionFail
		}
	case meta.CodeWriteExpired:
		if !state.IsAmbiguous && !state.hasLastCode(meta.CodeWriteExpired) {
			// Only a leaseholder checks the expiration, so it gets the new one at once.
			state.Round.RemoveLastNode()
		}
	case meta.CodeOverloaded:
		action = p.decideOverload(&state, failure)
	case meta.CodeTimestampRefused:
		// A leaseholder that refuses a valid timestamp has yet to learn of a step of the cluster time.
		if !p.HasValidTimestamp {
			action = ActionFail
		}
	case meta.CodeNotClosed:
		if failure.IsFromCurrentLeaseholder && p.ExpectsClosed(&state) {
			// The leaseholder was not permitted to wait, and is asked again.
			state.Round.RemoveLastNode()
		}
	case meta.CodeRangeMismatch, meta.CodeNoLocalReplica:
		state.IsEntryRejected = state.IsEntryRejected || failure.IsFromReplica
	default:
		action = ActionFail
	}
	if action == ActionFail || state.IsAmbiguous && !p.IsRepeatable() {
		return state, ActionFail
	}
	// not_closed tells the caller how far back to read, so only a later answer from the region replaces it.
	isAnswerInRegion := (cause.Code == meta.CodeNotClosed || cause.Code == meta.CodeOverloaded) && !failure.IsFromOtherRegion
	if !state.IsAwaitingFollower() || isAnswerInRegion {
		state.LastError = cause
	}
	return state, action
}

func (p Policy) decideOverload(state *State, failure Failure) Action {
	round := &state.Round
	round.IsLeaseholderOverloaded = round.IsLeaseholderOverloaded || failure.IsFromLeaseholder
	if failure.IsRedirect || state.IsAwaitingFollower() && failure.IsFromOtherRegion {
		return ActionRetry
	}
	round.IsShedding = !p.PrefersLeaseholder() && p.Route != RouteLocal && !failure.IsChargedToCaller
	switch {
	case round.IsShedding:
		return ActionShed
	case state.IsAmbiguous:
		// Retries add to the overload. An ambiguous write is worth them, because it has no result yet.
		return ActionRetry
	}
	return ActionFail
}

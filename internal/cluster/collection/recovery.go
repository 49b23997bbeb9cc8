package collection

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// viewHoldTTL is the time in which its owner must replace a hold that has survived only in a view, without its ID and TTL.
const viewHoldTTL = time.Minute

// viewHoldID is the ID of that hold.
const viewHoldID HoldID = 0

// unknownOwnerLabel replaces that hold's label while it may keep expired rows.
const unknownOwnerLabel = "history that was held before a recovery"

// ListPossibleHolds returns each hold that exists after any prefix of unapplied, which a lost leader may have committed.
func (s *State) ListPossibleHolds(unapplied []Command) []Hold {
	possible, replayed := State{holds: slices.Clone(s.holds)}, State{bound: s.bound, holds: slices.Clone(s.holds)}
	for _, command := range unapplied {
		if replayed.ApplyCommand(command) == nil {
			possible.mergeHolds(replayed.holds...)
		}
	}
	return possible.holds
}

// OmitHolds returns a copy of s without the holds for which isOmitted returns true.
func (s *State) OmitHolds(isOmitted func(Hold) bool) State {
	result := *s
	result.holds = slices.DeleteFunc(slices.Clone(s.holds), isOmitted)
	return result
}

// RecoverState returns the state of a new cluster generation. It keeps every hold of which a survivor knows, since any may
// have been confirmed. viewHold is the lowest held timestamp in the newest view. bound is zero if it is unknown.
func RecoverState(bound hlc.Timestamp, holds []Hold, viewHold hlc.Timestamp) State {
	s := State{bound: bound}
	if bound == 0 {
		s.boundOrigin = boundUnknown
	}
	if s.mergeHolds(holds...); viewHold < s.GetLowestHold() {
		s.mergeHolds(Hold{ID: viewHoldID, Timestamp: viewHold, TTL: viewHoldTTL, Label: "recover"})
	}
	return s
}

func (s *State) mergeHolds(holds ...Hold) {
	for _, hold := range holds {
		if index := s.findHoldIndex(hold.ID); index >= 0 {
			known := &s.holds[index]
			known.Timestamp, known.TTL = min(known.Timestamp, hold.Timestamp), max(known.TTL, hold.TTL)
			known.Period, known.LastExpiry = max(known.Period, hold.Period), max(known.LastExpiry, hold.LastExpiry)
		} else {
			s.holds = append(s.holds, hold)
		}
	}
}

// RecoveryStep is the step of the cluster time between two cluster generations. Wall clocks choose its end.
type RecoveryStep struct {
	// From is at or above every write of the survivors, and To is below every write of the new generation.
	From, To hlc.Timestamp
	// LastExpiry is the highest expiry of the survivors' rows, or zero.
	LastExpiry hlc.Timestamp
}

// NeedsHold reports whether the step shortens the TTL of any row.
func (r RecoveryStep) NeedsHold() bool { return min(r.To, r.LastExpiry) > r.From }

// AddViewHold completes the holds of a recovery plan. A hold that has survived only in a view may be that of an earlier step,
// so it lasts as long as the hold of a step from its timestamp. It may also be a backup's, so it is not labeled as a step's.
func (r RecoveryStep) AddViewHold(holds []Hold, viewHold hlc.Timestamp) []Hold {
	known := State{holds: slices.Clone(holds)}
	known.removeHold(viewHoldID)
	ttl := min(r.To, r.LastExpiry).Sub(viewHold)
	if ttl <= 0 || viewHold >= min(r.From, known.GetLowestHold()) {
		return holds
	}
	return append(known.holds, Hold{ID: deriveHoldID(viewHold), Timestamp: viewHold, TTL: max(ttl, viewHoldTTL), Label: unknownOwnerLabel})
}

// ObserveRecoveryStep follows RecoverState. Only a plan from before AddViewHold can make the step count from a view's hold.
func (s *State) ObserveRecoveryStep(step RecoveryStep) error {
	s.time.present = step.From
	if index := s.findHoldIndex(viewHoldID); index >= 0 {
		s.time.present = min(step.From, s.holds[index].Timestamp)
		if s.holds[index].Timestamp == step.From && step.NeedsHold() {
			s.removeHold(viewHoldID) // The plan has added it to the view for this step.
		}
	}
	return ObserveTime{Time: step.To, StepStart: step.To, LastExpiry: step.LastExpiry}.applyTo(s)
}

package collection

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// ExtendStepHold covers a row that a node reports only after the step from From to To, because a crash, a pause or a partition has preceded its next heartbeat.
// It follows an ObserveTime of that step.
type ExtendStepHold struct {
	// From is above every write before the step. LastExpiry is the highest expiry that the node had then.
	From, To, LastExpiry hlc.Timestamp
	Retention            time.Duration
	// HasSeveralSteps is true if To is From plus the sum of several steps. The state knows only which rows the hold of the last one covers.
	HasSeveralSteps bool
}

// NeedsExtension reports whether the step has shortened the TTL of the row, and its hold may not have known of that row.
func (s *State) NeedsExtension(o ExtendStepHold) bool {
	return min(o.To, o.LastExpiry) > o.From && (o.HasSeveralSteps || o.LastExpiry > s.time.stepSumExpiry)
}

// applyTo counts no earlier step, because the row is from the last heartbeat interval before this one.
// A new hold lacks the part of its TTL that has elapsed since the step, so advanceStepHolds moves it past the node's absence.
func (o ExtendStepHold) applyTo(s *State) error {
	if !s.NeedsExtension(o) {
		return nil
	}
	t, id, step := &s.time, deriveHoldID(o.To), min(o.To, o.LastExpiry).Sub(o.From)
	t.lastExpiry, t.stepSumExpiry = max(t.lastExpiry, o.LastExpiry), max(t.stepSumExpiry, o.LastExpiry)
	elapsed := max(t.present.Sub(o.To), 0)
	switch index := s.findHoldIndex(id); {
	case index >= 0 && s.holds[index].Period != 0:
		hold := &s.holds[index]
		extension := max(o.LastExpiry.Sub(hold.LastExpiry), 0)
		hold.TTL, hold.LastExpiry = hold.TTL+extension, hold.LastExpiry.Add(extension)
	case step > o.Retention:
		if ttl := o.LastExpiry.Sub(o.From) - elapsed; ttl > 0 {
			s.mergeHolds(Hold{ID: id, Timestamp: o.From, TTL: ttl, Label: timeStepLabel, Period: step, LastExpiry: o.LastExpiry})
		}
	default:
		t.stepSum = max(t.stepSum, step)
		if step > elapsed {
			s.mergeHolds(Hold{ID: id, Timestamp: o.From, TTL: step - elapsed, Label: timeStepLabel})
		}
	}
	return nil
}

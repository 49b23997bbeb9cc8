package collection

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// A forward step of the cluster time expires rows whose TTL has not elapsed, if the wall clocks that caused it are wrong.
// So a step adds a hold of the time before it, which lasts until each row that it has skipped over would have expired anyway.
// Every other row ends early by the sum of the steps in its lifetime. If the retention does not cover that, the hold lasts for those rows too.

// timeStepLabel is the label of such a hold.
const timeStepLabel = "rows that a step of the cluster time has expired"

// ListTimeStepHolds returns the holds that steps or recoveries have added for expired rows.
func (s *State) ListTimeStepHolds() []Hold {
	return slices.DeleteFunc(slices.Clone(s.holds), func(hold Hold) bool { return !hold.hasStepLabel() })
}

func (h *Hold) hasStepLabel() bool { return h.Label == timeStepLabel || h.Label == unknownOwnerLabel }

// canBecomeLasting reports whether the cluster has created h for a step, and h has no Period yet.
func (h *Hold) canBecomeLasting() bool {
	return h.Period == 0 && h.hasStepLabel() && h.ID < MinClientHoldID
}

// timeRecord is what a State knows of the cluster time.
type timeRecord struct {
	// present is the last observed time plus the Elapsed of later commands, or zero. It omits the time without a leader.
	present hlc.Timestamp
	// lastExpiry is the highest expiry that any row has had.
	lastExpiry hlc.Timestamp
	// The interval from stepFrom to stepTo covers the steps that have no hold yet, or is zero.
	// A node's report of a row from before a step can arrive after it.
	stepFrom, stepTo hlc.Timestamp
	// lastStepFrom is the start of the last of several such steps, or zero. A read at stepFrom lacks the rows from between them.
	lastStepFrom hlc.Timestamp
	// stepSum adds up the steps that only the retention covers, for the rows that expire through stepSumExpiry.
	// That is zero while the sum is unknown: before cluster version 8, and after a recovery.
	stepSum       time.Duration
	stepSumExpiry hlc.Timestamp
}

// ObserveTime precedes each RaiseBound. One with only a Time, which is above all earlier writes, precedes each step.
type ObserveTime struct {
	// Time is the cluster time, which has been continuous since StepStart. LastExpiry is the highest of the meta.CollectionReport so far.
	Time, StepStart, LastExpiry hlc.Timestamp
	// Retention is the cluster's setting, or zero in logs before cluster version 8.
	Retention time.Duration
}

func (o ObserveTime) applyTo(s *State) error {
	t, firstNewHold := &s.time, len(s.holds)
	if o.Retention != 0 && t.stepSumExpiry == 0 {
		if firstNewHold, t.stepSumExpiry = 0, max(t.lastExpiry, 1); t.present != 0 {
			t.stepSum = o.Retention // A larger sum has a hold.
		}
	} else if t.present.Add(-t.stepSum) >= t.stepSumExpiry {
		t.stepSum = 0
	}
	if t.stepFrom < s.bound {
		t.stepFrom, t.lastStepFrom = t.lastStepFrom, 0
	}
	if t.stepFrom < s.bound {
		t.stepFrom, t.stepTo = 0, 0
	}
	if t.present != 0 && o.StepStart > t.present {
		if t.stepFrom != 0 && o.Retention != 0 {
			t.lastStepFrom = t.present
		}
		t.stepFrom, t.stepTo = cmp.Or(t.stepFrom, t.present), o.StepStart
	}
	t.present, t.lastExpiry = o.Time, max(t.lastExpiry, o.LastExpiry)
	if ttl := min(t.stepTo, t.lastExpiry).Sub(t.stepFrom); ttl > 0 {
		// MaxHoldCount does not apply, because nobody could repeat the request.
		s.holds = append(s.holds, Hold{ID: deriveHoldID(t.stepTo), Timestamp: t.stepFrom, TTL: ttl, Label: timeStepLabel})
		if ttl = min(t.stepTo, t.lastExpiry).Sub(t.lastStepFrom); t.lastStepFrom != 0 && ttl > 0 {
			s.holds = append(s.holds, Hold{ID: deriveHoldID(t.lastStepFrom), Timestamp: t.lastStepFrom, TTL: ttl, Label: timeStepLabel})
		}
		t.stepFrom, t.stepTo, t.lastStepFrom = 0, 0, 0
	}
	if o.Retention != 0 {
		s.addUpSteps(s.holds[firstNewHold:], o.Retention)
		s.advanceStepHolds(o.Retention)
	}
	return nil
}

// deriveHoldID returns the ID of a hold that the cluster creates for the event at timestamp.
func deriveHoldID(timestamp hlc.Timestamp) HoldID { return HoldID(1 + timestamp%(MinClientHoldID-1)) }

// addUpSteps makes each of newHolds last whose step exceeds the retention together with the earlier ones.
// A lasting hold counts only elapsed time, so it covers all later steps of its rows, and the sum starts again.
func (s *State) addUpSteps(newHolds []Hold, retention time.Duration) {
	t, earlierSum := &s.time, s.time.stepSum
	isCovered := false
	for i := range newHolds {
		if hold := &newHolds[i]; hold.canBecomeLasting() {
			t.stepSum, t.stepSumExpiry = max(t.stepSum, earlierSum+hold.TTL), max(t.lastExpiry, 1)
			if earlierSum+hold.TTL > retention {
				s.makeHoldLast(hold, earlierSum)
				isCovered = true
			}
		}
	}
	if isCovered {
		t.stepSum = 0
	}
}

// makeHoldLast takes the hold of a step, and the sum of the earlier steps that have shortened the TTL of its rows.
func (s *State) makeHoldLast(hold *Hold, earlierSum time.Duration) {
	hold.Period, hold.LastExpiry = hold.TTL+earlierSum, max(hold.Timestamp.Add(hold.TTL), s.time.lastExpiry)
	hold.TTL = hold.LastExpiry.Sub(hold.Timestamp) + earlierSum
}

// advanceStepHolds keeps each row from before a long step until its TTL has elapsed, with at most twice the step of history.
func (s *State) advanceStepHolds(retention time.Duration) {
	for i := range s.holds {
		hold := &s.holds[i]
		if hold.canBecomeLasting() && hold.TTL > retention {
			s.makeHoldLast(hold, 0) // The retention has become shorter.
		}
		if timeWithoutStep := hold.LastExpiry.Add(-hold.TTL); hold.Period != 0 && timeWithoutStep.Sub(hold.Timestamp) >= hold.Period {
			hold.Timestamp = timeWithoutStep
		}
	}
}

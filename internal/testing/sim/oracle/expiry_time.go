package oracle

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// ExpiryModel checks in true time that no step of the cluster time shortens a TTL by more than the budget, unless an operator has confirmed it.
type ExpiryModel struct {
	model  *Model
	budget time.Duration
	// maxLead is the highest lead that the cluster time has had over true time. A step that only restores it is right.
	maxLead time.Duration
	stepID  hlc.StepID
	rows    map[expiringRow]*shortening
}

type expiringRow struct {
	key       KeyIndex
	expiresAt hlc.Timestamp
}

// shortening adds up the steps of one row.
type shortening struct {
	total, allowance time.Duration
	since            hlc.Timestamp
}

// NewExpiryModel takes the budget of the steps that need no confirmation.
func NewExpiryModel(model *Model, budget time.Duration) *ExpiryModel {
	return &ExpiryModel{model: model, budget: budget, rows: map[expiringRow]*shortening{}}
}

// ObserveTime takes the time in a leader's answer. stepTolerance is the error of any step, and isExempt excuses a new one.
// It reports whether the answer has a new step.
func (e *ExpiryModel) ObserveTime(reading hlc.Reading, trueTime hlc.Timestamp, stepTolerance time.Duration, isExempt bool) (isStep bool) {
	withoutStep := trueTime.Add(e.maxLead)
	isStep, e.stepID = reading.StepID > e.stepID, max(e.stepID, reading.StepID)
	if e.maxLead = max(e.maxLead, reading.Time.Sub(trueTime)); !isStep || isExempt {
		return isStep
	}
	for key := range e.model.keys {
		versions := e.model.keys[key].versions
		last := versions[len(versions)-1]
		step := min(last.expiresAt, reading.Time).Sub(withoutStep)
		if last.isDelete || step <= 0 {
			continue
		}
		row := expiringRow{KeyIndex(key), last.expiresAt}
		if e.rows[row] == nil {
			e.rows[row] = &shortening{allowance: e.budget, since: trueTime}
		}
		s := e.rows[row]
		s.total, s.allowance = s.total+step, s.allowance+stepTolerance
		// The budget refills at the maximum slew rate.
		Require(s.total <= s.allowance+trueTime.Sub(s.since)/25,
			"steps of the cluster time have shortened the TTL of key %v by %v without a confirmation, expected at most %v", row.key, s.total, s.allowance)
	}
	return true
}

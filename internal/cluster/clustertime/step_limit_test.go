package clustertime

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const testPresent hlc.Timestamp = 1e18

func TestPlanStepTakesOnlyWhatTheBudgetOrADecisionAllows(t *testing.T) {
	const budget, day = 10 * time.Minute, 24 * time.Hour
	pending := hlc.PendingStep{From: testPresent - 1, Lead: day}
	for name, test := range map[string]struct {
		state                               StepState
		lead, expectedStep, expectedPending time.Duration
	}{
		"within the budget":         {StepState{}, budget, budget, 0},
		"beyond the budget":         {StepState{}, budget + 1, 0, budget + 1},
		"half of the budget spent":  {StepState{BudgetFullAt: testPresent.Add(budget / 2 * slewDivisor)}, budget/2 + 1, 0, budget/2 + 1},
		"corrected clocks":          {StepState{Step: pending}, -time.Second, 0, 0},
		"confirmed":                 {StepState{Step: pending, Decision: Confirmed}, day + time.Minute, day + time.Minute, 0},
		"a jump after confirmation": {StepState{Step: pending, Decision: Confirmed}, 3 * day, day, 2 * day},
		"a reboot after rejection":  {StepState{Step: pending, Decision: Rejected}, day + time.Minute, time.Minute, 0},
		"a jump after rejection":    {StepState{Step: pending, Decision: Rejected}, 2 * day, 0, 2 * day},
	} {
		step, next := test.state.planStep(testPresent, test.lead, budget, true)
		if step != test.expectedStep || next.GetPendingStep().Lead != test.expectedPending || next.Decision == Confirmed {
			t.Errorf("%s: the step is %v with the state %+v, expected %v and a pending lead of %v", name, step, next, test.expectedStep, test.expectedPending)
		}
	}
}

func TestRestartTakesAConfirmedStepOnlyOnce(t *testing.T) {
	k := &Keeper{stopReason: stoppedForOwnClock, highestExpiration: testPresent, limit: StepLimit{
		State:           StepState{Step: hlc.PendingStep{From: 1, Lead: time.Hour}, Decision: Confirmed},
		IsActive:        func() bool { return true },
		GetRetention:    func() time.Duration { return 0 },
		CoversAllRanges: func(func(meta.NodeID) bool) bool { return false },
	}}
	start, next, _ := k.limitStep(1, testPresent, testPresent.Add(59*time.Minute))
	if total := start.Sub(testPresent) + next.Step.Lead; total != time.Hour {
		t.Errorf("the step and the remaining lead add up to %v, expected the confirmed hour", total)
	}
}

package collection

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const testRetention = 20

func observeTime(t *testing.T, s *State, elapsed time.Duration, observation ObserveTime) {
	t.Helper()
	observation.Retention = testRetention
	*s = ParseState(new(wire.Validator), s.ToProto())
	testkit.RequireNoError(t, s.ApplyCommand(ParseCommand(new(wire.Validator), Command{elapsed, observation}.ToProto())))
}

// A row that expires at E is absent early, but must stay readable below E until the time would have reached E without the step.
func TestStepHoldKeepsEachRowUntilItsTTLHasElapsed(t *testing.T) {
	const from, step, lastExpiry = 1000, 100, 1550
	var s State
	observeTime(t, &s, 0, ObserveTime{Time: from, StepStart: 1, LastExpiry: lastExpiry})
	observeTime(t, &s, 0, ObserveTime{Time: from + step, StepStart: from + step})
	for timeWithoutStep := hlc.Timestamp(from); timeWithoutStep < lastExpiry; timeWithoutStep++ {
		held := s.GetLowestHold()
		if held > timeWithoutStep || held <= timeWithoutStep-step || timeWithoutStep < from+step && held != from {
			t.Fatalf("the hold is at %d while the time would be %d, expected less than one step earlier, and %d at first", held, timeWithoutStep, from)
		}
		// Rows from after the step do not prolong the hold.
		observeTime(t, &s, 1, ObserveTime{Time: timeWithoutStep + step + 1, StepStart: from + step, LastExpiry: 5000})
	}
	if holds := s.ListHolds(); len(holds) != 0 {
		t.Errorf("the holds are %+v after the last row's TTL, expected none", holds)
	}
}

func TestStepWithinTheRetentionAddsNoLastingHold(t *testing.T) {
	var s State
	observeTime(t, &s, 0, ObserveTime{Time: 1000, StepStart: 1, LastExpiry: 5000})
	observeTime(t, &s, 0, ObserveTime{Time: 1000 + testRetention, StepStart: 1000 + testRetention})
	if holds := s.ListTimeStepHolds(); len(holds) != 1 || holds[0].TTL != testRetention {
		t.Errorf("the holds are %+v, expected one with TTL %d", holds, testRetention)
	}
}

// The first row with a TTL was written between two steps, and is reported after both.
func TestLateReportHoldsTheStartOfTheLastStepToo(t *testing.T) {
	var s State
	observeTime(t, &s, 0, ObserveTime{Time: 100, StepStart: 1})
	observeTime(t, &s, 0, ObserveTime{Time: 110, StepStart: 110})
	observeTime(t, &s, 90, ObserveTime{Time: 1000, StepStart: 1000})
	observeTime(t, &s, 0, ObserveTime{Time: 1000, StepStart: 1000, LastExpiry: 400})
	if holds := s.ListTimeStepHolds(); len(holds) != 2 || holds[0].Timestamp != 100 || holds[1].Timestamp != 200 || holds[0].ID == holds[1].ID {
		t.Errorf("the holds are %+v, expected those of timestamps 100 and 200", holds)
	}
}

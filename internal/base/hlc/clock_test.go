package hlc

import (
	"testing"
	"time"
)

type fixedSource struct{ present Timestamp }

func (s *fixedSource) GetReading(Instant) Reading { return Reading{Time: s.present} }
func (s *fixedSource) ReadMonotonic() Instant     { return 1 }

func (s *fixedSource) DetectSuspension(Instant) {}

func (s *fixedSource) AdvanceExpiredReading(Instant) Reading { return Reading{} }

func (s *fixedSource) MeasureUncertainty(Instant) Uncertainty { return Uncertainty{} }

func TestNextIsAboveEverythingClosedAfterABackwardStep(t *testing.T) {
	source := &fixedSource{present: 5000}
	clock := NewClock(source, 100)
	closed := clock.Close(9000)
	source.present = 1000
	if next, ok := clock.Next(0, 9000); !ok || next != closed+1 {
		t.Fatalf("Next = %d, %t; expected %d", next, ok, closed+1)
	}
}

func TestForwardStepStopsBelowTheExpiration(t *testing.T) {
	source := &fixedSource{present: 1_000_000}
	clock := NewClock(source, 100)
	if closed := clock.Close(9000); closed != 8999 {
		t.Fatalf("Close = %d, expected 8999", closed)
	}
	if next, ok := clock.Next(0, 9000); ok || clock.GetHighWater() != 8999 {
		t.Fatalf("Next = %d, %t with high water %d; expected an error that leaves 8999", next, ok, clock.GetHighWater())
	}
}

func TestNextWaitsForAFloorBeyondTheBound(t *testing.T) {
	source := &fixedSource{present: 5000}
	clock := NewClock(source, 100)
	if _, ok := clock.Next(5101, 9000); ok || clock.GetHighWater() != 0 {
		t.Fatalf("a floor beyond the bound moved the clock to %d", clock.GetHighWater())
	}
	if next, ok := clock.Next(5100, 9000); !ok || next != 5101 {
		t.Fatalf("Next = %d, %t; expected 5101", next, ok)
	}
}

func TestParseTimestamp(t *testing.T) {
	expected := FromTime(time.Date(2027, 1, 6, 12, 0, 0, 5, time.UTC))
	for _, text := range []string{expected.String(), "2027-01-06T12:00:00.000000005Z", "2027-01-06T14:00:00.000000005+02:00"} {
		if parsed, err := ParseTimestamp(text); err != nil || parsed != expected {
			t.Errorf("ParseTimestamp(%q) = %d, %v; expected %d", text, parsed, err, expected)
		}
	}
	for _, text := range []string{"", "-1", "3s", "1969-12-31T23:59:59Z", "2300-01-01T00:00:00Z", "99999999999999999999"} {
		if parsed, err := ParseTimestamp(text); err == nil {
			t.Errorf("ParseTimestamp(%q) = %d, expected an error", text, parsed)
		}
	}
}

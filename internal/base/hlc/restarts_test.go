package hlc

import "testing"

func TestRestartsExposeARollbackUntilTheListIsFull(t *testing.T) {
	kept, lost := TimeMark{100e9, 250e9, true}, TimeMark{100e9, 350e9, true}
	list := Restarts(nil).AppendRestart(Restart{100e9, 200e9}).AppendRestart(Restart{300e9, 400e9})
	for count := range Timestamp(maxRestartCount) {
		floor := 1000e9 * (count + 1)
		if list.IsRolledBackFrom(kept) || !list.IsRolledBackFrom(lost) || list.IsRolledBackFrom(TimeMark{list.GetLast().MinStalenessTimestamp, floor, true}) {
			t.Fatalf("after %d further restarts, the list %v does not refuse exactly the lost mark", count, list)
		}
		// A step towards the wall clocks keeps the floor, and a delayed record is ignored.
		list = list.AppendRestart(Restart{floor, StepID(floor + 1e9)}).AppendRestart(Restart{floor, StepID(floor + 9e9)}).AppendRestart(Restart{100e9, 200e9})
	}
	if len(list) != maxRestartCount {
		t.Errorf("the list has %d restarts, expected %d", len(list), maxRestartCount)
	}
}

func TestRestartsExposeARollbackToBeforeTheFirstRecord(t *testing.T) {
	for _, test := range []struct {
		description            string
		reading                Reading
		isRecorded, isRollback bool
	}{
		{"a later restart without the record", Reading{MinStalenessTimestamp: 300e9, StepID: 400e9}, true, true},
		{"a mark from before the first record", Reading{MinStalenessTimestamp: 300e9, StepID: 400e9}, false, false},
		{"a node that has not received the record", Reading{MinStalenessTimestamp: 100e9, StepID: 200e9}, true, false},
		{"a node that has missed the restart", Reading{MinStalenessTimestamp: 1, StepID: 50e9}, true, false},
		{"a restarted node with an outdated view", Reading{MinStalenessTimestamp: 300e9, StepID: 400e9, IsRestored: true}, true, false},
	} {
		if actual := Restarts(nil).AppendReading(test.reading).IsRolledBackFrom(TimeMark{100e9, 250e9, test.isRecorded}); actual != test.isRollback {
			t.Errorf("%s: IsRolledBackFrom is %t, expected %t", test.description, actual, test.isRollback)
		}
	}
}

func TestRestartOfAnotherHistoryIsNotBeforeTheNext(t *testing.T) {
	list := Restarts{{100e9, 200e9}, {300e9 + 1, 400e9}}
	for next, expectedCount := range map[Restart]int{{500e9, 600e9}: 2, {300e9 + 1, 450e9}: 1, {300e9 + 2, 450e9}: 1, {300e9, 350e9}: 1, {7, 600e9}: 0} {
		if count := len(list.ListBefore(next)); count != expectedCount {
			t.Errorf("%d restarts precede %v, expected %d", count, next, expectedCount)
		}
	}
}

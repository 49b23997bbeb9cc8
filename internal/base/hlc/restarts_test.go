package hlc

import "testing"

func TestRestartsExposeARollbackUntilTheListIsFull(t *testing.T) {
	kept, lost := HistoryMark{100e9, 250e9, true}, HistoryMark{100e9, 350e9, true}
	list := Restarts(nil).AppendRestart(Restart{100e9, 200e9}).AppendRestart(Restart{300e9, 400e9})
	for count := range Timestamp(maxRestartCount) {
		floor := 1000e9 * (count + 1)
		present := NewHistory(0, nil, list, floor-1)
		if present.HasLost(kept.ToHistory(0)) || !present.HasLost(lost.ToHistory(0)) || present.HasLost(present) {
			t.Fatalf("after %d further restarts, the list %v does not refuse exactly the lost mark", count, list)
		}
		// A step towards the wall clocks keeps the floor, and a delayed record is ignored.
		list = list.AppendRestart(Restart{floor, StepID(floor + 1e9)}).AppendRestart(Restart{floor, StepID(floor + 9e9)}).AppendRestart(Restart{100e9, 200e9})
	}
	if len(list) != maxRestartCount {
		t.Errorf("the list has %d restarts, expected %d", len(list), maxRestartCount)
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

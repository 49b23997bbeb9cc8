package hlc

import "testing"

func TestRestartsExposeARollbackUntilTheListIsFull(t *testing.T) {
	kept, lost := TimeMark{100e9, 250e9}, TimeMark{100e9, 350e9}
	list := Restarts(nil).AppendRestart(Restart{100e9, 200e9}).AppendRestart(Restart{300e9, 400e9})
	for count := range Timestamp(maxRestartCount) {
		floor := 1000e9 * (count + 1)
		if list.IsRolledBackFrom(kept) || !list.IsRolledBackFrom(lost) || list.IsRolledBackFrom(TimeMark{list.GetLast().MinStalenessTimestamp, floor}) {
			t.Fatalf("after %d further restarts, the list %v does not refuse exactly the lost mark", count, list)
		}
		// A step towards the wall clocks keeps the floor, and a delayed record is ignored.
		list = list.AppendRestart(Restart{floor, StepID(floor + 1e9)}).AppendRestart(Restart{floor, StepID(floor + 9e9)}).AppendRestart(Restart{100e9, 200e9})
	}
	if len(list) != maxRestartCount {
		t.Errorf("the list has %d restarts, expected %d", len(list), maxRestartCount)
	}
}

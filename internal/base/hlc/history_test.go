package hlc

import (
	"math/rand/v2"
	"testing"
)

// newTestHistory has the restarts with ids, of which the first unrecordedCount may have gaps between them.
func newTestHistory(generation uint32, unrecordedCount int, expiration Timestamp, ids ...HistoryID) History {
	var restarts Restarts
	for _, id := range ids {
		restarts = append(restarts, Restart{MinStalenessTimestamp: id})
	}
	return NewHistory(generation, restarts[:unrecordedCount], restarts[unrecordedCount:], expiration)
}

func makeLive(h History) History {
	h.IsLive = true
	return h
}

func TestHistoryHasLostOnlyWhatARollbackHasUndone(t *testing.T) {
	cursor, recordedCursor := HistoryMark{100e9, 500e9, false}.ToHistory(1), HistoryMark{100e9, 500e9, true}.ToHistory(1)
	client, recovered := newTestHistory(1, 1, 4013e9, 300e9, 4000e9), newTestHistory(2, 1, 4013e9, 300e9, 4000e9)
	for name, test := range map[string]struct {
		present, seen History
		isLost        bool
	}{
		"the same restart":                      {newTestHistory(1, 0, 400e9, 100e9), cursor, false},
		"a restart on current disks":            {newTestHistory(1, 0, 900e9, 100e9, 500e9+1), recordedCursor, false},
		"a live node that has missed a restart": {makeLive(newTestHistory(1, 0, 100e9-1, 40e9)), recordedCursor, false},
		"a node without any restart":            {History{Generation: 1}, recordedCursor, false},
		"a cursor without a mark":               {newTestHistory(1, 0, 900e9, 7), HistoryMark{}.ToHistory(1), false},
		"a recovery":                            {newTestHistory(2, 0, 900e9, 499e9), recordedCursor, false},
		"a mark from before the first record":   {newTestHistory(1, 0, 900e9, 600e9), cursor, false},
		"a reading without its lineage":         {HistoryMark{ID: 600e9}.ToHistory(1), recordedCursor, false},
		"a snapshot from the same restart":      {newTestHistory(1, 0, 900e9, 100e9, 499e9), cursor, true},
		"a second restart from one snapshot":    {newTestHistory(1, 0, 0, 100e9-1), cursor, true},
		"a snapshot from an earlier restart":    {newTestHistory(1, 0, 900e9, 70e9), cursor, true},
		"a new cluster":                         {newTestHistory(1, 0, 900e9, 7), cursor, true},
		"a snapshot without the first record":   {newTestHistory(1, 0, 900e9, 600e9), recordedCursor, true},

		"a paused node that appears live":        {makeLive(newTestHistory(1, 0, 3903e9, 300e9)), client, false},
		"a lagging node in a gap of the lineage": {newTestHistory(1, 0, 3953e9, 3950e9), client, false},
		"a live node in a gap of the lineage":    {makeLive(newTestHistory(1, 0, 3953e9, 3950e9)), client, true},
		"a lost majority without a restart":      {makeLive(newTestHistory(1, 0, 5000e9, 300e9)), recovered, false},
		"a lost node with another restart":       {newTestHistory(1, 0, 5000e9, 300e9, 4001e9), recovered, false},
		"a rollback of a recovery":               {makeLive(newTestHistory(1, 0, 3953e9, 300e9, 3950e9)), recovered, true},
	} {
		if actual := test.present.HasLost(test.seen); actual != test.isLost {
			t.Errorf("%s: HasLost returns %t, expected %t", name, actual, test.isLost)
		}
	}
}

// testDisk is the state of a system group after a heartbeat. heartbeats identifies all that it has committed.
type testDisk struct {
	restarts   Restarts
	expiration Timestamp
	heartbeats []int
}

func (d testDisk) getHistory() History {
	h := NewHistory(1, nil, d.restarts, d.expiration)
	h.IsRecorded = true
	return h
}

func (d testDisk) containsDisk(other testDisk) bool {
	last := len(other.heartbeats) - 1
	return last < len(d.heartbeats) && d.heartbeats[last] == other.heartbeats[last]
}

// Each run has heartbeats, reboots and rollbacks, with clocks that are right, behind or far ahead.
func TestHasLostIsExactInRandomHistories(t *testing.T) {
	lostCount := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		disks := []testDisk{{}}
		for index := 1; index < maxRestartCount; index++ {
			next := disks[index-1]
			if index == 1 || random.IntN(2) == 0 {
				if random.IntN(3) == 0 {
					next = disks[random.IntN(index)]
				}
				id := next.expiration + ChooseFloorOffset(Instant(index))
				start := id + 1 + Timestamp(random.Int64N(1e8)) + []Timestamp{0, 10e9, 3600e9}[random.IntN(3)]
				next.restarts, next.expiration = next.restarts.AppendRestart(Restart{id, StepID(start)}), start+3e9
			}
			next.expiration, next.heartbeats = next.expiration+5e8, append(append([]int(nil), next.heartbeats...), index)
			for _, seen := range disks[1:] {
				present, isLost := makeLive(next.getHistory()), !next.containsDisk(seen)
				mark := HistoryMark{seen.getHistory().GetID(), seen.expiration, true}
				// A read at the timestamp of a cursor needs a cluster time above its ID.
				isMarkReached := next.expiration > mark.ID
				if present.HasLost(seen.getHistory()) != isLost || (isMarkReached || !isLost) && present.HasLost(mark.ToHistory(1)) != isLost {
					t.Fatalf("seed %d: isLost is %t for %+v and %+v, but HasLost differs", seed, isLost, next, seen)
				}
				if isLost {
					lostCount++
				} else if makeLive(seen.getHistory()).HasLost(present) {
					t.Fatalf("seed %d: the lagging node %+v has lost %+v", seed, seen, next)
				}
			}
			disks = append(disks, next)
		}
	}
	if lostCount == 0 {
		t.Error("no run has a rollback")
	}
}

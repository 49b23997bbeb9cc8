package oracle

import (
	"slices"
	"sort"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Timeline checks retention against real time, which no node can read. Durations since the start of the run stand for that.
type Timeline struct {
	// presents has the lowest timestamp that a write could get at each real time or later. It ascends in both.
	presents []timedTimestamp
	// holds has the timestamp of each history hold, and the real time at which it may end.
	holds []timedTimestamp
}

type timedTimestamp struct {
	at        time.Duration
	timestamp hlc.Timestamp
}

// ObservePresent notes that a live node would give a write that timestamp now.
func (t *Timeline) ObservePresent(timestamp hlc.Timestamp, now time.Duration) {
	for len(t.presents) > 0 && t.presents[len(t.presents)-1].timestamp >= timestamp {
		t.presents = t.presents[:len(t.presents)-1]
	}
	t.presents = append(t.presents, timedTimestamp{now, timestamp})
}

// findPresent returns the lowest timestamp that a write after the real time since can have.
func (t *Timeline) findPresent(since time.Duration) (present timedTimestamp, isFound bool) {
	if index := sort.Search(len(t.presents), func(i int) bool { return t.presents[i].at > since }); index < len(t.presents) {
		return t.presents[index], true
	}
	return timedTimestamp{}, false
}

// ObserveHold notes a confirmed hold, and reports whether it binds: its timestamp must have been the present after the real time since.
func (t *Timeline) ObserveHold(timestamp hlc.Timestamp, since, until time.Duration) bool {
	present, isFound := t.findPresent(since)
	if isFound = isFound && timestamp >= present.timestamp; isFound {
		t.holds = append(t.holds, timedTimestamp{until, timestamp})
	}
	return isFound
}

// DropHolds follows the loss of the system group's last entries.
func (t *Timeline) DropHolds() { t.holds = nil }

// CheckRetention checks that threshold spares every held timestamp, and every version that a write within retention can have replaced.
func (t *Timeline) CheckRetention(model *Model, collector string, span meta.Span, threshold hlc.Timestamp, now time.Duration) {
	if key, end := model.ListKeys(span); key < end && threshold <= model.keys[key].emptiedAt {
		return // A recovery has set the threshold of a range without a survivor.
	}
	if present, isFound := t.findPresent(now - model.retention); isFound && threshold >= present.timestamp {
		Fail("%s collects up to %d, although %d was the present at %v", collector, threshold, present.timestamp, present.at)
	}
	t.holds = slices.DeleteFunc(t.holds, func(hold timedTimestamp) bool { return hold.at <= now })
	for _, hold := range t.holds {
		if threshold > hold.timestamp {
			Fail("%s collects up to %d, although %d is held until %v", collector, threshold, hold.timestamp, hold.at)
		}
	}
}

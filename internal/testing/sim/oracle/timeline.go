package oracle

import (
	"sort"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Timeline checks staleness and retention against real time, which no node can read. Durations since the start of the run stand for that.
type Timeline struct {
	// commits has the highest timestamp that had committed at each real time. It ascends in both.
	commits []timedTimestamp
	// presents has the lowest timestamp that a write could get at each real time or later. It ascends in both.
	presents []timedTimestamp
	// A write that committed before excusedUntil counts as if it had committed then.
	excusedUntil time.Duration
}

type timedTimestamp struct {
	at        time.Duration
	timestamp hlc.Timestamp
}

// countUntil returns the number of entries at or before a real time.
func countUntil(entries []timedTimestamp, at time.Duration) int {
	return sort.Search(len(entries), func(i int) bool { return entries[i].at > at })
}

// ObserveCommits notes the writes that have committed by now.
func (t *Timeline) ObserveCommits(model *Model, now time.Duration) {
	var highest hlc.Timestamp
	for _, history := range model.keys {
		highest = max(highest, history.versions[len(history.versions)-1].timestamp)
	}
	// A recovery from a minority drops writes.
	t.commits = t.commits[:sort.Search(len(t.commits), func(i int) bool { return t.commits[i].timestamp > highest })]
	if count := len(t.commits); count == 0 || highest > t.commits[count-1].timestamp {
		t.commits = append(t.commits, timedTimestamp{now, highest})
	}
}

// ObservePresent notes that a live node would give a write that timestamp now.
func (t *Timeline) ObservePresent(timestamp hlc.Timestamp, now time.Duration) {
	for len(t.presents) > 0 && t.presents[len(t.presents)-1].timestamp >= timestamp {
		t.presents = t.presents[:len(t.presents)-1]
	}
	t.presents = append(t.presents, timedTimestamp{now, timestamp})
}

// ExcuseStaleness records that no monotonic clock has measured some of the time before until.
func (t *Timeline) ExcuseStaleness(until time.Duration) { t.excusedUntil = max(t.excusedUntil, until) }

// CheckStaleness checks that a read at timestamp sees every write that committed before the real time since.
func (t *Timeline) CheckStaleness(reader string, timestamp hlc.Timestamp, since time.Duration) {
	if count := countUntil(t.commits, since); count > 0 && since >= t.excusedUntil {
		commit := t.commits[count-1]
		Require(timestamp >= commit.timestamp, "%s would read at %d, and miss the write at %d, which committed at %v, before %v",
			reader, timestamp, commit.timestamp, commit.at, since)
	}
}

// CheckRetention checks that threshold spares every version that a write after the real time since can have replaced.
func (t *Timeline) CheckRetention(model *Model, collector string, span meta.Span, threshold hlc.Timestamp, since time.Duration) {
	if key, end := model.ListKeys(span); key < end && threshold <= model.keys[key].emptiedAt {
		return // A recovery has set the threshold of a range without a survivor.
	}
	if count := countUntil(t.presents, since); count < len(t.presents) {
		present := t.presents[count]
		Require(threshold < present.timestamp, "%s collects up to %d, although %d was the present at %v, after %v",
			collector, threshold, present.timestamp, present.at, since)
	}
}

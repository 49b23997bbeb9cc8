package oracle

import (
	"sort"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Timeline checks retention against real time, which no node can read. Durations since the start of the run stand for that.
type Timeline struct {
	// presents has the lowest timestamp that a write could get at each real time or later. It ascends in both.
	presents []timedTimestamp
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

// CheckRetention checks that threshold spares every version that a write after the real time since can have replaced.
func (t *Timeline) CheckRetention(model *Model, collector string, span meta.Span, threshold hlc.Timestamp, since time.Duration) {
	if key, end := model.ListKeys(span); key < end && threshold <= model.keys[key].emptiedAt {
		return // A recovery has set the threshold of a range without a survivor.
	}
	if count := sort.Search(len(t.presents), func(i int) bool { return t.presents[i].at > since }); count < len(t.presents) {
		present := t.presents[count]
		Require(threshold < present.timestamp, "%s collects up to %d, although %d was the present at %v, after %v",
			collector, threshold, present.timestamp, present.at, since)
	}
}

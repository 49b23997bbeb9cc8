package history

import (
	"fmt"
	"slices"
	"sort"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// newRangeTombstone adds a range tombstone to the model, as a tombstone of each key.
func (m *storeMachine) newRangeTombstone(span meta.Span) RangeTombstone {
	m.now++
	m.isRangeTimestamp[m.now] = true
	for key, versions := range m.pending.versions {
		if span.ContainsKey([]byte(key)) {
			m.pending.versions[key] = slices.Concat(versions, []Version{{Timestamp: m.now, IsTombstone: true}})
		}
	}
	return RangeTombstone{span, m.now}
}

func (m *storeMachine) DeleteRange(t *rapid.T) {
	if span := drawSpan(t); span.EndsAfter(span.Start) {
		m.store.AddRangeTombstone(m.newRangeTombstone(span))
	}
}

func (m *storeMachine) advanceThresholds(t *rapid.T) (hlc.Timestamp, []Limit) {
	m.finishPrune(t) // A merge or a sweep follows.
	for i := range m.thresholds {
		m.thresholds[i] += hlc.Timestamp(rapid.Int64Range(0, int64(m.now-m.thresholds[i])).Draw(t, "advance"))
	}
	return max(m.thresholds[0], m.thresholds[1]), []Limit{
		{Span: meta.Span{End: []byte(middleKey)}, Threshold: m.thresholds[0]}, {Span: meta.Span{Start: []byte(middleKey)}, Threshold: m.thresholds[1]},
	}
}

// SweepBase also checks that the expiry index has an entry for each version.
func (m *storeMachine) SweepBase(t *rapid.T) {
	if m.mergeStep != nil || m.store.hasMergeBacklog() {
		return
	}
	runSweep(t, m.store.newSweep(m.advanceThresholds(t)))
	c, err := m.store.openBaseCursor()
	testkit.RequireNoError(t, err)
	sweepLimit := hlc.MaxTimestamp
	if m.flushStep != nil && m.flush.base.minSeriesBytes > 0 {
		sweepLimit = m.flush.base.sweepLimit
	}
	for c.SeekKey(nil); c.IsValid; c.MoveToNextKey() {
		if c.IsAbsentAt(min(m.getThreshold(string(c.Key)), sweepLimit)) {
			t.Errorf("the base keeps key %q, which has expired at %d", c.Key, c.ExpiresAt)
		}
	}
	testkit.RequireNoError(t, c.Close())
}

func runSweep(t rapid.TB, sweep *Sweep) {
	for isDone := sweep == nil; !isDone; sweep.Publish() {
		var err error
		isDone, err = sweep.WriteNext()
		testkit.RequireNoError(t, err)
	}
}

func (m model) listRows(span meta.Span, at hlc.Timestamp) map[string]hlc.Timestamp {
	rows := map[string]hlc.Timestamp{}
	for key, versions := range m.versions {
		count := sort.Search(len(versions), func(i int) bool { return versions[i].Timestamp > at })
		if count > 0 && isPresent(versions[count-1], at) && span.ContainsKey([]byte(key)) {
			rows[key] = versions[count-1].Timestamp
		}
	}
	return rows
}

func isPresent(v Version, at hlc.Timestamp) bool {
	return !v.IsTombstone && (v.ExpiresAt == 0 || at < v.ExpiresAt)
}

// ScanRows adds gaps, and uses those of earlier scans.
func (m *storeMachine) ScanRows(t *rapid.T) {
	for _, span := range []meta.Span{drawSpan(t), {}} {
		at := m.now - hlc.Timestamp(rapid.Int64Range(-20, int64(m.now-max(m.thresholds[0], m.thresholds[1]))).Draw(t, "age"))
		c, err := m.store.GetReader().OpenScanCursor(span, at)
		testkit.RequireNoError(t, err)
		if rapid.Bool().Draw(t, "isRestricted") {
			c.RestrictToTimestamp()
		}
		rows := map[string]hlc.Timestamp{}
		for c.SeekKey(nil); c.MoveToRow(); c.MoveToNextKey() {
			rows[string(c.Key)] = c.Timestamp
		}
		testkit.RequireNoError(t, c.Close())
		requireEqual(t, fmt.Sprint(rows), fmt.Sprint(m.committed.listRows(span, at)))
	}
}

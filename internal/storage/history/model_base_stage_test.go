package history

import (
	"maps"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// ReplaceThroughBase empties a span, as a removed replica or a deletion does, and then stages a snapshot of it.
// Flushes, merges and sweeps of the former content are in any state at each step of the stage.
func (m *storeMachine) ReplaceThroughBase(t *rapid.T) {
	span := drawSpan(t)
	if !span.EndsAfter(span.Start) {
		span.End = nil
	}
	if rapid.Bool().Draw(t, "deletesSpan") {
		m.store.AddRangeTombstone(m.newRangeTombstone(span))
	}
	if rapid.Bool().Draw(t, "clearsSpan") {
		m.clearSpan(span)
	}
	m.runBackgroundSteps(t)
	// The sender's closed timestamp can be below this store's thresholds.
	stage := m.store.GetStager().NewBaseStage(span, hlc.Timestamp(rapid.Int64Range(0, int64(m.now)).Draw(t, "closed")))
	m.runBackgroundSteps(t)
	testkit.RequireNoError(t, stage.CheckVacancy())
	if rapid.IntRange(0, 3).Draw(t, "transientReplica") == 3 {
		m.addVersions(t, span.Start, 1, false)
		m.runBackgroundSteps(t)
		m.store.AddRangeTombstone(m.newRangeTombstone(span))
		m.runBackgroundSteps(t)
		m.clearSpan(span)
	}
	former := m.pending.cloneModel()
	maps.DeleteFunc(m.pending.versions, func(key string, _ []Version) bool { return span.ContainsKey([]byte(key)) })
	m.fillStage(t, stage, span)
	m.ContinuePrune(t)
	staged := m.pending
	// The staged rows can expire before the stage commits.
	m.pending, m.now = former, m.now+rapid.SampledFrom([]hlc.Timestamp{0, 400}).Draw(t, "transferDuration")
	m.runBackgroundSteps(t)
	m.CompleteFlush(t)
	m.CompleteFlush(t)
	if stage.IsObsolete() {
		stage.Discard()
		return
	}
	m.pending = staged
	m.commitStages(t, stage)
	m.ScanRows(t)
	m.runBackgroundSteps(t)
	m.SweepBase(t)
	m.ScanRows(t)
}

// runBackgroundSteps changes no read at or above the thresholds.
func (m *storeMachine) runBackgroundSteps(t *rapid.T) {
	m.Commit(t)
	sweepBase := func(t *rapid.T) {
		if m.mergeStep == nil {
			runSweep(t, m.store.newSweep(m.advanceThresholds(t)))
		}
	}
	steps := []func(*rapid.T){m.collectAllHistory, m.CompleteFlush, m.ContinueFlush, m.ContinueMerge, m.CompleteSlice, sweepBase, m.ContinuePrune, m.CompletePrune}
	for _, index := range rapid.SliceOfN(rapid.IntRange(0, len(steps)-1), 0, 3).Draw(t, "backgroundSteps") {
		steps[index](t)
	}
}

// collectAllHistory starts an expiry of all fences and range tombstones, and may leave it at any step.
func (m *storeMachine) collectAllHistory(t *rapid.T) {
	m.CompleteFlush(t)
	if m.mergeStep == nil {
		m.thresholds = [2]hlc.Timestamp{m.now, m.now}
		m.startSlice(m.store.newExpiry(m.advanceThresholds(t)))
	}
	for stepCount := rapid.SampledFrom([]int{100, 0, 1, 3}).Draw(t, "stepCount"); stepCount > 0 && m.mergeStep != nil; stepCount-- {
		m.mergeStep(t)
	}
}

package history

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// StageSpans replaces the versions of adjacent spans, or adds newer ones. Merges and sweeps run between the steps.
func (m *storeMachine) StageSpans(t *rapid.T) {
	m.CompleteFlush(t)
	m.CompleteFlush(t)
	var stages []*Stage
	bounds := drawSortedKeys(t, 6)
	for i := 1; i < len(bounds); i++ {
		stages = append(stages, m.writeStage(t, meta.Span{Start: bounds[i-1], End: bounds[i]}))
	}
	stages = rapid.Permutation(stages).Draw(t, "order")
	if m.CompletePrune(t); m.mergeStep == nil {
		runSweep(t, m.store.newSweep(m.now+hlc.Timestamp(rapid.IntRange(0, 40).Draw(t, "sweepLead")), nil))
	}
	m.commitStages(t, stages...)
}

func (m *storeMachine) commitStages(t *rapid.T, stages ...*Stage) {
	continueMerge := func() {
		if m.mergeStep != nil && rapid.Bool().Draw(t, "continuesMerge") {
			m.mergeStep(t)
		}
	}
	batch := m.store.GetStager().SealStages(stages...)
	continueMerge()
	testkit.RequireNoError(t, batch.Commit())
	continueMerge()
	m.committed, m.durable = m.pending.cloneModel(), m.pending.cloneModel()
	if m.Crash(t); m.store == batch.store {
		for _, stage := range stages {
			stage.Publish()
		}
	}
}

func drawSortedKeys(t *rapid.T, maxCount int) [][]byte {
	keys := rapid.SliceOfN(keyGenerator, 2, maxCount).Draw(t, "keys")
	return slices.CompactFunc(slices.SortedFunc(slices.Values(keys), bytes.Compare), bytes.Equal)
}

func (m *storeMachine) writeStage(t *rapid.T, span meta.Span) (stage *Stage) {
	kind := rapid.SampledFrom([]string{"base", "base", "whole", "increment"}).Draw(t, "stageKind")
	if kind == "base" {
		stage = m.store.GetStager().NewBaseStage(span, m.now)
		testkit.RequireNoError(t, stage.CheckVacancy())
	} else if stage = m.store.GetStager().NewStage(); kind == "whole" {
		stage.ClearSpan(span)
	}
	maps.DeleteFunc(m.pending.versions, func(key string, _ []Version) bool { return kind != "increment" && span.ContainsKey([]byte(key)) })
	m.fillStage(t, stage, span)
	return stage
}

// fillStage adds versions and range tombstones to stage and to the pending model.
func (m *storeMachine) fillStage(t *rapid.T, stage *Stage, span meta.Span) {
	var items []*item
	for range rapid.IntRange(1, 3).Draw(t, "roundCount") {
		for _, key := range append(drawSortedKeys(t, 10), span.Start) {
			if span.ContainsKey(key) {
				items = append(items, &item{key: key, Version: m.newStagedVersion(t, key)})
			}
		}
		if deleted := clipSpan(drawSpan(t), span); deleted.EndsAfter(deleted.Start) && span.ContainsSpan(deleted) {
			stage.AddRangeTombstone(m.newRangeTombstone(deleted))
		}
	}
	for _, added := range slices.SortedFunc(slices.Values(items), compareItems) {
		stage.AddVersion(added.key, added.Version)
	}
	testkit.RequireNoError(t, stage.Finish())
}

func (m *storeMachine) newStagedVersion(t *rapid.T, key []byte) Version {
	m.now++
	v := Version{Timestamp: m.now, Value: fmt.Append(nil, m.now)}
	if ttl := rapid.SampledFrom([]hlc.Timestamp{0, 0, -1, 1, 30, 300}).Draw(t, "ttl"); ttl > 0 {
		v.ExpiresAt = m.now + ttl
	} else if ttl < 0 {
		v.Value, v.IsTombstone = nil, true
	}
	m.pending.versions[string(key)] = slices.Concat(m.pending.versions[string(key)], []Version{v})
	return v
}

package history

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestBacklogOfMergesPermitsOneStagePerMerge(t *testing.T) {
	const maxSortedRunCount = 8
	s, err := Open(memengine.New(), Config{BufferBytes: rowValueBytes, MaxSortedRunCount: maxSortedRunCount})
	testkit.RequireNoError(t, err)
	canAdopt := func(pending ...*Stage) bool { return s.GetStager().CanAdoptMoreStages(slices.Values(pending)) }
	stage := s.GetStager().NewStage()
	defer stage.Discard()
	addSortedRuns(t, s, maxSortedRunCount, maxSortedRunCount)
	requireEqual(t, canAdopt(stage, stage), true)
	requireEqual(t, canAdopt(stage, stage, stage), false)
	for range 3 {
		addSortedRuns(t, s, maxSortedRunCount, maxSortedRunCount)
		requireEqual(t, canAdopt(), true)
		requireEqual(t, canAdopt(stage), false)
		testkit.RequireNoError(t, s.GetStager().SealStages().Commit())
		requireEqual(t, canAdopt(), false)
		runMerge(t, s.newMerge(s.layers.Load().sortedRuns[:2], s.measureScratchSpace()))
	}
}

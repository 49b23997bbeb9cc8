package history

import (
	"errors"
	"math"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The threshold of a lagging replica stands still. An immediate repeat would rewrite the same sorted run forever.
func TestExpiryThatCollectsNothingIsNotPartial(t *testing.T) {
	s, err := Open(fullEngine{memengine.New()}, Config{BufferBytes: 20 * rowValueBytes, MaxSortedRunCount: 8})
	testkit.RequireNoError(t, err)
	last := addSortedRuns(t, s, 100, 2)
	expiry := s.newExpiry(last, []Limit{{Threshold: 0}})
	runMerge(t, expiry)
	requireEqual(t, expiry.IsPartial(), false)
}

func TestPurgeFreesTheBaseRowsThatAStageHasReplaced(t *testing.T) {
	storage := memengine.New()
	s, err := Open(storage, Config{BufferBytes: 20 * rowValueBytes, MaxSortedRunCount: 8})
	testkit.RequireNoError(t, err)
	last := addSortedRuns(t, s, 100, 1)
	runMerge(t, s.newExpiry(last, nil))
	for _, span := range []meta.Span{{End: []byte("0020")}, {Start: []byte("0050")}} {
		stage := s.GetStager().NewStage()
		stage.ClearSpan(span)
		stage.AddVersion(append(span.Start, '0'), Version{Timestamp: 1})
		testkit.RequireNoError(t, stage.Finish())
		testkit.RequireNoError(t, s.GetStager().SealStages(stage).Commit())
		stage.Publish()
	}
	expected := listVersionsFrom(t, s, 0)
	for purge := s.newPurge(); purge != nil; purge = s.newPurge() {
		runMerge(t, purge)
	}
	requireEqual(t, listVersionsFrom(t, s, 0), expected)
	requireEqual(t, countEntries(t, storage, engine.PrefixBase), 30)
}

func TestMergesWithoutSpaceAreNoOverload(t *testing.T) {
	const maxSortedRunCount = 4
	storage := memengine.New()
	s, err := Open(exhaustedEngine{fullEngine{storage}}, Config{BufferBytes: 20 * rowValueBytes, MaxSortedRunCount: maxSortedRunCount})
	testkit.RequireNoError(t, err)
	addSortedRuns(t, s, 4*maxSortedRunCount, 4*maxSortedRunCount)
	requireEqual(t, s.IsOverloaded(), true)
	join := s.newJoin(0)
	_, err = join.WriteNext(math.MaxInt64)
	requireEqual(t, errors.Is(err, engine.ErrNoSpace), true)
	requireEqual(t, s.IsOverloaded(), false)

	s.storage = storage
	runMerge(t, s.newJoin(0))
	requireEqual(t, s.IsOverloaded(), true)
}

func TestFallbackJoinTakesOnlySmallSortedRuns(t *testing.T) {
	const maxSortedRunCount = 8
	s, err := Open(memengine.New(), Config{BufferBytes: 20 * rowValueBytes, MaxSortedRunCount: maxSortedRunCount})
	testkit.RequireNoError(t, err)
	addSortedRuns(t, s, 20*maxSortedRunCount, maxSortedRunCount)
	failed := s.newExpiry(addSortedRuns(t, s, 3, 3), nil)
	join := failed.newFallbackJoin()
	requireEqual(t, join.newFallbackJoin(), nil)
	expected := listVersionsFrom(t, s, 0)
	runMerge(t, join)
	requireEqual(t, s.GetStats().SortedRunCount, maxSortedRunCount+1)
	requireEqual(t, listVersionsFrom(t, s, 0), expected)
}

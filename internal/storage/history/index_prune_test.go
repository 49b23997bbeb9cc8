package history

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const (
	pruneRowCount, pruneKeptCount = 5000, 1000
	distantExpiry                 = hlc.Timestamp(1 << 50)
)

func formatPruneKey(index int) []byte { return fmt.Appendf(nil, "%04d", index) }

// prunedSpan has all rows but the first pruneKeptCount.
var prunedSpan = meta.Span{Start: formatPruneKey(pruneKeptCount)}

// makeExpiringVersion interleaves the entries of the kept rows with the others.
func makeExpiringVersion(index int, at hlc.Timestamp) Version {
	return Version{Timestamp: at, ExpiresAt: distantExpiry + hlc.Timestamp(index%pruneKeptCount)}
}

func mergeAllIntoBase(t *testing.T, s *Store) {
	t.Helper()
	testkit.RequireNoError(t, s.FlushNow())
	runMerge(t, s.newExpiry(distantExpiry-1, nil))
}

// openStoreWithExpiringRows needs several steps for a pass.
func openStoreWithExpiringRows(t *testing.T, storage engine.Engine) *Store {
	t.Helper()
	s, err := Open(storage, Config{BufferBytes: 64 << 10, MaxSortedRunCount: 8})
	testkit.RequireNoError(t, err)
	for index := range pruneRowCount {
		s.AddVersion(formatPruneKey(index), makeExpiringVersion(index, 1))
	}
	mergeAllIntoBase(t, s)
	runPrune(t, s)
	requireEqual(t, len(listIndexEntries(t, s)), pruneRowCount)
	return s
}

func deletePrunedSpan(t *testing.T, s *Store) {
	t.Helper()
	s.AddRangeTombstone(RangeTombstone{prunedSpan, 2})
	mergeAllIntoBase(t, s)
}

// stagePrunedSpan commits the entries of the same rows again, but not their versions.
func stagePrunedSpan(t *testing.T, s *Store) *Stage {
	t.Helper()
	stage := s.GetStager().NewBaseStage(prunedSpan, 2)
	testkit.RequireNoError(t, stage.CheckVacancy())
	for index := pruneKeptCount; index < pruneRowCount; index++ {
		stage.AddVersion(formatPruneKey(index), makeExpiringVersion(index, 3))
	}
	testkit.RequireNoError(t, stage.Finish())
	return stage
}

func TestPruneRemovesIndexEntriesWithoutAVersion(t *testing.T) {
	for name, removeVersions := range map[string]func(*testing.T, *Store) *Store{
		"range tombstone": func(t *testing.T, s *Store) *Store {
			t.Helper()
			deletePrunedSpan(t, s)
			return s
		},
		"fence": func(t *testing.T, s *Store) *Store {
			t.Helper()
			s.ClearSpan(prunedSpan)
			testkit.RequireNoError(t, s.FlushNow())
			return s
		},
		"values without ExpiresAt": func(t *testing.T, s *Store) *Store {
			t.Helper()
			for index := pruneKeptCount; index < pruneRowCount; index++ {
				s.AddVersion(formatPruneKey(index), Version{Timestamp: 2})
			}
			mergeAllIntoBase(t, s)
			return s
		},
		"discarded stage": func(t *testing.T, s *Store) *Store {
			t.Helper()
			deletePrunedSpan(t, s)
			runPrune(t, s)
			stagePrunedSpan(t, s).Discard()
			return s
		},
		"restart": func(t *testing.T, s *Store) *Store {
			t.Helper()
			deletePrunedSpan(t, s)
			restarted, err := Open(s.storage, s.config)
			testkit.RequireNoError(t, err)
			return restarted
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := removeVersions(t, openStoreWithExpiringRows(t, memengine.New()))
			runPrune(t, s)
			checkIndexHasAllVersions(t, s)
			requireEqual(t, len(listIndexEntries(t, s)), pruneKeptCount)
		})
	}
}

func TestPruneKeepsTheEntriesOfAStage(t *testing.T) {
	for _, isStagedDuringStep := range []bool{false, true} {
		s := openStoreWithExpiringRows(t, memengine.New())
		deletePrunedSpan(t, s)
		prune := s.newIndexPrune()
		if isStagedDuringStep {
			testkit.RequireNoError(t, prune.findOrphans())
		}
		stage := stagePrunedSpan(t, s)
		if !isStagedDuringStep {
			testkit.RequireNoError(t, prune.findOrphans())
		}
		testkit.RequireNoError(t, s.GetStager().SealStages(stage).Commit())
		stage.Publish()
		testkit.RequireNoError(t, prune.finishStep(nil))
		runPrune(t, s)
		requireEqual(t, len(listIndexEntries(t, s)), pruneRowCount)
	}
}

// largeIndexEngine reports 1 MiB for the expiry index, and nothing for other keys.
type largeIndexEngine struct{ engine.Engine }

func (largeIndexEngine) EstimateTableBytes(first, _ []byte) (int64, error) {
	if first[0] == engine.PrefixSummary {
		return 1 << 20, nil
	}
	return 0, nil
}

func TestFewOrphansStartNoPass(t *testing.T) {
	s := openStoreWithExpiringRows(t, largeIndexEngine{memengine.New()})
	s.AddRangeTombstone(RangeTombstone{meta.Span{End: formatPruneKey(1)}, 2})
	mergeAllIntoBase(t, s)
	testkit.RequireNoError(t, s.newIndexPrune().Write())
	requireEqual(t, s.newIndexPrune(), nil)
}

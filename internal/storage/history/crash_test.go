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

// recordingEngine keeps a copy of itself after each change, which is every state that a crash can leave.
type recordingEngine struct {
	*memengine.Engine
	states []*memengine.Engine
}

type recordingIngestion struct {
	engine.Ingestion
	engine *recordingEngine
}

func (e *recordingEngine) recordState(err error) error {
	e.states = append(e.states, e.Clone())
	return err
}

func (e *recordingEngine) NewOptionalIngestion() engine.Ingestion {
	return recordingIngestion{e.NewIngestion(), e}
}

func (i recordingIngestion) Commit() error { return i.engine.recordState(i.Ingestion.Commit()) }

func (e *recordingEngine) Excise(lower, upper []byte) error {
	return e.recordState(e.Engine.Excise(lower, upper))
}

func (e *recordingEngine) RemoveFiles(ids []engine.FileID) error {
	return e.recordState(e.Engine.RemoveFiles(ids))
}

// listVersionsFrom returns the versions that reads at or above threshold can find.
func listVersionsFrom(t *testing.T, s *Store, threshold hlc.Timestamp) string {
	t.Helper()
	c, err := s.GetReader().OpenCursor(meta.Span{})
	testkit.RequireNoError(t, err)
	var versions []byte
	for c.SeekKey(nil); c.IsValid; {
		if versions = fmt.Appendf(versions, "%s@%d ", c.Key, c.Timestamp); c.Timestamp > threshold {
			c.MoveToNextVersion()
		} else {
			c.MoveToNextKey()
		}
	}
	testkit.RequireNoError(t, c.Close())
	return string(versions)
}

func TestCrashAtEveryStepOfAMergeKeepsAllVersions(t *testing.T) {
	const keyCount, sortedRunCount, threshold = 60, 4, 180
	config := Config{BufferBytes: rowValueBytes, MaxSortedRunCount: 2}
	newExpiry := func(s *Store) *Merge { return s.newExpiry(threshold, []Limit{{Threshold: threshold}}) }
	newJoin := func(s *Store) *Merge { return s.newJoin(0) }
	for name, newMerge := range map[string]func(*Store) *Merge{"join": newJoin, "expiry": newExpiry} {
		storage := &recordingEngine{Engine: memengine.New()}
		s, err := Open(storage, config)
		testkit.RequireNoError(t, err)
		for index := range sortedRunCount {
			s.ClearSpan(meta.Span{Start: fmt.Appendf(nil, "%04d", 5*index), End: fmt.Appendf(nil, "%04d", 5*index+8)})
			addSortedRuns(t, s, keyCount-5*index, 1)
		}
		expected := listVersionsFrom(t, s, threshold)
		runMerge(t, newMerge(s))
		if len(storage.states) < 3*sortedRunCount {
			t.Fatalf("the %s has %d steps, expected several slices", name, len(storage.states))
		}
		for _, state := range storage.states {
			s, err := Open(state, config)
			testkit.RequireNoError(t, err)
			requireEqual(t, listVersionsFrom(t, s, threshold), expected)
			requireNoOrphans(t, s)
			if merge := newExpiry(s); merge != nil {
				runMerge(t, merge)
			}
			requireEqual(t, listVersionsFrom(t, s, threshold), expected)
		}
	}
}

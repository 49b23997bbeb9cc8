package history

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const stagedSpanCount, stagedKeyCount = 24, 100

func getStagedSpan(spanIndex int) meta.Span { return meta.NewPrefixSpan([]byte{byte(spanIndex)}) }

// listStagedItems gives some keys a second version, and in some spans enough of them for a sorted run.
func listStagedItems(spanIndex int) (items []item) {
	for index := range stagedKeyCount {
		key := []byte{byte(spanIndex), byte(index)}
		if index%(2*spanIndex+1) == 0 {
			items = append(items, item{key: key, Version: Version{Timestamp: 2, Value: key}})
		}
		items = append(items, item{key: key, Version: Version{Timestamp: 1, Value: key, ExpiresAt: hlc.Timestamp(index%2) * 1000}})
	}
	return items
}

// checkStagedSpan accepts all items of the span, or none if mayBeEmpty is true.
func checkStagedSpan(s *Store, spanIndex int, mayBeEmpty bool) error {
	c, err := s.GetReader().OpenCursor(getStagedSpan(spanIndex))
	if err != nil {
		return err
	}
	var actual []item
	for c.SeekKey(nil); c.IsValid; c.MoveToNextVersion() {
		actual = append(actual, item{key: slices.Clone(c.Key), Version: Version{c.Timestamp, slices.Clone(c.Value), c.ExpiresAt, c.IsTombstone}})
	}
	if err := c.Close(); err != nil || mayBeEmpty && len(actual) == 0 || fmt.Sprint(actual) == fmt.Sprint(listStagedItems(spanIndex)) {
		return err
	}
	return fmt.Errorf("span %d has the versions %v", spanIndex, actual)
}

func openStoreOn(t *testing.T, fs vfs.FS) *Store {
	t.Helper()
	storage, err := pebbleengine.Open(pebbleengine.Config{
		FS: fs, Directory: "engine", MemoryBytes: pebbleengine.MinMemoryBytes, Logger: slog.New(slog.DiscardHandler),
		OnFatalError: func(err error) { t.Errorf("fatal engine error: %v", err) },
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { testkit.RequireNoError(t, storage.Close()) })
	s, err := Open(storage, Config{BufferBytes: 64 << 10, MaxSortedRunCount: 2})
	testkit.RequireNoError(t, err)
	return s
}

func writeStagesConcurrently(t *testing.T, s *Store, spanIndexes []int) (stages []*Stage) {
	t.Helper()
	var writers sync.WaitGroup
	defer writers.Wait()
	for _, spanIndex := range spanIndexes {
		stage := s.GetStager().NewBaseStage(getStagedSpan(spanIndex), 2)
		stages = append(stages, stage)
		writers.Go(func() {
			err := stage.CheckVacancy()
			for _, added := range listStagedItems(spanIndex) {
				stage.AddVersion(added.key, added.Version)
			}
			if finishErr := stage.Finish(); err != nil || finishErr != nil {
				t.Error(err, finishErr)
			}
		})
	}
	if join := s.newJoin(0); join != nil {
		runMerge(t, join)
	}
	return stages
}

func TestStagesOnPebbleSurviveConcurrentReadersAndPowerLosses(t *testing.T) {
	fs, order := vfs.NewCrashableMem(), rand.Perm(stagedSpanCount)
	// An ingestion links its tables before it writes the manifest, and removes their staged names after that.
	var disks []vfs.FS
	s := openStoreOn(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpLink || op.Kind == errorfs.OpRemove) && strings.Contains(op.Path, "staging") {
			disks = append(disks, fs.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})))
	var publishedCount atomic.Int64
	var isDone atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	readers.Go(func() {
		for !isDone.Load() && !t.Failed() {
			for _, spanIndex := range order[:publishedCount.Load()] {
				if err := checkStagedSpan(s, spanIndex, false); err != nil {
					t.Error(err)
				}
			}
		}
	})
	for spanIndexes := range slices.Chunk(order, 3) {
		stages := writeStagesConcurrently(t, s, spanIndexes)
		disks = nil
		testkit.RequireNoError(t, s.GetStager().SealStages(stages...).Commit())
		restarted := openStoreOn(t, disks[rand.IntN(len(disks))])
		for position, spanIndex := range order {
			testkit.RequireNoError(t, checkStagedSpan(restarted, spanIndex, int64(position) >= publishedCount.Load()))
		}
		for _, stage := range stages {
			stage.Publish()
			publishedCount.Add(1)
		}
	}
	requireEqual(t, countEntries(t, s.storage, engine.PrefixBase), stagedSpanCount*stagedKeyCount)
}

func TestStageIsObsoleteOnceItsSpanIsCleared(t *testing.T) {
	s := openStoreOn(t, vfs.NewMem())
	stage := writeStagesConcurrently(t, s, []int{1})[0]
	defer stage.Discard()
	s.ClearSpan(getStagedSpan(2))
	requireEqual(t, stage.IsObsolete(), false)
	s.ClearSpan(getStagedSpan(1))
	requireEqual(t, stage.IsObsolete(), true)
}

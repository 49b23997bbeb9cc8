package history

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// powerLossRecorder keeps what a power loss would leave before each write to its file system.
type powerLossRecorder struct {
	fs     *vfs.MemFS
	mutex  sync.Mutex
	random *rand.Rand
	states []*vfs.MemFS
}

func (r *powerLossRecorder) recordState(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.states = append(r.states, r.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.random.IntN(2), RNG: r.random}))
	}
	return nil
}

// takeStates ends with the current state.
func (r *powerLossRecorder) takeStates() []*vfs.MemFS {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	states := r.states
	r.states = nil
	return append(states, r.fs.CrashClone(vfs.CrashCloneCfg{}))
}

func openOnPebble(t *testing.T, fs vfs.FS, config Config) *Store {
	t.Helper()
	storage, err := pebbleengine.Open(pebbleengine.Config{
		FS: fs, Directory: "/engine", MemoryBytes: pebbleengine.MinMemoryBytes, Logger: slog.New(slog.DiscardHandler),
		OnFatalError: func(err error) { t.Errorf("fatal engine error: %v", err) },
	})
	testkit.RequireNoError(t, err)
	s, err := Open(storage, config)
	testkit.RequireNoError(t, err)
	return s
}

func TestPowerLossAtAnyWriteOfAFlushOrMergeKeepsAllVersions(t *testing.T) {
	const keyCount, flushCount = 12, 3
	mustWriteTables := true
	config := Config{BufferBytes: rowValueBytes, MaxSortedRunCount: 2, MustWriteTables: func() bool { return mustWriteTables }}
	recorder := &powerLossRecorder{fs: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 1))}
	s := openOnPebble(t, errorfs.Wrap(recorder.fs, errorfs.InjectorFunc(recorder.recordState)), config)
	defer func() { testkit.RequireNoError(t, s.storage.Close()) }()
	recorder.takeStates()
	// checkStep permits the versions of before until the step has returned.
	checkStep := func(before string, threshold hlc.Timestamp) {
		states, after := recorder.takeStates(), listVersionsFrom(t, s, threshold)
		for index, state := range states {
			restarted := openOnPebble(t, state, config)
			if actual := listVersionsFrom(t, restarted, threshold); actual != after && (actual != before || index == len(states)-1) {
				t.Fatalf("power loss %d of %d has left %s, expected %s", index, len(states), actual, after)
			}
			requireNoOrphans(t, restarted)
			testkit.RequireNoError(t, restarted.storage.Close())
		}
	}
	var now hlc.Timestamp
	for range flushCount {
		before := listVersionsFrom(t, s, 0)
		for index := range 2 * keyCount {
			now++
			s.AddVersion(fmt.Appendf(nil, "%02d", index%keyCount), Version{Timestamp: now, Value: make([]byte, index%3*rowValueBytes/4)})
		}
		testkit.RequireNoError(t, s.FlushNow())
		checkStep(before, 0)
		mustWriteTables = false
	}
	threshold := now - keyCount/2
	expected := listVersionsFrom(t, s, threshold)
	runMerge(t, s.newMerge(slices.Clone(s.layers.Load().sortedRuns[1:]), s.measureScratchSpace()))
	runMerge(t, s.newExpiry(now, []Limit{{Threshold: threshold}}))
	requireEqual(t, listVersionsFrom(t, s, threshold), expected)
	checkStep(expected, threshold)
}

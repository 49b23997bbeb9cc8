package history

import (
	"fmt"
	"maps"
	"slices"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// ContinuePrune runs one half of a step, so that flushes and stages commit between its reads and its removals.
func (m *storeMachine) ContinuePrune(t *rapid.T) {
	if m.prune != nil {
		m.finishPrune(t)
	} else if m.mergeStep == nil {
		if m.prune = m.store.newIndexPrune(); m.prune != nil {
			testkit.RequireNoError(t, m.prune.findOrphans())
		}
	}
}

func (m *storeMachine) finishPrune(t *rapid.T) {
	if m.prune != nil {
		testkit.RequireNoError(t, m.prune.finishStep(nil))
		m.prune = nil
		checkIndexHasAllVersions(t, m.store)
	}
}

// CompletePrune runs a whole pass, also if none is due.
func (m *storeMachine) CompletePrune(t *rapid.T) {
	if m.finishPrune(t); m.mergeStep == nil {
		m.store.pruner.addOrphanBytes(1 << 30)
		runPrune(t, m.store)
	}
}

// RestoreRows writes deleted rows again with their former ExpiresAt, as a restore does, while a step has found their entries to be orphans.
func (m *storeMachine) RestoreRows(t *rapid.T) {
	former := m.pending.cloneModel()
	m.store.AddRangeTombstone(m.newRangeTombstone(meta.Span{}))
	m.CompleteFlush(t)
	m.collectAllHistory(t)
	m.ContinuePrune(t)
	for _, key := range slices.Sorted(maps.Keys(former.versions)) {
		if v := former.versions[key][len(former.versions[key])-1]; v.ExpiresAt > m.now+1 {
			m.now++
			v.Timestamp, v.Value = m.now, fmt.Append(nil, m.now)
			m.store.AddVersion([]byte(key), v)
			m.pending.versions[key] = slices.Concat(m.pending.versions[key], []Version{v})
		}
	}
	m.CompleteFlush(t)
	m.finishPrune(t)
}

func runPrune(t rapid.TB, s *Store) {
	for prune := s.newIndexPrune(); prune != nil; prune = s.newIndexPrune() {
		testkit.RequireNoError(t, prune.Write())
	}
}

func listIndexEntries(t rapid.TB, s *Store) map[string]bool {
	entries := map[string]bool{}
	testkit.RequireNoError(t, s.visitIndex([]byte(indexPrefix), func(entry indexChange) bool {
		entries[string(entry.engineKey)] = true
		return true
	}))
	return entries
}

func checkIndexHasAllVersions(t rapid.TB, s *Store) {
	entries := listIndexEntries(t, s)
	c, err := s.openBaseCursor()
	testkit.RequireNoError(t, err)
	for c.SeekKey(nil); c.IsValid; c.MoveToNextKey() {
		if c.ExpiresAt != 0 && (!entries[string(encodeIndexKey(c.ExpiresAt, c.Key))] || s.getNextExpiry() == hlc.MaxTimestamp) {
			t.Errorf("the expiry index has no entry for key %q, which expires at %d", c.Key, c.ExpiresAt)
		}
	}
	testkit.RequireNoError(t, c.Close())
}

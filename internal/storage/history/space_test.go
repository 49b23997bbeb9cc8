package history

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// fullEngine reports no free space, so a merge may write one buffer's worth.
type fullEngine struct{ engine.Engine }

func (fullEngine) GetFreeBytes() int64 { return 0 }

func TestExpiryOnAFullDiskNeedsLittleScratchSpace(t *testing.T) {
	const keyCount, keysPerBuffer, valueBytes = 400, 20, 1000
	for _, keysPerGeneration := range []int{keysPerBuffer / 2, keyCount} {
		storage := fullEngine{memengine.New()}
		s, err := Open(storage, Config{BufferBytes: keysPerBuffer * valueBytes, MaxGenerationCount: 2})
		testkit.RequireNoError(t, err)
		for index := 1; index <= keyCount; index++ {
			s.AddVersion(fmt.Appendf(nil, "%04d", index), Version{Timestamp: hlc.Timestamp(index), Value: make([]byte, valueBytes)})
			if index%keysPerGeneration == 0 {
				testkit.RequireNoError(t, s.FlushNow())
			}
		}
		requireEqual(t, s.NewJoin(), nil)
		for isPartial := true; isPartial; {
			countBefore, merge := countEntries(t, storage, engine.PrefixBase), s.NewExpiry(keyCount, nil)
			runMerge(t, merge)
			baseCount := countEntries(t, storage, engine.PrefixBase)
			if baseCount == countBefore || baseCount > countBefore+keysPerBuffer {
				t.Fatalf("a merge wrote %d rows, expected 1 to %d", baseCount-countBefore, keysPerBuffer)
			}
			requireEqual(t, baseCount+countEntries(t, storage, engine.PrefixHistory), keyCount)
			isPartial = merge.IsPartial()
		}
		requireEqual(t, countEntries(t, storage, engine.PrefixBase), keyCount)
	}
}

// exhaustedEngine has space for no row.
type exhaustedEngine struct{ fullEngine }

type exhaustedIngestion struct {
	engine.Ingestion
	hasRow bool
}

func (e exhaustedEngine) NewOptionalIngestion() engine.Ingestion {
	return &exhaustedIngestion{Ingestion: e.NewIngestion()}
}

func (i *exhaustedIngestion) NewTableWriter() engine.TableWriter {
	return exhaustedWriter{i.Ingestion.NewTableWriter(), i}
}

func (i *exhaustedIngestion) Commit() error {
	if i.hasRow {
		return engine.ErrNoSpace
	}
	return i.Ingestion.Commit()
}

type exhaustedWriter struct {
	engine.TableWriter
	ingestion *exhaustedIngestion
}

func (w exhaustedWriter) Set([]byte, []byte) { w.ingestion.hasRow = true }

func TestDeletedVersionsExpireWithoutAnyScratchSpace(t *testing.T) {
	const valueBytes = 1000
	storage := exhaustedEngine{fullEngine{memengine.New()}}
	s, err := Open(storage, Config{BufferBytes: valueBytes})
	testkit.RequireNoError(t, err)
	for _, v := range []Version{{Timestamp: 1, Value: make([]byte, valueBytes)}, {Timestamp: 2, IsTombstone: true}} {
		s.AddVersion([]byte("a"), v)
		testkit.RequireNoError(t, s.FlushNow())
	}
	_, err = s.NewExpiry(2, nil).WriteNext(math.MaxInt64)
	requireEqual(t, errors.Is(err, engine.ErrNoSpace), true)
	runMerge(t, s.NewExpiry(2, nil))
	requireEqual(t, countEntries(t, storage, engine.PrefixHistory), 0)
}

// A fence before the cut would hide the rows that the expiry has just moved to the base.
func TestPartialExpiryKeepsTheRestOfItsFences(t *testing.T) {
	g := &generation{intervals: []keyInterval{{[]byte("a"), []byte("z")}}}
	for _, span := range []meta.Span{{Start: []byte("a"), End: []byte("c")}, {Start: []byte("k"), End: []byte("p")}, {Start: []byte("x")}} {
		g.fences = g.fences.withFence(fence{Span: span})
	}
	rest := g.cutBefore([]byte("m"), 0)
	for key, expected := range map[string]bool{"b": false, "l": false, "m": true, "o": true, "q": false, "y": true} {
		if _, isHidden := rest.fences.findFence([]byte(key)); isHidden != expected {
			t.Errorf("key %q is hidden: %t, expected %t", key, isHidden, expected)
		}
	}
}

package history

import (
	"bytes"
	"cmp"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	// stageShareDivisor bounds Stage.buffered to a share of a write buffer.
	stageShareDivisor = 128
	// itemOverheadBytes is the memory of an item without its key and value.
	itemOverheadBytes = 72
)

// Stage writes versions straight to tables, past the write buffer, together with changes of unversioned keys.
//
// Its steps are the changes and Finish, which block and may run on any goroutine, and then those of a StageBatch.
// Nothing of it is visible or durable before the batch's Commit.
type Stage struct {
	store     *Store
	ingestion engine.Ingestion
	// base is nil unless the stage writes to the base.
	base *baseStage
	// buffered holds the versions above the base while they are too few for a sorted run of their own. output then has none.
	buffered      []item
	bufferedBytes int64
	output        *sortedRunWriter
	// canShareSortedRun is true if the versions may become visible before Publish, because nothing reads them.
	canShareSortedRun bool
	// destination is output or the batch's shared one. written is its result, in the first stage that has this destination.
	destination *sortedRunWriter
	written     *sortedRun
	// keys, which is nil without a version, newest and expiries cover all that has been added.
	keys     *keyInterval
	newest   hlc.Timestamp
	expiries expiryBounds
	err      error
}

// Stager creates stages, and orders them among the store's flushes. Its methods belong to the writer's thread.
type Stager struct{ store *Store }

// GetStager is safe for concurrent use.
func (s *Store) GetStager() Stager { return Stager{s} }

// NewStage returns an empty stage.
func (st Stager) NewStage() *Stage {
	st.store.lastID++
	stage := &Stage{store: st.store, ingestion: st.store.storage.NewOptionalIngestion(), output: st.store.newSortedRunWriter(st.store.lastID)}
	stage.ingestion.SetPurpose(engine.PurposeSnapshot)
	stage.output.startOutput(stage.ingestion, unknownKeyCount)
	return stage
}

// ClearSpan removes the store's versions in span. Elsewhere, the stage must add only versions that are newer than the store's.
func (s *Stage) ClearSpan(span meta.Span) {
	s.output.fences = s.output.fences.withFence(fence{Span: span})
}

// AddRangeTombstone takes range tombstones in any order, before all versions. It copies their keys.
func (s *Stage) AddRangeTombstone(t RangeTombstone) {
	if observer := s.store.config.Observer; observer != nil {
		observer.ObserveRangeTombstone(t)
	}
	if s.base != nil && s.base.last.Timestamp != 0 {
		s.err = errLateRangeTombstone
	}
	s.newest = max(s.newest, t.Timestamp)
	s.output.tombstones = s.output.tombstones.withTombstone(RangeTombstone{cloneSpan(t.Span), t.Timestamp})
}

// AddVersion takes versions in the order of a Cursor.
func (s *Stage) AddVersion(key []byte, v Version) {
	if observer := s.store.config.Observer; observer != nil {
		observer.ObserveVersion(key, v)
	}
	if s.keys == nil {
		s.keys = &keyInterval{first: bytes.Clone(key)}
	}
	s.expiries.addExpiry(v.ExpiresAt)
	s.keys.last, s.newest = append(s.keys.last[:0], key...), max(s.newest, v.Timestamp)
	if s.base == nil {
		s.addAboveBase(key, v)
		return
	}
	last := &s.base.last
	s.writeLastVersion(!bytes.Equal(last.key, key))
	v.Value = append(last.Value[:0], v.Value...)
	*last = item{key: append(last.key[:0], key...), Version: v}
}

func (s *Stage) hasOwnSortedRun() bool {
	return !s.canShareSortedRun || s.bufferedBytes > s.store.config.BufferBytes/stageShareDivisor
}

func (s *Stage) addAboveBase(key []byte, v Version) {
	if s.bufferedBytes += int64(itemOverheadBytes + len(key) + len(v.Value)); !s.hasOwnSortedRun() {
		v.Value = bytes.Clone(v.Value)
		s.buffered = append(s.buffered, item{key: bytes.Clone(key), Version: v})
		return
	}
	s.moveBufferedTo(s.output)
	s.output.addVersion(key, v)
}

func (s *Stage) moveBufferedTo(output *sortedRunWriter) {
	for _, buffered := range s.buffered {
		output.addVersion(buffered.key, buffered.Version)
	}
	s.buffered = nil
}

// NewUnversionedWriter returns a writer for the keys of one prefix. It may be used until Finish.
func (s *Stage) NewUnversionedWriter() engine.TableWriter { return s.ingestion.NewTableWriter() }

// Err returns the first error so far, such as engine.ErrNoSpace.
func (s *Stage) Err() error { return cmp.Or(s.err, s.ingestion.Err()) }

// Finish follows the last version. It is the last step that can fail with engine.ErrNoSpace.
func (s *Stage) Finish() error {
	if s.base != nil {
		s.writeLastVersion(true)
		s.commitIndex()
		s.base.last, s.base.tables = item{}, nil
	}
	s.output.finishOutput()
	return cmp.Or(s.err, s.ingestion.MakeRequired())
}

// Discard frees the files of a stage that is not committed.
func (s *Stage) Discard() {
	s.ingestion.Discard()
	s.store.sweepLimits.Delete(s)
	if s.base != nil {
		s.store.pruner.removeWriter(s, s.base.committedIndexBytes)
	}
}

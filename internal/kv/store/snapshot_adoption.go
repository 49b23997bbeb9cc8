package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// adoption installs a staged snapshot, as part of a checkpoint. Until then its replica takes no input.
//
//  1. The checkpoint logs the snapshot without its chunks, and flushes whatever the write buffer holds of the range.
//  2. One ingestion stores the staged tables and the range's keyAdoption. From then on, a replay installs the logged snapshot.
//  3. The replica's Ready continues, and installs it. Only then does the checkpoint end, so none saves the former state again.
type adoption struct {
	replica  *localReplica
	snapshot *snapshot.Snapshot
	// ready is nil if the snapshot creates the replica.
	ready *raftdriver.Ready
}

func (c *checkpointer) addAdoption(a adoption) {
	a.replica.isAdopting, c.adoptions = true, append(c.adoptions, a)
}

// logAdoptions is step 1.
func (c *checkpointer) logAdoptions() {
	c.loggedAdoptionCount = len(c.adoptions)
	for _, a := range c.adoptions {
		a.replica.logSnapshot(a.snapshot)
	}
}

// finishAdoptions runs steps 2 and 3 after the flush, and then calls done.
func (s *Store) finishAdoptions(done func()) {
	c := &s.checkpoints
	adoptions := c.adoptions[:c.loggedAdoptionCount]
	if len(adoptions) == 0 {
		done()
		return
	}
	for _, a := range adoptions {
		a.snapshot.Stage.Seal()
	}
	s.runInBackground("adopting a snapshot", func() error {
		for _, a := range adoptions {
			stage, state := a.snapshot.Stage, &a.snapshot.State
			stage.NewUnversionedWriter().Set(addLocalPrefix(makeRangeKey(keyAdoption, state.Descriptor.RangeID)), wire.AppendInt(nil, state.AppliedIndex))
			if err := stage.Commit(); err != nil {
				return err
			}
		}
		return nil
	}, func() {
		for _, a := range adoptions {
			a.replica.startInstallation(a.snapshot, a.ready)
		}
		c.adoptions = append([]adoption(nil), c.adoptions[len(adoptions):]...)
		s.afterInstallation(done)
	})
}

// wasAdopted reports whether step 2 was reached for a snapshot in the log.
func (s *Store) wasAdopted(sn *snapshot.Snapshot) bool {
	var adoptedIndex meta.LogIndex
	_, err := s.local.readValue(makeRangeKey(keyAdoption, sn.State.Descriptor.RangeID), func(decoder *wire.Decoder) {
		adoptedIndex = wire.ReadInt[meta.LogIndex](decoder)
	})
	s.recordFatalError(err)
	return adoptedIndex == sn.State.AppliedIndex
}

// publishStage is the part of installSnapshot that replaces the data. The stage has not cleared what the replica's missed splits gave away.
func (r *localReplica) publishStage(sn *snapshot.Snapshot) {
	s, span, previous := r.store, sn.State.Descriptor.Span, r.state.Descriptor.Span
	if s.recordFatalError(s.pipeline.batch.InvalidateSpan(span)); sn.Stage != nil {
		sn.Stage.Publish()
	}
	if !span.ContainsSpan(previous) {
		s.recordFatalError(s.pipeline.batch.clearData(meta.Span{Start: span.End, End: previous.End}))
	}
	s.local.deleteKey(makeRangeKey(keyAdoption, r.getRangeID()))
	r.isAdopting = false
}

package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
	"github.com/tidemark-db/tidemark/internal/kv/store/localstate"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

const (
	// adoptionInterval separates the checkpoints that adopt learners, when the sorted runs are at their limit. With fewer it is shorter.
	// Each such checkpoint adds two sorted runs, so continuous ones would make the snapshots wait for joins (journal/node-replacement.md).
	adoptionInterval = 750 * time.Millisecond
	// That wait ends at maxAdoptionCount snapshots, which one pass installs, or once they hold 1/adoptionShareDivisor of a write buffer in memory.
	maxAdoptionCount     = 256
	adoptionShareDivisor = 8
)

// adoption installs a staged snapshot, as part of a checkpoint. Until then its replica takes no input.
//
//  1. The checkpoint logs the snapshot without its blocks, and flushes whatever the write buffer holds of the range.
//  2. One ingestion stores the staged tables and the snapshot's index. From then on, a replay installs the logged snapshot.
//  3. The replica's Ready continues, and installs it. Only then does the checkpoint end, so none saves the former state again.
type adoption struct {
	replica  *localReplica
	snapshot *snapshot.Snapshot
	// ready is nil if the snapshot creates the replica.
	ready *raftdriver.Ready
}

func (cp *checkpointer) addAdoption(a adoption) {
	a.replica.phase, cp.adoptions = phaseAdopting, append(cp.adoptions, a)
}

// isAdoptionDue reports whether the snapshots that wait need a checkpoint now. None may be running.
func (cp *checkpointer) isAdoptionDue() bool {
	if len(cp.adoptions) == 0 {
		return false
	}
	interval := time.Duration(min(cp.storage.versions.GetStager().GetSortedRunFraction(), 1) * float64(adoptionInterval))
	var bufferedBytes int64
	for _, a := range cp.adoptions {
		descriptor := a.snapshot.State.Descriptor
		if self, _ := descriptor.FindNode(cp.config.NodeID); !self.IsLearner() || !descriptor.ToleratesVoterLoss() {
			return true // A request may wait for this replica.
		}
		bufferedBytes += a.snapshot.Stage.GetBufferedBytes()
	}
	return cp.now.Sub(cp.adoptedAt) >= interval || len(cp.adoptions) >= maxAdoptionCount || bufferedBytes >= cp.config.BufferBytes/adoptionShareDivisor
}

func (cp *checkpointer) visitPendingStages(yield func(*history.Stage) bool) {
	for _, a := range cp.adoptions {
		if !yield(a.snapshot.Stage) {
			return
		}
	}
}

// logAdoptions is step 1.
func (cp *checkpointer) logAdoptions() {
	if cp.loggedAdoptionCount = len(cp.adoptions); cp.loggedAdoptionCount > 0 {
		cp.adoptedAt = cp.now
	}
	for _, a := range cp.adoptions {
		cp.log.logSnapshot(a.replica, a.snapshot)
	}
}

// finishAdoptions runs steps 2 and 3 after the flush, and then calls done.
func (cp *checkpointer) finishAdoptions(done func()) {
	adoptions := cp.adoptions[:cp.loggedAdoptionCount]
	if len(adoptions) == 0 {
		done()
		return
	}
	stages, states := make([]*history.Stage, len(adoptions)), make([]*replica.State, len(adoptions))
	for i, a := range adoptions {
		stages[i], states[i] = a.snapshot.Stage, &a.snapshot.State
	}
	batch := cp.storage.versions.GetStager().SealStages(stages...)
	cp.runInBackground("adopting a snapshot", func() error {
		localstate.WriteAdoptions(batch.NewUnversionedWriter(), states)
		return batch.Commit()
	}, func() {
		for _, a := range adoptions {
			cp.pipeline.startInstallation(a.replica, a.snapshot, a.ready)
		}
		cp.adoptions = append([]adoption(nil), cp.adoptions[len(adoptions):]...)
		cp.watermarks.afterInstallation(done)
	})
}

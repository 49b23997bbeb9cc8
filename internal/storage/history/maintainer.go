package history

import (
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	// urgentMergeDivisor ends the pauses of a merge early enough in the retention period that it is done before the next.
	urgentMergeDivisor = 2
	// noSpacePause is the time after which work that has found no space is tried again.
	noSpacePause = time.Second
)

// Conditions are the inputs of a Maintainer's decisions.
type Conditions struct {
	Now       hlc.Instant
	Retention time.Duration
	// Threshold is the highest timestamp below which versions may be collected.
	Threshold hlc.Timestamp
	IsDiskLow bool
}

// Host is what a Maintainer needs of the writer's thread.
type Host interface {
	GetConditions() Conditions
	// RunInBackground runs work on another thread, and then finish on the writer's. An error of work is fatal, and ends the maintenance.
	RunInBackground(action string, work func() error, finish func())
}

// MaintainerConfig holds a Maintainer's settings.
type MaintainerConfig struct {
	// MergeStepBytes is the input of one step of a merge, and so the most that a shutdown waits for.
	MergeStepBytes int64
	// RandomSeed makes the nodes of a cluster merge at different times.
	RandomSeed uint64
}

// MaintenanceCounts counts the merges that have finished, and those that have found no disk space.
type MaintenanceCounts struct{ ExpiryCount, JoinCount, NoSpaceCount uint64 }

// ExpiryPlan says what an expiry may collect. Its thresholds must be durable before Maintainer.StartWork gets it.
type ExpiryPlan struct {
	// Threshold is at or above those of the limits.
	Threshold hlc.Timestamp
	// Limits is in key order. A key outside them is read only at or above its newest version and range tombstone.
	Limits []Limit
	// OnFinish follows the expiry and its sweep, which have updated Limits. It is not called if the expiry finds no space.
	// unlimitedKeys has a key of each range that keeps an expired row because it has no Limit.
	OnFinish func(unlimitedKeys [][]byte)
}

// Maintainer schedules and runs a store's merges, sweeps and prunes, one at a time. Its methods belong to the writer's thread.
//
// The writer flushes when NeedsFlush says so. Before each Seal it calls TryBeginExpiry, and if that succeeds it raises its thresholds
// in the same flush. It calls StartWork after each flush, and periodically between flushes.
type Maintainer struct {
	store  *Store
	host   Host
	config MaintainerConfig
	counts MaintenanceCounts

	// running is nil between merges. During an interposed join, it is that join. hasOtherTask is true during any other work.
	running      *Merge
	hasOtherTask bool
	startedAt    hlc.Instant
	// resumeAt follows work that has found no space.
	resumeAt hlc.Instant
	schedule expirySchedule
}

// NewMaintainer returns the only maintainer of store.
func NewMaintainer(store *Store, host Host, config MaintainerConfig) *Maintainer {
	return &Maintainer{store: store, host: host, config: config, schedule: expirySchedule{store: store, randomSeed: config.RandomSeed}}
}

// GetCounts returns the counts since NewMaintainer.
func (m *Maintainer) GetCounts() MaintenanceCounts { return m.counts }

// Close releases the views and files of an unfinished merge. No background work may be running.
func (m *Maintainer) Close() error {
	if m.running == nil {
		return nil
	}
	return m.running.Discard()
}

func (m *Maintainer) isBusy(c Conditions) bool {
	return m.running != nil || m.hasOtherTask || c.Now < m.resumeAt
}

// NeedsFlush reports whether maintenance waits for a flush. sinceLastFlush spaces those that free space on a low disk.
func (m *Maintainer) NeedsFlush(sinceLastFlush time.Duration) bool {
	const purgeFlushInterval = 5 * time.Second
	c := m.host.GetConditions()
	if c.IsDiskLow && sinceLastFlush >= purgeFlushInterval && m.store.hasUnflushedFences() {
		return true
	}
	if m.isBusy(c) {
		return false
	}
	// The space that a version frees is estimated only once it is in a sorted run.
	decision := m.schedule.decideExpiry(c)
	return decision == expiryDue || decision == expiryPostponed && m.store.active.versions.oldest <= c.Threshold
}

// TryBeginExpiry reports whether an expiry is due. The caller must then pass its plan to the StartWork after the next flush.
func (m *Maintainer) TryBeginExpiry() bool {
	c := m.host.GetConditions()
	if m.isBusy(c) || m.schedule.decideExpiry(c) != expiryDue {
		return false
	}
	m.schedule.recordExpiry(c.Now)
	return true
}

// StartWork starts the expiry of plan, which may be nil, or else any other work that is needed.
func (m *Maintainer) StartWork(plan *ExpiryPlan) {
	c := m.host.GetConditions()
	if m.isBusy(c) {
		return
	}
	if m.startedAt = c.Now; plan != nil {
		if m.startExpiry(plan); m.isBusy(c) {
			return
		}
	}
	decision := m.schedule.decideExpiry(c)
	if decision == expiryDue {
		return
	}
	if decision == expiryPostponed && m.schedule.needsEstimate(c) {
		m.updateEstimate(c)
		return
	}
	join := m.store.newJoin(c.Threshold)
	if join == nil && c.IsDiskLow {
		join = m.store.newPurge()
	}
	if join == nil && decision == expiryPostponed {
		join = m.store.newJoinOfSmallRuns(c.Threshold)
	}
	if m.runJoin(join, func() { m.running = nil }); join == nil {
		m.pruneIndex()
	}
}

func (m *Maintainer) startExpiry(plan *ExpiryPlan) {
	expiry := m.store.newExpiry(plan.Threshold, plan.Limits)
	if expiry == nil {
		m.startSweep(plan)
		return
	}
	// If the expiry finds no space, the next one follows after a backoff instead of the usual pause.
	m.schedule.isPartial = true
	m.runMerge(expiry, func() {
		m.running, m.schedule.isPartial, m.schedule.backoff = nil, expiry.IsPartial(), 0
		m.counts.ExpiryCount++
		m.startSweep(plan)
	})
}

// runTask is Host.RunInBackground for work that is no merge, and that a lack of space ends without an error.
func (m *Maintainer) runTask(action string, work func() error, finish func(lacksSpace bool)) {
	var lacksSpace bool
	m.hasOtherTask = true
	m.host.RunInBackground(action, func() error {
		err := work()
		if lacksSpace = errors.Is(err, engine.ErrNoSpace); lacksSpace {
			return nil
		}
		return err
	}, func() {
		m.hasOtherTask = false
		finish(lacksSpace)
	})
}

func (m *Maintainer) updateEstimate(c Conditions) {
	estimate, lastID := m.schedule.estimate, m.store.lastID
	m.runTask("estimating the space of deleted rows", func() (err error) {
		estimate, err = m.store.estimateSpace(estimate, c.Threshold)
		return err
	}, func(bool) {
		m.schedule.setEstimate(estimate, lastID, m.host.GetConditions())
		m.StartWork(nil) // Otherwise continuous flushes would each start an estimate, and never a join.
	})
}

// pruneIndex runs one step, so that merges can run between two.
func (m *Maintainer) pruneIndex() {
	if prune := m.store.newIndexPrune(); prune != nil {
		m.runTask("pruning the expiry index", prune.Write, func(lacksSpace bool) {
			if lacksSpace {
				m.resumeAt = m.host.GetConditions().Now.Add(noSpacePause)
			}
		})
	}
}

// startSweep is the last part of plan.
func (m *Maintainer) startSweep(plan *ExpiryPlan) {
	if sweep := m.store.newSweep(plan.Threshold, plan.Limits); sweep != nil {
		m.continueSweep(sweep, plan)
	} else {
		m.finishExpiry(plan, nil)
	}
}

// continueSweep abandons the sweep if space is lacking. The next one resumes its work.
func (m *Maintainer) continueSweep(sweep *Sweep, plan *ExpiryPlan) {
	var isDone bool
	m.runTask("removing expired rows", func() (err error) {
		isDone, err = sweep.WriteNext()
		return err
	}, func(lacksSpace bool) {
		if sweep.Publish(); isDone || lacksSpace {
			m.finishExpiry(plan, sweep.UnlimitedKeys)
		} else {
			m.continueSweep(sweep, plan)
		}
	})
}

// finishExpiry measures the base, whose size decides when the next expiry is worth its cost.
func (m *Maintainer) finishExpiry(plan *ExpiryPlan, unlimitedKeys [][]byte) {
	plan.OnFinish(unlimitedKeys)
	var baseBytes int64
	m.runTask("measuring the base", func() (err error) {
		baseBytes, err = m.store.estimateBaseBytes()
		return err
	}, func(bool) {
		c := m.host.GetConditions()
		m.schedule.estimate.baseBytes, m.startedAt = baseBytes, c.Now
		// The next expiry can be due already. If its limits let it collect nothing, such expiries would keep out all joins.
		m.runJoin(m.store.newJoin(c.Threshold), func() { m.running = nil })
	})
}

// runJoin is runMerge for a join, which may be nil.
func (m *Maintainer) runJoin(join *Merge, done func()) {
	if join == nil {
		done()
		return
	}
	m.runMerge(join, func() {
		m.counts.JoinCount++
		done()
	})
}

// runMerge calls done after the last slice. A lack of space instead abandons merge, and those that it has interrupted.
// It returns to the writer's thread after each step, so that a shutdown waits for no more than one.
func (m *Maintainer) runMerge(merge *Merge, done func()) {
	m.running = merge
	if c := m.host.GetConditions(); c.Now.Sub(m.startedAt) > c.Retention/urgentMergeDivisor {
		merge.MakeUrgent()
	}
	var isSliceDone, lacksSpace bool
	m.host.RunInBackground("merging history", func() (err error) {
		isSliceDone, err = merge.WriteNext(m.config.MergeStepBytes)
		if lacksSpace = errors.Is(err, engine.ErrNoSpace); lacksSpace {
			return merge.Discard()
		}
		return err
	}, func() {
		switch {
		case lacksSpace:
			m.handleLackOfSpace(merge)
		case isSliceDone:
			m.finishSlice(merge, done)
		default:
			m.runMerge(merge, done)
		}
	})
}

func (m *Maintainer) handleLackOfSpace(merge *Merge) {
	c := m.host.GetConditions()
	m.running, m.resumeAt = nil, c.Now.Add(noSpacePause)
	m.counts.NoSpaceCount++
	if merge.isExpiry {
		m.schedule.backoff = min(max(2*m.schedule.backoff, noSpacePause), c.Retention)
	}
	// The expiry can stay due, and would otherwise keep out the joins, and the purge that can free space for it.
	join := merge.newFallbackJoin()
	if join == nil && merge.isExpiry && c.IsDiskLow {
		join = m.store.newPurge()
	}
	m.runJoin(join, func() { m.running = nil })
}

func (m *Maintainer) finishSlice(merge *Merge, done func()) {
	merge.Publish()
	m.host.RunInBackground("removing merged history", merge.RemoveInputs, func() {
		if merge.IsComplete() {
			done()
		} else {
			m.runJoin(merge.newInterposedJoin(), func() { m.runMerge(merge, done) })
		}
	})
}

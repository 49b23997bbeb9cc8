package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/processors"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// earlyExpiryDivisor shortens the pause between expiries while waiting gains nothing, or space is short.
const earlyExpiryDivisor = 4

// noSpacePause is the time after which a merge that has found no space is tried again.
const noSpacePause = time.Second

// merger runs the merges of the node's history, one at a time. An expiry follows a checkpoint that has raised the
// collection thresholds, so that they are durable before anything is collected. No decision involves another node.
type merger struct {
	// running is nil between merges.
	running      *history.Merge
	lastExpiryAt hlc.Instant
	// isExpiryPartial asks for the next expiry without a pause.
	isExpiryPartial bool
	// resumeAt follows a merge that has found no space.
	resumeAt hlc.Instant
}

// expiryPlan holds the thresholds that a checkpoint has saved.
type expiryPlan struct {
	// threshold is the node's, which is at or above those of the limits.
	threshold hlc.Timestamp
	limits    []history.Limit
	// owners[i] had limits[i].
	owners []limitOwner
}

type limitOwner struct {
	replica    *localReplica
	descriptor *meta.Descriptor
}

// getCollectableThreshold counts retention in elapsed time, so that a step of the cluster time expires nothing.
// It collects nothing while the node may have missed a history hold.
func (s *Store) getCollectableThreshold() hlc.Timestamp {
	if s.now >= s.health.liveness.ValidUntil {
		return 0
	}
	return min(s.deps.Cluster.GetAgedTimestamp(s.config.Retention), s.deps.Cluster.GetHistoryHold())
}

// limitThreshold also counts retention back from the closed timestamp, so that a lagging replica keeps something to read.
// It collects nothing without a majority of the range: other ranges have then stopped closing timestamps,
// and the survivors can export only a snapshot that all of them still hold.
func (r *localReplica) limitThreshold(threshold hlc.Timestamp) hlc.Timestamp {
	if !r.store.hasLiveQuorum(r.state.Descriptor) {
		return 0
	}
	return min(r.getClosed().Add(-r.store.config.Retention), threshold)
}

// isExpiryDue spaces the expiries by the retention. The more versions of a key one covers, the fewer reach the base.
func (s *Store) isExpiryDue() bool {
	m := &s.merges
	pause, elapsed := s.config.Retention, s.now.Sub(m.lastExpiryAt)
	if m.isExpiryPartial {
		pause = 0
	}
	if m.running != nil || s.now < m.resumeAt || elapsed < pause/earlyExpiryDivisor {
		return false
	}
	oldest, newest := s.versions.GetTimestampBounds()
	threshold := s.getCollectableThreshold()
	return oldest <= threshold && (m.isExpiryPartial || s.hasExpiryPeriodEnded() || newest <= threshold || s.health.isDiskLow)
}

// hasExpiryPeriodEnded divides time into retention periods at a random offset. Nodes that started together would
// otherwise merge together forever, and slow all replicas of a range at once.
func (s *Store) hasExpiryPeriodEnded() bool {
	period := uint64(s.config.Retention)
	offset := s.config.RandomSeed % period
	return s.merges.lastExpiryAt == 0 || (uint64(s.now)+offset)/period != (uint64(s.merges.lastExpiryAt)+offset)/period
}

// scheduleMerges runs once per interval. A running checkpoint may have planned an expiry, which a join must not precede.
func (s *Store) scheduleMerges() {
	if s.checkpoints.isExpiryDue = s.isExpiryDue(); !s.checkpoints.isRunning {
		s.startMerge(nil)
	}
}

// planExpiry raises the thresholds of the replicas that have writes above them. A checkpoint must save them next.
func (s *Store) planExpiry() *expiryPlan {
	s.merges.lastExpiryAt, s.merges.isExpiryPartial = s.now, false
	plan := &expiryPlan{threshold: s.getCollectableThreshold()}
	s.replicas.visitAll(func(r *localReplica) {
		if r.state.LastWrite <= r.state.CollectionThreshold || !r.isInstalled() {
			return
		}
		if threshold := r.limitThreshold(plan.threshold); threshold > r.state.CollectionThreshold {
			r.state.CollectionThreshold = threshold
			r.restrictView(r.state.Descriptor, threshold)
			r.markDirty()
		}
		plan.limits = append(plan.limits, history.Limit{Span: r.state.Descriptor.Span, Threshold: r.state.CollectionThreshold})
		plan.owners = append(plan.owners, limitOwner{r, r.state.Descriptor})
	})
	return plan
}

// startMerge starts the expiry of plan, which may be nil, or else a join if one is needed.
func (s *Store) startMerge(plan *expiryPlan) {
	m := &s.merges
	if m.running != nil || s.now < m.resumeAt {
		return
	}
	if plan != nil {
		m.running = s.versions.NewExpiry(plan.threshold, plan.limits)
	}
	if m.running == nil && !s.isExpiryDue() {
		m.running, plan = s.versions.NewJoin(), nil
	}
	if m.running != nil {
		s.continueMerge(plan)
	}
}

// continueMerge returns to the store's thread after each step, so that a shutdown waits for no more than one.
func (s *Store) continueMerge(plan *expiryPlan) {
	m := &s.merges
	merge, isDone, lacksSpace := m.running, false, false
	s.runInBackground("merging history", func() (err error) {
		isDone, err = merge.WriteNext(s.config.MergeStepBytes)
		if lacksSpace = errors.Is(err, engine.ErrNoSpace); lacksSpace {
			return merge.Discard()
		}
		return err
	}, func() {
		switch {
		case lacksSpace:
			m.running, m.resumeAt, m.isExpiryPartial = nil, s.now.Add(noSpacePause), m.isExpiryPartial || plan != nil
			s.counts.NoSpaceCount++
		case isDone:
			s.finishMerge(plan)
		default:
			s.continueMerge(plan)
		}
	})
}

func (s *Store) finishMerge(plan *expiryPlan) {
	m := &s.merges
	m.running.Publish()
	if plan != nil {
		plan.updateSizes()
		m.isExpiryPartial = m.running.IsPartial()
		s.counts.ExpiryCount++
	} else {
		s.counts.JoinCount++
	}
	s.runInBackground("removing merged history", m.running.RemoveInputs, func() { m.running = nil })
}

// updateSizes measures a replica once the versions that may have replaced others in the base add up to a whole range.
func (p *expiryPlan) updateSizes() {
	for i, owner := range p.owners {
		r, limit := owner.replica, &p.limits[i]
		if r.isDestroyed {
			continue
		}
		if r.unmeasuredBytes += limit.MovedBytes; r.state.Descriptor == owner.descriptor {
			r.state.SizeBytes = max(r.state.SizeBytes-limit.DroppedBytes, 0)
		} else {
			r.unmeasuredBytes += limit.DroppedBytes
		}
		if r.unmeasuredBytes > r.store.config.SplitBytes {
			r.measureSize(func([]byte, bool) {})
		}
	}
}

// runInBackground runs work on another thread, and then finish on the store's. An error of work is fatal.
func (s *Store) runInBackground(action string, work func() error, finish func()) {
	s.deps.Executor.Go(func() {
		err := processors.RunLongTask(work)
		s.postTask(func() {
			if err != nil {
				s.recordFatalError(fmt.Errorf("%s: %w", action, err))
			} else if s.err == nil {
				finish()
			}
		})
	})
}

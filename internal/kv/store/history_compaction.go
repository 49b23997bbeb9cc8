package store

import (
	"cmp"
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// earlyExpiryDivisor shortens the pause between expiries while waiting gains nothing, or space is short.
const earlyExpiryDivisor = 4

// urgentMergeDivisor ends the pauses of a merge early enough in the retention period that it is done before the next.
const urgentMergeDivisor = 2

// noSpacePause is the time after which a merge that has found no space is tried again.
const noSpacePause = time.Second

// historyCompactor runs the merges of the node's history, one at a time. An expiry follows a checkpoint that has raised the
// collection thresholds, so that they are durable before anything is collected. No decision involves another node.
type historyCompactor struct {
	*environment
	replicas *replicaIndex
	health   *health
	peers    *peerSet
	storage  *storage
	log      *logWriter
	views    *viewPublisher
	splitter *splitter

	// isSweeping is true during the sweep that follows an expiry, and during an index prune. dueReplicas holds the replicas
	// in which the last sweep has left expired rows, because they had no write above their threshold.
	isSweeping  bool
	dueReplicas map[*localReplica]bool
	// running is nil between merges. During an interposed join, it is that join.
	running                 *history.Merge
	startedAt, lastExpiryAt hlc.Instant
	// isExpiryPartial asks for the next expiry without a pause.
	isExpiryPartial bool
	// resumeAt follows a merge that has found no space.
	resumeAt hlc.Instant
	// expiryBackoff doubles with each expiry that finds no space, because each attempt needs a checkpoint, which adds a sorted run.
	// It is zero after a complete one.
	expiryBackoff time.Duration
	common        commonSnapshot
	// expiryAtOpen is the result of findLastLoggedExpiry.
	expiryAtOpen hlc.Timestamp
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

// getRetention returns the cluster's retention. The node's own applies only while no threshold is permitted.
func (e *environment) getRetention() time.Duration {
	return cmp.Or(e.deps.Cluster.GetRetention(), e.config.Retention)
}

// getRetentionStart counts retention in elapsed time, so that a step of the cluster time expires nothing.
func (e *environment) getRetentionStart() hlc.Timestamp {
	return e.deps.Cluster.GetAgedTimestamp(e.getRetention())
}

func (mg *historyCompactor) getCollectableThreshold() hlc.Timestamp {
	return min(mg.getRetentionStart(), mg.deps.Cluster.GetPermittedThreshold(), mg.getHistoryHold())
}

// GetCollectionReport returns the report for a heartbeat. Like limitThreshold, its request also counts retention in cluster time.
func (s *Store) GetCollectionReport() meta.CollectionReport {
	requested := min(s.getRetentionStart(), max(s.health.liveness.Expiration.Add(-s.getRetention()), 0))
	return meta.CollectionReport{
		HighestThreshold: s.highestThreshold, RequestedThreshold: requested, Retention: s.getRetention(), FlagRetention: s.config.Retention,
		LastExpiry: s.getReportedExpiry(),
	}
}

// getHistoryHold returns the lowest timestamp that can be held. That is zero while the node may have missed a hold.
func (mg *historyCompactor) getHistoryHold() hlc.Timestamp {
	if !mg.health.liveness.IsGuaranteed(mg.now) {
		return 0
	}
	return mg.deps.Cluster.GetHistoryHold()
}

// limitThreshold also counts retention back from the closed timestamp, so that a lagging replica keeps something to read.
// It collects nothing without a majority of the range: other ranges have then stopped closing timestamps,
// and the survivors can export only a snapshot that all of them still hold.
func (mg *historyCompactor) limitThreshold(r *localReplica, threshold hlc.Timestamp) hlc.Timestamp {
	if !mg.peers.HasLiveQuorum(r.state.Descriptor) {
		return 0
	}
	return min(r.getClosed().Add(-mg.getRetention()), threshold)
}

func (mg *historyCompactor) isBusy() bool {
	return mg.running != nil || mg.isSweeping || mg.now < mg.resumeAt
}

// isExpiryDue spaces the expiries by the retention. The more versions of a key one covers, the fewer reach the base.
func (mg *historyCompactor) isExpiryDue() bool {
	pause, elapsed := mg.getRetention()/earlyExpiryDivisor, mg.now.Sub(mg.lastExpiryAt)
	if mg.isExpiryPartial {
		pause = min(pause, mg.expiryBackoff)
	}
	if mg.isBusy() || elapsed < pause {
		return false
	}
	oldest, newest := mg.storage.versions.GetTimestampBounds()
	oldest = min(oldest, mg.storage.versions.GetNextExpiry())
	threshold := mg.getCollectableThreshold()
	return oldest <= threshold && (mg.isExpiryPartial || mg.hasExpiryPeriodEnded() || newest <= threshold || mg.health.detector.IsDiskLow)
}

// hasExpiryPeriodEnded divides time into retention periods at a random offset. Nodes that started together would
// otherwise merge together forever, and slow all replicas of a range at once.
func (mg *historyCompactor) hasExpiryPeriodEnded() bool {
	period := uint64(mg.getRetention())
	offset := mg.config.RandomSeed % period
	return mg.lastExpiryAt == 0 || (uint64(mg.now)+offset)/period != (uint64(mg.lastExpiryAt)+offset)/period
}

// planExpiry raises the thresholds of the replicas that have writes or expired rows above them. A checkpoint must save them next.
func (mg *historyCompactor) planExpiry() *expiryPlan {
	mg.lastExpiryAt, mg.isExpiryPartial = mg.now, false
	mg.refreshCommonSnapshot()
	plan := &expiryPlan{threshold: mg.getCollectableThreshold()}
	mg.replicas.visitAll(func(r *localReplica) {
		if r.state.LastWrite <= r.state.CollectionThreshold && !mg.dueReplicas[r] || !r.isInstalled() {
			return
		}
		if threshold := mg.limitThreshold(r, min(plan.threshold, mg.common.getMaxThreshold(r))); threshold > r.state.CollectionThreshold {
			r.state.CollectionThreshold = threshold
			mg.highestThreshold = max(mg.highestThreshold, threshold)
			mg.views.restrictView(r, r.state.Descriptor, threshold)
			mg.log.markDirty(r)
		}
		plan.limits = append(plan.limits, history.Limit{Span: r.state.Descriptor.Span, Threshold: r.state.CollectionThreshold})
		plan.owners = append(plan.owners, limitOwner{r, r.state.Descriptor})
	})
	return plan
}

// startMerge starts the expiry of plan, which may be nil, or else a join if one is needed.
func (mg *historyCompactor) startMerge(plan *expiryPlan) {
	if mg.isBusy() {
		return
	}
	if mg.startedAt = mg.now; plan != nil {
		if expiry := mg.storage.versions.NewExpiry(plan.threshold, plan.limits); expiry != nil {
			// If the expiry finds no space, the next one follows after expiryBackoff instead of the usual pause.
			mg.isExpiryPartial = true
			mg.runMerge(expiry, func() {
				mg.running, mg.isExpiryPartial, mg.expiryBackoff = nil, expiry.IsPartial(), 0
				mg.counts.ExpiryCount++
				mg.startSweep(plan)
			})
			return
		}
		if mg.startSweep(plan); mg.isSweeping {
			return
		}
	}
	if !mg.isExpiryDue() {
		join := mg.storage.versions.NewJoin(mg.getCollectableThreshold())
		if join == nil && mg.health.detector.IsDiskLow {
			join = mg.storage.versions.NewPurge()
		}
		if mg.runJoin(join, func() { mg.running = nil }); join == nil {
			mg.pruneIndex()
		}
	}
}

// pruneIndex runs one step, so that merges can run between two.
func (mg *historyCompactor) pruneIndex() {
	prune := mg.storage.versions.NewIndexPrune()
	if prune == nil {
		return
	}
	var pause time.Duration
	mg.isSweeping = true
	mg.runInBackground("pruning the expiry index", func() (err error) {
		if err = prune.Write(); errors.Is(err, engine.ErrNoSpace) {
			pause, err = noSpacePause, nil
		}
		return err
	}, func() { mg.isSweeping, mg.resumeAt = false, mg.now.Add(pause) })
}

// startSweep is the last part of plan.
func (mg *historyCompactor) startSweep(plan *expiryPlan) {
	mg.dueReplicas = nil
	if sweep := mg.storage.versions.NewSweep(plan.threshold, plan.limits); sweep != nil {
		mg.continueSweep(sweep, plan)
	} else {
		mg.updateSizes(plan)
	}
}

// continueSweep abandons the sweep if space is lacking. The next one resumes its work.
func (mg *historyCompactor) continueSweep(sweep *history.Sweep, plan *expiryPlan) {
	var isDone bool
	mg.isSweeping = true
	mg.runInBackground("removing expired rows", func() (err error) {
		if isDone, err = sweep.WriteNext(); errors.Is(err, engine.ErrNoSpace) {
			isDone, err = true, nil
		}
		return err
	}, func() {
		if sweep.Publish(); !isDone {
			mg.continueSweep(sweep, plan)
			return
		}
		mg.isSweeping, mg.dueReplicas = false, map[*localReplica]bool{}
		for _, key := range sweep.UnlimitedKeys {
			mg.dueReplicas[mg.replicas.findReplica(0, key)] = true
		}
		mg.updateSizes(plan)
	})
}

// runJoin is runMerge for a join, which may be nil.
func (mg *historyCompactor) runJoin(join *history.Merge, done func()) {
	if join == nil {
		done()
		return
	}
	mg.runMerge(join, func() {
		mg.counts.JoinCount++
		done()
	})
}

// runMerge calls done after the last slice. A lack of space instead abandons merge, and those that it has interrupted.
// It returns to the store's thread after each step, so that a shutdown waits for no more than one.
func (mg *historyCompactor) runMerge(merge *history.Merge, done func()) {
	if mg.running = merge; mg.now.Sub(mg.startedAt) > mg.getRetention()/urgentMergeDivisor {
		merge.MakeUrgent()
	}
	var isSliceDone, lacksSpace bool
	mg.runInBackground("merging history", func() (err error) {
		isSliceDone, err = merge.WriteNext(mg.config.MergeStepBytes)
		if lacksSpace = errors.Is(err, engine.ErrNoSpace); lacksSpace {
			return merge.Discard()
		}
		return err
	}, func() {
		switch {
		case lacksSpace:
			mg.running, mg.resumeAt = nil, mg.now.Add(noSpacePause)
			mg.counts.NoSpaceCount++
			if merge.IsExpiry() {
				mg.expiryBackoff = min(max(2*mg.expiryBackoff, noSpacePause), mg.getRetention())
			}
			// The expiry can stay due, and would otherwise keep out the joins, and the purge that can free space for it.
			join := merge.NewFallbackJoin()
			if join == nil && merge.IsExpiry() && mg.health.detector.IsDiskLow {
				join = mg.storage.versions.NewPurge()
			}
			mg.runJoin(join, func() { mg.running = nil })
		case isSliceDone:
			mg.finishSlice(merge, done)
		default:
			mg.runMerge(merge, done)
		}
	})
}

func (mg *historyCompactor) finishSlice(merge *history.Merge, done func()) {
	merge.Publish()
	mg.runInBackground("removing merged history", merge.RemoveInputs, func() {
		if merge.IsComplete() {
			done()
		} else {
			mg.runJoin(merge.NewInterposedJoin(), func() { mg.runMerge(merge, done) })
		}
	})
}

// updateSizes measures a replica once the versions that may have replaced others in the base add up to a whole range.
func (mg *historyCompactor) updateSizes(p *expiryPlan) {
	for i, owner := range p.owners {
		r, limit := owner.replica, &p.limits[i]
		if r.isDestroyed() {
			if limit.DroppedBytes > 0 || limit.HasRangeDeletions {
				mg.splitter.measureSpan(limit.Span) // A neighbor may have taken over the outdated size.
			}
			continue
		}
		if r.unmeasuredBytes += limit.MovedBytes; r.state.Descriptor == owner.descriptor {
			r.state.SizeBytes = max(r.state.SizeBytes-limit.DroppedBytes, 0)
		} else {
			r.unmeasuredBytes += limit.DroppedBytes
		}
		if r.leader != nil {
			r.leader.nextMeasuredBytes -= limit.DroppedBytes + limit.MovedBytes
		}
		if limit.DroppedBytes > 0 {
			mg.splitter.recordSizeCorrection(r)
		}
		if limit.HasDeletions {
			r.sizeAccuracy = sizeEstimated
		}
		if r.unmeasuredBytes > mg.config.SplitBytes || limit.HasRangeDeletions {
			mg.splitter.measureSpan(limit.Span)
		} else if limit.DeletedKeyCount > 0 || limit.SweptBytes > 0 {
			mg.splitter.recordDeletedKeys(r, limit.DeletedKeyCount, limit.SweptBytes)
		}
	}
}

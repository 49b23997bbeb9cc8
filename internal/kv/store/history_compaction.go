package store

import (
	"cmp"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// historyCompactor says what the merges of the node's history may collect, and applies their results to the replicas.
// An expiry follows a checkpoint that has raised the collection thresholds, so that they are durable before anything is collected.
// No decision involves another node.
type historyCompactor struct {
	*environment
	replicas *replicaIndex
	health   *health
	peers    *peerSet
	storage  *storage
	log      *logWriter
	views    *viewPublisher
	splitter *splitter

	maintainer *history.Maintainer
	// dueReplicas holds the replicas in which the last sweep has left expired rows, because they had no write above their threshold.
	dueReplicas map[*localReplica]bool
	common      commonSnapshot
	// expiryAtOpen is the result of findLastLoggedExpiry.
	expiryAtOpen hlc.Timestamp
}

// limitOwner is the replica of a history.Limit, as of the plan.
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

func (mg *historyCompactor) openMaintainer() {
	config := history.MaintainerConfig{MergeStepBytes: mg.config.MergeStepBytes, RandomSeed: mg.config.RandomSeed}
	mg.maintainer = history.NewMaintainer(mg.storage.versions, mg, config)
}

// GetConditions implements history.Host.
func (mg *historyCompactor) GetConditions() history.Conditions {
	return history.Conditions{
		Now: mg.now, Retention: mg.getRetention(), Threshold: mg.getCollectableThreshold(), IsDiskLow: mg.health.detector.IsDiskLow,
	}
}

// RunInBackground implements history.Host.
func (mg *historyCompactor) RunInBackground(action string, work func() error, finish func()) {
	mg.runInBackground(action, work, finish)
}

// planExpiry raises the thresholds of the replicas that have writes or expired rows above them. A checkpoint must save them next.
func (mg *historyCompactor) planExpiry() *history.ExpiryPlan {
	mg.refreshCommonSnapshot()
	plan := &history.ExpiryPlan{Threshold: mg.getCollectableThreshold()}
	var owners []limitOwner
	mg.replicas.visitAll(func(r *localReplica) {
		if r.state.LastWrite <= r.state.CollectionThreshold && !mg.dueReplicas[r] || !r.isInstalled() {
			return
		}
		if threshold := mg.limitThreshold(r, min(plan.Threshold, mg.common.getMaxThreshold(r))); threshold > r.state.CollectionThreshold {
			r.state.CollectionThreshold = threshold
			mg.highestThreshold = max(mg.highestThreshold, threshold)
			mg.views.restrictView(r, r.state.Descriptor, threshold)
			mg.log.markDirty(r)
		}
		plan.Limits = append(plan.Limits, history.Limit{Span: r.state.Descriptor.Span, Threshold: r.state.CollectionThreshold})
		owners = append(owners, limitOwner{r, r.state.Descriptor})
	})
	plan.OnFinish = func(unlimitedKeys [][]byte) {
		mg.dueReplicas = map[*localReplica]bool{}
		for _, key := range unlimitedKeys {
			mg.dueReplicas[mg.replicas.findReplica(0, key)] = true
		}
		mg.updateSizes(plan.Limits, owners)
	}
	return plan
}

// updateSizes measures a replica once the versions that may have replaced others in the base add up to a whole range.
func (mg *historyCompactor) updateSizes(limits []history.Limit, owners []limitOwner) {
	for i, owner := range owners {
		r, limit := owner.replica, &limits[i]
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

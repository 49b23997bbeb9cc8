package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

const (
	// maxThrottleDelay is when a write stops waiting for the window, so that it is answered before its client times out.
	// It is then proposed, or refused if the disk is what limits the window.
	maxThrottleDelay = 2 * time.Second
	// engineGracePeriod is how long writes wait for an overloaded engine before they are refused.
	// It covers the flush of one large commit, such as a snapshot's.
	engineGracePeriod = time.Second
	// slowFollowerDelay is the measurement of a peer from which writes that depend on it would count as a queue.
	slowFollowerDelay = 400 * time.Millisecond
)

var errFollowersSlow = meta.NewOverloadedError(meta.ReasonRange, "the followers of the range are too slow for its requests")

// flowControl keeps a node from proposing writes faster than its followers apply them.
//
// A write that has a timestamp holds back the closed timestamp of every replica that has yet to apply it, and takes
// their memory. So a burst waits here, without timestamps, and enters the logs through a window (journal/overload.md).
type flowControl struct {
	*environment
	admission    *flowcontrol.Controller
	peers        *peerSet
	availability *availability
	storage      *storage
	results      *writeResults
	health       *health

	window flowcontrol.Window[inflightEntry]
	// throttled lists the replicas whose writes wait for the window, in the order of their turns.
	throttled []*localReplica
	// engineReadyAt is the last time that the engine was not overloaded.
	engineReadyAt hlc.Instant
	// These are set by surveyPeers. At least half of the peers report peerSyncDuration.
	hasSlowAndFastPeers bool
	peerSyncDuration    time.Duration
}

type inflightEntry struct {
	replica *localReplica
	index   meta.LogIndex
}

// recordInflightEntry puts the last entry of the replica's log in the window.
func (fc *flowControl) recordInflightEntry(r *localReplica, sizeBytes int64) {
	fc.window.AddEntry(inflightEntry{replica: r, index: r.group.GetLastIndex()}, sizeBytes, fc.now)
}

// surveyPeers runs once per interval. It considers the live peers that can vote on this node's ranges.
func (fc *flowControl) surveyPeers() {
	var syncDurations []time.Duration
	slowCount := 0
	for _, p := range fc.peers.All {
		if p == fc.peers.Self || !p.IsLive() || p.IsReadOnly || p.SharedRanges.GetCount() == 0 {
			continue
		}
		if isSlowFollower(p) {
			slowCount++
		}
		if syncDurations = append(syncDurations, 0); !p.Status.IsSuspect {
			syncDurations[len(syncDurations)-1] = p.Status.Service[peerhealth.CauseSync]
		}
	}
	fc.hasSlowAndFastPeers, fc.peerSyncDuration = slowCount > 0 && slowCount < len(syncDurations), 0
	if slices.Sort(syncDurations); len(syncDurations) > 0 {
		fc.peerSyncDuration = syncDurations[len(syncDurations)/2]
	}
}

// isSlowFollower reports whether an entry would wait long for p.
func isSlowFollower(p *peers.Peer) bool {
	return !p.IsLive() || p.IsBlocked() || slices.Max(p.Status.Service[:]) >= slowFollowerDelay
}

// mustShed reports whether a request must be refused because its range has no majority without slow followers.
// Such requests wait for seconds, so they get only half of the limit, and the ranges with a healthy majority keep the rest.
func (fc *flowControl) mustShed(r *localReplica, class flowcontrol.Class) bool {
	if !fc.hasSlowAndFastPeers || r.leader == nil || !fc.admission.IsHalfFull(class) {
		return false
	}
	voterCount, fastCount := 1, 1
	for i := range r.leader.followers {
		if follower := &r.leader.followers[i]; follower.IsVoter() {
			if voterCount++; !isSlowFollower(fc.peers.GetPeer(follower.NodeID)) {
				fastCount++
			}
		}
	}
	return 2*fastCount <= voterCount
}

// recordSync takes the duration of one of this node's syncs. Under overload, the disks of the followers count too.
func (fc *flowControl) recordSync(duration time.Duration) {
	if fc.admission.IsLimiting(fc.now) {
		duration = max(duration, fc.peerSyncDuration)
	}
	fc.window.RecordSync(duration)
}

// throttleWrites reports whether the replica's waiting writes must go on waiting, and if so queues it for resumeWrites.
func (fc *flowControl) throttleWrites(r *localReplica) bool {
	if !fc.window.IsFull() && !fc.isPaused() || !fc.availability.isWritable(r) {
		return false
	}
	waiting := r.waiting
	for fc.window.IsLimitedByDisk() && fc.isOverdue(&waiting.writes[0]) && !waiting.writes[0].write.IsBelowFairShare {
		fc.results.finishWrite(&waiting.writes[0], 0, fc.health.newCapacityError(fc.admission.GetDiskRefusal()))
		if waiting.writes = waiting.writes[1:]; len(waiting.writes) == 0 {
			return true
		}
	}
	if fc.isOverdue(&waiting.writes[0]) && !fc.isPaused() {
		return false
	}
	if !r.isThrottled {
		r.isThrottled = true
		fc.throttled = append(fc.throttled, r)
	}
	return true
}

func (fc *flowControl) isOverdue(pending *pendingWrite) bool {
	return fc.now.Sub(pending.admittedAt) >= maxThrottleDelay
}

// isPaused reports whether all writes wait, because the engine or the heap has just become overloaded.
func (fc *flowControl) isPaused() bool {
	return fc.storage.versions.IsOverloaded() && !fc.isEngineBehind() || fc.admission.MustDelayWrites(fc.now)
}

// isEngineBehind reports whether the engine has been overloaded for engineGracePeriod.
func (fc *flowControl) isEngineBehind() bool {
	return fc.now.Sub(fc.engineReadyAt) >= engineGracePeriod
}

// getEngineLag returns for how long the engine has been overloaded.
func (fc *flowControl) getEngineLag() time.Duration {
	if !fc.storage.versions.IsOverloaded() || fc.engineReadyAt == 0 {
		return 0
	}
	return fc.now.Sub(fc.engineReadyAt)
}

// releaseCapacity precedes the calls of takeThrottled.
func (fc *flowControl) releaseCapacity() {
	if !fc.storage.versions.IsOverloaded() {
		fc.engineReadyAt = fc.now
	}
	fc.admission.ObserveShortage(fc.now)
	fc.window.ReleaseEntries(fc.now, fc.isReplicated)
}

// takeThrottled returns the replica that has waited longest, or nil if none may propose.
func (fc *flowControl) takeThrottled() *localReplica {
	if len(fc.throttled) == 0 || fc.window.IsFull() || fc.isPaused() {
		return nil
	}
	r := fc.throttled[0]
	fc.throttled[0], fc.throttled, r.isThrottled = nil, fc.throttled[1:], false
	return r
}

// isReplicated reports whether a majority has applied the entry, or under overload every voter that is not degraded.
//
// A slow follower thus costs no write at a load that the others can serve. Under overload it would never catch up, and
// writes are being refused anyway. One that has just failed counts too, so that after a pause it needs no snapshots.
// One that needs a snapshot applies no entry, so it would hold each until it expires, and thereby sustain the overload.
func (fc *flowControl) isReplicated(e inflightEntry) bool {
	leader := e.replica.leader
	if leader == nil {
		return true
	}
	if proposals := leader.proposals.GetAll(); len(proposals) > 0 && proposals[0].index <= e.index {
		return false
	}
	return !fc.admission.IsLimiting(fc.now) || !slices.ContainsFunc(leader.followers, func(follower raftdriver.Follower) bool {
		p := fc.peers.GetPeer(follower.NodeID)
		followsLog := follower.Applied >= max(e.replica.group.Log.GetCompactedIndex(), 1)
		return followsLog && follower.Applied < e.index && follower.IsVoter() && !p.Status.IsDegraded && (p.IsLive() || p.HasFailedRecently(fc.now))
	})
}

func (fc *flowControl) hasRangeTombstoneCapacity() bool {
	return fc.storage.versions.HasRangeTombstoneCapacity()
}

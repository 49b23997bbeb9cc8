package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

const (
	// maxInflightAge is when an entry leaves the window although it is not replicated.
	// However slow a follower is, a node therefore proposes Config.MinWindowBytes in this time.
	maxInflightAge = time.Second
	// maxThrottleDelay is when a write is proposed although the window is full, so that it is answered before its client times out.
	maxThrottleDelay = 2 * time.Second
	// engineGracePeriod is how long writes wait for an overloaded engine before they are refused.
	// It covers the flush of one large commit, such as a snapshot's.
	engineGracePeriod = time.Second
)

// flowControl keeps a node from proposing writes faster than its followers apply them.
//
// A write that has a timestamp holds back the closed timestamp of every replica that has yet to apply it, and takes
// their memory. So a burst waits here, without timestamps, and enters the logs through a window (journal/overload.md).
type flowControl struct {
	*environment
	admission    *admission
	peers        *peerSet
	availability *availability
	storage      *storage

	// inflight holds the window's entries, oldest first, and inflightBytes is their sum.
	inflight      []inflightEntry
	inflightBytes int64
	// replicated measures the entries that leave before maxInflightAge.
	replicated throughputMeter
	// releasedTick is the last in which releaseReplicatedEntries examined them.
	releasedTick tick
	// throttled lists the replicas whose writes wait for the window, in the order of their turns.
	throttled []*localReplica
	// engineReadyAt is the last time that the engine was not overloaded.
	engineReadyAt hlc.Instant
}

type inflightEntry struct {
	replica    *localReplica
	index      meta.LogIndex
	sizeBytes  int64
	proposedAt hlc.Instant
}

// recordInflightEntry puts the last entry of the replica's log in the window.
func (fc *flowControl) recordInflightEntry(r *localReplica, sizeBytes int64) {
	fc.inflight = append(fc.inflight, inflightEntry{replica: r, index: r.group.GetLastIndex(), sizeBytes: sizeBytes, proposedAt: fc.now})
	fc.inflightBytes += sizeBytes
}

// throttleWrites reports whether the replica's waiting writes must go on waiting, and if so queues it for resumeWrites.
func (fc *flowControl) throttleWrites(r *localReplica) bool {
	isOverdue := fc.now.Sub(r.waiting.writes[0].admittedAt) >= maxThrottleDelay
	if mustWait := fc.isEngineBusy() || fc.isWindowFull() && !isOverdue; !mustWait || !fc.availability.isWritable(r) {
		return false
	}
	if !r.isThrottled {
		r.isThrottled = true
		fc.throttled = append(fc.throttled, r)
	}
	return true
}

// getWindowBytes grows while entries take less than maxStandingLatency to replicate, and shrinks while they take longer.
func (fc *flowControl) getWindowBytes() int64 {
	return max(fc.replicated.averageBytes, fc.config.MinWindowBytes)
}

func (fc *flowControl) isWindowFull() bool { return fc.inflightBytes >= fc.getWindowBytes() }

// isEngineBusy reports whether the engine is overloaded, and isEngineBehind whether it has been for engineGracePeriod.
func (fc *flowControl) isEngineBusy() bool {
	return fc.storage.versions.IsOverloaded() && !fc.isEngineBehind()
}
func (fc *flowControl) isEngineBehind() bool {
	return fc.now.Sub(fc.engineReadyAt) >= engineGracePeriod
}

func (fc *flowControl) releaseExpiredEntries() {
	for len(fc.inflight) > 0 && fc.now.Sub(fc.inflight[0].proposedAt) >= maxInflightAge {
		fc.inflightBytes -= fc.inflight[0].sizeBytes
		fc.inflight[0], fc.inflight = inflightEntry{}, fc.inflight[1:]
	}
}

// releaseReplicatedEntries costs a cache miss per entry. So it runs once per tick at most, and only
// when the window is over half full, which an ordinary load does not reach.
func (fc *flowControl) releaseReplicatedEntries() {
	if 2*fc.inflightBytes <= fc.getWindowBytes() || fc.releasedTick == getTick(fc.now) {
		return
	}
	fc.releasedTick = getTick(fc.now)
	fc.inflight = slices.DeleteFunc(fc.inflight, func(entry inflightEntry) bool {
		if !fc.isReplicated(entry) {
			return false
		}
		fc.inflightBytes -= entry.sizeBytes
		fc.replicated.intervalBytes += entry.sizeBytes
		return true
	})
}

// isReplicated reports whether a majority has applied the entry, or under overload every voter.
//
// A slow follower thus costs no write at a load that the others can serve. Under overload it would never catch up, and
// writes are being refused anyway. One that has just failed counts too, so that after a pause it needs no snapshots.
func (fc *flowControl) isReplicated(e inflightEntry) bool {
	leader := e.replica.leader
	if leader == nil {
		return true
	}
	if len(leader.proposals) > 0 && leader.proposals[0].index <= e.index {
		return false
	}
	return !fc.admission.isLimiting(fc.now) || !slices.ContainsFunc(leader.followers, func(follower raftdriver.Follower) bool {
		p := fc.peers.getPeer(follower.NodeID)
		return follower.Applied < e.index && !follower.IsLearner && (p.isLive || p.hasFailedRecently(fc.now))
	})
}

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
func (r *localReplica) recordInflightEntry(sizeBytes int64) {
	f := &r.store.flow
	f.inflight = append(f.inflight, inflightEntry{replica: r, index: r.group.GetLastIndex(), sizeBytes: sizeBytes, proposedAt: r.store.now})
	f.inflightBytes += sizeBytes
}

// throttleWrites reports whether the replica's waiting writes must go on waiting, and if so queues it for resumeWrites.
func (r *localReplica) throttleWrites() bool {
	s := r.store
	isOverdue := s.now.Sub(r.waiting.writes[0].admittedAt) >= maxThrottleDelay
	if mustWait := s.isEngineBusy() || s.isWindowFull() && !isOverdue; !mustWait || !r.isWritable() {
		return false
	}
	if !r.isThrottled {
		r.isThrottled = true
		s.flow.throttled = append(s.flow.throttled, r)
	}
	return true
}

// getWindowBytes grows while entries take less than maxStandingLatency to replicate, and shrinks while they take longer.
func (s *Store) getWindowBytes() int64 {
	return max(s.flow.replicated.averageBytes, s.config.MinWindowBytes)
}

func (s *Store) isWindowFull() bool { return s.flow.inflightBytes >= s.getWindowBytes() }

// isEngineBusy reports whether the engine is overloaded, and isEngineBehind whether it has been for engineGracePeriod.
func (s *Store) isEngineBusy() bool   { return s.versions.IsOverloaded() && !s.isEngineBehind() }
func (s *Store) isEngineBehind() bool { return s.now.Sub(s.flow.engineReadyAt) >= engineGracePeriod }

// resumeWrites makes room in the window, and gives it to the replicas that have waited longest.
// Nothing else makes room, so no other replica can take it first.
func (s *Store) resumeWrites() {
	f := &s.flow
	if !s.versions.IsOverloaded() {
		f.engineReadyAt = s.now
	}
	s.releaseExpiredEntries()
	s.releaseReplicatedEntries()
	for len(f.throttled) > 0 && !s.isWindowFull() && !s.isEngineBusy() {
		r := f.throttled[0]
		f.throttled[0], f.throttled = nil, f.throttled[1:]
		r.isThrottled = false
		r.processQueued()
		s.pipeline.enqueueReplica(r)
	}
}

func (s *Store) releaseExpiredEntries() {
	f := &s.flow
	for len(f.inflight) > 0 && s.now.Sub(f.inflight[0].proposedAt) >= maxInflightAge {
		f.inflightBytes -= f.inflight[0].sizeBytes
		f.inflight[0], f.inflight = inflightEntry{}, f.inflight[1:]
	}
}

// releaseReplicatedEntries costs a cache miss per entry. So it runs once per tick at most, and only
// when the window is over half full, which an ordinary load does not reach.
func (s *Store) releaseReplicatedEntries() {
	f := &s.flow
	if 2*f.inflightBytes <= s.getWindowBytes() || f.releasedTick == getTick(s.now) {
		return
	}
	f.releasedTick = getTick(s.now)
	f.inflight = slices.DeleteFunc(f.inflight, func(entry inflightEntry) bool {
		if !entry.isReplicated() {
			return false
		}
		f.inflightBytes -= entry.sizeBytes
		f.replicated.intervalBytes += entry.sizeBytes
		return true
	})
}

// isReplicated reports whether a majority has applied the entry, or under overload every voter.
//
// A slow follower thus costs no write at a load that the others can serve. Under overload it would never catch up, and
// writes are being refused anyway. One that has just failed counts too, so that after a pause it needs no snapshots.
func (e inflightEntry) isReplicated() bool {
	leader, s := e.replica.leader, e.replica.store
	if leader == nil {
		return true
	}
	if len(leader.proposals) > 0 && leader.proposals[0].index <= e.index {
		return false
	}
	return !s.admission.isLimiting(s.now) || !slices.ContainsFunc(leader.followers, func(follower raftdriver.Follower) bool {
		p := s.peers.getPeer(follower.NodeID)
		return follower.Applied < e.index && !follower.IsLearner && (p.isLive || p.hasFailedRecently(s.now))
	})
}

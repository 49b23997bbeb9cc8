package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/replica"
)

const (
	// maxInflightAge is when an entry leaves the window although a follower lacks it.
	// However slow a follower is, a node therefore proposes Config.MinWindowBytes in this time.
	maxInflightAge = time.Second
	// engineGracePeriod is how long writes wait for an overloaded engine before they are refused.
	// It covers the flush of one large commit, such as a snapshot's.
	engineGracePeriod = time.Second
)

// flowControl keeps a node from proposing writes faster than the slowest of its followers applies them.
//
// A write that has a timestamp holds back the closed timestamp of every replica that has yet to apply it, and takes
// their memory. So a burst waits here, without timestamps, and enters the logs through a window (journal/overload.md).
type flowControl struct {
	// inflight holds the window's entries, oldest first. They leave in that order, and inflightBytes is their sum.
	inflight      []inflightEntry
	inflightBytes int64
	// replicated measures the entries that leave before maxInflightAge.
	replicated throughputMeter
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

// throttleWrites reports whether the replica's writes must wait, and if so queues it for resumeWrites.
func (r *localReplica) throttleWrites() bool {
	s := r.store
	if !r.isWritable() || !s.isThrottling() {
		return false
	}
	if !r.isThrottled {
		r.isThrottled = true
		s.flow.throttled = append(s.flow.throttled, r)
	}
	return true
}

// getWindowBytes grows while entries take less than maxStandingLatency to reach every follower, and shrinks while they take longer.
func (s *Store) getWindowBytes() int64 {
	return max(s.flow.replicated.averageBytes, s.config.MinWindowBytes)
}

func (s *Store) isThrottling() bool {
	return s.flow.inflightBytes >= s.getWindowBytes() || s.deps.Engine.IsOverloaded() && !s.isEngineBehind()
}

// isEngineBehind reports whether the engine has been overloaded for engineGracePeriod.
func (s *Store) isEngineBehind() bool { return s.now.Sub(s.flow.engineReadyAt) >= engineGracePeriod }

// resumeWrites advances the window, and gives its room to the replicas that have waited longest.
// Nothing else makes room, so no other replica can take it first.
func (s *Store) resumeWrites() {
	f := &s.flow
	if !s.deps.Engine.IsOverloaded() {
		f.engineReadyAt = s.now
	}
	s.advanceWindow()
	for len(f.throttled) > 0 && !s.isThrottling() {
		r := f.throttled[0]
		f.throttled[0], f.throttled = nil, f.throttled[1:]
		r.isThrottled = false
		r.processQueued()
		s.pipeline.enqueueReplica(r)
	}
}

// advanceWindow reads no replica while the window is at most half full, so that an ordinary load pays no cache misses for it.
func (s *Store) advanceWindow() {
	f := &s.flow
	for len(f.inflight) > 0 {
		oldest := &f.inflight[0]
		if s.now.Sub(oldest.proposedAt) < maxInflightAge {
			if 2*f.inflightBytes <= s.getWindowBytes() || oldest.isAwaited() {
				return
			}
			f.replicated.intervalBytes += oldest.sizeBytes
		}
		f.inflightBytes -= oldest.sizeBytes
		f.inflight[0], f.inflight = inflightEntry{}, f.inflight[1:]
	}
}

// isAwaited reports whether this node or a voting follower has yet to apply the entry. A follower that has just failed
// still counts: if it has only paused, it then catches up from the log, and not from a snapshot of every written range.
func (e *inflightEntry) isAwaited() bool {
	r, s := e.replica, e.replica.store
	return r.leader != nil && (r.state.AppliedIndex < e.index || slices.ContainsFunc(r.leader.followers, func(follower replica.Follower) bool {
		p := s.peers.getPeer(follower.NodeID)
		return follower.Applied < e.index && !follower.IsLearner && (p.isLive || p.hasFailedRecently(s.now))
	}))
}

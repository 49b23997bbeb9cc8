package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
)

// census summarizes the suspect replicas: those with unfinished work, or with a member that waits for a verifier.
// Any other replica has the lag of the stream that it follows, and no fault other than a silent peer.
type census struct {
	activeCount int
	// followerLags covers the active followers, and followerCounts counts them by the peer that they follow.
	followerLags   []LagSample
	followerCounts map[*peers.Peer]int
	// lagging holds up to maxLaggingRanges replicas, worst first.
	lagging []*localReplica
	faults  []meta.FaultyRanges
	// faultIndexes finds an element of faults by its value without a RangeCount.
	faultIndexes map[meta.FaultyRanges]int
	// writableRanges is empty unless a verifier is absent; see countWritableRange.
	writableRanges map[meta.VoterSet][]meta.RangeID
}

// censusSweep takes a census in steps, while there are more than Config.CensusStepSize suspect replicas.
type censusSweep struct {
	// partial covers the replicas below nextKey. complete is the result of the previous pass over the keys, or nil.
	partial, complete *census
	nextKey           []byte
	// coversMassElection is true if a step has run while more than Config.CensusStepSize replicas were unserved.
	coversMassElection bool
}

func newCensus() *census {
	return &census{followerCounts: map[*peers.Peer]int{}, faultIndexes: map[meta.FaultyRanges]int{}, writableRanges: map[meta.VoterSet][]meta.RangeID{}}
}

// takeCensus visits at most Config.CensusStepSize replicas. If more are suspect, its result is that of earlier calls too.
func (dg *diagnostics) takeCensus() *census {
	suspects, isComplete := dg.listSuspectReplicas()
	if !isComplete {
		return dg.advanceSweep()
	}
	dg.sweep = censusSweep{}
	c := newCensus()
	dg.countReplicas(c, suspects)
	return c
}

func (dg *diagnostics) advanceSweep() *census {
	sweep, unservedCount := &dg.sweep, dg.countUnserved()
	if unservedCount > dg.config.CensusStepSize {
		sweep.coversMassElection = true
	} else if unservedCount == 0 && sweep.coversMassElection {
		*sweep = censusSweep{} // The timers of the elections outlast them by seconds, and so would the lags and faults of that time.
	}
	if sweep.nextKey == nil {
		sweep.partial = newCensus()
	}
	var replicas []*localReplica
	firstKey := sweep.nextKey
	sweep.nextKey = nil
	dg.replicas.VisitFrom(firstKey, func(start []byte, r *localReplica) bool {
		if len(replicas) == dg.config.CensusStepSize {
			sweep.nextKey = start
			return false
		}
		replicas = append(replicas, r)
		return true
	})
	if dg.countReplicas(sweep.partial, replicas); sweep.nextKey == nil {
		sweep.complete = sweep.partial
	}
	return cmp.Or(sweep.complete, sweep.partial)
}

// listSuspectReplicas returns false if there may be more than Config.CensusStepSize, or if only a sweep finds them.
func (dg *diagnostics) listSuspectReplicas() (suspects []*localReplica, isComplete bool) {
	count := dg.scheduler.countEntries()
	for _, p := range dg.peers.All {
		count += len(p.Waits.Ranges)
	}
	if count > dg.config.CensusStepSize || dg.health.isDiskFull || len(dg.checks.absentVerifiers) > 0 {
		return nil, false
	}
	seen := make(map[*localReplica]bool, count)
	add := func(r *localReplica) {
		if r != nil && !seen[r] {
			seen[r], suspects = true, append(suspects, r)
		}
	}
	dg.scheduler.visitPending(add)
	for _, p := range dg.peers.All {
		for _, rangeID := range slices.Sorted(maps.Keys(p.Waits.Ranges)) {
			add(dg.replicas.findShared(p, rangeID))
		}
	}
	return suspects, true
}

// countReplicas adds the suspect ones of replicas to c.
func (dg *diagnostics) countReplicas(c *census, replicas []*localReplica) {
	for r := range visitReplicasPrefetched(replicas, partDescriptor|partLeadership|partView) {
		switch dg.countWritableRange(c, r); {
		case !r.isInstalled():
		case r.hasPendingWork() || dg.isWithheld(r):
			dg.countLag(c, r)
			c.countFault(r, dg.findFault(r))
		case slices.ContainsFunc(r.state.Descriptor.Replicas, func(member meta.Replica) bool { return dg.peers.IsWaiting(member.NodeID, r.getRangeID()) }):
			c.countFault(r, dg.findFault(r))
		}
	}
}

// isWithheld reports whether r lacks an announced entry, and has no timer because the disk is full.
func (dg *diagnostics) isWithheld(r *localReplica) bool {
	if !dg.health.isDiskFull {
		return false
	}
	_, index := dg.peers.findAnnouncer(r)
	return index > r.state.AppliedIndex
}

func (dg *diagnostics) countLag(c *census, r *localReplica) {
	c.activeCount++
	closed := r.getClosed()
	lag := dg.health.measureLag(closed)
	if lag > healthyLag && (len(c.lagging) < maxLaggingRanges || closed < c.lagging[maxLaggingRanges-1].getClosed()) {
		c.lagging = append(c.lagging[:min(len(c.lagging), maxLaggingRanges-1)], r)
		slices.SortStableFunc(c.lagging, func(a, b *localReplica) int { return cmp.Compare(a.getClosed(), b.getClosed()) })
	}
	if r.followed == dg.peers.Self {
		return
	}
	c.followerCounts[r.followed]++
	// Most replicas share the timestamp of one of a few streams.
	index, isListed := slices.BinarySearchFunc(c.followerLags, lag.Milliseconds(), func(sample LagSample, milliseconds int64) int {
		return cmp.Compare(sample.Lag.Milliseconds(), milliseconds)
	})
	if !isListed {
		c.followerLags = slices.Insert(c.followerLags, index, LagSample{Lag: lag})
	}
	c.followerLags[index].ReplicaCount++
}

func (c *census) countFault(r *localReplica, fault meta.RangeFault) {
	if fault == meta.FaultNone {
		return
	}
	key := meta.FaultyRanges{Voters: r.state.Descriptor.GetVoterSet(), Fault: fault}
	index, isListed := c.faultIndexes[key]
	if !isListed {
		index = len(c.faults)
		c.faultIndexes[key], c.faults = index, append(c.faults, key)
	}
	c.faults[index].RangeCount++
}

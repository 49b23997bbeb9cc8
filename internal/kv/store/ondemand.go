package store

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/kv/reader"
)

// onDemandCloser makes a leaseholder's promises on demand, for the reads that the periodic ones do not cover.
type onDemandCloser struct {
	*environment
	replicas     *replicaIndex
	health       *health
	availability *availability
	views        *viewPublisher
	confirmer    *confirmer
	waiting      *requestQueue
}

// closeRequest is a read that waits for the leaseholder to close a timestamp for it.
type closeRequest struct {
	owner   *onDemandCloser
	replica *localReplica
	read    *meta.Read
	done    func(hlc.Timestamp, *meta.Error)
	// Once index is not zero, (timestamp, index) is a promise.
	timestamp hlc.Timestamp
	index     meta.LogIndex
	// coversCommits means that the timestamp of a strong read is final.
	coversCommits bool
}

// CloseTimestamp makes the leaseholder close a timestamp on demand, and calls done once Read can serve
// it on this node with ReadExact. For ReadExact that is read.Timestamp. For ReadStrong it is above every
// write acknowledged so far. For ReadBounded it is the replica's closed timestamp, at least read.Timestamp.
// It is safe for concurrent use. done must not block, and read must not change until done is called.
func (s *Store) CloseTimestamp(read *meta.Read, done func(hlc.Timestamp, *meta.Error)) {
	sizeBytes := int64(flowcontrol.RequestOverheadBytes)
	for _, key := range read.Keys {
		sizeBytes += int64(len(key))
	}
	// The keys of one read can exceed the whole limit. Their connection is charged for all of them.
	sizeBytes = min(sizeBytes, meta.MaxValueBytes)
	if requestErr := s.admission.Admit(flowcontrol.Request{Class: flowcontrol.ClassLeaseRead, SizeBytes: sizeBytes, IsExempt: read.IsBelowFairShare}); requestErr != nil {
		done(0, requestErr)
		return
	}
	request := &closeRequest{owner: &s.promises, read: read, done: func(timestamp hlc.Timestamp, requestErr *meta.Error) {
		s.admission.Release(flowcontrol.ClassLeaseRead, sizeBytes)
		done(timestamp, requestErr)
	}}
	task := s.replicas.bindToReplica(read.RangeID, read.GetFirstKey(), request.failRequest, func(r *localReplica) {
		request.replica = r
		s.load.countLeaseholderRequest(r)
		if s.flow.mustShed(r, flowcontrol.ClassLeaseRead) && (read.Mode == meta.ReadStrong || read.Timestamp > r.getClosed()) {
			request.failRequest(errFollowersSlow)
			return
		}
		request.continueRequest(nil)
	})
	// Reads that wait for a distant peer anyway share the confirmation round of their period.
	if read.Mode == meta.ReadStrong && !read.TrustsLease && s.pacer.isPeerDistant.Load() {
		s.pacer.postPacedTask(task)
	} else {
		s.postTask(task)
	}
}

func (c *closeRequest) continueRequest(requestErr *meta.Error) {
	switch {
	case requestErr != nil:
		c.failRequest(requestErr)
	case c.index == 0 && !c.owner.availability.isServing(c.replica):
		c.owner.waiting.addLeaseOperation(c.replica, c.tryClose, c.failRequest)
	case !c.tryClose():
		c.owner.waiting.addOperation(c.replica, c.tryClose, c.failRequest)
	}
}

func (c *closeRequest) failRequest(requestErr *meta.Error) { c.done(0, requestErr) }

func (c *closeRequest) tryClose() bool {
	r := c.replica
	if c.index == 0 {
		if requestErr := c.makePromise(); requestErr != nil {
			c.failRequest(requestErr)
			return true
		}
		// The promise's index usually applies during the same round trip.
		if c.index != 0 && c.read.Mode == meta.ReadStrong && !c.read.TrustsLease {
			c.owner.confirmer.confirmLeadership(r, c.continueRequest)
			return true
		}
	}
	if c.index == 0 || c.index > r.state.AppliedIndex {
		return false
	}
	// A promise made after a split was appended holds only for the left half.
	if !reader.CoversRead(r.state.Descriptor.Span, c.read) {
		c.failRequest(c.owner.replicas.newMismatchError(r.state.GetInfo()))
		return true
	}
	r.history.Raise(c.timestamp)
	c.owner.views.publishView(r)
	if !c.awaitTransactions() {
		return false
	}
	c.done(c.timestamp, nil)
	return true
}

// awaitTransactions reports whether no prepared part can commit at or below the promised timestamp. A part that was prepared
// before a strong read may belong to an acknowledged commit above that timestamp, so the read moves up to their commits, once.
func (c *closeRequest) awaitTransactions() bool {
	machine := &c.replica.machine
	if c.read.Mode == meta.ReadStrong && !c.coversCommits && machine.Transactions.LimitToResolved(c.timestamp) == c.timestamp {
		c.timestamp, c.coversCommits = max(c.timestamp, machine.GetMaxCommit()), true
	}
	return machine.LimitToReadable(c.timestamp) == c.timestamp
}

// makePromise sets timestamp and index, unless the request must wait or is refused.
func (c *closeRequest) makePromise() *meta.Error {
	r := c.replica
	expiration := c.owner.health.liveness.Expiration
	timestamp := c.read.Timestamp
	switch closed := r.getClosed(); {
	case !c.owner.availability.isServing(r):
		return nil
	case !reader.CoversRead(r.state.Descriptor.Span, c.read):
		// A merge may bring the keys before the promise applies, but the timestamp would not cover their earlier writes.
		return c.owner.replicas.newMismatchError(r.state.GetInfo())
	case c.read.Mode == meta.ReadStrong:
		var isStamped bool
		if timestamp, isStamped = c.owner.clock.Next(r.getProposalLowerBound(), expiration); !isStamped {
			return nil
		}
		if !r.getProposalLease().IsSettled() || c.read.TrustsLease && !c.owner.health.isLeaseValid() {
			return nil
		}
	case timestamp <= closed:
		if c.read.Mode == meta.ReadBounded {
			timestamp = closed
		}
		c.timestamp, c.index = timestamp, r.state.AppliedIndex
		return nil
	case c.owner.clock.IsBeyondBound(timestamp):
		return c.owner.newBeyondBoundError("the read timestamp", timestamp)
	case c.owner.waiting.waitsForClusterTime(r, timestamp):
		return nil
	case !c.owner.clock.Advance(timestamp, expiration):
		return nil
	}
	c.timestamp, c.index = timestamp, r.group.GetLastIndex()
	return nil
}

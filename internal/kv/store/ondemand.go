package store

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// closeRequest is a read that waits for the leaseholder to close a timestamp for it.
type closeRequest struct {
	replica *localReplica
	read    *meta.Read
	done    func(hlc.Timestamp, *meta.Error)
	// Once index is not zero, (timestamp, index) is a promise.
	timestamp hlc.Timestamp
	index     meta.LogIndex
}

// CloseTimestamp makes the leaseholder close a timestamp on demand, and calls done once Read can serve
// it on this node with ReadExact. For ReadExact that is read.Timestamp. For ReadStrong it is above every
// write acknowledged so far. For ReadBounded it is the replica's closed timestamp, at least read.Timestamp.
// It is safe for concurrent use. done must not block, and read must not change until done is called.
func (s *Store) CloseTimestamp(read *meta.Read, done func(hlc.Timestamp, *meta.Error)) {
	sizeBytes := int64(requestOverheadBytes)
	for _, key := range read.Keys {
		sizeBytes += int64(len(key))
	}
	if !s.admission.reserveBytes(sizeBytes) {
		done(0, s.newOverloadedError())
		return
	}
	request := &closeRequest{read: read, done: func(timestamp hlc.Timestamp, refusal *meta.Error) {
		s.admission.releaseBytes(sizeBytes)
		done(timestamp, refusal)
	}}
	task := s.bindToReplica(read.RangeID, getFirstKey(read), request.failRequest, func(r *localReplica) {
		request.replica = r
		r.countLeaseholderRequest()
		request.continueRequest(nil)
	})
	// Reads that wait for a distant peer anyway share the confirmation round of their period.
	if read.Mode == meta.ReadStrong && !read.TrustsLease && s.pipeline.pacer.isPeerDistant.Load() {
		s.postPacedTask(task)
	} else {
		s.postTask(task)
	}
}

func (c *closeRequest) continueRequest(refusal *meta.Error) {
	if refusal != nil {
		c.failRequest(refusal)
	} else if !c.tryClose() {
		c.replica.addOperation(c.tryClose, c.failRequest)
	}
}

func (c *closeRequest) failRequest(refusal *meta.Error) { c.done(0, refusal) }

func (c *closeRequest) tryClose() bool {
	r := c.replica
	if c.index == 0 {
		if refusal := c.makePromise(); refusal != nil {
			c.failRequest(refusal)
			return true
		}
		// The promise's index usually applies during the same round trip.
		if c.index != 0 && c.read.Mode == meta.ReadStrong && !c.read.TrustsLease {
			r.confirmLeadership(c.continueRequest)
			return true
		}
	}
	if c.index == 0 || c.index > r.state.AppliedIndex {
		return false
	}
	// A promise made after a split was appended holds only for the left half.
	if !coversRead(r.state.Descriptor.Span, c.read) {
		c.failRequest(r.store.newMismatchError(r.state.GetInfo()))
		return true
	}
	r.history.Raise(c.timestamp)
	r.publishView()
	c.done(c.timestamp, nil)
	return true
}

// makePromise sets timestamp and index, unless the request must wait or is refused.
func (c *closeRequest) makePromise() *meta.Error {
	r, s := c.replica, c.replica.store
	expiration := s.health.liveness.Expiration
	timestamp := c.read.Timestamp
	switch closed := r.getClosed(); {
	case !r.isServing():
		return nil
	case c.read.Mode == meta.ReadStrong:
		var isStamped bool
		if timestamp, isStamped = s.clock.Next(r.state.GetWriteFloor(), expiration); !isStamped {
			return nil
		}
		if !r.state.Lease.IsSettled() || c.read.TrustsLease && !s.isLeaseValid() {
			return nil
		}
	case timestamp <= closed:
		if c.read.Mode == meta.ReadBounded {
			timestamp = closed
		}
		c.timestamp, c.index = timestamp, r.state.AppliedIndex
		return nil
	case s.clock.IsBeyondBound(timestamp):
		return s.newBeyondBoundError("the read timestamp", timestamp)
	case !s.clock.Advance(timestamp, expiration):
		return nil
	}
	c.timestamp, c.index = timestamp, r.group.GetLastIndex()
	return nil
}

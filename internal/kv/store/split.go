package store

import (
	"bytes"
	"cmp"
	"math"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// remeasureInterval is the pause, per Config.SplitBytes of its size, before a range that could not split is read and measured again.
// It is also the pause between the checks for a second key.
const remeasureInterval = 10 * time.Second

// maxUnlistedRecordBytes is the size of retry records up to which a split on request gives all to both halves, and reads nothing.
// A follower that catches up cannot release any copies until it has applied all splits.
const maxUnlistedRecordBytes = 8 << 10

// historyDivisor is the reciprocal of the weight of overwritten and deleted versions in a split by size. They leave
// with the retention period. They count at all because a snapshot has to move them.
const historyDivisor = 8

// splitter proposes splits, and keeps a logged split from being lost.
type splitter struct {
	*environment
	replicas     *replicaIndex
	scheduler    *scheduler
	health       *health
	availability *availability
	storage      *storage
	outboxes     *outboxSet
	proposer     *proposer
	waiting      *requestQueue
	locks        *lockManager
	log          *logWriter
	mergeReports *mergeReporter
	// measureCopiedRecords precedes each split of a range that has retry records.
	measureCopiedRecords func() int64

	measurements scanQueue
	// lookups maps the right halves that pruneSplitRecords has asked the directory about to their left halves.
	lookups map[meta.RangeID]meta.RangeID
	// unsplitCount counts the calls of Unsplit that have found no boundary. Each refuses the earlier calls of Split that still wait.
	unsplitCount uint64
}

// Split makes key the start of a range until Unsplit, and calls done once a majority has applied that.
// It is safe for concurrent use.
func (s *Store) Split(key []byte, done func(*meta.Error)) {
	s.replicas.postToReplica(0, key, done, func(r *localReplica) { s.splitter.startSplit(r, key, false, done) })
}

// splitAtKey starts a split that a merge may undo.
func (sp *splitter) splitAtKey(r *localReplica, key []byte, done func(*meta.Error)) {
	sp.startSplit(r, key, true, done)
}

func (sp *splitter) startSplit(r *localReplica, key []byte, isAutomatic bool, done func(*meta.Error)) {
	unsplitCount, leaseSequence := sp.unsplitCount, r.state.Lease.Sequence
	requestSplit := func(split replica.Split) {
		split.IsAutomatic = isAutomatic
		sp.waiting.addOperation(r, func() bool {
			if !isAutomatic && sp.unsplitCount != unsplitCount {
				done(meta.NewError(meta.CodeUnavailable, "an unsplit has overtaken the split of range %d", r.getRangeID()))
				return true
			}
			return sp.trySplit(r, split, sp.config.CopiedRecordBytes, done)
		}, done)
	}
	if span := r.state.Descriptor.Span; r.leader == nil || r.machine.Retries.GetSizeBytes() <= maxUnlistedRecordBytes || !span.ContainsKey(key) || bytes.Equal(key, span.Start) {
		requestSplit(replica.Split{Key: key})
		return
	}
	sp.listCommits(r, key, func(split replica.Split) {
		// Another leaseholder may have answered an Unsplit meanwhile.
		if split.IsUneven = true; r.leader == nil || r.isDestroyed() || r.state.Lease.Sequence != leaseSequence {
			done(sp.newNotLeaseholderError(r))
		} else {
			requestSplit(split)
		}
	})
}

// measureUnevenHalf runs on followers too, since any of them may lead next.
func (sp *splitter) measureUnevenHalf(r *localReplica) {
	if r.isUnevenHalf {
		r.isUnevenHalf = false
		sp.measureSize(r, func(measurement, bool) { sp.scheduler.requestReconcile(r) })
	}
}

// requestSplit sets the RightID and the Timestamp of split. It copies no retry record while earlier copies exceed maxCopiedBytes.
func (sp *splitter) requestSplit(r *localReplica, split replica.Split, maxCopiedBytes int64, done func(*meta.Error)) {
	sp.waiting.addOperation(r, func() bool { return sp.trySplit(r, split, maxCopiedBytes, done) }, done)
}

func (sp *splitter) trySplit(r *localReplica, split replica.Split, maxCopiedBytes int64, done func(*meta.Error)) bool {
	span := r.state.Descriptor.Span
	switch {
	case !span.ContainsKey(split.Key):
		done(sp.replicas.newMismatchError(r.state.GetInfo()))
		return true
	case bytes.Equal(split.Key, span.Start) && !split.IsAutomatic:
		return sp.trySetStart(r, replica.MergeKeepStart, done)
	case bytes.Equal(split.Key, span.Start):
		done(nil)
		return true
	case !sp.availability.canProposeControl(r), !sp.locks.admitSplit(r, split.Key):
		return false
	case !r.machine.Retries.IsEmpty() && sp.measureCopiedRecords() > maxCopiedBytes:
		done(meta.NewError(meta.CodeUnavailable, "node %d has no memory for another split of a range with recent writes until their timeouts have passed", sp.config.NodeID))
		return true
	}
	timestamp, isStamped := sp.clock.Next(r.state.GetWriteLowerBound(), sp.health.liveness.Expiration)
	if !isStamped {
		return false
	}
	rightID, isAllocated := sp.deps.Cluster.AllocateRangeID()
	if !isAllocated {
		return false
	}
	sp.counts.SplitCount++
	split.RightID, split.Timestamp = rightID, timestamp
	sp.proposer.proposeCommand(r, &replica.Command{Kind: replica.CommandSplit, Split: split}, 0, proposal{done: done})
	return true
}

// checkSize splits a range that has grown past the limit. Its size is only an estimate, so it is measured first.
func (sp *splitter) checkSize(r *localReplica) {
	leader := r.leader
	if r.state.SizeBytes <= max(sp.config.SplitBytes, leader.nextMeasuredBytes) || leader.measureAt == hlc.Never {
		return
	}
	if sp.now < leader.measureAt {
		// The last writes may have brought a second key. An idle range needs no timer.
		if r.getClosed().Sub(r.state.LastWrite) < remeasureInterval {
			sp.scheduler.wakeAfter(r, leader.measureAt.Sub(sp.now))
		}
		return
	}
	leader.measureAt = hlc.Never
	if sp.now < leader.singleKeyMeasureAt {
		sp.checkForSecondKey(r)
		return
	}
	sp.measureSize(r, func(m measurement, isCurrent bool) {
		weightedBytes := r.state.SizeBytes - m.historyBytes + m.historyBytes/historyDivisor
		switch leader.measureAt = 0; {
		case r.leader != leader:
		case !isCurrent:
			sp.scheduler.requestReconcile(r)
		case weightedBytes > sp.config.SplitBytes:
			leader.nextMeasuredBytes = 0
			sp.splitForSize(r, m.middleKey)
		case r.state.SizeBytes > sp.config.SplitBytes:
			// The minimum step keeps the cost of all measurements in proportion to the writes.
			leader.nextMeasuredBytes = r.state.SizeBytes + max(sp.config.SplitBytes-weightedBytes, r.state.SizeBytes/4)
		}
	})
}

// checkForSecondKey takes two seeks, whereas a measurement reads every version.
func (sp *splitter) checkForSecondKey(r *localReplica) {
	leader, span := r.leader, r.state.Descriptor.Span
	sp.measurements.addJob(sp.environment, func() func() {
		key, err := sp.storage.data.FindSecondKey(span)
		return func() {
			sp.recordFatalError(err)
			if leader.measureAt = sp.now.Add(remeasureInterval); key != nil && r.leader == leader {
				leader.measureAt, leader.singleKeyMeasureAt = 0, 0
				sp.scheduler.requestReconcile(r)
			}
		}
	})
}

type measurement struct {
	middleKey    []byte
	historyBytes int64
}

// measureSize corrects the estimate of the size, unless the descriptor changes meanwhile, and then calls done.
func (sp *splitter) measureSize(r *localReplica, done func(m measurement, isCurrent bool)) {
	descriptor := r.state.Descriptor
	r.unmeasuredBytes, r.deletedKeyCount, r.sweptBytes = 0, 0, 0
	estimatedBytes := r.state.SizeBytes
	versions := &versionPart{Store: sp.storage.data, isExact: r.sizeAccuracy != sizeEstimated}
	sp.measurements.addJob(sp.environment, func() func() {
		sizeBytes, middleKey, err := measureData(versions, sp.storage.requests, descriptor.Span)
		return func() {
			if sp.recordFatalError(err); err != nil {
				return
			}
			isCurrent := r.state.Descriptor == descriptor
			if isCurrent {
				// Writes since the start may count twice, but a merge or a second measurement subtracts nothing twice.
				r.state.SizeBytes = sizeBytes + max(r.state.SizeBytes-estimatedBytes, 0)
				sp.recordSizeCorrection(r)
			}
			done(measurement{middleKey, versions.historyBytes}, isCurrent)
		}
	})
}

// splitForSize takes a nil key for a range that holds the versions of a single key.
func (sp *splitter) splitForSize(r *localReplica, key []byte) {
	leader := r.leader
	leader.measureAt = sp.now.Add(remeasureInterval)
	if key == nil {
		leader.singleKeyMeasureAt = sp.now.Add(remeasureInterval * time.Duration(r.state.SizeBytes/sp.config.SplitBytes))
		return
	}
	sp.listCommits(r, key, func(split replica.Split) {
		if r.leader != leader {
			return
		}
		split.IsAutomatic = true
		sp.requestSplit(r, split, math.MaxInt64, func(*meta.Error) {
			leader.measureAt = 0
			sp.scheduler.wakeAfter(r, 0)
		})
	})
}

// listCommits calls done with a split at key that says which half needs which retry records.
func (sp *splitter) listCommits(r *localReplica, key []byte, done func(replica.Split)) {
	split, span := replica.Split{Key: key}, r.state.Descriptor.Span
	oldest, isFound := r.machine.Retries.FindOldestCommit()
	if !isFound {
		done(split)
		return
	}
	resolved := r.machine.Transactions.LimitToResolved(r.state.LastWrite)
	sp.measurements.addJob(sp.environment, func() func() {
		left, leftErr := sp.storage.data.ListTimestamps(meta.Span{Start: span.Start, End: key}, oldest)
		right, rightErr := sp.storage.data.ListTimestamps(meta.Span{Start: key, End: span.End}, oldest)
		split.LeftCommits, split.RightCommits = replica.DivideCommits(left, right, resolved)
		return func() {
			// Either list may lack a version that has been collected.
			threshold := r.state.CollectionThreshold
			split.LeftCommits, split.RightCommits = split.LeftCommits.DropThrough(threshold), split.RightCommits.DropThrough(threshold)
			if sp.recordFatalError(cmp.Or(leftErr, rightErr)); sp.err == nil {
				done(split)
			}
		}
	})
}

// splitForLoad acts on the suggestion of any replica. If it fails, the load will suggest it again.
func (sp *splitter) splitForLoad(r *localReplica, key []byte) {
	if r.leader == nil {
		sp.outboxes.sendToNode(r, r.state.Lease.Holder.NodeID, &envelope{kind: envelopeSplitRequest, splitKey: key})
	} else if sp.now >= r.leader.loadSplitAt {
		r.leader.loadSplitAt = sp.now.Add(loadWindow)
		sp.splitAtKey(r, key, func(*meta.Error) {})
	}
}

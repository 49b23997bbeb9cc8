package store

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/base/fifo"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

const (
	// mergeSizeDivisor relates the largest range that merges to Config.SplitBytes. The result must double before it splits.
	mergeSizeDivisor = 4
	// mergeLoadDivisor relates the highest load on a replica of a range that merges to Config.SplitRequestsPerSecond.
	mergeLoadDivisor = 32
	// reviewsPerMergeDelay sets the pause between two reviews of a range that is small and not yet idle.
	// It is also how long a new leader waits for an envelopeBusy, which by default is two load windows.
	reviewsPerMergeDelay = 6
)

// mergeReporter tells the system group which of the node's leases should merge. It reports only changes,
// and ignores a range with a requested start key until its right neighbor is eligible.
type mergeReporter struct {
	*environment
	availability *availability
	outboxes     *outboxSet

	// reviews holds the small ranges that are not idle yet, in order of dueAt.
	reviews fifo.Queue[maintenanceVisit]
}

// mergeEligibility is a replica's part of the mergeReporter.
type mergeEligibility struct {
	// mergeableAt is Config.MergeDelay after the last split or load of the range.
	mergeableAt hlc.Instant
	// lastReport is zero unless this process has reported the range.
	lastReport meta.MergeReport
	// isReportOrdered is true from the first meta.MergeOrder. isReviewQueued is membership of mergeReporter.reviews.
	isReportOrdered, isReviewQueued bool
}

// HandleMergeOrder acts on an order of the system group.
func (s *Store) HandleMergeOrder(order meta.MergeOrder) {
	s.readClock()
	left := s.replicas.GetReplica(order.LeftID)
	if left == nil || !s.availability.isServing(left) {
		return
	}
	if left.isReportOrdered = true; order.Right.RangeID == 0 {
		left.lastReport = meta.MergeReport{}
	}
	s.mergeReports.reviewRange(left)
	if right := s.replicas.findRightNeighbor(left); right != nil && right.getRangeVersion() == order.Right {
		s.mergeReports.reviewRange(right)
		if right.contiguousVersion = order.Right.Version; s.mergeReports.isEligible(left) && s.mergeReports.isEligible(right) {
			s.merger.beginMerge(left)
		}
	}
}

func (mr *mergeReporter) isSmall(r *localReplica) bool {
	return r.state.SizeBytes < mr.config.SplitBytes/mergeSizeDivisor
}

func (mr *mergeReporter) isEligible(r *localReplica) bool {
	return mr.isSmall(r) && mr.now >= r.mergeableAt
}

// reviewRange must follow each event that can make a range eligible. It does nothing unless this node serves the range.
func (mr *mergeReporter) reviewRange(r *localReplica) {
	if !r.state.IsStartReleased && !r.isReportOrdered && !r.lastReport.IsEligible || !mr.availability.isServing(r) {
		return
	}
	interval := mr.config.MergeDelay / reviewsPerMergeDelay
	report := meta.MergeReport{
		RangeVersion: r.getRangeVersion(), LeaseSequence: r.state.Lease.Sequence, IsEligible: mr.isEligible(r), IsStartReleased: r.state.IsStartReleased,
	}
	isLoadUnknown := report.IsEligible && mr.now.Sub(r.leader.startedAt) < interval
	if (isLoadUnknown || mr.isSmall(r) && !report.IsEligible) && !r.isReviewQueued {
		r.isReviewQueued = true
		mr.reviews.Append(maintenanceVisit{replica: r, dueAt: mr.now.Add(interval)})
	}
	if !isLoadUnknown && report != r.lastReport && (report.IsEligible || r.lastReport.IsEligible || r.isReportOrdered) {
		r.lastReport = report
		mr.deps.Cluster.ReportMergeEligibility(report)
	}
}

// runReviews runs once per closing interval.
func (mr *mergeReporter) runReviews() {
	for count := 0; count < maxMaintenanceVisits && mr.reviews.GetLength() > 0 && mr.reviews.GetAll()[0].dueAt <= mr.now; count++ {
		r := mr.reviews.GetAll()[0].replica
		mr.reviews.RemoveFirst(1)
		r.isReviewQueued = false
		mr.reviewRange(r)
	}
}

func (mr *mergeReporter) postponeMerge(r *localReplica) {
	r.mergeableAt = mr.now.Add(mr.config.MergeDelay)
	mr.reviewRange(r)
}

// recordLoad takes the rate that any replica has served in a load window.
func (mr *mergeReporter) recordLoad(r *localReplica, unitsPerSecond float64) {
	if unitsPerSecond*mergeLoadDivisor < float64(mr.config.SplitRequestsPerSecond) || r.isRemoved() {
		return
	}
	if mr.postponeMerge(r); r.leader == nil && r.state.SizeBytes < mr.config.SplitBytes/2 {
		mr.outboxes.sendToNode(r, r.state.Lease.Holder.NodeID, &envelope{kind: envelopeBusy})
	}
}

// Unsplit lets the range that starts at key merge into its left neighbor, and calls done once a majority has applied that.
// It does nothing if no range starts at key. It is safe for concurrent use.
func (s *Store) Unsplit(key []byte, done func(*meta.Error)) {
	s.replicas.postToReplica(0, key, done, func(r *localReplica) {
		s.waiting.addOperation(r, func() bool {
			if bytes.Equal(key, r.state.Descriptor.Span.Start) {
				return s.splitter.trySetStart(r, replica.MergeReleaseStart, done)
			}
			if !s.availability.canProposeControl(r) {
				return false
			}
			if r.state.Descriptor.Span.ContainsKey(key) {
				s.splitter.unsplitCount++
				done(nil)
			} else {
				done(s.replicas.newMismatchError(r.state.GetInfo()))
			}
			return true
		}, done)
	})
}

// trySetStart is the operation that proposes replica.MergeKeepStart or replica.MergeReleaseStart.
// It does so even if the applied state agrees, because this leader may have been replaced.
func (sp *splitter) trySetStart(r *localReplica, step replica.MergeStep, done func(*meta.Error)) bool {
	canPropose := sp.availability.canProposeControl(r)
	if canPropose {
		sp.proposer.proposeCommand(r, &replica.Command{Kind: replica.CommandMerge, Merge: &replica.Merge{Step: step}}, 0, proposal{done: done})
	}
	return canPropose
}

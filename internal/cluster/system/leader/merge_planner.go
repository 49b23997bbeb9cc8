package leader

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/keyedqueue"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

const (
	// maxMergePairs bounds the merges in progress, and maxMergeReviews the ranges that one run of the planner examines.
	maxMergePairs   = 1024
	maxMergeReviews = 4096
	// mergeOrderInterval is the pause before an order is repeated. It doubles with each repetition.
	mergeOrderInterval = time.Second
	// mergePairTimeout is how long a pair that does not merge keeps other pairs waiting.
	mergePairTimeout = 2 * time.Minute
)

// mergePlanner pairs neighbors that their leaseholders report as eligible, has placement colocate them, and orders their merge.
// It works only on ranges whose report or entry has changed. Nothing that it holds is logged.
type mergePlanner struct {
	leader  *Leader
	reports map[meta.RangeID]meta.MergeReport
	// changed holds the ranges that may now form a pair with either neighbor.
	changed  keyedqueue.Queue[meta.RangeID, struct{}]
	pairs    []*mergePair
	isPaired map[meta.RangeID]bool
}

type mergePair struct {
	leftID, rightID   meta.RangeID
	deadline, orderAt hlc.Instant
	lastOrder         meta.MergeOrder
	orderInterval     time.Duration
	// isSuspended keeps the pair without work until its deadline. Replicas differ in their estimate of the size,
	// so the right range can be ineligible after its move, and eligible again once balancing has moved it back.
	isSuspended bool
}

func newMergePlanner(l *Leader) mergePlanner {
	return mergePlanner{leader: l, reports: map[meta.RangeID]meta.MergeReport{}, isPaired: map[meta.RangeID]bool{}}
}

func (m *mergePlanner) recordReports(reports []meta.MergeReport) {
	for _, report := range reports {
		if known := m.reports[report.RangeID]; report.Version >= known.Version && report.LeaseSequence >= known.LeaseSequence {
			m.reports[report.RangeID] = report
			m.changed.PutValue(report.RangeID, struct{}{})
		}
	}
}

// recordChanges takes state.directoryChanges.
func (m *mergePlanner) recordChanges(changes []meta.RangeInfo) {
	for _, info := range changes {
		if state.IsRemoval(info) {
			delete(m.reports, info.Descriptor.RangeID)
		} else if len(m.reports) > 0 {
			m.changed.PutValue(info.Descriptor.RangeID, struct{}{})
		}
	}
}

// reviewAllReports follows a change of the lease preferences.
func (m *mergePlanner) reviewAllReports() {
	for _, rangeID := range slices.Sorted(maps.Keys(m.reports)) {
		m.changed.PutValue(rangeID, struct{}{})
	}
}

// advanceMerges sends the orders that are due, and returns what the pairs need from placement.
func (m *mergePlanner) advanceMerges(now hlc.Instant) (colocations []placement.Colocation) {
	directory := m.leader.state.Directory
	for count := 0; count < maxMergeReviews && m.changed.CountKeys() > 0 && len(m.pairs) < maxMergePairs; count++ {
		rangeID, _ := m.changed.PopValue()
		info, isListed := directory.FindID(rangeID)
		if !isListed || m.isPaired[rangeID] {
			continue
		}
		span := info.Descriptor.Span
		if left, isFound := directory.FindEndingAt(span.Start); isFound {
			m.addPair(left, info, now)
		}
		if right, isFound := directory.FindKey(span.End); isFound && len(span.End) > 0 {
			m.addPair(info, right, now)
		}
	}

	ordersByNode := map[meta.NodeID][]meta.MergeOrder{}
	m.pairs = slices.DeleteFunc(m.pairs, func(pair *mergePair) bool {
		left, isLeftListed := directory.FindID(pair.leftID)
		right, isRightListed := directory.FindID(pair.rightID)
		pair.isSuspended = pair.isSuspended || !m.reports[pair.rightID].IsEligible
		if !isLeftListed || !isRightListed || now >= pair.deadline || !pair.isSuspended && !m.canMerge(left, right) {
			m.releaseRanges(pair.leftID, pair.rightID)
			return true
		}
		if pair.isSuspended {
			return false
		}
		order := meta.MergeOrder{LeftID: pair.leftID}
		// The move of the right range outdates its report, so a pair that has been confirmed needs no current ones.
		if pair.lastOrder.Right.RangeID != 0 || m.hasCurrentReport(left) {
			order.Right = meta.RangeVersion{RangeID: pair.rightID, Version: right.Descriptor.Version}
			colocations = append(colocations, placement.Colocation{RangeID: pair.rightID, NeighborID: pair.leftID})
		}
		// An aborted attempt raises the right range's version, which must not end the backoff.
		if pair.lastOrder.LeftID == 0 || order.Right.RangeID != pair.lastOrder.Right.RangeID {
			pair.orderAt, pair.orderInterval = now, mergeOrderInterval
		}
		pair.lastOrder = order
		isReady := left.Leaseholder == right.Leaseholder && left.Descriptor.IsColocatedWith(right.Descriptor) && m.leader.state.Counts.IsContiguous()
		if now >= pair.orderAt && (isReady || order.Right.RangeID == 0) && m.leader.state.GetNode(left.Leaseholder) != nil {
			pair.orderAt, pair.orderInterval = now.Add(pair.orderInterval), 2*pair.orderInterval
			ordersByNode[left.Leaseholder] = append(ordersByNode[left.Leaseholder], order)
		}
		return false
	})
	for _, nodeID := range slices.Sorted(maps.Keys(ordersByNode)) {
		session := m.leader.getSession(nodeID)
		m.leader.sendReply(session.route, &protocol.Reply{Destination: nodeID, MergeOrders: ordersByNode[nodeID]}, session.sentVersion)
	}
	return colocations
}

func (m *mergePlanner) hasCurrentReport(info meta.RangeInfo) bool {
	report := m.reports[info.Descriptor.RangeID]
	return report.Version >= info.Descriptor.Version && report.LeaseSequence >= info.LeaseSequence
}

// canMerge is true also if left has yet to be asked for its report.
func (m *mergePlanner) canMerge(left, right meta.RangeInfo) bool {
	boundary, report := right.Descriptor.Span.Start, m.reports[right.Descriptor.RangeID]
	return report.IsEligible && report.IsStartReleased && (m.reports[left.Descriptor.RangeID].IsEligible || !m.hasCurrentReport(left)) &&
		bytes.Equal(left.Descriptor.Span.End, boundary) && !placement.IsPreferenceBound(m.leader.state.Preferences, boundary)
}

func (m *mergePlanner) addPair(left, right meta.RangeInfo, now hlc.Instant) {
	leftID, rightID := left.Descriptor.RangeID, right.Descriptor.RangeID
	if !m.isPaired[leftID] && !m.isPaired[rightID] && m.hasCurrentReport(right) && m.canMerge(left, right) {
		m.isPaired[leftID], m.isPaired[rightID] = true, true
		m.pairs = append(m.pairs, &mergePair{leftID: leftID, rightID: rightID, deadline: now.Add(mergePairTimeout)})
	}
}

func (m *mergePlanner) releaseRanges(rangeIDs ...meta.RangeID) {
	for _, rangeID := range rangeIDs {
		delete(m.isPaired, rangeID)
		m.changed.PutValue(rangeID, struct{}{})
	}
}

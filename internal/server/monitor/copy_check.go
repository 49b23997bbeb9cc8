package monitor

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/store"
)

// copyCheck keeps a started node unready until other nodes can rely on its copies. Operators and Kubernetes take
// its readiness for the permission to stop the next node, so no timeout ends this wait.
type copyCheck struct {
	monitor *Monitor

	// reason is never nil. It is empty from the moment at which the check has passed.
	reason atomic.Pointer[string]
	// pendingRanges is nil before the first sample, and then has the ranges that have yet to catch up. hasLaggingRanges is true if one has a replica.
	pendingRanges    map[meta.RangeID]bool
	hasLaggingRanges bool
}

func newCopyCheck(m *Monitor) *copyCheck {
	c := &copyCheck{monitor: m}
	c.reason.Store(new("is starting"))
	return c
}

// updateReason runs on the monitor's goroutine.
func (c *copyCheck) updateReason(ctx context.Context) {
	if *c.reason.Load() == "" {
		return
	}
	reason := ""
	if c.monitor.isNew {
		reason = c.explainMissingCopies(ctx)
	}
	if reason == "" {
		reason = c.explainLag(ctx)
	}
	if reason == "" {
		if err := c.monitor.config.Directory.FinishJoining(); err != nil {
			c.monitor.config.Logger.Warn("cannot record that the node has its copies", "error", err)
		}
	}
	c.reason.Store(&reason)
}

// explainMissingCopies returns what a new node has yet to receive, or "".
func (c *copyCheck) explainMissingCopies(ctx context.Context) string {
	node, nodeID := c.monitor.config.Node, c.monitor.config.NodeID
	self, _ := node.GetView().GetNode(nodeID)
	others := slices.DeleteFunc(slices.Clone(node.GetView().Nodes), func(record meta.NodeRecord) bool {
		return record.ID == nodeID || record.Membership == meta.MembershipRemoved
	})
	for _, other := range others {
		if other.Address == self.Address && other.ID < nodeID {
			return fmt.Sprintf("is waiting for the replicas of node %d, which it replaces, to be rebuilt", other.ID)
		}
	}
	if node.GetRedundancy() == meta.RedundancyWaived && len(others) > 0 {
		// The node that an operator starts last can be admitted as the second, and is still expected to complete the cluster.
		address, hasAbsentSeed := c.monitor.config.FindWaitingNode(ctx)
		if hasAbsentSeed && !c.hasEveryRange() {
			return "is waiting for its copy of every range"
		}
		if address != "" {
			return fmt.Sprintf("is waiting for the node at %s to join", address)
		}
	}
	// A node that has joined since the last reading has ended the waiver.
	if !node.GetRedundancy().IsSettled() {
		return redundancyReason
	}
	return ""
}

// hasEveryRange is for a cluster of two nodes, both of which have the directory.
func (c *copyCheck) hasEveryRange() bool {
	config := &c.monitor.config
	snapshot, hasEveryRange := config.Node.Member.GetDirectory()
	if !hasEveryRange || snapshot.CountRanges() == 0 {
		return false
	}
	snapshot.VisitRanges(nil, func(info meta.RangeInfo) bool {
		replica, isMember := info.Descriptor.FindNode(config.NodeID)
		hasEveryRange = isMember && info.Descriptor.IsOldVoter(replica)
		return hasEveryRange
	})
	return hasEveryRange && c.monitor.lastStatus.Load().ReplicaCount >= snapshot.CountRanges()
}

// explainLag needs each replica to have caught up once, and not all of them at the same time, which a busy node may never see.
func (c *copyCheck) explainLag(ctx context.Context) string {
	config := &c.monitor.config
	status, err := eventloop.Query(ctx, config.StoreLoop, func() store.CatchUpStatus { return config.Node.Store.GetCatchUpStatus(config.MaxLag) })
	if err != nil {
		return "is stopping"
	}
	hasCaughtUp := func(rangeID meta.RangeID) bool { return c.pendingRanges != nil && !c.pendingRanges[rangeID] }
	lagging, missing := slices.DeleteFunc(status.LaggingRanges, hasCaughtUp), status.MissingRanges
	// A replica that catches up can reveal the splits that it has missed. Other new replicas are moves, which may never cease.
	if !c.hasLaggingRanges {
		missing = slices.DeleteFunc(missing, hasCaughtUp)
	}
	rangeIDs := slices.Concat(lagging, missing)
	c.pendingRanges, c.hasLaggingRanges = make(map[meta.RangeID]bool, len(rangeIDs)), len(lagging) > 0
	for _, rangeID := range rangeIDs {
		c.pendingRanges[rangeID] = true
	}
	if len(rangeIDs) == 0 {
		return ""
	}
	return fmt.Sprintf("is starting: %d of its replicas have not caught up, such as that of range %d", len(c.pendingRanges), slices.Min(rangeIDs))
}

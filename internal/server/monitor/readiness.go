package monitor

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/kv/store"
)

const (
	// startupTimeout is how long a live node waits for its last replicas to be served and to catch up, counted from their
	// last progress, before it takes leases and Go clients use it. It is ready only once its copyCheck has passed too.
	startupTimeout = 20 * time.Second
	// cacheLoadTimeout is how long it waits for its read cache. After a restart of all nodes, slow reads are better than none.
	cacheLoadTimeout = time.Minute
	// smallCacheLoadTimeout applies instead if most rows are on disk anyway. Their load continues, but it takes one disk read per row,
	// and clients' reads fetch the popular rows sooner (journal/warm-return.md).
	smallCacheLoadTimeout = 3 * time.Second
	// maxStoreDelay is the wait for the store's thread from which a node is not ready. Writes, strong reads and
	// replication all wait that long, so the node can neither serve them in time nor keep its replicas current.
	maxStoreDelay = 2 * time.Second
	// maxLagFactor times nodeCondition.maxLag is the lag at which a replica serves no usual follower read.
	maxLagFactor = 3

	redundancyReason = "is waiting for the system group and all ranges to have three voters, which takes three running nodes, and for its copies"
)

// catchUpProgress is the state of a starting node's catch-up. Only a new minimum counts as progress,
// so replicas that alternate between lagging and current cannot postpone startupTimeout indefinitely.
type catchUpProgress struct {
	// liveSince is when the node last became live, with a verified disk. progressTime is when a minimum last fell.
	liveSince, progressTime time.Time
	// minPendingCount is the minimum of the number of unserved replicas plus that of lagging ones.
	minPendingCount int
	// minWorstLag is the minimum of the highest lag, in whole seconds.
	minWorstLag time.Duration
}

func newCatchUpProgress(liveSince time.Time) *catchUpProgress {
	return &catchUpProgress{liveSince: liveSince, progressTime: liveSince, minPendingCount: math.MaxInt, minWorstLag: math.MaxInt64}
}

// addSample returns a copy of p that includes status. A replica is lagging if its lag exceeds maxLag.
func (p catchUpProgress) addSample(status *store.Status, maxLag time.Duration, now time.Time) *catchUpProgress {
	pendingCount, worstLag := status.UnservedCount, time.Duration(0)
	for _, sample := range status.FollowerLags {
		if sample.Lag > maxLag {
			pendingCount, worstLag = pendingCount+sample.ReplicaCount, max(worstLag, sample.Lag)
		}
	}
	if pendingCount < p.minPendingCount {
		p.minPendingCount, p.progressTime = pendingCount, now
	}
	if worstLag > 0 && worstLag < p.minWorstLag {
		p.minWorstLag, p.progressTime = worstLag.Truncate(time.Second), now
	}
	return &p
}

// nodeCondition is what readiness depends on.
type nodeCondition struct {
	status *store.Status
	// awaitedNodes must confirm that the disk is current.
	awaitedNodes       []meta.NodeID
	isStopping, isLive bool
	isMoveUncommitted  bool
	// versionMismatch is empty unless a running peer has an incompatible release.
	versionMismatch string
	// missingCopies is copyCheck.reason.
	missingCopies string
	// needsRedundancy is true while one disk's loss would stop the cluster or a range, and hasClusterFormed once all groups have their voters.
	needsRedundancy, hasClusterFormed bool
	isCacheLoaded, isCacheSmall       bool
	// liveDuration is the time since the node became live and its disk was verified.
	liveDuration time.Duration
	// stallDuration is the time since catchUpProgress.progressTime.
	stallDuration time.Duration
	// maxLag is the highest closed timestamp lag of a replica that has caught up.
	maxLag time.Duration
	// storeDelay is how long a task waits for the store's thread.
	storeDelay time.Duration
}

// findStartupWork returns what a starting node has yet to do, or "".
func (c *nodeCondition) findStartupWork() string {
	isWaiting := c.stallDuration <= startupTimeout
	switch {
	case c.needsRedundancy:
		return redundancyReason
	case !c.isLive || !c.status.IsVerified || isWaiting && (c.status.UnservedCount > 0 || !c.hasClusterFormed):
		return "is starting"
	case isWaiting && slices.ContainsFunc(c.status.FollowerLags, func(sample store.LagSample) bool { return sample.Lag > c.maxLag }):
		return "is starting: its replicas are catching up"
	case c.liveDuration <= c.getCacheLoadTimeout() && (!c.isCacheLoaded || c.status.Cache.HasColdSpans):
		return "is starting: it is loading its read cache"
	}
	return ""
}

func (c *nodeCondition) getCacheLoadTimeout() time.Duration {
	if c.isCacheSmall {
		return smallCacheLoadTimeout
	}
	return cacheLoadTimeout
}

// explainUnreadiness returns why clients and load balancers should prefer other nodes, or "".
func (c *nodeCondition) explainUnreadiness(hasStarted bool) string {
	switch {
	case c.isStopping:
		return "is stopping"
	case c.versionMismatch != "" && (len(c.awaitedNodes) > 0 || !c.isLive || !hasStarted):
		return c.versionMismatch
	case c.isMoveUncommitted:
		return "is waiting for the other nodes to record its new address; if a majority has new addresses, run 'tidemark recover'"
	case len(c.awaitedNodes) > 0:
		return fmt.Sprintf("is waiting for nodes %v to confirm that its disk is current; start them, or run 'tidemark decommission ID' for one whose disk is lost", c.awaitedNodes)
	case c.storeDelay >= maxStoreDelay:
		return describeStoreDelay(c.storeDelay)
	case !c.isLive:
		return "has no acknowledged heartbeat"
	case !hasStarted:
		return cmp.Or(c.findStartupWork(), "is starting")
	case c.missingCopies != "":
		return c.missingCopies
	case c.status.CutOffPeerCount > c.status.LiveVotingPeerCount:
		return fmt.Sprintf("cannot reach %d of its %d live peers", c.status.CutOffPeerCount, c.status.CutOffPeerCount+c.status.LiveVotingPeerCount)
	case c.status.Degradation.IsOngoing() && c.status.Degradation.Cause == peerhealth.CauseNetwork:
		// Its gateway can route around any other cause.
		return "has a degraded network: " + c.status.Degradation.String()
	case c.status.Degradation.IsOngoing() && c.areMostReplicasBehind():
		// Only an outlier is impaired, so a lag that all nodes share leaves them ready. All of them can be on probation at once.
		return fmt.Sprintf("is degraded, and most of its replicas lag by over %v: %s", maxLagFactor*c.maxLag, c.status.Degradation)
	}
	return ""
}

func (c *nodeCondition) areMostReplicasBehind() bool {
	behindCount, totalCount := 0, 0
	for _, sample := range c.status.FollowerLags {
		if totalCount += sample.ReplicaCount; sample.Lag > maxLagFactor*c.maxLag {
			behindCount += sample.ReplicaCount
		}
	}
	return 2*behindCount > totalCount
}

func describeStoreDelay(delay time.Duration) string {
	return fmt.Sprintf("is overloaded or stalled: writes and replication wait %v for its store", delay.Round(100*time.Millisecond))
}

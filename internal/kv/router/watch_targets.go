package router

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/resolver"
)

// watchTargets chooses the gateway of each attempt of a watch.
type watchTargets struct {
	client *Client
	// key is the start of the watch.
	key []byte
	// untried is the rest of the current round over all gateways.
	untried []directoryTarget
	// lastWorking has last delivered progress, and has last failed at lastWorkingFailedAt.
	lastWorking         *directoryTarget
	lastWorkingFailedAt hlc.Instant
	// otherCluster is the first refusal by another cluster at a configured address since the last response, received at otherClusterAt.
	otherCluster   *Error
	otherClusterAt hlc.Instant
}

// takeTarget returns to the last working gateway after each attempt that has timed out, because it may be the only reachable one.
func (t *watchTargets) takeTarget(now hlc.Instant) directoryTarget {
	if t.lastWorking != nil && now.Sub(t.lastWorkingFailedAt) >= watchReceiveTimeout {
		return *t.lastWorking
	}
	if len(t.untried) == 0 {
		t.untried = t.client.listWatchGateways(t.key)
	}
	target := t.untried[0]
	t.untried = t.untried[1:]
	return target
}

// recordFailure follows each attempt.
func (t *watchTargets) recordFailure(target directoryTarget, err *Error, attempt watchAttempt, now hlc.Instant) {
	address := target.location.address
	if attempt.hasProgressed {
		// The nearest gateways come first again, and the one that has failed last.
		others := slices.DeleteFunc(t.client.listWatchGateways(nil), func(other directoryTarget) bool { return other.location.address == address })
		t.untried, t.lastWorking = slices.Concat(others, []directoryTarget{target}), &target
	}
	if t.lastWorking != nil && t.lastWorking.location.address == address {
		t.lastWorkingFailedAt = now
	}
	if attempt.hasResponse {
		t.otherCluster = nil
	} else if t.otherCluster == nil && apiconvert.IsFromOtherCluster(err) && slices.Contains(resolver.Expand(t.client.config.Addresses), address) {
		t.otherCluster, t.otherClusterAt = err, now
	}
}

// checkReplacement fails once another cluster has had a configured address for the client's timeout,
// and a round has ended without a response of the watch's own. Only a new client can use the other cluster.
func (t *watchTargets) checkReplacement(now hlc.Instant) *Error {
	if t.otherCluster == nil || len(t.untried) > 0 || now.Sub(t.otherClusterAt) < t.client.config.Timeout {
		return nil
	}
	return meta.NewError(meta.CodeHistoryCollected,
		"another cluster has replaced that of the watch (%s); connect again, and start with a snapshot", t.otherCluster.Message)
}

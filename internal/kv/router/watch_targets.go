package router

import (
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/resolver"
)

const maxRegionAttempts = 3

// watchTargets chooses the gateway of each attempt of a watch.
type watchTargets struct {
	client *Client
	// key is the start of the watch.
	key []byte
	// untried is the rest of the current round over all gateways.
	untried []connection.Target
	// lastWorking has last delivered progress, and has last failed at lastWorkingFailedAt.
	lastWorking         *connection.Target
	lastWorkingFailedAt hlc.Instant
	// refusal is the first result of findLastingRefusal since the last response, from refusedAt.
	refusal   *Error
	refusedAt hlc.Instant
}

// takeTarget returns to the last working gateway after each attempt that has timed out, because it may be the only reachable one.
func (t *watchTargets) takeTarget(now hlc.Instant) connection.Target {
	if t.lastWorking != nil && now.Sub(t.lastWorkingFailedAt) >= watchReceiveTimeout {
		return *t.lastWorking
	}
	if len(t.untried) == 0 {
		t.untried = promoteDistantTarget(t.client.listWatchGateways(t.key))
	}
	target := t.untried[0]
	t.untried = t.untried[1:]
	return target
}

// recordFailure follows each attempt.
func (t *watchTargets) recordFailure(target connection.Target, err *Error, attempt watchAttempt, now hlc.Instant) {
	address := target.Location.Address
	if attempt.hasProgressed {
		// The nearest gateways come first again, and the one that has failed last.
		others := slices.DeleteFunc(t.client.listWatchGateways(nil), func(other connection.Target) bool { return other.Location.Address == address })
		t.untried, t.lastWorking = slices.Concat(promoteDistantTarget(others), []connection.Target{target}), &target
	}
	if t.lastWorking != nil && t.lastWorking.Location.Address == address {
		t.lastWorkingFailedAt = now
	}
	if attempt.hasResponse {
		t.refusal = nil
	} else if t.refusal == nil {
		t.refusal, t.refusedAt = t.findLastingRefusal(address, err), now
	}
}

// findLastingRefusal returns nil, or the final error for a failure that only a new client can overcome.
func (t *watchTargets) findLastingRefusal(address string, err *Error) *Error {
	switch {
	case apiconvert.IsFromOtherCluster(err) && slices.Contains(resolver.Expand(t.client.config.Addresses), address):
		return meta.NewError(meta.CodeHistoryCollected,
			"another cluster has replaced that of the watch (%s); connect again, and start with a snapshot", err.Message)
	case strings.Contains(err.Message, "tls: ") && strings.Contains(err.Message, "certificate"): // gRPC keeps only the text of a dial's error.
		return meta.NewError(meta.CodeUnauthenticated,
			"the TLS handshake with %s fails for a certificate (%s); connect again with the current ca.crt and certificates", address, err.Message)
	}
	return nil
}

// checkRefusal returns a refusal that is as old as the client's timeout, once a round has ended without a response of any node.
func (t *watchTargets) checkRefusal(now hlc.Instant) *Error {
	if len(t.untried) > 0 || now.Sub(t.refusedAt) < t.client.config.Timeout {
		return nil
	}
	return t.refusal
}

// promoteDistantTarget puts a node of another region after maxRegionAttempts of the client's own, which may all be cut off.
func promoteDistantTarget(targets []connection.Target) []connection.Target {
	index := slices.IndexFunc(targets, func(target connection.Target) bool { return target.NodeID != 0 && !target.Location.IsInRegion })
	if index <= maxRegionAttempts {
		return targets
	}
	return slices.Concat(targets[:maxRegionAttempts], targets[index:index+1], targets[maxRegionAttempts:index], targets[index+1:])
}

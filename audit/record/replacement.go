package record

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// outdatedDirectoryAge is the time without updates after which a system member marks its copy of the directory as outdated.
const outdatedDirectoryAge = 2 * time.Second

// chooseRegionWithReplica returns the nodes of a region: first one that has a replica, and then the others in random order.
func (in *injection) chooseRegionWithReplica() []history.NodeIndex {
	first := in.chooseTransferTarget()
	if len(first) == 0 {
		return nil
	}
	others := in.listNodes(func(index history.NodeIndex) bool { return index != first[0] && in.isSameRegion(index, first[0]) })
	in.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append(first, others...)
}

// replaceNodeAndIsolate replaces the first affected node with a new one, and then isolates the region. The second node's
// gateway caches every location beforehand, and gets no request until readThroughIdleGateway.
// The reader is a gateway because blocked_nodes does not cut a Go client off.
func (in *injection) replaceNodeAndIsolate() error {
	replaced, gateway := in.narrowTo(in.nodes[0]), in.nodes[1]
	replacedID, gatewayID := in.getStatus(in.nodes[0]).Status.Node.ID, in.getStatus(gateway).Status.Node.ID
	in.idleGateway.Store(in.cluster.Nodes[gateway])
	in.getKeys(selectHTTP(gateway), history.Read{Keys: in.keys, Route: history.RouteNearest, Mode: history.ModeStaleness, Staleness: followerStaleness})
	ranges, err := in.listRanges(in.nodes[0])
	if err != nil {
		return err
	}
	cachedStarts := selectRangeStarts(ranges, func(info rangeInfo) bool { return slices.Contains(info.Replicas, replacedID) })
	if err := chooseElement(in.random, replaced.eraseDisk, func() error { return replaced.removeNodes(gateway) })(); err != nil {
		return err
	}
	if err := replaced.healNodes(); err != nil {
		return err
	}
	if err := waitUntil(in.ctx, func() error { return in.verifyReplaced(replacedID, gatewayID, cachedStarts) }); err != nil {
		return err
	}
	sleepFor(in.ctx, healthyDuration) // The new replicas receive closed timestamps.
	return in.isolateNodes()
}

// selectRangeStarts returns the start keys of the ranges that match.
func selectRangeStarts(ranges []rangeInfo, isMatch func(rangeInfo) bool) (starts []string) {
	for _, info := range ranges {
		if isMatch(info) {
			starts = append(starts, info.Start)
		}
	}
	return starts
}

// verifyReplaced succeeds once replacedID has no replica, the system group is complete, and a range of cachedStarts has
// no replica on gatewayID. Unlike verifyRecovered, it reads no key, which would refresh the idle gateway's cache.
func (in *injection) verifyReplaced(replacedID, gatewayID history.NodeID, cachedStarts []string) error {
	ranges, err := in.listRanges(in.nodes[0])
	if err != nil {
		return err
	}
	remaining := selectRangeStarts(ranges, func(info rangeInfo) bool { return slices.Contains(info.Replicas, replacedID) })
	remote := selectRangeStarts(ranges, func(info rangeInfo) bool {
		return slices.Contains(cachedStarts, info.Start) && !slices.Contains(info.Replicas, gatewayID)
	})
	if memberCount := len(in.listSystemMembers()); len(remaining) > 0 || len(remote) == 0 || memberCount != systemVoterCount {
		return fmt.Errorf(
			"node %d has %d replicas, %d have moved to a node other than %d, and the system group has %d members; expected 0, at least 1 and %d",
			replacedID, len(remaining), len(remote), gatewayID, memberCount, systemVoterCount)
	}
	return in.verifyNodesReady()
}

// readThroughIdleGateway sends bounded reads of every range once the region's directory is outdated, and then returns the
// gateway to the load. The first read may refresh the cache for the others, so its kind and its delay are random.
func (in *injection) readThroughIdleGateway() error {
	defer in.idleGateway.Store(nil)
	to := target{gateway: in.nodes[1], api: chooseElement(in.random, history.InterfaceHTTP, history.InterfaceGRPC)}
	read := history.Read{Route: history.RouteNearest, Mode: history.ModeMaxStaleness, Staleness: 15 * time.Second}
	getKeys := func(keys ...string) {
		get := read
		get.Keys = keys
		in.getKeys(to, get)
	}
	senders := []func(){
		func() { getKeys(in.keys...) },
		func() { _ = forEachKey(in.keys, func(key string) error { getKeys(key); return nil }) },
		func() {
			in.scanPages(in.ctx, in.random, read, 0, len(in.keys), MaxKeyCount, func(*rand.Rand) target { return to })
		},
	}
	sleepFor(in.ctx, chooseDuration(in.random, outdatedDirectoryAge, 2*outdatedDirectoryAge))
	for _, i := range in.random.Perm(len(senders)) {
		senders[i]()
	}
	return nil
}

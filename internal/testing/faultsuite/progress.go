package faultsuite

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
)

// The bounds separate a slow machine from a cluster that is stuck. They are no speed targets.
const (
	// progressTimeout bounds a recovery that moves no replicas.
	progressTimeout = 30 * time.Second
	// repairTimeout bounds a recovery or a rebalancing that does.
	repairTimeout = 3 * time.Minute
)

const (
	replicationFactor = 3
	maxSystemMembers  = 5
	probeBatchSize    = 1000
)

// recovery holds the times from the start of waitForProgress.
type recovery struct {
	reads, writes time.Duration
}

func (r recovery) String() string {
	return fmt.Sprintf("every replica served 3 s reads after %s, and every range was writable after %s", r.reads, r.writes)
}

// waitForProgress requires that each healthy node serves three-second-old reads of all its replicas
// from what it knows, and then that every range commits a write. In this order, idle ranges must recover without a write.
func (s *session) waitForProgress() recovery {
	start := time.Now()
	ctx, cancel := context.WithTimeout(s.ctx, progressTimeout)
	defer cancel()
	nodes := s.listHealthy()
	var group errgroup.Group
	for _, node := range slices.Concat(nodes, s.partlyConnected) {
		group.Go(func() error {
			var err error
			if !slices.Contains(s.partlyConnected, node) { // One that is cut off from most of its peers must not be ready.
				err = node.WaitUntilReady(ctx)
			}
			if err == nil {
				err = pollCheck(ctx, func(ctx context.Context) error { return s.checkLocalReads(ctx, node) })
			}
			if err != nil {
				return fmt.Errorf("%s did not serve all its replicas within %s: %w", formatNodes(node), progressTimeout, err)
			}
			return nil
		})
	}
	s.requireNoError(group.Wait())
	result := recovery{reads: time.Since(start).Round(time.Millisecond)}

	var keys [][]byte
	for _, listed := range s.readRanges() {
		keys = append(keys, getProbeKey(listed))
	}
	for batch := range slices.Chunk(keys, probeBatchSize) {
		s.waitUntil("every range commits a write", progressTimeout-time.Since(start), func(ctx context.Context) (err error) {
			batch, err = writeProbes(ctx, nodes[0], batch)
			return err
		})
	}
	result.writes = time.Since(start).Round(time.Millisecond)
	return result
}

// getProbeKey returns a key of the range that no workload writes.
func getProbeKey(listed client.Range) []byte { return append(slices.Clone(listed.Start), 0) }

// checkLocalReads requires each replica of node to serve, unless its link to the leaseholder is blocked.
// The node must then answer from another replica, if it reaches one that still has that link.
func (s *session) checkLocalReads(ctx context.Context, node *process) error {
	ranges, err := s.listRanges(ctx)
	if err != nil {
		return err
	}
	nodeID := node.GetNode().ID
	var localRanges, redirectedRanges []client.Range
	for _, listed := range ranges {
		canAnswer := func(voter meta.NodeID) bool {
			return !s.isLinkBlocked(nodeID, voter) && !s.isLinkBlocked(voter, listed.Leaseholder)
		}
		if canAnswer(nodeID) {
			localRanges = append(localRanges, listed)
		} else if slices.Contains(listed.Replicas, nodeID) && slices.ContainsFunc(listed.Replicas, canAnswer) {
			redirectedRanges = append(redirectedRanges, listed)
		}
	}
	return errors.Join(readLocalReplicas(ctx, node, localRanges), readThroughGateway(ctx, node, redirectedRanges))
}

// readThroughGateway reads each of ranges, three seconds in the past, over HTTP. Injected partitions do not affect Go clients.
func readThroughGateway(ctx context.Context, gateway *process, ranges []client.Range) error {
	for batch := range slices.Chunk(ranges, probeBatchSize) {
		query := url.Values{"staleness": {localcluster.FollowerReadStaleness.String()}}
		for _, listed := range batch {
			query.Add("key", string(getProbeKey(listed)))
		}
		if _, err := gateway.CallHTTP(ctx, http.MethodGet, "/v1/get?"+query.Encode(), nil); err != nil {
			return fmt.Errorf("reading %d ranges whose leaseholder it cannot reach: %w", len(batch), err)
		}
	}
	return nil
}

// readLocalReplicas reads, three seconds in the past, each of ranges of which the node has a voter or a non-voter.
func readLocalReplicas(ctx context.Context, node *process, ranges []client.Range) error {
	var keys [][]byte
	for _, listed := range ranges {
		if slices.Contains(slices.Concat(listed.Replicas, listed.NonVoters), node.GetNode().ID) {
			keys = append(keys, getProbeKey(listed))
		}
	}
	connection, err := dialNode(ctx, node)
	if err != nil {
		return err
	}
	defer connection.Close()
	for batch := range slices.Chunk(keys, probeBatchSize) {
		if _, err := connection.GetMany(ctx, batch, client.ReadOptions{Staleness: localcluster.FollowerReadStaleness, Route: client.RouteLocal}); err != nil {
			return err
		}
	}
	return nil
}

// writeProbes sends puts whose condition is false, and returns the keys that remain. Conditions are evaluated
// at apply, so condition_failed proves a commit and leaves no row for the workload's scans to find.
func writeProbes(ctx context.Context, gateway *process, keys [][]byte) (remaining [][]byte, err error) {
	connection, err := dialNode(ctx, gateway)
	if err != nil {
		return keys, err
	}
	defer connection.Close()
	writes := make([]client.Write, len(keys))
	for i, key := range keys {
		writes[i] = client.Write{Key: key, WriteOptions: client.WriteOptions{IfTimestamp: new(client.Timestamp(1))}}
	}
	results, err := connection.WriteBatch(ctx, writes)
	if err != nil {
		return keys, err
	}
	for i, result := range results {
		if !errors.Is(result.Err, client.ErrConditionFailed) {
			remaining = append(remaining, keys[i])
			err = errors.Join(fmt.Errorf("%d ranges remain, the last with key %q", len(remaining), keys[i]), result.Err)
		}
	}
	return remaining, err
}

// waitForReplication requires that every range and the system group have their full number of members, all on running nodes.
func (s *session) waitForReplication() time.Duration {
	return s.waitUntil("full replication", repairTimeout, func(ctx context.Context) error {
		nodes := filterNodes(s.cluster.ListProcesses(), (*process).IsRunning)
		nodeIDs, gateway := listIDs(nodes), s.listHealthy()[0]
		ranges, err := s.listRanges(ctx)
		if err != nil {
			return err
		}
		isLost := func(id meta.NodeID) bool { return !slices.Contains(nodeIDs, id) }
		for _, listed := range ranges {
			if len(listed.Replicas) != min(replicationFactor, len(nodes)) || slices.ContainsFunc(listed.Replicas, isLost) {
				return fmt.Errorf("range %d has voters on the nodes %v, and the nodes %v run", listed.RangeID, listed.Replicas, nodeIDs)
			}
		}
		connection, err := dialNode(ctx, gateway)
		if err != nil {
			return err
		}
		defer connection.Close()
		var memberIDs []meta.NodeID
		for _, node := range connection.GetTopology().GetNodes() {
			if node.GetIsSystemMember() {
				memberIDs = append(memberIDs, meta.NodeID(node.GetId()))
			}
		}
		if expected := computeSystemMemberCount(nodes); len(memberIDs) < expected || slices.ContainsFunc(memberIDs, isLost) {
			return fmt.Errorf("the system group has the members %v, expected %d of the nodes %v", memberIDs, expected, nodeIDs)
		}
		return nil
	})
}

// computeSystemMemberCount returns an odd count, which gives none of three regions a majority.
func computeSystemMemberCount(nodes []*process) int {
	countByRegion, usableCount := map[meta.Region]int{}, 0
	for _, node := range nodes {
		region := node.GetNode().Region
		if countByRegion[region]++; 2*countByRegion[region] < maxSystemMembers {
			usableCount++
		}
	}
	if len(countByRegion) < replicationFactor {
		usableCount = len(nodes)
	}
	return min(maxSystemMembers, usableCount-1+usableCount%2)
}

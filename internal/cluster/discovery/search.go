package discovery

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	searchInterval = 100 * time.Millisecond
	// replyMargin is the part of a call's deadline that is kept for the reply.
	replyMargin = 500 * time.Millisecond
)

// Probe implements tidemarkv1.ClusterServer.
func (s *Service) Probe(context.Context, *tidemarkv1.ProbeRequest) (*tidemarkv1.ProbeResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &tidemarkv1.ProbeResponse{
		ClusterId:         s.clusterID,
		Candidate:         encodeCandidate(s.config.Self),
		NeighborAddresses: append(s.listSeeds(), s.neighbors.listValues()...),
	}, nil
}

// findNodes returns the waiting nodes in address order, once there are expectedCount of them.
func (s *Service) findNodes(ctx context.Context, expectedCount int) ([]system.JoinRequest, error) {
	if expectedCount == 0 {
		// Nodes that started before this one have each asked to join again by then.
		if retry.SleepFor(ctx, time.Until(s.startTime.Add(maxJoinInterval+searchInterval))) != nil {
			return nil, ctx.Err()
		}
	}
	foundCount := 0
	for {
		nodes, unreachable, err := s.walkNeighbors(ctx)
		if err != nil || ctx.Err() == nil && len(nodes) >= expectedCount {
			return nodes, err
		}
		foundCount = max(foundCount, len(nodes))
		if retry.SleepFor(ctx, searchInterval+time.Duration(foundCount)*time.Millisecond) != nil {
			return nil, meta.NewError(meta.CodeUnavailable, "found %d of %d expected nodes before the timeout; failures: %v",
				foundCount, expectedCount, unreachable[:min(len(unreachable), 5)])
		}
	}
}

// walkNeighbors searches breadth first from this node. It fails if any node belongs to a cluster.
func (s *Service) walkNeighbors(ctx context.Context) (nodes []system.JoinRequest, unreachable []error, err error) {
	found := make(map[system.StoreID]system.JoinRequest)
	isVisited := map[string]bool{s.config.Self.Address: true}
	for frontier := []string{s.config.Self.Address}; len(frontier) > 0; {
		responses, failures := callAddresses(ctx, s, frontier, tidemarkv1.ClusterClient.Probe, &tidemarkv1.ProbeRequest{})
		unreachable, frontier = append(unreachable, failures...), nil
		for _, response := range responses {
			candidate, err := decodeCandidate(response.GetCandidate())
			if err != nil {
				return nil, nil, err
			}
			if response.GetClusterId() != "" {
				return nil, nil, newInitializedError(candidate.Address, response.GetClusterId())
			}
			found[candidate.StoreID] = candidate
			for _, address := range response.GetNeighborAddresses() {
				if !isVisited[address] {
					isVisited[address] = true
					frontier = append(frontier, address)
				}
			}
		}
	}
	return slices.SortedFunc(maps.Values(found), compareAddresses), unreachable, nil
}

// compareAddresses orders IP addresses and ports numerically, after host names, which it orders as text.
func compareAddresses(a, b system.JoinRequest) int {
	first, _ := netip.ParseAddrPort(a.Address)
	second, _ := netip.ParseAddrPort(b.Address)
	return cmp.Or(first.Compare(second), cmp.Compare(a.Address, b.Address))
}

func newInitializedError(address, clusterID string) error {
	return meta.NewError(meta.CodeConditionFailed, "the cluster is already initialized: the node at %s belongs to cluster %s", address, clusterID)
}

package discovery

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const removalCheckInterval = time.Second

// WaitForRemoval returns the error of a lost node once a later cluster generation has removed nodeID, or that of ctx.
// It is for a suspended node, for which a later generation alone proves nothing: its own commit may be outstanding.
// getStagedClusterID returns the new cluster ID of the node's plan, under which the others may run already, or the empty string.
func (s *Service) WaitForRemoval(ctx context.Context, nodeID meta.NodeID, view *system.View, getStagedClusterID func() string) error {
	clusterID, _ := s.getState()
	for round := int(nodeID); ; round++ {
		addresses := slices.Concat(s.listSeeds(), []string{view.Nodes[round%len(view.Nodes)].Address})
		for address, response := range s.requestViews(ctx, addresses, clusterID, s.GetGeneration(), view) {
			generation := meta.ClusterGeneration(response.GetGeneration())
			isOwnCluster := slices.Contains([]string{clusterID, cmp.Or(getStagedClusterID(), clusterID)}, response.GetClusterId())
			if !isOwnCluster || generation <= s.GetGeneration() {
				continue
			}
			later, err := system.DecodeView(s.requestViews(ctx, []string{address}, response.GetClusterId(), generation, view)[address].GetView())
			if err != nil {
				continue
			}
			if record, isKnown := later.GetNode(nodeID); !isKnown || record.Membership == meta.MembershipRemoved {
				return system.NewLostNodeError(generation)
			}
		}
		if err := retry.SleepFor(ctx, removalCheckInterval); err != nil {
			return err
		}
	}
}

// requestViews returns the responses by address. They have a view if it is of clusterID, of generation, and newer than known.
func (s *Service) requestViews(
	ctx context.Context, addresses []string, clusterID string, generation meta.ClusterGeneration, known *system.View,
) map[string]*tidemarkv1.AnnounceResponse {
	ctx, cancel := retry.WithTimeoutExcludingPauses(ctx, announceTimeout)
	defer cancel()
	request := &tidemarkv1.AnnounceRequest{ClusterId: clusterID, Generation: uint32(generation), ViewVersion: uint64(known.Version)}
	responses, _ := callAddresses(ctx, s, addresses, tidemarkv1.ClusterClient.Announce, request)
	return responses
}

// IsWaitingForSeeds reports whether the node's start has had to wait for its --join addresses.
func (s *Service) IsWaitingForSeeds() bool { return s.waitReason.Load() != nil }

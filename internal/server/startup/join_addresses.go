package startup

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// checkJoinAddresses refuses to start a member of a larger cluster under a command line with which an older copy of its directory would run alone.
func (s *Starter) checkJoinAddresses(ctx context.Context, service *discovery.Service, view *system.View) error {
	identity := s.config.Directory.GetIdentity()
	peers := discovery.ListPeers(view, identity.NodeID)
	switch {
	case len(peers) == 0:
		return s.config.Directory.SetHasAlwaysHadPeers(false)
	case identity.DivergedAddress != "", identity.HasAlwaysHadPeers && len(s.config.JoinAddresses) > 0, service.HasOtherSeed(ctx):
		return nil
	}
	return fmt.Errorf("node %d belongs to a cluster of %d nodes, so --join must name another of them, such as %s", identity.NodeID, len(peers)+1, peers[0].Address)
}

// CheckClusterID also accepts an ID that a recovery has replaced, because a recovery cannot change the command line.
func (s *Starter) CheckClusterID() error {
	switch clusterID := s.config.Directory.GetIdentity().ClusterID; {
	case clusterID == "" || s.config.ClusterID == "" || clusterID == s.config.ClusterID:
	case s.config.Directory.FormerClusterIDs.ContainsValue(s.config.ClusterID):
		s.config.Logger.Warn("a recovery has replaced the ID in --cluster-id; update the flag, or new nodes with it cannot join", "cluster_id", clusterID)
	default:
		return fmt.Errorf("the data directory belongs to cluster %s, but --cluster-id is %s", clusterID, s.config.ClusterID)
	}
	return nil
}

// ListSeeds returns --join, and for a node that has given up its ID also the system group's last known members.
// A copy on a machine that the cluster does not know joins it only through --join.
func (s *Starter) ListSeeds(view *system.View) []string {
	seeds := slices.Clone(s.config.JoinAddresses)
	isOwn := func(record meta.NodeRecord) bool {
		return record.Address == s.config.GetAddress()
	}
	if identity := s.config.Directory.GetIdentity(); view != nil && identity.NodeID == 0 && identity.ClusterID != "" && slices.ContainsFunc(view.Nodes, isOwn) {
		for _, record := range view.Nodes {
			if record.IsSystemMember && !slices.Contains(seeds, record.Address) {
				seeds = append(seeds, record.Address)
			}
		}
	}
	return seeds
}

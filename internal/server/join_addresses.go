package server

import (
	"context"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// checkJoinAddresses refuses to start a member of a larger cluster under a command line with which an older copy of its directory would run alone.
func (p *process) checkJoinAddresses(ctx context.Context, service *discovery.Service, view *system.View) error {
	identity := p.directory.GetIdentity()
	peers := discovery.ListPeers(view, identity.NodeID)
	switch {
	case len(peers) == 0:
		return p.directory.SetHasAlwaysHadPeers(false)
	case identity.DivergedAddress != "", identity.HasAlwaysHadPeers && len(p.config.JoinAddresses) > 0, service.HasOtherSeed(ctx):
		return nil
	}
	return fmt.Errorf("node %d belongs to a cluster of %d nodes, so --join must name another of them, such as %s", identity.NodeID, len(peers)+1, peers[0].Address)
}

// checkClusterID also accepts an ID that a recovery has replaced, because a recovery cannot change the command line.
func (p *process) checkClusterID() error {
	switch clusterID := p.directory.GetIdentity().ClusterID; {
	case clusterID == "" || p.config.ClusterID == "" || clusterID == p.config.ClusterID:
	case p.directory.FormerClusterIDs.ContainsValue(p.config.ClusterID):
		p.config.Logger.Warn("a recovery has replaced the ID in --cluster-id; update the flag, or new nodes with it cannot join", "cluster_id", clusterID)
	default:
		return fmt.Errorf("the data directory belongs to cluster %s, but --cluster-id is %s", clusterID, p.config.ClusterID)
	}
	return nil
}

package startup

import (
	"context"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// joinCluster obtains a node ID, and creates the node's storage.
func (s *Starter) joinCluster(ctx context.Context, service *discovery.Service) (*system.View, error) {
	s.config.Logger.Info("waiting for init, or for a cluster to admit this node", "address", s.config.GetAddress(), "join", s.config.JoinAddresses)
	result, err := service.JoinCluster(ctx, s.config.CreateSystemGroup)
	if err != nil {
		return nil, err
	}
	if err := s.config.CreateStorage(result); err != nil {
		return nil, fmt.Errorf("create the storage of node %d: %w", result.NodeID, err)
	}
	if err := s.config.Directory.WriteNodes(result.View.Encode()); err != nil {
		return nil, err
	}
	if err := s.config.Directory.SetGeneration(service.GetGeneration(), service.GetGenerationStart()); err != nil {
		return nil, err
	}
	if err := s.config.Directory.SetHasAlwaysHadPeers(len(result.View.Nodes) > 1); err != nil {
		return nil, err
	}
	return result.View, s.config.Directory.CommitJoin(result.ClusterID, result.NodeID, s.config.Region)
}

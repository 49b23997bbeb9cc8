package startup

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
)

// convertDirectory raises a directory below clusterversion.Oldest, once no peer uses such a version.
// While it waits, the node can go back to the release that wrote the directory.
func (s *Starter) convertDirectory(ctx context.Context, service *discovery.Service) error {
	if s.config.Directory.GetVersion() >= s.config.OldestVersion {
		return nil
	}
	if err := service.WaitForCompatiblePeers(ctx); err != nil {
		return err
	}
	s.config.Logger.Info("converting the data directory", "from_version", s.config.Directory.GetVersion(), "to_version", clusterversion.Oldest)
	return s.config.Directory.Convert()
}

package server

import (
	"cmp"
	"context"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
)

func (p *process) newVersionTracker() *clusterversion.Tracker {
	versions := clusterversion.Range{Min: max(p.directory.GetVersion(), p.config.getOldestVersion()), Max: clusterversion.Latest}
	return clusterversion.NewTracker(versions, func(version clusterversion.Version) error {
		p.config.Logger.Info("storing a finalized cluster version", "cluster_version", version)
		return p.directory.RaiseVersion(version)
	})
}

// convertDirectory raises a directory below clusterversion.Oldest, once no peer uses such a version.
// While it waits, the node can go back to the release that wrote the directory.
func (p *process) convertDirectory(ctx context.Context, front *frontend) error {
	if p.directory.GetVersion() >= p.config.getOldestVersion() {
		return nil
	}
	if err := front.discovery.WaitForCompatiblePeers(ctx); err != nil {
		return err
	}
	p.config.Logger.Info("converting the data directory", "from_version", p.directory.GetVersion(), "to_version", clusterversion.Oldest)
	return p.directory.Convert()
}

func (c *Config) getOldestVersion() clusterversion.Version {
	return cmp.Or(c.oldestVersion, clusterversion.Oldest)
}

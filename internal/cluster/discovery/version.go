package discovery

import (
	"context"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// checkVersions keeps a node that could exchange no message from counting as a member.
// Its error names both addresses, because it may be shown at either node or by init.
func (s *Service) checkVersions(address string, versions *tidemarkv1.VersionRange) error {
	local, remote := s.config.Versions.GetRange(), clusterversion.FromProto(versions)
	if _, err := local.Negotiate(remote); err != nil {
		return meta.NewError(meta.CodeConditionFailed,
			"version mismatch: the node at %s uses %v, and the node at %s uses %v; "+
				"stop every node of the older release, then start them with the newer one",
			address, remote, s.config.Self.Address, local)
	}
	return nil
}

// checkProbedVersions also refuses a node of a cluster whose active version is below clusterversion.Oldest. This node's
// first message would activate that version there, without the checks of a finalization and with no way back.
func (s *Service) checkProbedVersions(address string, probed *tidemarkv1.ProbeResponse) error {
	remote := clusterversion.FromProto(probed.GetVersions())
	if probed.GetClusterId() != "" && remote.Max >= clusterversion.First && remote.Min < clusterversion.Oldest {
		return meta.NewError(meta.CodeConditionFailed,
			"version mismatch: cluster version %d is active on the node at %s, and the node at %s needs at least %d; "+
				`run all nodes on release 0.6 and run "tidemark upgrade finalize", or stop all nodes and start them with the newer release`,
			remote.Min, address, s.config.Self.Address, clusterversion.Oldest)
	}
	return s.checkVersions(address, probed.GetVersions())
}

// WaitForCompatiblePeers returns once no seed and no member of the system group uses a version below clusterversion.Oldest.
// Until then, the caller leaves the data directory as the earlier release wrote it.
func (s *Service) WaitForCompatiblePeers(ctx context.Context) error {
	defer s.waitReason.Store(nil)
	addresses := slices.Concat(s.listSeeds(), listMemberAddresses(s.config.StoredView))
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	for {
		err := s.findIncompatiblePeer(ctx, addresses)
		if err == nil {
			return ctx.Err()
		}
		_ = s.recordRefusal(err)
		if err := retry.SleepFor(ctx, seedAnnounceInterval); err != nil {
			return err
		}
	}
}

func (s *Service) findIncompatiblePeer(ctx context.Context, addresses []string) error {
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	responses, _ := callAddresses(ctx, s, addresses, tidemarkv1.ClusterClient.Probe, &tidemarkv1.ProbeRequest{})
	for _, address := range slices.Sorted(maps.Keys(responses)) {
		response := responses[address]
		if err := s.checkProbedVersions(address, response); err != nil && response.GetClusterId() == s.config.ClusterID {
			return err
		}
	}
	return nil
}

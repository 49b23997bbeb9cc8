package discovery

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/net/resolver"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// FindWaitingNode returns the address of a seed, or of a seed's seed, that runs and is trying to join a cluster, or "".
// hasAbsentSeed is true unless all of them have answered from a cluster.
func (s *Service) FindWaitingNode(ctx context.Context) (address string, hasAbsentSeed bool) {
	addresses := s.listSeeds()
	for range 2 {
		probeCtx, cancel := retry.WithTimeoutExcludingPauses(ctx, announceTimeout)
		responses, failures := callAddresses(probeCtx, s, addresses, tidemarkv1.ClusterClient.Probe, &tidemarkv1.ProbeRequest{})
		cancel()
		hasAbsentSeed = hasAbsentSeed || len(failures) > 0
		var further []string
		for _, response := range responses {
			if response.GetClusterId() == "" && len(response.GetSeedAddresses()) > 0 {
				return response.GetCandidate().GetAddress(), true
			}
			hasAbsentSeed = hasAbsentSeed || response.GetClusterId() == ""
			further = append(further, resolver.Expand(response.GetSeedAddresses())...)
		}
		addresses = slices.DeleteFunc(further, func(address string) bool { return slices.Contains(addresses, address) })
	}
	return "", hasAbsentSeed
}

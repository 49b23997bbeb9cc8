package discovery

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// A seed on an empty directory may have no --join address that leads to its cluster, so the cluster calls the seed.

const (
	seedAnnounceInterval = 500 * time.Millisecond
	// initDelay is the time from its start within which a seed receives such a call.
	initDelay = seedAnnounceInterval + announceTimeout
)

// AnnounceToAbsentSeeds runs until ctx ends. It calls only while the node leads the system group, or is a member without a leader.
func (s *Service) AnnounceToAbsentSeeds(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for retry.SleepFor(ctx, seedAnnounceInterval) == nil {
		_, running := s.getState()
		if running == nil {
			continue
		}
		view := running.GetView()
		isPresent := func(record meta.NodeRecord) bool { return record.IsLive && running.IsConnected(record.ID) }
		own, _ := view.GetNode(running.NodeID)
		if leader, _ := view.GetNode(running.GetLeader()); !own.IsSystemMember || isPresent(leader) {
			continue
		}
		for _, address := range s.listSeeds() {
			isPresentSeed := func(record meta.NodeRecord) bool { return record.Address == address && isPresent(record) }
			// --join may name an absent node otherwise than its record does.
			mayBeAbsentSeed := func(record meta.NodeRecord) bool {
				return record.ID != own.ID && !isPresent(record) && (record.Address == address || !record.IsRevocationEffective())
			}
			if !slices.ContainsFunc(view.Nodes, isPresentSeed) && slices.ContainsFunc(view.Nodes, mayBeAbsentSeed) {
				calls.Go(func() { s.announceToSeed(ctx, address, view) })
			}
		}
	}
}

// announceToSeed also repeats the reservation of a node that Init has found, which a restart before its join erases.
func (s *Service) announceToSeed(ctx context.Context, address string, view *system.View) {
	clusterID, _ := s.getState()
	announceCtx, cancel := retry.WithTimeoutExcludingPauses(ctx, announceTimeout)
	defer cancel()
	response, err := callAddress(announceCtx, s, address, tidemarkv1.ClusterClient.Announce, &tidemarkv1.AnnounceRequest{
		ClusterId: clusterID, Generation: uint32(s.GetGeneration()), ViewVersion: math.MaxUint64, Address: s.config.Self.Address,
	})
	isAwaited := func(record meta.NodeRecord) bool {
		return record.Address == response.GetAddress() && !record.CanBeVerifier() && !record.IsRevocationEffective()
	}
	if err == nil && response.GetClusterId() == "" && slices.ContainsFunc(view.Nodes, isAwaited) {
		_, _ = callAddress(ctx, s, address, tidemarkv1.ClusterClient.Reserve, &tidemarkv1.ReserveRequest{CoordinatorAddress: s.config.Self.Address, ClusterId: clusterID})
	}
}

// checkAnnouncementsLocked refuses a reservation for a new cluster if an existing one has this node as a seed.
func (s *Service) checkAnnouncementsLocked(coordinatorAddress string) error {
	announcements := s.announcements.listValues()
	isFromCoordinator := func(request *tidemarkv1.AnnounceRequest) bool { return request.GetAddress() == coordinatorAddress }
	if len(announcements) == 0 || slices.ContainsFunc(announcements, isFromCoordinator) {
		return nil
	}
	return meta.NewError(meta.CodeConditionFailed, "the cluster is already initialized: %s", s.describeAnnouncement(announcements[0]))
}

func (s *Service) describeAnnouncement(request *tidemarkv1.AnnounceRequest) string {
	if slices.Contains(s.config.SeedAddresses, request.GetAddress()) {
		return fmt.Sprintf("the --join address %s belongs to cluster %s; if that node admits no other, its /readyz says why", request.GetAddress(), request.GetClusterId())
	}
	return fmt.Sprintf("the node at %s belongs to cluster %s, and its --join names %s; to add that node, restart it with --join %[1]s",
		request.GetAddress(), request.GetClusterId(), s.config.Self.Address)
}

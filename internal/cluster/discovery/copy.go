package discovery

import (
	"cmp"
	"context"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/server/forward"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// WaitForRetirement returns nil once the system group can do without the copy that request describes.
// Meanwhile it announces the node, so that the recover command finds it, and fails as AnnounceSelf does.
func (s *Service) WaitForRetirement(ctx context.Context, request system.RetireRequest, view *system.View) error {
	encoded := &tidemarkv1.RetireCopyRequest{
		ClusterId: s.config.ClusterID, Generation: uint32(s.GetGeneration()),
		NodeId: uint32(request.NodeID), Address: request.Address, AcknowledgedCounter: uint64(request.AcknowledgedCounter),
	}
	stored, _ := view.GetNode(request.NodeID)
	for round, interval := 0, minJoinInterval; ; round, interval = round+1, min(2*interval, maxJoinInterval) {
		if err := s.checkDuplicate(ctx, stored.Address); err != nil {
			return err
		}
		announced, _, err := s.announceOnce(ctx, request.NodeID, view)
		if err = cmp.Or(err, s.checkRecordedAddress(stored, announced.View)); err != nil {
			return err
		}
		// A copy on a machine that the cluster does not know reaches it only through --join.
		contacts := s.listSeeds()
		if stored.Address == request.Address {
			contacts = append(contacts, listMemberAddresses(announced.View)...)
		}
		if len(contacts) > 0 && s.requestRetirement(ctx, contacts[round%len(contacts)], encoded) == nil {
			return nil
		}
		if err := retry.SleepFor(ctx, interval); err != nil {
			return err
		}
	}
}

func (s *Service) requestRetirement(ctx context.Context, address string, request *tidemarkv1.RetireCopyRequest) error {
	ctx, cancel := context.WithTimeout(ctx, firstJoinTimeout)
	defer cancel()
	_, err := callAddress(ctx, s, address, tidemarkv1.ClusterClient.RetireCopy, request)
	return err
}

// RetireCopy implements tidemarkv1.ClusterServer.
func (s *Service) RetireCopy(ctx context.Context, request *tidemarkv1.RetireCopyRequest) (*tidemarkv1.RetireCopyResponse, error) {
	clusterID, running := s.getState()
	if running == nil {
		return nil, s.NewNotRunningError()
	}
	if request.GetClusterId() != clusterID || request.GetGeneration() != uint32(s.GetGeneration()) {
		return nil, meta.NewError(meta.CodeConditionFailed, "the caller is in generation %d of cluster %s, expected generation %d of cluster %s",
			request.GetGeneration(), request.GetClusterId(), s.GetGeneration(), clusterID)
	}
	decoded := system.RetireRequest{
		NodeID: meta.NodeID(request.GetNodeId()), Address: request.GetAddress(), AcknowledgedCounter: meta.DiskCounter(request.GetAcknowledgedCounter()),
	}
	return forward.Call[tidemarkv1.RetireCopyResponse]{
		Forwarder: running.Forwarder, Method: tidemarkv1.Cluster_RetireCopy_FullMethodName, Request: request,
		RunLocally: func(ctx context.Context) (*tidemarkv1.RetireCopyResponse, error) {
			return eventloop.Await(ctx, func(done func(*tidemarkv1.RetireCopyResponse, error)) {
				running.RetireCopy(decoded, func(err error) { done(&tidemarkv1.RetireCopyResponse{}, err) })
			})
		},
	}.RunOnLeader(ctx)
}

// ListMovedNodes returns the new addresses that nodes have announced to this one or to its seeds.
func (s *Service) ListMovedNodes(ctx context.Context, nodeID meta.NodeID, view *system.View) map[meta.NodeID]string {
	announced, _, _ := s.announceOnce(ctx, nodeID, view) // A seed that fails only contributes no address.
	addresses := map[meta.NodeID]string{}
	for _, record := range announced.MovedNodes {
		addresses[record.ID] = record.Address
	}
	return addresses
}

// AnnounceMove repeats the new address of a suspended node to its seeds until ctx ends, so that the recover command finds it.
// A suspension restarts the service of each seed, which forgets the earlier announcements.
func (s *Service) AnnounceMove(ctx context.Context, nodeID meta.NodeID, view *system.View) {
	if record, _ := view.GetNode(nodeID); record.Address == s.config.Self.Address {
		return
	}
	for err := error(nil); err == nil; err = retry.SleepFor(ctx, removalCheckInterval) {
		_, _, _ = s.announceOnce(ctx, nodeID, view) // WaitForRemoval handles a seed of a later generation.
	}
}

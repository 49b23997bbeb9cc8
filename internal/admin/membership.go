package admin

import (
	"cmp"
	"context"

	"github.com/tidemark-db/tidemark/internal/apiconvert"
	"github.com/tidemark-db/tidemark/internal/eventloop"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/system"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// Drain implements tidemarkv1.AdminServer.
func (s *Service) Drain(ctx context.Context, request *tidemarkv1.DrainRequest) (*tidemarkv1.DrainResponse, error) {
	request = &tidemarkv1.DrainRequest{NodeId: cmp.Or(request.GetNodeId(), uint32(s.config.NodeID))}
	return newCall(s, tidemarkv1.Admin_Drain_FullMethodName, request, func(ctx context.Context) (*tidemarkv1.DrainResponse, error) {
		progress, err := s.setMembership(ctx, meta.NodeID(request.GetNodeId()), meta.MembershipDraining)
		return &tidemarkv1.DrainResponse{Progress: progress}, err
	}).RunOnLeader(ctx)
}

// Decommission implements tidemarkv1.AdminServer.
func (s *Service) Decommission(ctx context.Context, request *tidemarkv1.DecommissionRequest) (*tidemarkv1.DecommissionResponse, error) {
	membership := meta.MembershipDecommissioning
	if request.GetIsCancelled() {
		membership = meta.MembershipActive
	}
	return newCall(s, tidemarkv1.Admin_Decommission_FullMethodName, request, func(ctx context.Context) (*tidemarkv1.DecommissionResponse, error) {
		progress, err := s.setMembership(ctx, meta.NodeID(request.GetNodeId()), membership)
		return &tidemarkv1.DecommissionResponse{Progress: progress}, err
	}).RunOnLeader(ctx)
}

func (s *Service) setMembership(ctx context.Context, nodeID meta.NodeID, membership meta.Membership) (*tidemarkv1.Progress, error) {
	summary, err := eventloop.Await(ctx, func(done func(system.NodeSummary, error)) {
		s.config.Node.Member.SetMembership(nodeID, membership, done)
	})
	if err != nil {
		return nil, err
	}
	return &tidemarkv1.Progress{
		Node:         apiconvert.EncodeNode(summary.Record),
		LeaseCount:   uint64(summary.Counts.LeaseCount),
		ReplicaCount: uint64(summary.Counts.ReplicaCount),
		IsComplete: membership == meta.MembershipActive || summary.Record.Membership == meta.MembershipRemoved ||
			membership == meta.MembershipDraining && summary.Counts.LeaseCount == 0,
	}, nil
}

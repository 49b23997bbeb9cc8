package admin

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// Drain implements tidemarkv1.AdminServer.
func (s *Service) Drain(ctx context.Context, request *tidemarkv1.DrainRequest) (*tidemarkv1.DrainResponse, error) {
	request = &tidemarkv1.DrainRequest{NodeId: cmp.Or(request.GetNodeId(), uint32(s.config.NodeID)), IsCheckOnly: request.GetIsCheckOnly()}
	return newCall(s, tidemarkv1.Admin_Drain_FullMethodName, request, func(ctx context.Context) (*tidemarkv1.DrainResponse, error) {
		progress, err := s.runHandover(ctx, request, meta.MembershipDraining, nil)
		if progress.GetIsComplete() {
			records := s.config.Node.GetView().Nodes
			unconfirmedNodes := listUnconfirmedNodes(records, s.fetchNodeStatuses(records))
			progress.IsNeededForMajority, err = eventloop.Await(ctx, func(done func(bool, error)) {
				s.config.Node.Member.CheckStop(meta.NodeID(request.GetNodeId()), unconfirmedNodes, done)
			})
		}
		return &tidemarkv1.DrainResponse{Progress: progress}, err
	}).RunOnLeader(ctx)
}

// Decommission implements tidemarkv1.AdminServer.
func (s *Service) Decommission(ctx context.Context, request *tidemarkv1.DecommissionRequest) (*tidemarkv1.DecommissionResponse, error) {
	membership := meta.MembershipDecommissioning
	if request.GetIsCancelled() {
		if request.GetIsCheckOnly() {
			return nil, meta.NewError(meta.CodeInvalidArgument, "is_cancelled and is_check_only exclude each other")
		}
		membership = meta.MembershipActive
	} else if !request.GetIsCheckOnly() {
		// If the node is down when the request arrives, its write-off gives up the writes that only it has kept.
		if err := commandticket.RequireIncoming(ctx, "a decommission"); err != nil {
			return nil, err
		}
	}
	return newCall(s, tidemarkv1.Admin_Decommission_FullMethodName, request, func(ctx context.Context) (*tidemarkv1.DecommissionResponse, error) {
		var group []meta.NodeID
		for _, nodeID := range request.GetGroupNodeIds() {
			group = append(group, meta.NodeID(nodeID))
		}
		progress, err := s.runHandover(ctx, request, membership, group)
		return &tidemarkv1.DecommissionResponse{Progress: progress}, err
	}).RunOnLeader(ctx)
}

// handoverRequest is what a drain and a decommission have in common.
type handoverRequest interface {
	GetNodeId() uint32
	GetIsCheckOnly() bool
}

// runHandover sets or checks the node's membership on the system group's leader, and returns its progress towards it.
func (s *Service) runHandover(ctx context.Context, request handoverRequest, membership meta.Membership, group []meta.NodeID) (*tidemarkv1.Progress, error) {
	var summary system.NodeSummary
	var err error
	if nodeID := meta.NodeID(request.GetNodeId()); request.GetIsCheckOnly() {
		summary, err = s.checkMembership(ctx, nodeID, membership)
	} else {
		summary, err = s.setMembership(ctx, nodeID, membership, group)
	}
	if err != nil {
		return nil, err
	}
	progress := &tidemarkv1.Progress{
		Node:         apiconvert.EncodeNode(summary.Record),
		LeaseCount:   uint64(summary.Counts.LeaseCount),
		ReplicaCount: uint64(summary.Counts.ReplicaCount),
		IsWrittenOff: summary.IsWrittenOff,
		IsComplete: membership == meta.MembershipActive || summary.Record.Membership == meta.MembershipRemoved ||
			membership == meta.MembershipDraining && summary.Counts.LeaseCount == 0,
	}
	for _, nodeID := range summary.AwaitedNodes {
		progress.AwaitedNodeIds = append(progress.AwaitedNodeIds, uint32(nodeID))
	}
	return progress, nil
}

func (s *Service) setMembership(ctx context.Context, nodeID meta.NodeID, membership meta.Membership, group []meta.NodeID) (system.NodeSummary, error) {
	await := awaitMemberCommand[system.NodeSummary]
	if membership == meta.MembershipDraining {
		await = awaitLeaderCommand
	}
	return await(ctx, s, fmt.Sprint("node ", nodeID), func(done func(system.NodeSummary, error)) {
		s.config.Node.Member.SetMembership(nodeID, membership, done, group...)
	})
}

// checkMembership fails unless the node has gone at least as far as membership.
func (s *Service) checkMembership(ctx context.Context, nodeID meta.NodeID, membership meta.Membership) (system.NodeSummary, error) {
	cluster, err := eventloop.Await(ctx, s.config.Node.Member.GetSummary)
	switch {
	case err != nil:
		return system.NodeSummary{}, err
	case cluster.Leader != s.config.NodeID: // A follower may not have applied the start of the handover.
		return system.NodeSummary{}, &system.NotLeaderError{Leader: cluster.Leader}
	case nodeID == 0 || int(nodeID) > len(cluster.Nodes):
		return system.NodeSummary{}, meta.NewError(meta.CodeInvalidArgument, "node_id %d is not a node of this cluster", nodeID)
	case cluster.Nodes[nodeID-1].Record.Membership < membership:
		return system.NodeSummary{}, meta.NewError(meta.CodeConditionFailed, "the handover of node %d was cancelled, or has not been started", nodeID)
	}
	return cluster.Nodes[nodeID-1], nil
}

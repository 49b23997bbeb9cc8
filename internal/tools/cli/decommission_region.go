package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func (h *handover) registerRegionFlag(command *cobra.Command) {
	command.Flags().StringVar((*string)(&h.region), "region", "", "apply to all nodes of this `region`, in place of NODE_ID")
	markCommandLineOnly(command.Flags(), "region")
	refuseRepeatedFlags(command.Flags(), "region")
	refuseEmptyFlags(command.Flags(), "region")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if h.region != "" {
			return requireArguments()(command, arguments)
		}
		return requireArguments("NODE_ID")(command, arguments)
	}
}

// decommissionRegion prints one result per node.
func (h *handover) decommissionRegion(command *cobra.Command, node *rpcclient.Client) error {
	ctx := command.Context()
	response, err := node.Directory.GetTopology(ctx, &tidemarkv1.GetTopologyRequest{})
	if err != nil {
		return err
	}
	members := slices.DeleteFunc(response.GetTopology().GetNodes(), func(member *tidemarkv1.Node) bool {
		return member.GetRegion() != string(h.region) || member.GetMembership() == tidemarkv1.Membership_MEMBERSHIP_REMOVED
	})
	if len(members) == 0 {
		return meta.NewError(meta.CodeInvalidArgument, "no node is in region %q", h.region)
	}
	progresses, err := requestDecommissions(ctx, node, members, h.isCancelled)
	if !h.isCancelled && errors.Is(err, &meta.Error{Code: meta.CodeConditionFailed}) {
		// The cluster has changed between the requests. The region's remaining nodes would otherwise receive the replicas of the others.
		var accepted []*tidemarkv1.Node
		for i, member := range members {
			if progresses[i] != nil && member.GetMembership() != tidemarkv1.Membership_MEMBERSHIP_DECOMMISSIONING {
				accepted = append(accepted, member)
			}
		}
		if _, cancelErr := requestDecommissions(ctx, node, accepted, true); cancelErr != nil {
			return markHandoverStarted(errors.Join(err, cancelErr))
		}
		return err
	} else if err != nil {
		if errors.Is(err, &meta.Error{Code: meta.CodeOutcomeUnknown}) || cmp.Or(progresses...) != nil {
			return markHandoverStarted(err)
		}
		return err
	}
	isWaiting := !h.isDetached && !h.isCancelled
	for _, progress := range progresses {
		progress.AwaitedNodeIds = slices.DeleteFunc(progress.GetAwaitedNodeIds(), func(nodeID uint32) bool {
			return slices.ContainsFunc(members, func(member *tidemarkv1.Node) bool { return member.GetId() == nodeID })
		})
		isWaiting = isWaiting && len(progress.GetAwaitedNodeIds()) == 0
	}
	for i, progress := range progresses {
		if isWaiting {
			if progress, err = h.followHandover(command, node, meta.NodeID(members[i].GetId()), progress); err != nil {
				return err
			}
		}
		if err := h.printResult(command, progress); err != nil {
			return err
		}
	}
	return nil
}

// requestDecommissions calls concurrently: the request for one node may need a leader that only those for the others make possible.
func requestDecommissions(ctx context.Context, node *rpcclient.Client, members []*tidemarkv1.Node, isCancelled bool) ([]*tidemarkv1.Progress, error) {
	progresses, failures := make([]*tidemarkv1.Progress, len(members)), make([]error, len(members))
	var groupNodeIDs []uint32
	for _, member := range members {
		groupNodeIDs = append(groupNodeIDs, member.GetId())
	}
	var calls sync.WaitGroup
	for i, member := range members {
		calls.Go(func() {
			response, err := node.Decommission(ctx, &tidemarkv1.DecommissionRequest{NodeId: member.GetId(), IsCancelled: isCancelled, GroupNodeIds: groupNodeIDs})
			if progresses[i] = response.GetProgress(); err != nil {
				failures[i] = fmt.Errorf("node %d: %w", member.GetId(), err)
			}
		})
	}
	calls.Wait()
	return progresses, errors.Join(failures...)
}

package faultsuite

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// lostDisk is a disk that node had under nodeID.
type lostDisk struct {
	node    *process
	nodeID  meta.NodeID
	hasCopy bool
}

// isGone reports whether nothing will run under nodeID again. A copy does until the node sets it aside.
func (d lostDisk) isGone() bool {
	setAside, _ := filepath.Glob(filepath.Join(d.node.GetNode().DataDirectory, fmt.Sprintf("set-aside-node-%d-*", d.nodeID)))
	return !d.hasCopy || len(setAside) > 0
}

// decommissionAwaitedNodes does what an operator must if a node has restarted while another lost its disk.
// It returns once every node is ready, and so waits for no other.
func (s *session) decommissionAwaitedNodes() {
	if len(s.lostDisks) == 0 {
		return
	}
	s.waitUntil("no node waits for a lost one", progressTimeout, func(ctx context.Context) (pending error) {
		for _, node := range s.listMembers() {
			if err := s.decommissionAwaitedBy(ctx, node); err != nil {
				pending = fmt.Errorf("%s: %w", formatNodes(node), err)
			}
		}
		return pending
	})
	s.lostDisks = nil
}

func (s *session) decommissionAwaitedBy(ctx context.Context, node *process) error {
	response, err := callNode(ctx, node, (*rpcclient.Client).GetNodeStatus, &tidemarkv1.GetNodeStatusRequest{})
	if err != nil {
		return err
	}
	status := response.GetStatus()
	for _, lost := range s.lostDisks {
		if slices.Contains(status.GetAwaitedNodeIds(), uint32(lost.nodeID)) && lost.isGone() {
			// This fails until the replacement has asked to join.
			_, err := callNode(ctx, node, (*rpcclient.Client).Decommission, &tidemarkv1.DecommissionRequest{NodeId: uint32(lost.nodeID)})
			s.logger.Printf("%s waits for the lost node %d; decommission it: error %v", formatNodes(node), lost.nodeID, err)
		}
	}
	if !status.GetIsReady() {
		return fmt.Errorf("not ready: %q", status.GetWarnings())
	}
	return nil
}

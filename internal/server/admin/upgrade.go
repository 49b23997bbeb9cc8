package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// FinalizeUpgrade implements tidemarkv1.AdminServer.
func (s *Service) FinalizeUpgrade(
	ctx context.Context, request *tidemarkv1.FinalizeUpgradeRequest,
) (*tidemarkv1.FinalizeUpgradeResponse, error) {
	finalizeLocally := func(ctx context.Context) (*tidemarkv1.FinalizeUpgradeResponse, error) {
		active, err := awaitLeaderCommand(ctx, s, "upgrade", func(done func(clusterversion.Version, error)) {
			s.config.Node.Member.FinalizeUpgrade(clusterversion.Version(request.GetVersion()), done)
		})
		return &tidemarkv1.FinalizeUpgradeResponse{ActiveVersion: uint32(active)}, err
	}
	return newCall(s, tidemarkv1.Admin_FinalizeUpgrade_FullMethodName, request, finalizeLocally).RunOnLeader(ctx)
}

func (s *Service) serveFinalizeUpgrade(ctx context.Context, request httpRequest) (*tidemarkv1.FinalizeUpgradeResponse, error) {
	var body struct {
		Version uint32 `json:"version"`
	}
	if err := httpapi.DecodeBody(request.writer, request.Request, &body); err != nil {
		return nil, err
	}
	return s.FinalizeUpgrade(ctx, &tidemarkv1.FinalizeUpgradeRequest{Version: body.Version})
}

func encodeUpgradeStatus(summary system.UpgradeSummary) *tidemarkv1.UpgradeStatus {
	encoded := &tidemarkv1.UpgradeStatus{
		ActiveVersion: uint32(summary.ActiveVersion), TargetVersion: uint32(summary.TargetVersion),
		NodeVersions: map[uint32]*tidemarkv1.VersionRange{},
	}
	for nodeID, versions := range summary.NodeVersions {
		encoded.NodeVersions[uint32(nodeID)] = versions.ToProto()
	}
	for _, nodeID := range summary.BlockingNodes {
		encoded.BlockingNodeIds = append(encoded.BlockingNodeIds, uint32(nodeID))
	}
	return encoded
}

// VersionMismatches has the running peers with which a node has no cluster version in common.
type VersionMismatches map[meta.NodeID]*clusterversion.MismatchError

// Describe completes a sentence about the local node, or returns "" if there is no mismatch.
func (m VersionMismatches) Describe() string {
	if len(m) == 0 {
		return ""
	}
	nodeIDs := slices.Sorted(maps.Keys(m))
	description := fmt.Sprintf("cannot connect to node %d: %v", nodeIDs[0], m[nodeIDs[0]])
	if len(nodeIDs) > 1 {
		description += fmt.Sprintf(" (also %s)", describeNodes(nodeIDs[1:]))
	}
	return description
}

package admin

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// SetReadOnlyRegion implements tidemarkv1.AdminServer.
func (s *Service) SetReadOnlyRegion(
	ctx context.Context, request *tidemarkv1.SetReadOnlyRegionRequest,
) (*tidemarkv1.SetReadOnlyRegionResponse, error) {
	region := meta.Region(request.GetRegion())
	if !meta.IsValidLocationName(string(region)) {
		return nil, meta.NewError(meta.CodeInvalidArgument, "region %.80q must be %s", region, meta.LocationNameRule)
	}
	setLocally := func(ctx context.Context) (*tidemarkv1.SetReadOnlyRegionResponse, error) {
		hasNodes := slices.ContainsFunc(s.config.Node.GetView().Nodes, func(record meta.NodeRecord) bool {
			return record.Region == region && record.IsReadOnly && record.Membership < meta.MembershipDecommissioning
		})
		if hasNodes && !request.GetIsReadOnly() && !request.GetPromotesNodes() {
			return nil, meta.NewError(meta.CodeConditionFailed,
				"region %q has nodes; run 'tidemark decommission --region %s' first, or pass --promote to let them vote", region, region)
		}
		return &tidemarkv1.SetReadOnlyRegionResponse{}, awaitLeaderError(ctx, s, "region "+string(region), func(done func(error)) {
			s.config.Node.Member.SetReadOnlyRegion(region, request.GetIsReadOnly(), done)
		})
	}
	return newCall(s, tidemarkv1.Admin_SetReadOnlyRegion_FullMethodName, request, setLocally).RunOnLeader(ctx)
}

func (s *Service) serveReadOnlyRegion(ctx context.Context, request httpRequest) (*tidemarkv1.SetReadOnlyRegionResponse, error) {
	var body struct {
		Region        string `json:"region"`
		IsReadOnly    bool   `json:"is_read_only"`
		PromotesNodes bool   `json:"promotes_nodes"`
	}
	if err := httpapi.DecodeBody(request.writer, request.Request, &body); err != nil {
		return nil, err
	}
	return s.SetReadOnlyRegion(ctx, &tidemarkv1.SetReadOnlyRegionRequest{Region: body.Region, IsReadOnly: body.IsReadOnly, PromotesNodes: body.PromotesNodes})
}

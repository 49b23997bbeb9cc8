package admin

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// SetLeasePreference implements tidemarkv1.AdminServer.
func (s *Service) SetLeasePreference(
	ctx context.Context, request *tidemarkv1.SetLeasePreferenceRequest,
) (*tidemarkv1.SetLeasePreferenceResponse, error) {
	preference := placement.LeasePreference{Prefix: request.GetPrefix(), Region: meta.Region(request.GetRegion())}
	if err := checkKey("prefix", preference.Prefix); err != nil {
		return nil, err
	}
	isInRegion := func(record meta.NodeRecord) bool { return record.Region == preference.Region }
	if preference.Region != "" && !slices.ContainsFunc(s.config.Node.GetView().Nodes, isInRegion) {
		return nil, meta.NewError(meta.CodeInvalidArgument, "no node is in region %q", preference.Region)
	}
	setLocally := func(ctx context.Context) (*tidemarkv1.SetLeasePreferenceResponse, error) {
		return &tidemarkv1.SetLeasePreferenceResponse{}, awaitLeaderError(ctx, s, "lease preference "+string(preference.Prefix), func(done func(error)) {
			s.config.Node.Member.SetLeasePreference(preference, done)
		})
	}
	return newCall(s, tidemarkv1.Admin_SetLeasePreference_FullMethodName, request, setLocally).RunOnLeader(ctx)
}

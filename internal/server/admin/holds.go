package admin

import (
	"context"
	"encoding/json"
	"strconv"
	"strings"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// CreateHold implements tidemarkv1.DirectoryServer. A repeated attempt can leave a hold that lasts collection.InitialHoldTTL.
func (s *Service) CreateHold(ctx context.Context, request *tidemarkv1.CreateHoldRequest) (*tidemarkv1.CreateHoldResponse, error) {
	operation := collection.CreateHold{
		Timestamp: hlc.Timestamp(request.GetTimestamp()), Label: request.GetLabel(), AllowsPartial: request.GetAllowPartial(),
	}
	createLocally := func(ctx context.Context) (*tidemarkv1.CreateHoldResponse, error) {
		hold, err := awaitCommand(ctx, func(done func(collection.HoldStatus, error)) { s.config.Node.Member.CreateHold(operation, done) })
		return &tidemarkv1.CreateHoldResponse{Hold: encodeHold(hold)}, err
	}
	return newCall(s, tidemarkv1.Directory_CreateHold_FullMethodName, request, createLocally).RunOnLeader(ctx)
}

// RenewHold implements tidemarkv1.DirectoryServer.
func (s *Service) RenewHold(ctx context.Context, request *tidemarkv1.RenewHoldRequest) (*tidemarkv1.RenewHoldResponse, error) {
	renewLocally := func(ctx context.Context) (*tidemarkv1.RenewHoldResponse, error) {
		hold, err := awaitCommand(ctx, func(done func(collection.HoldStatus, error)) {
			s.config.Node.Member.RenewHold(collection.HoldID(request.GetHoldId()), request.GetTtl().AsDuration(), done)
		})
		return &tidemarkv1.RenewHoldResponse{Hold: encodeHold(hold)}, err
	}
	return newCall(s, tidemarkv1.Directory_RenewHold_FullMethodName, request, renewLocally).RunOnLeader(ctx)
}

// ReleaseHold implements tidemarkv1.DirectoryServer.
func (s *Service) ReleaseHold(ctx context.Context, request *tidemarkv1.ReleaseHoldRequest) (*tidemarkv1.ReleaseHoldResponse, error) {
	releaseLocally := func(ctx context.Context) (*tidemarkv1.ReleaseHoldResponse, error) {
		return &tidemarkv1.ReleaseHoldResponse{}, awaitError(ctx, func(done func(error)) {
			s.config.Node.Member.ReleaseHold(collection.HoldID(request.GetHoldId()), done)
		})
	}
	return newCall(s, tidemarkv1.Directory_ReleaseHold_FullMethodName, request, releaseLocally).RunOnLeader(ctx)
}

// ListHolds implements tidemarkv1.AdminServer.
func (s *Service) ListHolds(ctx context.Context, request *tidemarkv1.ListHoldsRequest) (*tidemarkv1.ListHoldsResponse, error) {
	listLocally := func(ctx context.Context) (*tidemarkv1.ListHoldsResponse, error) {
		holds, err := awaitCommand(ctx, s.config.Node.Member.ListHolds)
		response := &tidemarkv1.ListHoldsResponse{}
		for _, hold := range holds {
			response.Holds = append(response.Holds, encodeHold(hold))
		}
		return response, err
	}
	return newCall(s, tidemarkv1.Admin_ListHolds_FullMethodName, request, listLocally).RunOnLeader(ctx)
}

// encodeHold repairs a label that is not UTF-8, which an earlier release may have stored.
func encodeHold(hold collection.HoldStatus) *tidemarkv1.Hold {
	hold.Label = strings.ToValidUTF8(hold.Label, "?")
	return &tidemarkv1.Hold{
		Id: uint64(hold.ID), Timestamp: int64(hold.Timestamp), Ttl: durationpb.New(hold.TTL), Label: hold.Label, IsPartial: hold.IsPartial,
	}
}

func (s *Service) serveHolds(ctx context.Context, _ httpRequest) (*tidemarkv1.ListHoldsResponse, error) {
	return s.ListHolds(ctx, &tidemarkv1.ListHoldsRequest{})
}

func (s *Service) serveReleaseHold(ctx context.Context, request httpRequest) (*tidemarkv1.ReleaseHoldResponse, error) {
	var body struct {
		HoldID json.Number `json:"hold_id"`
	}
	if err := httpapi.DecodeBody(request.writer, request.Request, &body); err != nil {
		return nil, err
	}
	id, err := strconv.ParseUint(body.HoldID.String(), 10, 64)
	if err != nil {
		return nil, meta.NewError(meta.CodeInvalidArgument, "hold_id is %.64q, expected an ID from /v1/admin/holds", body.HoldID)
	}
	return s.ReleaseHold(ctx, &tidemarkv1.ReleaseHoldRequest{HoldId: id})
}

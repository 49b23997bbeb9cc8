package admin

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// ListSettings implements tidemarkv1.AdminServer.
func (s *Service) ListSettings(ctx context.Context, request *tidemarkv1.ListSettingsRequest) (*tidemarkv1.ListSettingsResponse, error) {
	listLocally := func(ctx context.Context) (*tidemarkv1.ListSettingsResponse, error) {
		summary, err := awaitCommand(ctx, s.config.Node.Member.ListSettings)
		response := &tidemarkv1.ListSettingsResponse{}
		for id := range summary.Effective {
			response.Settings = append(response.Settings, encodeSetting(summary, settings.ID(id)))
		}
		return response, err
	}
	return newCall(s, tidemarkv1.Admin_ListSettings_FullMethodName, request, listLocally).RunOnLeader(ctx)
}

// SetSetting implements tidemarkv1.AdminServer.
func (s *Service) SetSetting(ctx context.Context, request *tidemarkv1.SetSettingRequest) (*tidemarkv1.SetSettingResponse, error) {
	id, err := settings.FindID(request.GetName())
	if err != nil {
		return nil, err
	}
	value, err := parseSettingValue(id, request)
	if err != nil {
		return nil, err
	}
	// A lower value of any setting lets the nodes delete history or replicas, and the value that a late request replaces is unknown.
	if err := commandticket.RequireIncoming(ctx, "a change of "+id.GetDefinition().Name); err != nil {
		return nil, err
	}
	setLocally := func(ctx context.Context) (*tidemarkv1.SetSettingResponse, error) {
		summary, err := awaitLeaderCommand(ctx, s, "setting "+id.GetDefinition().Name, func(done func(system.SettingsSummary, error)) {
			s.config.Node.Member.SetSetting(id, value, done)
		})
		return &tidemarkv1.SetSettingResponse{Setting: encodeSetting(summary, id)}, err
	}
	return newCall(s, tidemarkv1.Admin_SetSetting_FullMethodName, request, setLocally).RunOnLeader(ctx)
}

func parseSettingValue(id settings.ID, request *tidemarkv1.SetSettingRequest) (time.Duration, error) {
	switch {
	case !request.GetIsReset():
		return id.ParseValue(request.GetValue())
	case request.GetValue() != "":
		return 0, meta.NewError(meta.CodeInvalidArgument, "value %.64q is set together with is_reset", request.GetValue())
	default:
		return 0, nil
	}
}

func encodeSetting(summary system.SettingsSummary, id settings.ID) *tidemarkv1.Setting {
	return &tidemarkv1.Setting{
		Name: id.GetDefinition().Name, Description: id.GetDefinition().Description,
		Value: id.FormatValue(summary.Effective[id]), IsExplicit: summary.Explicit[id] != 0,
	}
}

func (s *Service) serveSettings(ctx context.Context, _ httpRequest) (*tidemarkv1.ListSettingsResponse, error) {
	return s.ListSettings(ctx, &tidemarkv1.ListSettingsRequest{})
}

func (s *Service) serveSetSetting(ctx context.Context, request httpRequest) (*tidemarkv1.SetSettingResponse, error) {
	var body struct {
		Name    string `json:"name"`
		Value   string `json:"value"`
		IsReset bool   `json:"is_reset"`
	}
	if err := httpapi.DecodeBody(request.writer, request.Request, &body); err != nil {
		return nil, err
	}
	return s.SetSetting(ctx, &tidemarkv1.SetSettingRequest{Name: body.Name, Value: body.Value, IsReset: body.IsReset})
}

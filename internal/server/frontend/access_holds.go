package frontend

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/server/admin"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// httpHolds gives the holds of the HTTP API the owners and the audit of the gRPC methods.
type httpHolds struct {
	frontend *Frontend
	service  *admin.Service
}

// callMethod implements httpapi.HoldFunc.
func (h httpHolds) callMethod(ctx context.Context, httpRequest *http.Request, request proto.Message) (*tidemarkv1.Hold, error) {
	caller, requestErr := h.frontend.guard.AuthorizeRequest(httpRequest, security.RoleReader)
	if err := h.frontend.applyHoldOwner(ctx, request, func() (security.Caller, *meta.Error) { return caller, requestErr }); err != nil {
		return nil, err
	}
	switch request := request.(type) {
	case *tidemarkv1.CreateHoldRequest:
		response, err := h.service.CreateHold(ctx, request)
		return response.GetHold(), err
	case *tidemarkv1.RenewHoldRequest:
		response, err := h.service.RenewHold(ctx, request)
		return response.GetHold(), err
	}
	_, err := h.service.ReleaseHold(ctx, request.(*tidemarkv1.ReleaseHoldRequest))
	if caller.Role >= security.RoleAdmin {
		caller.RecordAction("POST "+httpRequest.URL.Path, "request", fmt.Sprint(request), "outcome", formatOutcome(err))
	}
	return nil, err
}

// applyHoldOwner starts the label of a reader's or writer's hold with its name, and denies it the release of any other hold.
func (f *Frontend) applyHoldOwner(ctx context.Context, request any, authorize func() (security.Caller, *meta.Error)) error {
	creation, isCreation := request.(*tidemarkv1.CreateHoldRequest)
	release, isRelease := request.(*tidemarkv1.ReleaseHoldRequest)
	if !isCreation && !isRelease {
		return nil
	}
	caller, requestErr := authorize()
	switch {
	case requestErr != nil:
		return requestErr
	case caller.Role >= security.RoleAdmin, isCreation && !utf8.ValidString(creation.GetLabel()): // applyScope refuses that label.
		return nil
	case isCreation:
		creation.Label = formatOwnedLabel(caller.Name, creation.GetLabel())
		return nil
	}
	return f.checkHoldOwner(ctx, &caller, release.GetHoldId())
}

func formatOwnedLabel(owner, label string) string {
	label = owner + collection.OwnerSeparator + label
	return strings.ToValidUTF8(label[:min(len(label), collection.MaxLabelBytes)], "")
}

// checkHoldOwner may precede the release by any time, because a label never changes.
func (f *Frontend) checkHoldOwner(ctx context.Context, caller *security.Caller, holdID uint64) error {
	denyRelease := func() error {
		return caller.DenyRequest("hold %d does not belong to %s, so its release needs the role admin", holdID, caller.Name)
	}
	running := f.running.Load()
	switch {
	case holdID < collection.MinClientHoldID:
		return denyRelease()
	case running == nil:
		return meta.NewError(meta.CodeUnavailable, "the node cannot look up hold %d before it has joined a cluster", holdID)
	case !running.Versions.IsActive(clusterversion.HoldOwners):
		return nil
	}
	response, err := running.Admin.ListHolds(ctx, &tidemarkv1.ListHoldsRequest{})
	for _, hold := range response.GetHolds() {
		if hold.GetId() == holdID && !strings.HasPrefix(hold.GetLabel(), formatOwnedLabel(caller.Name, "")) {
			return denyRelease()
		}
	}
	return err
}

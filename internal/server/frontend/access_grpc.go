package frontend

import (
	"context"
	"fmt"
	"path"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/server/admin"
	"github.com/tidemark-db/tidemark/internal/server/forward"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const publicServicePrefix = "/tidemark.v1."

// applyScope is the interceptor of admin.CallInScope. The KV service has its checks in package gateway.
func applyScope(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if strings.HasPrefix(info.FullMethod, kvService) || strings.HasPrefix(info.FullMethod, "/grpc.") {
		return handler(ctx, request)
	}
	// Unlike apiconvert.Codec, the library refuses a string that is not UTF-8. Once stored, it would fail every reply that lists it.
	if strings.HasPrefix(info.FullMethod, publicServicePrefix) {
		if _, err := proto.Marshal(request.(proto.Message)); err != nil {
			return nil, apiconvert.ToStatus(meta.NewError(meta.CodeInvalidArgument, "request: %v", err))
		}
	}
	return admin.CallInScope(ctx, request.(proto.Message), func(ctx context.Context, request proto.Message) (proto.Message, error) {
		response, err := handler(ctx, request)
		message, _ := response.(proto.Message)
		return message, err
	})
}

// isAdministrativeAction is true for every public call that needs the admin role, except those that are known to change nothing.
// Of the other services, it selects the changes of state, because a backup makes thousands of calls.
func isAdministrativeAction(method string, request any) bool {
	if check, hasCheck := request.(interface{ GetIsCheckOnly() bool }); hasCheck && check.GetIsCheckOnly() {
		return false
	}
	if required, _ := grpcPolicy.FindMethodRole(method); required != security.RoleAdmin {
		return method == tidemarkv1.Directory_ReleaseHold_FullMethodName // An administrator can release the holds of others.
	}
	name := path.Base(method)
	if !strings.HasPrefix(method, publicServicePrefix) {
		return strings.HasPrefix(name, "Update")
	}
	return !strings.HasPrefix(name, "Get") && !strings.HasPrefix(name, "List") && name != "Inspect"
}

// auditCall is the interceptor that logs an administrative action on the node that its client has called.
// An administrator's release of a hold is one, although its method needs only the reader role.
func (f *Frontend) auditCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	authorize := func() (security.Caller, *meta.Error) {
		return f.guard.AuthorizeContext(ctx, grpcPolicy, info.FullMethod)
	}
	if err := f.applyHoldOwner(ctx, request, authorize); err != nil {
		return nil, apiconvert.ToStatus(err)
	}
	if strings.HasPrefix(info.FullMethod, kvService) || !isAdministrativeAction(info.FullMethod, request) {
		return handler(ctx, request)
	}
	caller, requestErr := authorize()
	if requestErr != nil {
		return nil, apiconvert.ToStatus(requestErr)
	} else if caller.Role < security.RoleAdmin || caller.Role == security.RoleNode && forward.IsForwarded(ctx) {
		return handler(ctx, request)
	}
	arguments := "(omitted)"
	// The requests of other services can have credentials.
	if strings.HasPrefix(info.FullMethod, publicServicePrefix) && proto.Size(request.(proto.Message)) <= maxLoggedRequestBytes {
		arguments = fmt.Sprint(request)
	}
	response, err := handler(ctx, request)
	if _, isRepeated := commandticket.FindTicket(apiconvert.FromStatus(err)); isRepeated {
		return response, err // The log gets the attempt that has the ticket.
	}
	caller.RecordAction(info.FullMethod, "request", arguments, "outcome", formatOutcome(err))
	return response, err
}

// formatOutcome returns the outcome of an action for the audit log.
func formatOutcome(err error) string {
	if err == nil {
		return "ok"
	}
	return string(apiconvert.FromStatus(err).Code)
}

package admin

import (
	"context"
	"regexp"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/security"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// CallInScope runs a method of Service for a client, so that it reveals no key outside the caller's scope.
// A caller with a scope is denied every request that limitRequest does not know.
// The methods cannot do this themselves: the gateway calls them with its callers' contexts, and shares what it learns.
func CallInScope[Request, Response proto.Message](
	ctx context.Context, request Request, handle func(context.Context, Request) (Response, error),
) (response Response, err error) {
	caller := security.GetCaller(ctx)
	if caller.GetScope() == nil {
		return handle(ctx, request)
	}
	if requestErr := limitRequest(caller, request); requestErr != nil {
		return response, requestErr
	}
	if response, err = handle(ctx, request); err == nil {
		response = proto.CloneOf(response) // Callers share a cluster status.
		maskResponse(caller.GetScope(), response)
	}
	return response, err
}

func limitRequest(caller *security.Caller, request proto.Message) *meta.Error {
	switch request := request.(type) {
	case *tidemarkv1.GetTopologyRequest, *tidemarkv1.GetClusterStatusRequest, *tidemarkv1.GetNodeStatusRequest, *tidemarkv1.ListSettingsRequest:
	case *tidemarkv1.CreateHoldRequest, *tidemarkv1.RenewHoldRequest, *tidemarkv1.ReleaseHoldRequest: // They name no key.
	case *tidemarkv1.ListRangesRequest:
		request.StartKey = caller.GetScope().GetRoutingKey(request.GetStartKey())
	case *tidemarkv1.ListReplicasRequest:
		return caller.CheckSpans(meta.Span{Start: request.GetStart(), End: request.GetEnd()})
	case *tidemarkv1.DiagnoseKeyRequest:
		return caller.CheckKeys(request.GetKey())
	default:
		return caller.DenyRequest("%s needs access to all keys", proto.MessageName(request))
	}
	return nil
}

// transactionPattern matches the ID in listTransactionWarnings, with which a writer could decide another's transaction.
var transactionPattern = regexp.MustCompile(`transaction [0-9a-f]{16}`)

// maskResponse takes every bytes field for a key, so that a field that is added later is hidden by default.
func maskResponse(scope *security.Scope, response proto.Message) {
	maskBounds := func(start, end *[]byte) {
		masked, _ := scope.MaskSpan(meta.Span{Start: *start, End: *end})
		*start, *end = masked.Start, masked.End
	}
	// The visitor returns no error.
	_ = protorange.Range(response.ProtoReflect(), func(path protopath.Values) error {
		visited, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message)
		if !isMessage {
			return nil
		}
		switch message := visited.Interface().(type) {
		case *tidemarkv1.Range:
			maskBounds(&message.Start, &message.End)
			return nil
		case *tidemarkv1.ReadableReplica:
			maskBounds(&message.Start, &message.End)
			return nil
		case *tidemarkv1.ListRangesResponse:
			message.Ranges = slices.DeleteFunc(message.GetRanges(), func(listed *tidemarkv1.Range) bool {
				_, isVisible := scope.MaskSpan(meta.Span{Start: listed.GetStart(), End: listed.GetEnd()})
				return !isVisible
			})
		case *tidemarkv1.SystemStatus:
			message.LeasePreferences = slices.DeleteFunc(message.GetLeasePreferences(), func(preference *tidemarkv1.LeasePreference) bool {
				return !scope.ContainsKey(preference.GetPrefix())
			})
		case *tidemarkv1.NodeStatus:
			for i, warning := range message.GetWarnings() {
				message.Warnings[i] = transactionPattern.ReplaceAllString(warning, "a transaction")
			}
		case *tidemarkv1.ReplicaStatus:
			message.Explanation = transactionPattern.ReplaceAllString(message.GetExplanation(), "a transaction")
		}
		for field, value := range visited.Range {
			if field.Kind() == protoreflect.BytesKind && (field.IsList() || !scope.ContainsKey(value.Bytes())) {
				visited.Clear(field)
			}
		}
		return nil
	})
}

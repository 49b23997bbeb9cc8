package record

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/audit/history"
	pb "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

var grpcRoutes = map[history.Route]pb.Route{
	history.RouteNearest:     pb.Route_ROUTE_NEAREST,
	history.RouteNearestOnly: pb.Route_ROUTE_NEAREST_ONLY,
	history.RouteLeaseholder: pb.Route_ROUTE_LEASEHOLDER,
	history.RouteLocal:       pb.Route_ROUTE_LOCAL,
}

// grpcEndpoint calls the service KV. All calls share one connection.
type grpcEndpoint struct {
	connection *grpc.ClientConn
	kv         pb.KVClient
}

func dialGRPC(address string, options ...grpc.DialOption) (grpcEndpoint, error) {
	connection, err := grpc.NewClient(address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithConnectParams(grpc.ConnectParams{
		Backoff: backoff.Config{BaseDelay: pollInterval, Multiplier: 1, MaxDelay: pollInterval}, MinConnectTimeout: responseTimeout,
	}))...)
	return grpcEndpoint{connection, pb.NewKVClient(connection)}, err
}

// grpcResponseTimeout lets the error of a timeout cross the longest delay of chooseDelay.
// The cancellation of one call on a pipeline fails all others too.
const grpcResponseTimeout = responseTimeout + 500*time.Millisecond

// invokeGRPC sends request without a deadline, so that the API's default timeout applies, and cancels it after grpcResponseTimeout.
func invokeGRPC[Request, Reply any](method func(context.Context, Request, ...grpc.CallOption) (Reply, error), request Request) (Reply, history.Call) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer time.AfterFunc(grpcResponseTimeout, cancel).Stop()
	var server peer.Peer
	reply, err := method(ctx, request, grpc.Peer(&server))
	if err == nil {
		return reply, history.Call{}
	}
	if failure, isOnStream := errors.AsType[pipelineError](err); isOnStream {
		return reply, failure.Call
	}
	failure := status.Convert(err)
	call := history.Call{Code: history.CodeMalformed, Message: failure.Message(), GRPCStatus: failure.Code().String()}
	for _, detail := range failure.Details() {
		if apiError, isAPIError := detail.(*pb.Error); isAPIError {
			call.Code, call.Timestamp = history.Code(apiError.GetCode()), history.Timestamp(apiError.GetTimestamp())
			return reply, call
		}
	}
	if server.Addr == nil {
		call.Code = history.CodeNotSent
	} else if failure.Code() == codes.Unavailable || failure.Code() == codes.Canceled {
		call.Code = history.CodeNoResponse
	}
	return reply, call
}

func encodeGRPCReadOptions(read *history.Read) *pb.ReadOptions {
	options := &pb.ReadOptions{Route: grpcRoutes[read.Route]}
	switch read.Mode {
	case history.ModeStaleness:
		options.Time = &pb.ReadOptions_Staleness{Staleness: durationpb.New(read.Staleness)}
	case history.ModeMaxStaleness:
		options.Time = &pb.ReadOptions_MaxStaleness{MaxStaleness: durationpb.New(read.Staleness)}
	case history.ModeTimestamp:
		options.Time = &pb.ReadOptions_Timestamp{Timestamp: int64(read.Bound)}
	case history.ModeMinTimestamp:
		options.Time = &pb.ReadOptions_MinTimestamp{MinTimestamp: int64(read.Bound)}
	}
	options.TrustLease = read.TrustsLease
	return options
}

type grpcReadReply interface {
	GetReadTimestamp() int64
	GetItems() []*pb.Item
	GetServedBy() []*pb.ServedBy
}

func decodeGRPCPage(reply grpcReadReply, call history.Call) page {
	result := page{Call: completeGRPCCall(call, reply.GetReadTimestamp())}
	for _, item := range reply.GetItems() {
		result.items = append(result.items, history.Item{
			Key: string(item.GetKey()), Value: string(item.GetValue()), Timestamp: history.Timestamp(item.GetTimestamp()),
		})
	}
	for _, server := range reply.GetServedBy() {
		result.servedBy = append(result.servedBy, history.Server{
			RangeID: int64(server.GetRangeId()), NodeID: history.NodeID(server.GetNodeId()), Region: server.GetRegion(), Role: server.GetRole(),
		})
	}
	return result
}

// decodeGRPCError decodes an error that has no gRPC status. It may be nil.
func decodeGRPCError(failure *pb.Error) history.Call {
	return history.Call{Code: history.Code(failure.GetCode()), Message: failure.GetMessage(), Timestamp: history.Timestamp(failure.GetTimestamp())}
}

// completeGRPCCall sets the timestamp of a successful call.
func completeGRPCCall(call history.Call, timestamp int64) history.Call {
	if call.Code == history.CodeOK {
		call.Timestamp = history.Timestamp(timestamp)
	}
	return call
}

func (e grpcEndpoint) getKeys(read *history.Read) page {
	return decodeGRPCPage(invokeGRPC(e.kv.Get, &pb.GetRequest{Keys: convertKeys(read.Keys), Options: encodeGRPCReadOptions(read)}))
}

func (e grpcEndpoint) scanPage(request scanRequest) page {
	reply, call := invokeGRPC(e.kv.Scan, &pb.ScanRequest{
		Start: []byte(request.start), End: []byte(request.end), Limit: uint32(request.first.Limit), Cursor: request.cursor,
		Options: encodeGRPCReadOptions(&request.first),
	})
	result := decodeGRPCPage(reply, call)
	result.cursor = reply.GetCursor()
	return result
}

func encodeMutation(write attempt) *pb.Mutation {
	options := &pb.WriteOptions{
		IfTimestamp: (*int64)(write.IfTimestamp), MinTimestamp: int64(write.MinTimestamp), MaxTimestamp: int64(write.MaxTimestamp),
		RequestId: write.requestID,
	}
	if write.IsDelete() {
		return &pb.Mutation{Operation: &pb.Mutation_Delete{Delete: &pb.DeleteRequest{Key: []byte(write.Key), Options: options}}}
	}
	return &pb.Mutation{Operation: &pb.Mutation_Put{Put: &pb.PutRequest{Key: []byte(write.Key), Value: []byte(write.Value), Options: options}}}
}

func (e grpcEndpoint) sendWrites(attempts []attempt) []history.Call {
	switch first := encodeMutation(attempts[0]); {
	case len(attempts) > 1:
		return e.sendBatch(attempts)
	case attempts[0].IsDelete():
		reply, call := invokeGRPC(e.kv.Delete, first.GetDelete())
		return []history.Call{completeGRPCCall(call, reply.GetTimestamp())}
	default:
		reply, call := invokeGRPC(e.kv.Put, first.GetPut())
		return []history.Call{completeGRPCCall(call, reply.GetTimestamp())}
	}
}

func (e grpcEndpoint) sendBatch(attempts []attempt) (calls []history.Call) {
	request := &pb.WriteRequest{}
	for _, write := range attempts {
		request.Mutations = append(request.Mutations, encodeMutation(write))
	}
	reply, call := invokeGRPC(e.kv.Write, request)
	if resultCount := len(reply.GetResults()); call.Code == history.CodeOK && resultCount != len(attempts) {
		call = history.Call{Code: history.CodeMalformed, Message: fmt.Sprintf("%d results for %d mutations", resultCount, len(attempts))}
	}
	if call.Code != history.CodeOK {
		return slices.Repeat([]history.Call{call}, len(attempts))
	}
	for _, result := range reply.GetResults() {
		calls = append(calls, completeGRPCCall(decodeGRPCError(result.GetError()), result.GetTimestamp()))
	}
	return calls
}

package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/tools/checker"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

var grpcRoutes = map[client.Route]tidemarkv1.Route{
	client.RouteNearest:     tidemarkv1.Route_ROUTE_NEAREST,
	client.RouteNearestOnly: tidemarkv1.Route_ROUTE_NEAREST_ONLY,
	client.RouteLeaseholder: tidemarkv1.Route_ROUTE_LEASEHOLDER,
	client.RouteLocal:       tidemarkv1.Route_ROUTE_LOCAL,
}

// grpcDriver sends each request as a unary call to a random node of its region.
type grpcDriver struct {
	clusterClock
	gateways []tidemarkv1.KVClient
	timeout  time.Duration
}

func (d *grpcDriver) StartRead(request *ReadRequest, receiver ReadReceiver) {
	StartBlockingRead(request, receiver, func(request *ReadRequest, answer *ReadAnswer) error {
		if err := d.readPages(request, answer); err != nil {
			return apiconvert.FromStatus(err)
		}
		return nil
	})
}

func encodeReadOptions(request *ReadRequest) *tidemarkv1.ReadOptions {
	options := &tidemarkv1.ReadOptions{Route: grpcRoutes[request.Route]}
	switch request.Mode {
	case meta.ReadExact:
		options.Time = &tidemarkv1.ReadOptions_Timestamp{Timestamp: int64(request.Bound)}
	case meta.ReadBounded:
		options.Time = &tidemarkv1.ReadOptions_MinTimestamp{MinTimestamp: int64(request.Bound)}
	case meta.ReadStrong:
		options.TrustLease = request.TrustsLease
	}
	return options
}

type grpcPage interface {
	GetReadTimestamp() int64
	GetItems() []*tidemarkv1.Item
	GetServedBy() []*tidemarkv1.ServedBy
}

func (d *grpcDriver) readPages(request *ReadRequest, answer *ReadAnswer) error {
	gateway := d.gateways[rand.N(len(d.gateways))]
	ctx, cancel := context.WithTimeout(context.Background(), d.timeout)
	defer cancel()
	options := encodeReadOptions(request)
	if !request.IsScan {
		page, err := gateway.Get(ctx, &tidemarkv1.GetRequest{Keys: request.Keys, Options: options})
		addGRPCPage(answer, page)
		return err
	}
	for scan := (&tidemarkv1.ScanRequest{Start: request.Span.Start, End: request.Span.End, Reverse: request.IsReverse}); ; {
		scan.Limit, scan.Options, scan.KeysOnly = uint32(request.getPageLimit(answer)), options, request.Output == meta.OutputKeys
		page, err := gateway.Scan(ctx, scan)
		addGRPCPage(answer, page)
		if !request.needsNextPage(answer, page.GetCursor()) {
			return err
		}
		scan = &tidemarkv1.ScanRequest{Cursor: page.GetCursor()}
	}
}

func decodeItem(item *tidemarkv1.Item) client.Item {
	return client.Item{Key: item.GetKey(), Value: item.GetValue(), Timestamp: hlc.Timestamp(item.GetTimestamp()), ExpiresAt: hlc.Timestamp(item.GetExpiresAt())}
}

func decodeServedBy(replica *tidemarkv1.ServedBy) client.ServedBy {
	return client.ServedBy{Region: meta.Region(replica.GetRegion()), Role: client.Role(replica.GetRole()), IsFirstAttempt: replica.GetIsFirstAttempt()}
}

func addGRPCPage(answer *ReadAnswer, page grpcPage) {
	var servedBy []client.ServedBy
	for _, replica := range page.GetServedBy() {
		servedBy = append(servedBy, decodeServedBy(replica))
	}
	answer.AddPage(hlc.Timestamp(page.GetReadTimestamp()), servedBy...)
	for _, item := range page.GetItems() {
		answer.rows = append(answer.rows, checker.Row(decodeItem(item)))
	}
}

func (d *grpcDriver) StartWrite(call *WriteCall) {
	go func() {
		defer call.Finish()
		ctx, cancel := context.WithTimeout(context.Background(), d.timeout)
		defer cancel()
		request := &tidemarkv1.WriteRequest{}
		for _, write := range call.Writes {
			request.Mutations = append(request.Mutations, encodeMutation(write))
		}
		response, err := d.gateways[rand.N(len(d.gateways))].Write(ctx, request)
		if err != nil {
			call.FailAll(decodeWriteStatus(err))
			return
		}
		if len(response.GetResults()) != len(call.Results) {
			call.FailAll(client.ErrOutcomeUnknown)
			return
		}
		for i, result := range response.GetResults() {
			call.Results[i] = client.WriteResult{Timestamp: hlc.Timestamp(result.GetTimestamp())}
			if failure := result.GetError(); failure != nil {
				call.Results[i].Err = apiconvert.DecodeError(failure)
			}
		}
	}()
}

func encodeMutation(write client.Write) *tidemarkv1.Mutation {
	options := &tidemarkv1.WriteOptions{IfTimestamp: (*int64)(write.IfTimestamp)}
	if write.IsDelete {
		return &tidemarkv1.Mutation{Operation: &tidemarkv1.Mutation_Delete{Delete: &tidemarkv1.DeleteRequest{Key: write.Key, Options: options}}}
	}
	put := &tidemarkv1.PutRequest{Key: write.Key, Value: write.Value, Options: options}
	if write.TTL != 0 {
		put.Ttl = durationpb.New(write.TTL)
	}
	return &tidemarkv1.Mutation{Operation: &tidemarkv1.Mutation_Put{Put: put}}
}

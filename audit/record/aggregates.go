package record

import (
	"context"
	"math/rand/v2"
	"strconv"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/audit/history"
	"github.com/tidemark-db/tidemark/client"
	pb "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// aggregateLedger requests one group of all accounts, which span three ranges, or one group per account.
func (r *recorder) aggregateLedger(random *rand.Rand) {
	aggregate := history.Aggregate{Read: r.chooseRead(random, accountKeys...), GroupSegments: 2 + random.IntN(2)}
	to, start := r.chooseTarget(random), r.getNow()
	aggregate.Call, aggregate.Groups = r.endpoints[to].aggregateAccounts(&aggregate)
	if aggregate.Call = r.completeCall(aggregate.Call, to, start); aggregate.Code == history.CodeOK {
		r.updateHistory(func(h *history.History) { h.Ledger.Aggregates = append(h.Ledger.Aggregates, aggregate) })
	}
}

func (e httpEndpoint) aggregateAccounts(aggregate *history.Aggregate) (history.Call, []history.Group) {
	query := encodeReadOptions(&aggregate.Read)
	query.Set("prefix", history.AccountPrefix)
	query.Set("group_segments", strconv.Itoa(aggregate.GroupSegments))
	query.Set("values", "true")
	call, reply := e.recorder.sendRequest(e.gateway, "/v1/aggregate?"+query.Encode(), nil)
	return call, reply.Groups
}

func (e grpcEndpoint) aggregateAccounts(aggregate *history.Aggregate) (_ history.Call, groups []history.Group) {
	reply, call := invokeGRPC(e.kv.Aggregate, &pb.AggregateRequest{
		Prefix: []byte(history.AccountPrefix), GroupSegments: uint32(aggregate.GroupSegments), Values: true, Options: encodeGRPCReadOptions(&aggregate.Read),
	})
	for _, g := range reply.GetGroups() {
		groups = append(groups, history.Group{Key: string(g.GetKey()), Count: g.GetCount(), Sum: g.GetSum(), Min: g.GetMin(), Max: g.GetMax()})
	}
	return completeGRPCCall(call, reply.GetReadTimestamp()), groups
}

func (c *pipelineClient) Aggregate(ctx context.Context, request *pb.AggregateRequest, _ ...grpc.CallOption) (*pb.AggregateResponse, error) {
	reply, err := c.runCall(ctx, &pb.Call{Request: &pb.Call_Aggregate{Aggregate: request}})
	return reply.GetAggregate(), err
}

func (e goEndpoint) aggregateAccounts(aggregate *history.Aggregate) (_ history.Call, groups []history.Group) {
	request := client.AggregateRequest{Prefix: []byte(history.AccountPrefix), GroupSegments: aggregate.GroupSegments, Values: true}
	reply, err := e.db.Aggregate(context.Background(), request, encodeGoReadOptions(&aggregate.Read))
	for _, g := range reply.Groups {
		groups = append(groups, history.Group{Key: string(g.Key), Count: g.Count, Sum: g.Sum, Min: g.Min, Max: g.Max})
	}
	return decodeGoResult(reply.ReadTimestamp, err), groups
}

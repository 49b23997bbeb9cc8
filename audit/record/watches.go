package record

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
	"github.com/tidemark-db/tidemark/client"
	pb "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// runWatches starts watches from now, each of which lasts through a few faults. A watch that fails ends early, which is no violation.
func (r *recorder) runWatches(ctx context.Context, random *rand.Rand) {
	const maxKeyCount = 40
	startPeriodically(ctx, random, time.Second, func(random *rand.Rand) {
		watchContext, cancel := context.WithTimeout(ctx, chooseDuration(random, time.Second, 20*time.Second))
		defer cancel()
		first := r.chooseKeyIndex(random)
		watch := history.Watch{Gateway: r.chooseNode(random), Interface: chooseElement(random, history.InterfaceGo, history.InterfaceGRPC)}
		watch.Keys = r.keys[first:min(first+1+random.IntN(maxKeyCount), len(r.keys))]
		if watch.Interface == history.InterfaceGo {
			r.receiveGoWatch(watchContext, &watch)
		} else {
			r.receiveGRPCWatch(watchContext, &watch)
		}
		r.updateHistory(func(h *history.History) { h.Watches = append(h.Watches, watch) })
	})
}

// appendBatch omits a keepalive, which can precede the start of the watch.
func (r *recorder) appendBatch(watch *history.Watch, changes []history.Item, resolved history.Timestamp) {
	if len(changes) == 0 && resolved == 0 {
		return
	}
	watch.Batches = append(watch.Batches, history.WatchBatch{ReceivedAt: r.getNow(), Changes: abbreviateValues(changes), Resolved: resolved})
}

func (r *recorder) receiveGoWatch(ctx context.Context, watch *history.Watch) {
	start, end := getInterval(watch.Keys)
	for batch, err := range r.goClients[watch.Gateway].db.Watch(ctx, client.WatchRequest{Start: []byte(start), End: []byte(end)}) {
		if err != nil {
			return
		}
		var changes []history.Item
		for _, change := range batch.Changes {
			changes = append(changes, history.Item{Key: string(change.Key), Value: string(change.Value), Timestamp: history.Timestamp(change.Timestamp)})
		}
		r.appendBatch(watch, changes, history.Timestamp(batch.ResolvedTimestamp))
	}
}

func (r *recorder) receiveGRPCWatch(ctx context.Context, watch *history.Watch) {
	start, end := getInterval(watch.Keys)
	connection := r.endpoints[target{gateway: watch.Gateway, api: history.InterfaceGRPC}].(grpcEndpoint).connection
	stream, err := pb.NewChangesClient(connection).Watch(ctx, &pb.WatchRequest{Start: []byte(start), End: []byte(end)})
	if err != nil {
		return
	}
	for batch, err := stream.Recv(); err == nil; batch, err = stream.Recv() {
		var changes []history.Item
		for _, change := range batch.GetChanges() {
			changes = append(changes, history.Item{Key: string(change.GetKey()), Value: string(change.GetValue()), Timestamp: history.Timestamp(change.GetTimestamp())})
		}
		r.appendBatch(watch, changes, history.Timestamp(batch.GetResolvedTimestamp()))
	}
}

package record

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
	"github.com/tidemark-db/tidemark/client"
)

// goEndpoint is a Go client in the region of the node that it dialed. Its calls end at the default timeout.
type goEndpoint struct{ db *client.Client }

func dialGoClient(address string) (goEndpoint, error) {
	db, err := client.Dial(context.Background(), client.Config{Addresses: []string{address}})
	return goEndpoint{db}, err
}

func decodeGoResult(timestamp client.Timestamp, err error) history.Call {
	if err == nil {
		return history.Call{Timestamp: history.Timestamp(timestamp)}
	}
	if apiError, isAPIError := errors.AsType[*client.Error](err); isAPIError {
		return history.Call{Code: history.Code(apiError.Code), Message: apiError.Message, Timestamp: history.Timestamp(apiError.Timestamp)}
	}
	return history.Call{Code: history.CodeMalformed, Message: err.Error()}
}

func decodeGoPage(reply client.ReadResult, err error) page {
	result := page{Call: decodeGoResult(reply.ReadTimestamp, err), cursor: reply.Cursor}
	for _, item := range reply.Items {
		result.items = append(result.items, history.Item{Key: string(item.Key), Value: string(item.Value), Timestamp: history.Timestamp(item.Timestamp)})
	}
	for _, server := range reply.ServedBy {
		result.servedBy = append(result.servedBy, history.Server{
			RangeID: int64(server.RangeID), NodeID: history.NodeID(server.NodeID), Region: string(server.Region), Role: string(server.Role),
		})
	}
	return result
}

func decodeGoGet(reply client.GetResult, err error) page {
	result := client.ReadResult{ReadTimestamp: reply.ReadTimestamp}
	if err == nil {
		result.ServedBy = []client.ServedBy{reply.ServedBy}
	}
	if reply.IsFound {
		result.Items = []client.Item{reply.Item}
	}
	return decodeGoPage(result, err)
}

func encodeGoReadOptions(read *history.Read) client.ReadOptions {
	options := client.ReadOptions{Route: client.Route(read.Route), TrustLease: read.TrustsLease}
	switch read.Mode {
	case history.ModeStaleness:
		options.Staleness = read.Staleness
	case history.ModeMaxStaleness:
		options.MaxStaleness = read.Staleness
	case history.ModeTimestamp:
		options.Timestamp = client.Timestamp(read.Bound)
	case history.ModeMinTimestamp:
		options.MinTimestamp = client.Timestamp(read.Bound)
	}
	return options
}

func (e goEndpoint) getKeys(read *history.Read) page {
	if len(read.Keys) == 1 {
		return decodeGoGet(e.db.Get(context.Background(), []byte(read.Keys[0]), encodeGoReadOptions(read)))
	}
	return decodeGoPage(e.db.GetMany(context.Background(), convertKeys(read.Keys), encodeGoReadOptions(read)))
}

func (e goEndpoint) scanPage(request scanRequest) page {
	return decodeGoPage(e.db.ScanPage(context.Background(), client.ScanRequest{
		Start: []byte(request.start), End: []byte(request.end), Limit: request.first.Limit, Cursor: request.cursor,
	}, encodeGoReadOptions(&request.first)))
}

func encodeGoWrite(write attempt) client.Write {
	return client.Write{Key: []byte(write.Key), Value: []byte(write.Value), IsDelete: write.IsDelete(), WriteOptions: client.WriteOptions{
		IfTimestamp: (*client.Timestamp)(write.IfTimestamp), MinTimestamp: client.Timestamp(write.MinTimestamp),
		MaxTimestamp: client.Timestamp(write.MaxTimestamp), RequestID: write.requestID,
	}}
}

func (e goEndpoint) sendWrites(attempts []attempt) (calls []history.Call) {
	var writes []client.Write
	for _, write := range attempts {
		writes = append(writes, encodeGoWrite(write))
	}
	ctx := context.Background()
	if first := writes[0]; len(writes) == 1 && first.IsDelete {
		return []history.Call{decodeGoResult(e.db.Delete(ctx, first.Key, first.WriteOptions))}
	} else if len(writes) == 1 {
		return []history.Call{decodeGoResult(e.db.Put(ctx, first.Key, first.Value, first.WriteOptions))}
	}
	results, err := e.db.WriteBatch(ctx, writes)
	if err != nil {
		return slices.Repeat([]history.Call{decodeGoResult(0, err)}, len(writes))
	}
	for _, result := range results {
		calls = append(calls, decodeGoResult(result.Timestamp, result.Err))
	}
	return calls
}

// runSession writes key and reads it in one session. The read is recorded with the commit timestamp as its min_timestamp.
func (r *recorder) runSession(random *rand.Rand, key string) {
	to, write := selectGo(r.chooseNode(random)), r.createPut(key)
	session, start := r.goClients[to.gateway].db.NewSession(), r.getNow()
	call := r.completeCall(decodeGoResult(session.Put(context.Background(), []byte(key), []byte(expandValue(write.Value)), client.WriteOptions{})), to, start)
	write.Calls = []history.Call{call}
	r.addWrite(write)
	if call.Code != history.CodeOK {
		return
	}
	read := history.Read{Keys: []string{key}, Route: history.RouteNearest, Mode: history.ModeMinTimestamp, Bound: call.Timestamp}
	options := chooseElement(random, client.ReadOptions{Staleness: followerStaleness}, client.ReadOptions{MaxStaleness: followerStaleness})
	start = r.getNow()
	r.recordRead(read, decodeGoGet(session.Get(context.Background(), []byte(key), options)), to, start)
}

// runReadOnlyTransactions writes a key, and then reads it as the last key of a Transact in another client, whose first read fixes the timestamp.
func (r *recorder) runReadOnlyTransactions(ctx context.Context, random *rand.Rand) {
	startPeriodically(ctx, random, 200*time.Millisecond, func(random *rand.Rand) {
		keyIndex := r.chooseKeyIndex(random)
		keys := r.chooseKeys(random, keyIndex, 3)
		if random.Float64() < getWriteProbability(keyIndex, len(r.keys)) {
			r.runWrite(ctx, random, r.chooseWrite(random, keys[0]))
		}
		slices.Reverse(keys)
		var reply client.ReadResult
		to, start := selectGo(r.chooseNode(random)), r.getNow()
		timestamp, err := r.goClients[to.gateway].db.Transact(ctx, func(transaction *client.Transaction) error {
			reply.Items = nil
			for _, key := range keys {
				item, isFound, err := transaction.Get(ctx, []byte(key))
				if err != nil {
					return err
				} else if isFound {
					reply.Items = append(reply.Items, item)
				}
			}
			return nil
		})
		if reply.ReadTimestamp = timestamp; err == nil {
			r.recordRead(history.Read{Keys: keys, Route: history.RouteNearest, Mode: history.ModeTransact}, decodeGoPage(reply, nil), to, start)
		}
	})
}

package record

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/audit/history"
	"github.com/tidemark-db/tidemark/client"
	pb "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func (e httpEndpoint) sendCommit(transaction *history.Transaction, requestID string) history.Call {
	snapshot := &transaction.Snapshot
	body, isAddition := jsonObject{"request_id": requestID}, transaction.Kind == history.KindAddition
	if !isAddition {
		body["read_timestamp"] = formatTimestamp(snapshot.Timestamp)
	}
	if start, end := getInterval(snapshot.Keys); snapshot.Limit > 0 {
		body["read_intervals"] = []jsonObject{{"start": start, "end": end}}
	} else if !isAddition {
		body["read_keys"] = snapshot.Keys
	}
	writes := make([]jsonObject, len(transaction.Writes))
	for i, write := range transaction.Writes {
		if writes[i] = (jsonObject{"key": write.Key, "value": write.Value}); write.Value == "" {
			writes[i] = jsonObject{"key": write.Key, "is_deleted": true}
		} else if isAddition {
			writes[i] = jsonObject{"key": write.Key, "delta": write.Value}
		}
	}
	body["writes"] = writes
	call, _ := e.recorder.sendRequest(e.gateway, "/v1/commit", body)
	return call
}

func (e grpcEndpoint) sendCommit(transaction *history.Transaction, requestID string) history.Call {
	snapshot := &transaction.Snapshot
	request := &pb.KVCommitRequest{RequestId: requestID, ReadTimestamp: int64(snapshot.Timestamp)}
	if start, end := getInterval(snapshot.Keys); snapshot.Limit > 0 {
		request.ReadIntervals = []*pb.Interval{{Start: []byte(start), End: []byte(end)}}
	} else {
		request.ReadKeys = convertKeys(snapshot.Keys)
	}
	if transaction.Kind == history.KindAddition {
		request.ReadTimestamp, request.ReadKeys = 0, nil
	}
	for _, write := range transaction.Writes {
		encoded := &pb.CommitWrite{Key: []byte(write.Key), Value: []byte(write.Value), IsDeleted: write.Value == ""}
		if transaction.Kind == history.KindAddition {
			encoded.Value, encoded.Delta = nil, new(write.ParseInteger())
		}
		request.Writes = append(request.Writes, encoded)
	}
	reply, call := invokeGRPC(e.kv.Commit, request)
	return completeGRPCCall(call, reply.GetTimestamp())
}

func (c *pipelineClient) Commit(ctx context.Context, request *pb.KVCommitRequest, _ ...grpc.CallOption) (*pb.KVCommitResponse, error) {
	reply, err := c.runCall(ctx, &pb.Call{Request: &pb.Call_Commit{Commit: request}})
	return reply.GetCommit(), err
}

func (e goEndpoint) sendCommit(transaction *history.Transaction, requestID string) history.Call {
	snapshot := &transaction.Snapshot
	request := client.CommitRequest{RequestID: requestID, ReadTimestamp: client.Timestamp(snapshot.Timestamp)}
	if start, end := getInterval(snapshot.Keys); snapshot.Limit > 0 {
		request.ReadIntervals = []client.Interval{{Start: []byte(start), End: []byte(end)}}
	} else {
		request.ReadKeys = convertKeys(snapshot.Keys)
	}
	if transaction.Kind == history.KindAddition {
		request.ReadTimestamp, request.ReadKeys = 0, nil
	}
	for _, write := range transaction.Writes {
		encoded := client.CommitWrite{Key: []byte(write.Key), Value: []byte(write.Value), IsDelete: write.Value == ""}
		if transaction.Kind == history.KindAddition {
			encoded.Value, encoded.IsAddition, encoded.Delta = nil, true, write.ParseInteger()
		}
		request.Writes = append(request.Writes, encoded)
	}
	return decodeGoResult(e.db.Commit(context.Background(), request))
}

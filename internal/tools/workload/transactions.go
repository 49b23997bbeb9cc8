package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// transactionDriver is a Driver that has commits and increments. Unlike those of Driver, its methods block.
// An error that is no *meta.Error counts as outcome_unknown.
type transactionDriver interface {
	sendCommit(request *client.CommitRequest) (hlc.Timestamp, error)
	// sendIncrement adds one.
	sendIncrement(key []byte) (client.IncrementResult, error)
}

// runCommit sends the writes of call as one commit, with their conditions as its checks.
func runCommit(driver transactionDriver, call *WriteCall) {
	request := client.CommitRequest{Writes: make([]client.CommitWrite, len(call.Writes))}
	for i, write := range call.Writes {
		if request.Writes[i] = (client.CommitWrite{Key: write.Key, Value: write.Value, TTL: write.TTL}); write.IfTimestamp != nil {
			request.Checks = append(request.Checks, client.Check{Key: write.Key, IfTimestamp: *write.IfTimestamp})
		}
	}
	timestamp, err := driver.sendCommit(&request)
	for i := range call.Results {
		call.Results[i] = client.WriteResult{Timestamp: timestamp, Err: err}
	}
	call.Finish()
}

// isConflictOfOtherKey reports whether err says nothing about the condition of key.
func isConflictOfOtherKey(err error, key []byte) bool {
	conflict, _ := errors.AsType[*meta.Error](err)
	return conflict != nil && len(conflict.Key) > 0 && !bytes.Equal(conflict.Key, key)
}

func (d clientDriver) sendCommit(request *client.CommitRequest) (hlc.Timestamp, error) {
	return d.client.Commit(context.Background(), *request)
}

func (d clientDriver) sendIncrement(key []byte) (client.IncrementResult, error) {
	return d.client.Increment(context.Background(), key, 1, client.WriteOptions{})
}

func (d *grpcDriver) sendCommit(request *client.CommitRequest) (hlc.Timestamp, error) {
	ctx, cancel := context.WithTimeout(context.Background(), d.timeout)
	defer cancel()
	response, err := d.gateways[rand.N(len(d.gateways))].Commit(ctx, dataservice.EncodeCommit(request))
	return hlc.Timestamp(response.GetTimestamp()), decodeWriteStatus(err)
}

func (d *grpcDriver) sendIncrement(key []byte) (client.IncrementResult, error) {
	ctx, cancel := context.WithTimeout(context.Background(), d.timeout)
	defer cancel()
	response, err := d.gateways[rand.N(len(d.gateways))].Increment(ctx, &tidemarkv1.IncrementRequest{Key: key, Delta: 1})
	return client.IncrementResult{Value: response.GetValue(), Timestamp: hlc.Timestamp(response.GetTimestamp())}, decodeWriteStatus(err)
}

// decodeWriteStatus converts only a status with details, which is the node's own verdict.
func decodeWriteStatus(err error) error {
	if len(status.Convert(err).Details()) > 0 {
		return apiconvert.FromStatus(err)
	}
	return err
}

func (c *pipelineClient) Commit(_ context.Context, request *tidemarkv1.KVCommitRequest, _ ...grpc.CallOption) (*tidemarkv1.KVCommitResponse, error) {
	reply, err := c.runWrite(&tidemarkv1.Call{Request: &tidemarkv1.Call_Commit{Commit: request}})
	return reply.GetCommit(), err
}

func (c *pipelineClient) Increment(_ context.Context, request *tidemarkv1.IncrementRequest, _ ...grpc.CallOption) (*tidemarkv1.IncrementResponse, error) {
	reply, err := c.runWrite(&tidemarkv1.Call{Request: &tidemarkv1.Call_Increment{Increment: request}})
	return reply.GetIncrement(), err
}

func (d *httpDriver) sendCommit(request *client.CommitRequest) (hlc.Timestamp, error) {
	body := map[string][]httpWrite{}
	for _, check := range request.Checks {
		body["checks"] = append(body["checks"], httpWrite{Key: string(check.Key), IfTimestamp: &check.IfTimestamp})
	}
	for _, write := range request.Writes {
		body["writes"] = append(body["writes"], httpWrite{Key: string(write.Key), Value: string(write.Value), TTL: formatTTL(write.TTL), Delta: write.Delta})
	}
	reply, err := d.postJSON("/v1/commit", body)
	return reply.Timestamp, err
}

func (d *httpDriver) sendIncrement(key []byte) (client.IncrementResult, error) {
	reply, err := d.postJSON("/v1/increment", map[string]any{"key": string(key), "delta": 1})
	return client.IncrementResult{Value: reply.Value, Timestamp: reply.Timestamp}, err
}

func (d *httpDriver) postJSON(path string, body any) (httpReply, error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return httpReply{}, err
	}
	return d.sendRequest(http.MethodPost, path, url.Values{}, encoded)
}

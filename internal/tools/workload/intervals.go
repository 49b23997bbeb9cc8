package workload

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// deletionBoundAge puts the min_timestamp of a deletion so far in the past that it does not wait. Reads below it must not change.
const deletionBoundAge = 250 * time.Millisecond

// intervalDriver is a Driver that has counts, aggregates, deletions of intervals, TTLs and all fields of ReadRequest. Its methods block.
type intervalDriver interface {
	readCount(request *ReadRequest, answer *ReadAnswer) error
	readGroups(request *ReadRequest, answer *ReadAnswer) error
	// sendDeleteRange treats errors as a transactionDriver does.
	sendDeleteRange(span meta.Span, minTimestamp hlc.Timestamp) (hlc.Timestamp, error)
}

func (s Spec) checkDriver(driver Driver) error {
	if _, isSupported := driver.(intervalDriver); isSupported {
		return nil
	}
	if slices.ContainsFunc(s.Reads, func(read ReadSpec) bool { return read.IsReverse || read.getOutput() != meta.OutputRows }) ||
		slices.ContainsFunc(s.Writes, func(write WriteSpec) bool { return write.TTL != 0 || write.Operation == OperationDeleteRange }) {
		return errors.New("the target does not support count, aggregate, reverse, keys_only, ttl or delete_range")
	}
	return nil
}

func (s *ReadSpec) getOutput() meta.ScanOutput {
	switch {
	case s.Operation == OperationCount:
		return meta.OutputCount
	case s.Operation == OperationAggregate:
		return meta.OutputGroups
	case s.IsKeysOnly:
		return meta.OutputKeys
	}
	return meta.OutputRows
}

// compareWithScan checks an answer without values against an unmeasured scan at its timestamp, which then enters the history instead.
func (p *pendingRead) compareWithScan(answer *ReadAnswer, outcome requestOutcome) {
	if !p.isSampled {
		p.recordAnswer(answer, false, outcome)
		return
	}
	r, count, rows := p.lane.run, answer.count, slices.Clone(answer.rows)
	for i := range rows {
		rows[i].Key = bytes.Clone(rows[i].Key)
	}
	request := &ReadRequest{Mode: meta.ReadExact, Bound: answer.timestamp, Route: client.RouteNearest}
	request.setKeys(r.spec.Keys, p.keys, true)
	if request.Bound <= 0 {
		p.recordAnswer(answer, true, outcome) // The checker rejects the timestamp.
		return
	}
	p.lane.region.Driver.StartRead(request, readReceiverFunc(func(scanned *ReadAnswer, err error) {
		local := r.sinks.lockSink()
		if err == nil && r.spec.Reads[p.component].IsKeysOnly {
			local.recorder.CheckKeys(p.keys[0], request.Bound, rows, scanned.rows)
		} else if err == nil {
			local.recorder.CheckCount(p.keys[0], request.Bound, count, scanned.rows)
		}
		r.sinks.unlockSink(local)
		p.recordAnswer(scanned, err == nil, outcome)
	}))
}

// runDeleteRange sends the deletes of request, whose keys are consecutive, as one interval.
func (l *lane) runDeleteRange(request *writeRequest) {
	span := meta.Span{Start: bytes.Clone(request.Writes[0].Key), End: slices.Concat(request.Writes[len(request.Writes)-1].Key, []byte{0})}
	request.minTimestamp = l.region.Driver.GetTimestamp(-deletionBoundAge)
	timestamp, err := l.region.Driver.(intervalDriver).sendDeleteRange(span, request.minTimestamp)
	for i := range request.Results {
		request.Results[i] = client.WriteResult{Timestamp: timestamp, Err: err}
	}
	request.Finish()
}

func (d clientDriver) readCount(request *ReadRequest, answer *ReadAnswer) error {
	result, err := d.client.Count(context.Background(), client.Interval{Start: request.Span.Start, End: request.Span.End}, getReadOptions(request))
	answer.timestamp, answer.count = result.ReadTimestamp, result.Count
	return err
}

func (d clientDriver) sendDeleteRange(span meta.Span, minTimestamp hlc.Timestamp) (hlc.Timestamp, error) {
	return d.client.DeleteRange(context.Background(), client.DeleteRangeRequest{Start: span.Start, End: span.End, MinTimestamp: minTimestamp})
}

func (d *grpcDriver) readCount(request *ReadRequest, answer *ReadAnswer) error {
	ctx, cancel := context.WithTimeout(context.Background(), d.timeout)
	defer cancel()
	count := &tidemarkv1.CountRequest{Start: request.Span.Start, End: request.Span.End, Options: encodeReadOptions(request)}
	response, err := d.gateways[rand.N(len(d.gateways))].Count(ctx, count)
	if err != nil {
		return apiconvert.FromStatus(err)
	}
	answer.timestamp, answer.count = hlc.Timestamp(response.GetReadTimestamp()), response.GetCount()
	return nil
}

func (d *grpcDriver) sendDeleteRange(span meta.Span, minTimestamp hlc.Timestamp) (hlc.Timestamp, error) {
	ctx, cancel := context.WithTimeout(context.Background(), d.timeout)
	defer cancel()
	deletion := &tidemarkv1.DeleteRangeRequest{Start: span.Start, End: span.End, MinTimestamp: int64(minTimestamp)}
	response, err := d.gateways[rand.N(len(d.gateways))].DeleteRange(ctx, deletion)
	return hlc.Timestamp(response.GetTimestamp()), decodeWriteStatus(err)
}

func (c *pipelineClient) Count(_ context.Context, request *tidemarkv1.CountRequest, _ ...grpc.CallOption) (*tidemarkv1.CountResponse, error) {
	reply, err := c.runCall(&tidemarkv1.Call{Request: &tidemarkv1.Call_Count{Count: request}})
	return reply.GetCount(), err
}

func (c *pipelineClient) DeleteRange(_ context.Context, request *tidemarkv1.DeleteRangeRequest, _ ...grpc.CallOption) (*tidemarkv1.DeleteRangeResponse, error) {
	reply, err := c.runWrite(&tidemarkv1.Call{Request: &tidemarkv1.Call_DeleteRange{DeleteRange: request}})
	return reply.GetDeleteRange(), err
}

func (d *httpDriver) readCount(request *ReadRequest, answer *ReadAnswer) error {
	reply, err := d.sendRequest(http.MethodGet, "/v1/count", encodeQuery(request), nil)
	answer.timestamp, answer.count = reply.ReadTimestamp, reply.Count
	return err
}

func (d *httpDriver) sendDeleteRange(span meta.Span, minTimestamp hlc.Timestamp) (hlc.Timestamp, error) {
	reply, err := d.postJSON("/v1/delete-range", map[string]string{"start": string(span.Start), "end": string(span.End), "min_timestamp": minTimestamp.String()})
	return reply.Timestamp, err
}

// formatTTL returns the empty string for zero.
func formatTTL(ttl time.Duration) string {
	if ttl == 0 {
		return ""
	}
	return ttl.String()
}

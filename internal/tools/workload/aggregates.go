package workload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/tools/checker"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// AggregateSpec holds the fields of a ReadSpec that apply to OperationAggregate.
type AggregateSpec struct {
	GroupSegments int    `yaml:"group_segments"`
	Separator     string `yaml:"separator"`
	// ReadsValues aggregates the run's counters instead of the drawn keys, whose values are not integers.
	ReadsValues bool `yaml:"values"`
}

func (s AggregateSpec) getGrouping() *meta.Grouping {
	return &meta.Grouping{SegmentCount: s.GroupSegments, Separator: []byte(cmp.Or(s.Separator, "/")), ReadsValues: s.ReadsValues}
}

func (s Spec) validateAggregate(path string, read *ReadSpec) error {
	if read.Operation != OperationAggregate && read.AggregateSpec != (AggregateSpec{}) {
		return fmt.Errorf("%sgroup_segments, separator and values apply to the operation aggregate, not %s", path, read.Operation)
	}
	if read.ReadsValues && !slices.ContainsFunc(s.Writes, func(write WriteSpec) bool { return write.Operation.writesCounters() }) {
		return errors.New(path + "values reads the counters of the operation increment or addition, which writes lacks")
	}
	if requestErr := read.getGrouping().Validate(); requestErr != nil {
		return errors.New(path + requestErr.Message)
	}
	return nil
}

// startAggregate compares a sampled answer with an unmeasured scan at its timestamp. A scan of sample keys then enters the history.
func (p *pendingRead) startAggregate(request *ReadRequest) {
	r, driver := p.lane.run, p.lane.region.Driver
	aggregate := *request
	if aggregate.Grouping = r.spec.Reads[p.component].getGrouping(); aggregate.Grouping.ReadsValues {
		aggregate.Span, aggregate.RowLimit = meta.NewPrefixSpan(r.getCounterPrefix()), len(r.counters)
	}
	scan := &ReadRequest{
		IsScan: true, Span: meta.Span{Start: bytes.Clone(aggregate.Span.Start), End: bytes.Clone(aggregate.Span.End)},
		RowLimit: aggregate.RowLimit, Mode: meta.ReadExact, Route: client.RouteNearest,
	}
	StartBlockingRead(&aggregate, readReceiverFunc(func(answer *ReadAnswer, err error) {
		outcome := p.newOutcome(err)
		if err != nil || !p.isSampled || answer.timestamp <= 0 {
			p.recordAnswer(answer, err == nil && p.isSampled, outcome) // The checker rejects such a timestamp.
			return
		}
		groups := answer.groups
		scan.Bound = answer.timestamp
		driver.StartRead(scan, readReceiverFunc(func(scanned *ReadAnswer, err error) {
			if err == nil {
				local := r.sinks.lockSink()
				local.recorder.CheckGroups(scan.Span.Start, scan.Bound, aggregate.Grouping, groups, scanned.rows)
				r.sinks.unlockSink(local)
			}
			p.recordAnswer(scanned, err == nil && !aggregate.Grouping.ReadsValues, outcome)
		}))
	}), driver.(intervalDriver).readGroups)
}

func (d clientDriver) readGroups(request *ReadRequest, answer *ReadAnswer) error {
	result, err := d.client.Aggregate(context.Background(), client.AggregateRequest{
		Start: request.Span.Start, End: request.Span.End,
		GroupSegments: request.Grouping.SegmentCount, Separator: request.Grouping.Separator, Values: request.Grouping.ReadsValues,
	}, getReadOptions(request))
	answer.timestamp = result.ReadTimestamp
	for _, group := range result.Groups {
		answer.groups = append(answer.groups, checker.Group{Key: string(group.Key), Count: group.Count, Sum: group.Sum, Min: group.Min, Max: group.Max})
	}
	return err
}

func (d *grpcDriver) readGroups(request *ReadRequest, answer *ReadAnswer) error {
	ctx, cancel := context.WithTimeout(context.Background(), d.timeout)
	defer cancel()
	response, err := d.gateways[rand.N(len(d.gateways))].Aggregate(ctx, &tidemarkv1.AggregateRequest{
		Start: request.Span.Start, End: request.Span.End, Options: encodeReadOptions(request),
		GroupSegments: uint32(request.Grouping.SegmentCount), Separator: request.Grouping.Separator, Values: request.Grouping.ReadsValues,
	})
	if err != nil {
		return apiconvert.FromStatus(err)
	}
	answer.timestamp = hlc.Timestamp(response.GetReadTimestamp())
	for _, group := range response.GetGroups() {
		answer.groups = append(answer.groups, checker.Group{
			Key: string(group.GetKey()), Count: group.GetCount(), Sum: group.GetSum(), Min: group.GetMin(), Max: group.GetMax(),
		})
	}
	return nil
}

func (c *pipelineClient) Aggregate(_ context.Context, request *tidemarkv1.AggregateRequest, _ ...grpc.CallOption) (*tidemarkv1.AggregateResponse, error) {
	reply, err := c.runCall(&tidemarkv1.Call{Request: &tidemarkv1.Call_Aggregate{Aggregate: request}})
	return reply.GetAggregate(), err
}

func (d *httpDriver) readGroups(request *ReadRequest, answer *ReadAnswer) error {
	query := encodeQuery(request)
	query.Set("group_segments", strconv.Itoa(request.Grouping.SegmentCount))
	query.Set("separator", string(request.Grouping.Separator))
	query.Set("values", strconv.FormatBool(request.Grouping.ReadsValues))
	reply, err := d.sendRequest(http.MethodGet, "/v1/aggregate", query, nil)
	answer.timestamp, answer.groups = reply.ReadTimestamp, reply.Groups
	return err
}

package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/kv/coverage"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// holdRetryInterval is the pause between two attempts to hold the history of an export that does not wait for a hold.
const holdRetryInterval = 5 * time.Second

// ReachableOptions selects the snapshot of ExportReachable.
type ReachableOptions struct {
	// Prefix and ReportProgress are as in ExportOptions.
	Prefix         []byte
	ReportProgress func(writtenCount, totalCount int)
	// MaxStaleness bounds the age of the snapshot.
	MaxStaleness time.Duration
	// Node is the node that the client has dialed. Its credentials and its timeout apply to all nodes.
	Node rpcclient.Config
}

// ExportReachable is Export for the newest snapshot that the reachable replicas can all serve. It needs no majority
// and no member of the system group: the nodes list their replicas themselves. It fails if a key has no such replica.
func ExportReachable(ctx context.Context, database *client.Client, output io.Writer, options ReachableOptions) (ExportResult, error) {
	span, startedAt := meta.NewPrefixSpan(options.Prefix), time.Now()
	topology := database.GetTopology()
	options.Node.HasProgressTimeout = true
	nodes := surveyNodes(ctx, options.Node, topology.GetClusterId(), span, options.MaxStaleness)
	defer nodes.closeConnections()
	if ctx.Err() != nil {
		return ExportResult{}, context.Cause(ctx)
	}
	covered := coverage.Compute(span, nodes.listReplicas())
	ageClock, ageFloor := nodes.readAgeClock(startedAt)
	if requestErr := cmp.Or(checkCoverage(&covered, ageClock, options.MaxStaleness), checkAgeIsKnown(covered.Timestamp, ageClock, ageFloor, options.MaxStaleness)); requestErr != nil {
		if unreachable := nodes.describeUnreachableNodes(); unreachable != "" {
			requestErr.Message += "\nThese nodes are unreachable:" + unreachable
		}
		return ExportResult{}, requestErr
	}
	defer holdHistoryIfPossible(ctx, database, covered.Timestamp)()

	reader := replicaReader{database: database, survey: nodes, topology: topology, timestamp: covered.Timestamp}
	var partitions [][]scanPart
	for segments := range slices.Chunk(covered.Segments, getPartitionSize(len(covered.Segments))) {
		partitions = append(partitions, reader.listScanParts(segments))
	}
	result, err := writeExport(ctx, output, partitions, ExportOptions{Prefix: options.Prefix, Timestamp: covered.Timestamp, ReportProgress: options.ReportProgress})
	result.UnreachableNodes = nodes.listUnreachableNodes()
	return result, err
}

// checkCoverage refuses a snapshot that lacks keys or is too old.
func checkCoverage(covered *coverage.Coverage, now client.Timestamp, maxStaleness time.Duration) *meta.Error {
	if len(covered.Gaps) > 0 {
		return meta.NewError(meta.CodeUnavailable, "no reachable node has a replica of these keys; start one that has, or export other keys with --prefix:%s",
			formatList(covered.Gaps, formatSpan))
	}
	oldestSpan, closed := formatSpan(covered.Oldest.Span), covered.Oldest.GetClosed()
	switch age := now.Sub(covered.Timestamp); {
	case closed == 0:
		return meta.NewError(meta.CodeNotClosed, "no reachable replica has closed a timestamp for the keys %s", oldestSpan)
	case covered.Timestamp == 0:
		return meta.NewError(meta.CodeHistoryCollected, "the keys %s are closed only through %s, which other ranges have collected; "+
			"export them separately with --prefix", oldestSpan, closed)
	case age > maxStaleness:
		return meta.NewError(meta.CodeNotClosed, "the newest snapshot of the reachable replicas, at %s, is %s old, above --max-staleness %s; "+
			"the oldest keys are %s", covered.Timestamp, age.Round(time.Millisecond), maxStaleness, oldestSpan)
	}
	return nil
}

func formatSpan(span meta.Span) string {
	if len(span.End) == 0 {
		return fmt.Sprintf("from %.64q to the end", span.Start)
	}
	return fmt.Sprintf("from %.64q up to %.64q", span.Start, span.End)
}

// holdHistoryIfPossible holds timestamp as soon as the system group has a majority, until release is called.
// Without a majority no replica collects history, so nothing waits for the hold.
func holdHistoryIfPossible(ctx context.Context, database *client.Client, timestamp client.Timestamp) (release func()) {
	ctx, cancel := context.WithCancel(ctx)
	var holder sync.WaitGroup
	holder.Go(func() {
		for ctx.Err() == nil {
			if hold, err := database.HoldHistory(router.WithHoldOptions(ctx, exportHoldOptions), timestamp); err == nil {
				<-ctx.Done()
				releaseHold(ctx, hold)
			}
			_ = retry.SleepFor(ctx, holdRetryInterval)
		}
	})
	return func() {
		cancel()
		holder.Wait()
	}
}

// replicaReader reads one timestamp from the replicas of a survey.
type replicaReader struct {
	database  *client.Client
	survey    *survey
	topology  *tidemarkv1.Topology
	timestamp client.Timestamp
}

// listScanParts joins the neighbouring segments that are on the same nodes.
func (r replicaReader) listScanParts(segments []coverage.Segment) (parts []scanPart) {
	var previousNodes []*surveyedNode
	for _, segment := range segments {
		nodes := make([]*surveyedNode, len(segment.Replicas))
		for i, replica := range segment.Replicas {
			nodes[i] = r.survey.nodes[replica.NodeID]
		}
		if slices.Equal(nodes, previousNodes) {
			parts[len(parts)-1].span.End = segment.Span.End
			continue
		}
		previousNodes = nodes
		parts = append(parts, scanPart{span: segment.Span, readPage: func(ctx context.Context, request client.ScanRequest) (client.ReadResult, error) {
			return r.readPage(ctx, nodes, request)
		}})
	}
	for i := range parts {
		parts[i].cursor = router.NewCursor(r.topology, r.timestamp, parts[i].span)
	}
	return parts
}

// readPage asks nodes in turn, and then the client's routing, which finds replicas that have moved since the survey.
// It also asks a replica that was behind at the survey: that one has usually caught up, and may be the nearest.
func (r replicaReader) readPage(ctx context.Context, nodes []*surveyedNode, request client.ScanRequest) (client.ReadResult, error) {
	var failures []error
	for _, node := range r.rankNodes(nodes) {
		result, err := node.scanReplicas(ctx, request, r.timestamp)
		if node.hasFailedRead.Store(errors.Is(err, client.ErrUnavailable)); err == nil {
			return result, nil
		}
		failures = append(failures, fmt.Errorf("node %d: %w", node.topology.GetNodeId(), err))
	}
	result, err := r.database.ScanPage(router.WithProgressTimeout(ctx, client.DefaultTimeout), request, client.ReadOptions{Timestamp: r.timestamp})
	if err != nil {
		err = fmt.Errorf("%w%s", err, formatList(failures, error.Error))
	}
	return result, err
}

// rankNodes puts the nodes of the client's region first, and those whose last read has failed last.
func (r replicaReader) rankNodes(nodes []*surveyedNode) []*surveyedNode {
	getRank := func(node *surveyedNode) int {
		isInRegion := r.survey.records[meta.NodeID(node.topology.GetNodeId())].GetRegion() == string(r.database.GetRegion())
		switch {
		case node.hasFailedRead.Load():
			return 2
		case isInRegion:
			return 0
		}
		return 1
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b *surveyedNode) int { return cmp.Compare(getRank(a), getRank(b)) })
}

// scanReplicas reads a page from the node's own replicas.
func (n *surveyedNode) scanReplicas(ctx context.Context, request client.ScanRequest, timestamp client.Timestamp) (client.ReadResult, error) {
	response, err := n.connection.Scan(ctx, &tidemarkv1.ScanRequest{
		Start: request.Start, End: request.End, Limit: uint32(request.Limit), Cursor: request.Cursor,
		Options: &tidemarkv1.ReadOptions{Route: tidemarkv1.Route_ROUTE_LOCAL, Time: &tidemarkv1.ReadOptions_Timestamp{Timestamp: int64(timestamp)}},
	})
	result := client.ReadResult{Items: make([]client.Item, len(response.GetItems())), Cursor: response.GetCursor()}
	for i, item := range response.GetItems() {
		result.Items[i] = client.Item{Key: item.GetKey(), Value: item.GetValue(), ExpiresAt: client.Timestamp(item.GetExpiresAt())}
	}
	for _, servedBy := range response.GetServedBy() {
		result.ServedBy = append(result.ServedBy, client.ServedBy{Role: client.Role(servedBy.GetRole())})
	}
	return result, err
}

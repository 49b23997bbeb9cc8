package router

import (
	"bytes"
	"context"

	"github.com/tidemark-db/tidemark/internal/base/aggregation"
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// AggregateRequest selects the keys with Prefix, or those in [Start, End), and divides them into groups.
// An empty End is the end of the keyspace.
type AggregateRequest struct {
	Prefix     []byte
	Start, End []byte
	// GroupSegments is the number of a key's first segments that form its group. A shorter key is its own group.
	// With zero, all keys form one group.
	GroupSegments int
	// Separator divides a key into segments. The default is "/".
	Separator []byte
	// Values also reads each value as a decimal int64, for the Sum, Min and Max of its group.
	Values bool
}

// Group is the totals of the keys that start with the same segments.
type Group struct {
	// Key is those segments, without a final separator.
	Key   []byte
	Count int64
	// These are zero without AggregateRequest.Values, or if Count is zero.
	Sum, Min, Max int64
}

// AggregateResult is the answer to Aggregate.
type AggregateResult struct {
	ReadTimestamp Timestamp
	// Groups is in key order. An empty interval has no group, or without GroupSegments one whose Count is zero.
	Groups []Group
}

// Aggregate implements client.Client.Aggregate.
func (c *Client) Aggregate(ctx context.Context, request AggregateRequest, options ReadOptions) (AggregateResult, error) {
	grouping := &meta.Grouping{SegmentCount: request.GroupSegments, Separator: bytes.Clone(request.Separator), ReadsValues: request.Values}
	if len(grouping.Separator) == 0 {
		grouping.Separator = []byte("/")
	}
	if err := grouping.Validate(); err != nil {
		return AggregateResult{}, exportError(err)
	}
	var result AggregateResult
	interval := Interval{Prefix: request.Prefix, Start: request.Start, End: request.End}
	err := c.runSummary(ctx, interval, options, func(multi *multiRead, span meta.Span) (err *Error) {
		if err = multi.checkVersionActive("aggregate", clusterversion.Aggregates); err == nil {
			result, err = multi.aggregateSpan(span, grouping)
		}
		return err
	})
	if err != nil {
		return AggregateResult{}, err
	}
	return result, nil
}

// Aggregate is Client.Aggregate within the session.
func (s *Session) Aggregate(ctx context.Context, request AggregateRequest, options ReadOptions) (AggregateResult, error) {
	return s.client.Aggregate(ctx, request, s.raiseOptions(options))
}

func (c *Client) isVersionActive(version clusterversion.Version) bool {
	return clusterversion.Version(c.GetTopology().GetClusterVersion()) >= version
}

// checkVersionActive refuses feature in a cluster in which a node of a release before version may hold a replica.
func (m *multiRead) checkVersionActive(feature string, version clusterversion.Version) *Error {
	if m.client.isVersionActive(version) {
		return nil
	}
	// The topology may precede the finalization.
	ctx, cancel := context.WithTimeout(m.ctx, m.plan.deadline.Sub(m.client.time.ReadMonotonic()))
	defer cancel()
	if err := m.client.directory.LoadTopology(ctx); err != nil || m.client.isVersionActive(version) {
		return err
	}
	return meta.NewError(meta.CodeInvalidArgument,
		`%s requires cluster version %d: upgrade all nodes, then run "tidemark upgrade finalize"`, feature, version)
}

func (m *multiRead) aggregateSpan(span meta.Span, grouping *meta.Grouping) (AggregateResult, *Error) {
	defer func() { m.memory.Release(m.heldBytes) }()
	var table aggregation.Table
	counted, err := m.summarizeSpan(span, grouping, func(part *readPart) *Error {
		for len(part.reply.Rows) > 0 {
			subtotal, err := part.takeItem()
			if err == nil {
				err = table.AddSubtotal(subtotal.Key, subtotal.Value)
			}
			if err != nil {
				return err
			}
		}
		err := m.client.reserveFrom(m.memory, table.GetSizeBytes()-m.heldBytes)
		if err == nil {
			m.heldBytes = table.GetSizeBytes()
		}
		return err
	})
	if err != nil {
		return AggregateResult{}, err
	}
	totals := table.TakeGroups()
	if len(totals) == 0 && grouping.SegmentCount == 0 {
		totals = []aggregation.Group{{}}
	}
	result := AggregateResult{ReadTimestamp: counted.ReadTimestamp, Groups: make([]Group, len(totals))}
	for i, group := range totals {
		sum, isValid := group.GetSum()
		if !isValid {
			return AggregateResult{}, meta.NewError(meta.CodeInvalidArgument, "the sum of group %q is outside the range of int64", group.Key)
		}
		result.Groups[i] = Group{Key: []byte(group.Key), Count: group.Count, Sum: sum, Min: group.Min, Max: group.Max}
	}
	return result, nil
}

package router

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// minSummaryBatchRanges ranges are summarized at once if they are full. A batch has more of those with fewer rows.
	minSummaryBatchRanges = 32
	// summaryBatchBytes is divided among the replies of a batch. Each may take at least minPartBytes, and at most maxSummaryPartBytes.
	summaryBatchBytes, maxSummaryPartBytes = 4 << 20, 512 << 10
)

// CountResult is the answer to Count.
type CountResult struct {
	ReadTimestamp Timestamp
	Count         int64
}

// Count implements client.Client.Count.
func (c *Client) Count(ctx context.Context, interval Interval, options ReadOptions) (CountResult, error) {
	var result CountResult
	err := c.runSummary(ctx, interval, options, func(multi *multiRead, span meta.Span) (err *Error) {
		result, err = multi.summarizeSpan(span, nil, func(*readPart) *Error { return nil })
		return err
	})
	if err != nil {
		return CountResult{}, err
	}
	return result, nil
}

// Count is Client.Count within the session.
func (s *Session) Count(ctx context.Context, interval Interval, options ReadOptions) (CountResult, error) {
	return s.client.Count(ctx, interval, s.raiseOptions(options))
}

// runSummary runs a count or an aggregate. It calls summarize again if the read has to start over at another timestamp.
func (c *Client) runSummary(ctx context.Context, interval Interval, options ReadOptions, summarize func(*multiRead, meta.Span) *Error) error {
	span, err := GetScanSpan(&ScanRequest{Prefix: interval.Prefix, Start: interval.Start, End: interval.End})
	if err != nil {
		return exportError(err)
	}
	_, err = c.runMultiRead(ctx, &options, func(ctx context.Context) (ReadResult, *Error) {
		multi, err := c.beginMultiRead(ctx, &options)
		if err == nil {
			err = summarize(multi, span)
		}
		return ReadResult{}, err
	})
	return AddContextError(ctx, exportError(err))
}

// summarizeSpan has the replicas count the rows of span in parallel, and compute their subtotals unless grouping is nil.
// It passes the replies to collect, in no particular order. They are all at one timestamp, and cover each key once.
func (m *multiRead) summarizeSpan(span meta.Span, grouping *meta.Grouping, collect func(*readPart) *Error) (result CountResult, err *Error) {
	defer m.beginAdmission()()
	for pending, width, maxWidth := []meta.Span{span}, minSummaryBatchRanges, maxBatchRanges; len(pending) > 0; {
		var spans []meta.Span
		if spans, pending, err = m.splitSpans(pending, width); err != nil {
			return result, err
		}
		// Within one range, the replica chooses the timestamp as it counts.
		if len(spans) > 1 {
			if err := m.resolveTimestamp([]meta.Span{span}); err != nil {
				return result, err
			}
		}
		parts := newSummaryParts(spans, grouping)
		if err := m.runParts(parts); err != nil {
			return result, err
		}
		if isValid, err := m.adoptTimestamp(&parts[0], span); err != nil {
			return result, err
		} else if !isValid {
			pending = spans
			continue
		}
		rowCount, replyBytes := 0, 0
		for i := range parts {
			part := &parts[i]
			if part.isRefused {
				// The batch itself may have caused the overload.
				pending, maxWidth = append(pending, spans[i]), max(len(parts)/2, minSummaryBatchRanges)
				continue
			}
			if err := m.checkGeneration(part.reply.Generation); err != nil {
				return result, err
			}
			rowCount, replyBytes = rowCount+part.reply.Count, replyBytes+len(part.reply.Rows)
			result.ReadTimestamp = part.reply.Timestamp
			if err := collect(part); err != nil {
				return result, err
			}
			if part.resumeKey != nil {
				pending = append(pending, meta.Span{Start: part.resumeKey, End: part.spanEnd})
			}
		}
		result.Count += int64(rowCount)
		widthForRows := minSummaryBatchRanges * meta.MaxCountRows / max(rowCount/len(parts), 1)
		widthForBytes := max(summaryBatchBytes/max(replyBytes/len(parts), 1), 1)
		width = min(widthForRows, widthForBytes, 2*width, maxWidth)
	}
	return result, nil
}

func newSummaryParts(spans []meta.Span, grouping *meta.Grouping) []readPart {
	output, byteLimit := meta.OutputCount, 0
	if grouping != nil {
		output, byteLimit = meta.OutputGroups, min(max(summaryBatchBytes/len(spans), minPartBytes), maxSummaryPartBytes)
	}
	parts := newScanParts(spans, meta.MaxCountRows, byteLimit)
	for i := range parts {
		parts[i].request.Output, parts[i].request.Grouping = output, grouping
		parts[i].isOptional = len(parts) > minSummaryBatchRanges // Any of them can arrive after the others have taken the memory.
	}
	return parts
}

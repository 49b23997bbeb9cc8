package backup

import (
	"bytes"
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// smallDirectoryPageSize is for spans that usually have few ranges.
const smallDirectoryPageSize = 64

// visitChanges passes the changes of span in (after, through] to visit, in pages of ascending keys.
func (c *Cluster) visitChanges(ctx context.Context, span meta.Span, after, through hlc.Timestamp, visit func([]meta.Change) error) error {
	request := &controlv1.ReadChangesRequest{
		Cluster: c.identity, After: int64(after), Through: int64(through), Cursor: &controlv1.BackupCursor{Span: backupformat.ConvertSpan(span)},
	}
	var ranges []router.Range
	for request.GetCursor() != nil {
		rest := backupformat.ParseSpan(request.GetCursor().GetSpan())
		for len(ranges) > 0 && !(meta.Span{End: ranges[0].End}).EndsAfter(rest.Start) {
			ranges = ranges[1:]
		}
		response, err := repeatCall(ctx, func() (response *controlv1.ReadChangesResponse, err error) {
			if len(ranges) == 0 {
				if ranges, err = c.client.DivideSpan(ctx, rest, smallDirectoryPageSize); err != nil {
					return nil, err
				}
			}
			if err := c.callNode(ctx, ranges[0].Replicas, func(ctx context.Context, node *rpcclient.Client) error {
				response, err = node.Backup.ReadChanges(ctx, request)
				return err
			}); err != nil {
				ranges = nil // The range may have moved.
				return nil, err
			}
			return response, nil
		})
		if err != nil {
			return err
		}
		changes, err := backupformat.DecodeRecords(nil, response.GetRecords())
		if err != nil {
			return err
		}
		if err := visit(changes); err != nil {
			return err
		}
		request.Cursor = response.GetNext()
	}
	return nil
}

// visitChangedKeys passes visit each key of span that was written in (after, through], or that a deleted interval
// of that time has removed, once and in ascending order.
func (c *Cluster) visitChangedKeys(ctx context.Context, span meta.Span, after, through hlc.Timestamp, visit func(key []byte)) error {
	var lastKey []byte
	visitOnce := func(key []byte) {
		if bytes.Compare(key, lastKey) > 0 {
			lastKey = bytes.Clone(key)
			visit(lastKey)
		}
	}
	return c.visitChanges(ctx, span, after, through, func(changes []meta.Change) error {
		slices.SortFunc(changes, func(a, b meta.Change) int { return bytes.Compare(a.Key, b.Key) })
		unvisited := changes
		visitWritesBefore := func(end []byte) {
			for ; len(unvisited) > 0 && (meta.Span{End: end}).EndsAfter(unvisited[0].Key); unvisited = unvisited[1:] {
				if unvisited[0].Kind != meta.ChangeDeleteRange {
					visitOnce(unvisited[0].Key)
				}
			}
		}
		for _, deleted := range mergeDeletedSpans(changes) {
			if deleted.Start = slices.MaxFunc([][]byte{deleted.Start, lastKey}, bytes.Compare); !deleted.EndsAfter(deleted.Start) {
				continue
			}
			if err := c.visitKeys(ctx, deleted, after, func(key []byte) { visitWritesBefore(key); visitOnce(key) }); err != nil {
				return err
			}
		}
		visitWritesBefore(nil)
		return nil
	})
}

// mergeDeletedSpans returns the union of the deleted intervals among changes, which are in key order.
func mergeDeletedSpans(changes []meta.Change) (spans []meta.Span) {
	for _, change := range changes {
		switch last := len(spans) - 1; {
		case change.Kind != meta.ChangeDeleteRange:
		case last < 0 || !spans[last].EndsAfter(change.Key) && !bytes.Equal(spans[last].End, change.Key):
			spans = append(spans, change.GetDeletedSpan())
		case !spans[last].ContainsSpan(change.GetDeletedSpan()):
			spans[last].End = change.End
		}
	}
	return spans
}

func (c *Cluster) visitKeys(ctx context.Context, span meta.Span, at hlc.Timestamp, visit func(key []byte)) error {
	for request := (router.ScanRequest{Start: span.Start, End: span.End, Limit: router.MaxScanLimit}); ; {
		page, err := repeatCall(ctx, func() (router.ReadResult, error) {
			return c.client.ScanPage(router.WithProgressTimeout(ctx, c.config.Timeout), request, router.ReadOptions{Timestamp: at})
		})
		for _, item := range page.Items {
			visit(item.Key)
		}
		if request.Cursor = page.Cursor; err != nil || page.Cursor == "" {
			return err
		}
	}
}

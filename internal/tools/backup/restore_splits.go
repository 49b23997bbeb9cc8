package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// getSplitSuffix ends each split key of the restore. So any later command can tell those from the operator's, which must stay.
func (r *restoreRun) getSplitSuffix() []byte {
	return fmt.Appendf(nil, "!restore-%08x", uint32(r.record.ID))
}

// getSplitKey returns a key just after the start of a task, or nil if that would be too long.
func (r *restoreRun) getSplitKey(taskIndex int) []byte {
	if key := slices.Concat(r.tasks[taskIndex].span.Start, r.getSplitSuffix()); len(key) <= meta.MaxKeyBytes {
		return key
	}
	return nil
}

// splitRanges creates the ranges while they are empty, and cheap to move. Each pass halves all ranges concurrently.
func (r *restoreRun) splitRanges(ctx context.Context) error {
	if len(r.tasks) <= tasksPerRange {
		return nil
	}
	ranges, err := r.cluster.divideSpan(ctx, r.snapshot.span)
	stride := tasksPerRange
	for 2*stride < len(r.tasks) {
		stride *= 2
	}
	for ; err == nil && stride >= tasksPerRange; stride /= 2 {
		err = r.runStage(ctx, "Splitting", (len(r.tasks)+stride-1)/(2*stride), splitsPerNode, func(ctx context.Context, index int) error {
			taskIndex := (2*index + 1) * stride
			_, startsRange := slices.BinarySearchFunc(ranges, r.tasks[taskIndex].span.Start, func(part router.Range, key []byte) int {
				return bytes.Compare(part.Start, key)
			})
			key := r.getSplitKey(taskIndex)
			if startsRange || key == nil {
				return nil
			}
			return r.cluster.runTask(ctx, func(ctx context.Context, node *rpcclient.Client) error {
				_, err := node.Split(ctx, &tidemarkv1.SplitRequest{Key: key})
				return err
			})
		})
	}
	return err
}

// unsplitRanges lets the ranges merge once their rows are deleted.
func (r *restoreRun) unsplitRanges(ctx context.Context) error {
	var keys [][]byte
	for taskIndex := tasksPerRange; taskIndex < len(r.tasks); taskIndex += tasksPerRange {
		if key := r.getSplitKey(taskIndex); key != nil {
			keys = append(keys, key)
		}
	}
	return r.releaseSplitKeys(ctx, keys)
}

// unsplitListedRanges is unsplitRanges for a command that has only the record.
func (r *restoreRun) unsplitListedRanges(ctx context.Context) error {
	ranges, err := r.cluster.divideSpan(ctx, meta.NewPrefixSpan(r.record.Prefix))
	if err != nil {
		return err
	}
	var keys [][]byte
	for _, part := range ranges {
		if bytes.HasSuffix(part.Start, r.getSplitSuffix()) {
			keys = append(keys, part.Start)
		}
	}
	return r.releaseSplitKeys(ctx, keys)
}

func (r *restoreRun) releaseSplitKeys(ctx context.Context, keys [][]byte) error {
	return r.runStage(ctx, "Finishing", len(keys), splitsPerNode, func(ctx context.Context, index int) error {
		return r.cluster.runTask(ctx, func(ctx context.Context, node *rpcclient.Client) error {
			_, err := node.Unsplit(ctx, &tidemarkv1.UnsplitRequest{Key: keys[index]})
			return err
		})
	})
}

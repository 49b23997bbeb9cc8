package backupformat

import (
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// A long chain has many small segments, each of which costs a round trip. These limits apply to the reads of one call.
const (
	maxConcurrentReads = 32
	maxConcurrentBytes = 10 << 20
)

func visitConcurrently(ctx context.Context, segments []*controlv1.BackupSegment, visit func(ctx context.Context, index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	memory := semaphore.NewWeighted(maxConcurrentBytes)
	for index, segment := range segments {
		weight := min(max(segment.GetRecordBytes(), maxConcurrentBytes/maxConcurrentReads), maxConcurrentBytes)
		if memory.Acquire(groupCtx, weight) != nil {
			break
		}
		group.Go(func() error {
			defer memory.Release(weight)
			return visit(groupCtx, index)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// VerifySegments reads segments, and compares their checksums.
func (a Archive) VerifySegments(ctx context.Context, segments []*controlv1.BackupSegment) error {
	return visitConcurrently(ctx, segments, func(ctx context.Context, index int) error {
		_, err := a.openSegment(ctx, segments[index]).readToEnd()
		return err
	})
}

// VisitRecords passes the records of each segment to visit, in order. visit may keep them. They are verified once it returns nil.
func (a Archive) VisitRecords(ctx context.Context, segments []*controlv1.BackupSegment, visit func(records []byte) error) error {
	return a.VisitIndexedRecords(ctx, segments, func(_ int, records []byte) error { return visit(records) })
}

// VisitIndexedRecords is VisitRecords that also passes the index of the segment.
func (a Archive) VisitIndexedRecords(ctx context.Context, segments []*controlv1.BackupSegment, visit func(index int, records []byte) error) error {
	// turns[i] is closed once segment i is next.
	turns := make([]chan struct{}, len(segments)+1)
	for i := range turns {
		turns[i] = make(chan struct{})
	}
	close(turns[0])
	return visitConcurrently(ctx, segments, func(ctx context.Context, index int) error {
		err := a.visitSegment(ctx, segments[index], func(records []byte) error {
			select {
			case <-turns[index]:
				return visit(index, records)
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		if err == nil {
			close(turns[index+1])
		}
		return err
	})
}

package backupservice

import (
	"context"
	"runtime"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// maxPartDuration bounds the work that a failure loses, and that a shutdown waits for.
const maxPartDuration = 3 * time.Second

// WritePart implements controlv1.BackupServer.
func (s *Service) WritePart(ctx context.Context, request *controlv1.WritePartRequest) (*controlv1.WritePartResponse, error) {
	if err := s.checkCluster(request.GetCluster()); err != nil {
		return nil, err
	}
	response := &controlv1.WritePartResponse{RemainingCursors: request.GetCursors()}
	return response, s.useArchive(ctx, request.GetSource(), func(archive backupformat.Archive) error {
		part, err := backupformat.NewPartWriter(request.GetSequence())
		reader, startedAt := s.newPageReader(request.GetAfter(), request.GetThrough()), time.Now()
		for err == nil && len(response.GetRemainingCursors()) > 0 && part.GetSizeBytes() < int(s.bufferBytes.Load()) && time.Since(startedAt) < maxPartDuration {
			err = copyPage(ctx, reader, part, response)
			runtime.Gosched()
		}
		if err == nil {
			response.Segments, err = archive.CreatePart(ctx, part)
		}
		return err
	})
}

// copyPage advances the first remaining cursor of response, or moves it to the refused ones.
func copyPage(ctx context.Context, reader *pageReader, part *backupformat.PartWriter, response *controlv1.WritePartResponse) error {
	cursors := response.GetRemainingCursors()
	p, requestErr := reader.readPage(ctx, cursors[0])
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case requestErr != nil && (requestErr.Code == meta.CodeHistoryCollected || requestErr.Code == meta.CodeInvalidArgument):
		return requestErr
	case requestErr != nil:
		response.RefusedCursors, response.Refusal = append(response.RefusedCursors, cursors[0]), requestErr.Message
		response.RemainingCursors = cursors[1:]
		return part.EndSegment()
	}
	if cursors[0] = p.next; p.next == nil {
		response.RemainingCursors = cursors[1:]
	}
	if err := part.AddRecords(p.span, p.records, p.recordCount); err != nil || p.next != nil && !p.endsRange {
		return err
	}
	// A restore reads a segment once for each task that it overlaps, so a segment of sparse changes must not span many ranges.
	return part.EndSegment()
}

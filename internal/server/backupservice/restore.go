package backupservice

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

const (
	maxBatchRows  = 4096
	maxBatchBytes = 512 << 10
	// A batch within one range is one log entry. Only one below minBatchBytes continues in the next range.
	minBatchBytes     = 64 << 10
	maxBatchRanges    = meta.MaxTransactionRanges / 4
	batchConcurrency  = 8
	directoryPageSize = 64
)

var errRestoreEnded = meta.NewError(meta.CodeConditionFailed, "the restore was canceled, or another command has finished it")

// spanRestore is one call of RestoreRows.
type spanRestore struct {
	service *Service
	gateway *router.Client
	request *controlv1.RestoreRowsRequest

	mutex    sync.Mutex
	response *controlv1.RestoreRowsResponse
	// confirmedAt precedes the last confirmation that the restore is unfinished.
	confirmedAt hlc.Timestamp
}

// RestoreRows implements controlv1.BackupServer.
func (s *Service) RestoreRows(ctx context.Context, request *controlv1.RestoreRowsRequest) (*controlv1.RestoreRowsResponse, error) {
	if err := s.checkCluster(request.GetCluster()); err != nil {
		return nil, err
	}
	if request.GetStartTimestamp() <= 0 {
		return nil, meta.NewError(meta.CodeInvalidArgument, "start_timestamp is %d, expected a positive timestamp", request.GetStartTimestamp())
	}
	r := &spanRestore{service: s, gateway: s.config.Gateway, request: request, response: &controlv1.RestoreRowsResponse{}}
	return r.response, s.useArchive(ctx, request.GetSource(), func(archive backupformat.Archive) error {
		set := rowSet{span: backupformat.ParseSpan(request.GetSpan()), timestamp: hlc.Timestamp(request.GetTimestamp()), maxBytes: int(s.bufferBytes.Load())}
		var recordCount int64
		for _, segment := range request.GetSegments() {
			recordCount += segment.GetRecordCount()
		}
		set.versions = make([]meta.Change, 0, min(max(int(recordCount), 0), set.maxBytes/changeBytes))
		if err := archive.VisitRecords(ctx, request.GetSegments(), set.addRecords); err != nil {
			return err
		}
		if !bytes.Equal(set.span.End, request.GetSpan().GetEnd()) {
			r.response.ResumeKey = set.span.End
		}
		return r.writeRows(ctx, set.span, set.listRows())
	})
}

func (r *spanRestore) writeRows(ctx context.Context, span meta.Span, rows []meta.Change) error {
	ranges, err := r.gateway.DivideSpan(ctx, span, directoryPageSize)
	if err != nil {
		return err
	}
	first, err := r.readFirstRow(ctx, span)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchConcurrency)
	for _, next := range planBatches(ranges, rows) {
		next.expectsChanges = len(first.Items) > 0
		group.Go(func() error {
			return repeatOrDivideBatch(ctx, next, func(ctx context.Context, b batch) error { return r.writeBatch(ctx, b, first.ReadTimestamp) })
		})
	}
	return group.Wait()
}

// batch has all rows of its span.
type batch struct {
	span meta.Span
	rows []meta.Change
	// expectsChanges is true if a key may have changed since the restore's start.
	expectsChanges bool
}

// planBatches returns batches that cover ranges, which are adjacent and contain rows.
func planBatches(ranges []router.Range, rows []meta.Change) (batches []batch) {
	start, rowCount, sizeBytes, rangeCount := ranges[0].Start, 0, 0, 0
	endBatch := func(end []byte) {
		batches = append(batches, batch{span: meta.Span{Start: start, End: end}, rows: rows[:rowCount]})
		start, rows, rowCount, sizeBytes, rangeCount = end, rows[rowCount:], 0, 0, 0
	}
	for i, next := range ranges {
		for ; rowCount < len(rows) && (meta.Span{End: next.End}).EndsAfter(rows[rowCount].Key); rowCount++ {
			if rowCount == maxBatchRows || sizeBytes >= maxBatchBytes {
				endBatch(rows[rowCount].Key)
			}
			sizeBytes += len(rows[rowCount].Key) + len(rows[rowCount].Value)
		}
		if rangeCount++; i == len(ranges)-1 || rangeCount == maxBatchRanges || sizeBytes >= minBatchBytes {
			endBatch(next.End)
		}
	}
	return batches
}

// repeatOrDivideBatch calls writeBatch until that has succeeded once for each row of b. It halves a batch that conflicts
// although its changes were read, because clients may change another of its thousands of keys during every attempt.
func repeatOrDivideBatch(ctx context.Context, b batch, writeBatch func(context.Context, batch) error) error {
	var needsDivision, hasRestoreEnded bool
	canRetry := func(err error) bool {
		return !needsDivision && !hasRestoreEnded && !errors.Is(err, router.ErrInvalidArgument) && !errors.Is(err, router.ErrHistoryCollected)
	}
	err := retry.RepeatAttempt(ctx, canRetry, func() error {
		err := writeBatch(ctx, b)
		hasRestoreEnded = err == error(errRestoreEnded) //nolint:errorlint // A conflict has the same code.
		needsDivision = !hasRestoreEnded && b.expectsChanges && len(b.rows) > 1 && errors.Is(err, router.ErrConditionFailed)
		b.expectsChanges = true
		return err
	})
	if !needsDivision {
		return err
	}
	left, right, middle := b, b, len(b.rows)/2
	left.rows, left.span.End = b.rows[:middle], b.rows[middle].Key
	right.rows, right.span.Start = b.rows[middle:], b.rows[middle].Key
	group, ctx := errgroup.WithContext(ctx)
	for _, half := range []batch{left, right} {
		group.Go(func() error { return repeatOrDivideBatch(ctx, half, writeBatch) })
	}
	return group.Wait()
}

// writeBatch commits the rows that have not expired at now, and whose keys have not changed since the restore's start.
// The leaseholder checks the latter. So the changes need to be read only if b.expectsChanges.
func (r *spanRestore) writeBatch(ctx context.Context, b batch, now hlc.Timestamp) error {
	states := make([]rowState, len(b.rows))
	if b.expectsChanges {
		if err := r.updateRowStates(ctx, b, states); err != nil {
			return err
		}
	}
	if err := r.commitUnchangedRows(ctx, b.rows, states, now); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for i := range b.rows {
		switch row := &b.rows[i]; {
		case hasExpired(row, now):
			r.response.ExpiredRowCount++
		case states[i] == rowSuperseded:
			r.response.SupersededRowCount++
		default:
			r.response.RowCount++
			r.response.RowBytes += int64(len(row.Key) + len(row.Value))
		}
	}
	return nil
}

func (r *spanRestore) commitUnchangedRows(ctx context.Context, rows []meta.Change, states []rowState, now hlc.Timestamp) (err error) {
	puts := make([]router.CommitWrite, 0, len(rows))
	for i := range rows {
		if row := &rows[i]; states[i] == rowUnchanged && !hasExpired(row, now) {
			puts = append(puts, router.CommitWrite{Key: row.Key, Value: row.Value, ExpiresAt: row.ExpiresAt})
		}
	}
	if len(puts) == 0 {
		return nil
	}
	commit := router.NewCommitIfAbsentSince(puts, hlc.Timestamp(r.request.GetStartTimestamp()))
	if commit.MaxTimestamp, err = r.getMaxTimestamp(ctx); err == nil {
		_, err = r.gateway.Commit(ctx, commit)
	}
	return err
}

// getMaxTimestamp returns the bound that keeps a commit within backupstate.LateWriteWindow of the restore's end.
func (r *spanRestore) getMaxTimestamp(ctx context.Context) (hlc.Timestamp, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now := r.gateway.ReadClock(); now > r.confirmedAt.Add(backupstate.LateWriteWindow/4) {
		response, err := r.service.UpdateBackupState(ctx, &controlv1.UpdateBackupStateRequest{Cluster: r.request.GetCluster()})
		if err != nil {
			return 0, err
		}
		if state := backupstate.ParseState(response.GetState()); !state.HasRestore(r.request.GetRestoreId()) {
			return 0, errRestoreEnded
		}
		r.confirmedAt = now
	}
	return r.confirmedAt.Add(backupstate.LateWriteWindow), nil
}

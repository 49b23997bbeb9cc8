package backupservice

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

const (
	// pageBytes take a fraction of a millisecond, for which a point read may have to wait.
	pageBytes = 128 << 10
	// maxDeletionBytes is larger, because each page visits all deleted intervals that contain its first key.
	maxDeletionBytes = 2 << 20
	// A call waits for closingTimeout in all for its replicas to close the timestamp.
	closingTimeout      = 2 * time.Second
	closingPollInterval = 20 * time.Millisecond
)

// pageReader reads the changes in (after, through], or the rows at through if after is zero. It omits deleted intervals that have no effect.
// It finds the replica anew for each page, so ranges may split, merge and move in between.
type pageReader struct {
	replicas       Replicas
	nodeID         meta.NodeID
	after, through hlc.Timestamp
	waitedDuration time.Duration
	page           page
}

// page implements meta.RowWriter.
type page struct {
	records     []byte
	recordCount int
	// span contains the records.
	span      meta.Span
	endsRange bool
	// next is nil at the end of the cursor's span.
	next *controlv1.BackupCursor
}

func (p *page) addChange(change *meta.Change) {
	p.records = backupformat.AppendRecord(p.records, change)
	p.recordCount++
}

func (p *page) WriteRow(key, value []byte, timestamp, expiresAt hlc.Timestamp) {
	p.addChange(&meta.Change{Kind: meta.ChangePut, Key: key, Value: value, Timestamp: timestamp, ExpiresAt: expiresAt})
}

func (s *Service) newPageReader(after, through int64) *pageReader {
	return &pageReader{replicas: s.config.Replicas, nodeID: s.config.NodeID, after: hlc.Timestamp(after), through: hlc.Timestamp(through)}
}

// readPage returns a page that is valid until the next call.
func (r *pageReader) readPage(ctx context.Context, cursor *controlv1.BackupCursor) (*page, *meta.Error) {
	for ; ; r.waitedDuration += closingPollInterval {
		requestErr := r.fillPage(cursor)
		canRetry := requestErr != nil && (requestErr.Code == meta.CodeNotClosed || requestErr.Code == meta.CodeRangeMismatch)
		if !canRetry || r.waitedDuration >= closingTimeout || retry.SleepFor(ctx, closingPollInterval) != nil {
			return &r.page, requestErr
		}
	}
}

func (r *pageReader) fillPage(cursor *controlv1.BackupCursor) *meta.Error {
	span := backupformat.ParseSpan(cursor.GetSpan())
	if requestErr := span.Validate(); requestErr != nil {
		return requestErr
	}
	info, isLocal := r.replicas.FindRange(span.Start)
	if !isLocal {
		return meta.NewError(meta.CodeNoLocalReplica, "node %d has no replica of key %.64q", r.nodeID, span.Start)
	}
	p := &r.page
	if *p = (page{records: p.records[:0], span: span}); !info.Descriptor.Span.ContainsSpan(span) {
		p.span.End = info.Descriptor.Span.End
	}
	position, requestErr := r.readReplica(hlc.Timestamp(cursor.GetTimestamp()))
	switch p.endsRange = len(position.Key) == 0; {
	case requestErr != nil || p.endsRange && bytes.Equal(p.span.End, span.End):
		return requestErr
	case p.endsRange:
		position.Key = p.span.End
	case position.Timestamp != 0:
		p.span.End = slices.Concat(position.Key, []byte{0})
	default:
		p.span.End = position.Key
	}
	if span.Start = position.Key; span.EndsAfter(span.Start) {
		p.next = &controlv1.BackupCursor{Span: backupformat.ConvertSpan(span), Timestamp: int64(position.Timestamp)}
	}
	return nil
}

// readReplica reads from the start of the page's span, which is in one range. It returns the zero position at the span's end.
func (r *pageReader) readReplica(startTimestamp hlc.Timestamp) (meta.ChangePosition, *meta.Error) {
	p := &r.page
	if r.after == 0 {
		read := &meta.Read{Mode: meta.ReadExact, Timestamp: r.through, IsScan: true, Span: p.span, RowLimit: meta.MaxRequestKeys, ByteLimit: pageBytes}
		result, requestErr := r.replicas.Read(read, p)
		return meta.ChangePosition{Key: bytes.Clone(result.ResumeKey)}, requestErr
	}
	changes, requestErr := r.replicas.ReadChanges(meta.ChangeQuery{
		Span: p.span, After: r.after, Through: r.through, MaxBytes: pageBytes,
		Position: meta.ChangePosition{Key: p.span.Start, Timestamp: startTimestamp},
	})
	selected, end := cutChanges(selectEffectiveChanges(changes.Changes), p.span.Start, maxDeletionBytes)
	if end != nil {
		changes.Next = meta.ChangePosition{Key: end}
	}
	for i := range selected {
		p.addChange(&selected[i])
	}
	return changes.Next, requestErr
}

// ReadChanges implements controlv1.BackupServer.
func (s *Service) ReadChanges(ctx context.Context, request *controlv1.ReadChangesRequest) (*controlv1.ReadChangesResponse, error) {
	if err := s.checkCluster(request.GetCluster()); err != nil {
		return nil, err
	}
	p, requestErr := s.newPageReader(request.GetAfter(), request.GetThrough()).readPage(ctx, request.GetCursor())
	if requestErr != nil {
		return nil, requestErr
	}
	return &controlv1.ReadChangesResponse{Records: p.records, Next: p.next}, nil
}

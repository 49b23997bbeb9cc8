package bulk

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

const (
	// scanConcurrency partitions are read at once, and each may be pagesPerPartition pages of
	// about 2 MiB ahead of the output.
	scanConcurrency   = 8
	pagesPerPartition = 4
	// A partition is 1/minPartitionCount of the ranges, but at most maxPartitionRanges.
	minPartitionCount  = 100
	maxPartitionRanges = 32
	directoryPageSize  = 4096
	// followerLag is the age at which followers are expected to serve a timestamp.
	followerLag    = time.Second
	releaseTimeout = 2 * time.Second
	// failedExportHoldTTL is short, because the failures of each timestamp add a hold, and a cluster allows only 1,000.
	failedExportHoldTTL = 10 * time.Minute
)

// ExportOptions selects the snapshot.
type ExportOptions struct {
	// Prefix restricts the export to the keys that have it.
	Prefix []byte
	// Timestamp is the time of the snapshot. Zero includes every write acknowledged before the call.
	Timestamp client.Timestamp
	// IsTimestampRelative is true if a repeat of the command would compute another Timestamp.
	IsTimestampRelative bool
	// ReportProgress, if set, is called with the number of partitions written so far, and their total.
	ReportProgress func(writtenCount, totalCount int)
}

// ExportResult describes a complete export.
type ExportResult struct {
	Timestamp client.Timestamp
	RowCount  int64
	SHA256    string
	// FollowerFraction is the fraction of the reads of ranges that followers served.
	FollowerFraction float64
	// UnreachableNodes lists the nodes that ExportReachable has done without.
	UnreachableNodes []client.NodeID
}

// scanPart is an interval of keys, and the source of its pages at the export's timestamp.
type scanPart struct {
	span meta.Span
	// cursor starts the part. It fails after a recovery, which may have dropped writes that earlier parts have shown.
	cursor   string
	readPage func(context.Context, client.ScanRequest) (client.ReadResult, error)
}

// partition is consecutive parts that one goroutine reads.
type partition struct {
	parts []scanPart
	// pages is closed after the last page, and only then.
	pages chan exportPage
}

type exportPage struct {
	lines    []byte
	rowCount int
	servedBy []client.ServedBy
}

// exportHoldOptions allows a partial hold, because the exported ranges may have a timestamp that others have collected.
var exportHoldOptions = router.HoldOptions{Label: "export", AllowsPartial: true}

// Export writes all rows at one timestamp to output, in key order, reading from the nearest replicas.
// It holds the timestamp against garbage collection for as long as it runs. After an error, the output
// has no end record, and an absolute options.Timestamp stays held for failedExportHoldTTL, so that the export can be repeated.
func Export(ctx context.Context, database *client.Client, output io.Writer, options ExportOptions) (ExportResult, error) {
	return ExportToDestination(ctx, database, func(write func(io.Writer) error) error { return write(output) }, options)
}

// Destination opens an output, calls write once, and then completes the output, as by syncing and renaming a file.
type Destination func(write func(io.Writer) error) error

// ExportToDestination is Export, whose hold also lasts until destination has completed the output.
func ExportToDestination(ctx context.Context, database *client.Client, destination Destination, options ExportOptions) (result ExportResult, err error) {
	topology := database.GetTopology()
	timestamp, err := chooseTimestamp(ctx, database, options)
	if err != nil {
		return ExportResult{}, fmt.Errorf("choosing the export's timestamp: %w", err)
	}
	holdOptions, isRepeatable := exportHoldOptions, options.Timestamp != 0 && !options.IsTimestampRelative
	if isRepeatable {
		holdOptions.MinTTL = failedExportHoldTTL // After an outage has ended the export, no call can prolong the hold.
	}
	holdCtx := router.WithHoldOptions(ctx, holdOptions)
	var hold *client.Hold
	if err := retry.RepeatAttempt(ctx, isTransient, func() (err error) { hold, err = database.HoldHistory(holdCtx, timestamp); return err }); err != nil {
		return ExportResult{}, fmt.Errorf("holding timestamp %s: %w", timestamp, err)
	}
	defer func() {
		if err != nil && isRepeatable {
			releaseHold(router.WithReleaseDelay(ctx, failedExportHoldTTL), hold)
		} else {
			releaseHold(ctx, hold)
		}
	}()
	spans, err := listPartitionSpans(ctx, database, meta.NewPrefixSpan(options.Prefix))
	if err != nil {
		return ExportResult{}, fmt.Errorf("listing ranges: %w", err)
	}
	if err := retry.SleepFor(ctx, min(followerLag, timestamp.Add(followerLag).Sub(database.ReadClock()))); err != nil {
		return ExportResult{}, err
	}
	options.Timestamp = timestamp
	readPage := func(ctx context.Context, request client.ScanRequest) (client.ReadResult, error) {
		return database.ScanPage(router.WithProgressTimeout(ctx, retry.Timeout/2), request, client.ReadOptions{Timestamp: timestamp})
	}
	partitions := make([][]scanPart, len(spans))
	for i, span := range spans {
		partitions[i] = []scanPart{{span: span, cursor: router.NewCursor(topology, timestamp, span), readPage: readPage}}
	}
	err = destination(func(output io.Writer) (err error) {
		result, err = writeExport(ctx, output, partitions, options)
		return err
	})
	return result, err
}

func releaseHold(ctx context.Context, hold *client.Hold) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	// A hold that is not released expires.
	_ = hold.Release(ctx)
}

// writeExport reads the partitions concurrently, and writes them in order.
func writeExport(ctx context.Context, output io.Writer, partsByPartition [][]scanPart, options ExportOptions) (ExportResult, error) {
	group, groupContext := errgroup.WithContext(ctx)
	partitions, limit := make(chan partition, scanConcurrency-1), newConcurrencyLimit(scanConcurrency)
	group.Go(func() error {
		for _, parts := range partsByPartition {
			next := partition{parts: parts, pages: make(chan exportPage, pagesPerPartition)}
			if err := sendItem(groupContext, partitions, next); err != nil {
				return err
			}
			group.Go(func() error { return scanPartition(groupContext, next, limit) })
		}
		return nil
	})
	var result ExportResult
	group.Go(func() (err error) {
		result, err = writePartitions(groupContext, output, partitions, len(partsByPartition), options)
		return err
	})
	err := group.Wait()
	return result, err
}

func chooseTimestamp(ctx context.Context, database *client.Client, options ExportOptions) (client.Timestamp, error) {
	// A strong scan asks every leaseholder for a timestamp, which can take longer than one request may.
	ctx = router.WithTimeout(ctx, retry.Timeout)
	if options.Timestamp != 0 {
		// The read refuses a timestamp that is in the future, or has been collected.
		canRetry := func(err error) bool { return isTransient(err) && !errors.Is(err, client.ErrTimestampRefused) }
		return options.Timestamp, retry.RepeatAttempt(ctx, canRetry, func() error {
			_, err := database.ScanPage(ctx, client.ScanRequest{Prefix: options.Prefix, Limit: 1}, client.ReadOptions{Timestamp: options.Timestamp})
			return err
		})
	}
	var page client.ReadResult
	err := retry.RepeatAttempt(ctx, isTransient, func() (err error) {
		page, err = database.ScanPage(ctx, client.ScanRequest{Prefix: options.Prefix, Limit: 1}, client.ReadOptions{})
		return err
	})
	return page.ReadTimestamp, err
}

// listPartitionSpans divides span at range boundaries. The result covers span whatever the directory says.
func listPartitionSpans(ctx context.Context, database *client.Client, span meta.Span) ([]meta.Span, error) {
	starts := [][]byte{span.Start}
	for isComplete := false; !isComplete; {
		var ranges []client.Range
		if err := retry.RepeatAttempt(ctx, isTransient, func() (err error) {
			ranges, err = database.ListRanges(ctx, starts[len(starts)-1], directoryPageSize)
			return err
		}); err != nil {
			return nil, err
		}
		previousCount := len(starts)
		for _, next := range ranges {
			if bytes.Compare(next.End, starts[len(starts)-1]) > 0 && span.ContainsKey(next.End) {
				starts = append(starts, next.End)
			}
		}
		isComplete = len(starts) == previousCount
	}
	var spans []meta.Span
	for chunk := range slices.Chunk(starts, getPartitionSize(len(starts))) {
		if len(spans) > 0 {
			spans[len(spans)-1].End = chunk[0]
		}
		spans = append(spans, meta.Span{Start: chunk[0], End: span.End})
	}
	return spans, nil
}

// getPartitionSize returns the number of ranges in a partition.
func getPartitionSize(rangeCount int) int {
	return min(maxPartitionRanges, 1+rangeCount/minPartitionCount)
}

func scanPartition(ctx context.Context, source partition, limit *concurrencyLimit) error {
	for _, part := range source.parts {
		if err := part.scanPages(ctx, source.pages, limit); err != nil {
			return err
		}
	}
	close(source.pages)
	return nil
}

func (p scanPart) scanPages(ctx context.Context, pages chan<- exportPage, limit *concurrencyLimit) error {
	request := client.ScanRequest{Start: p.span.Start, End: p.span.End, Limit: client.MaxScanLimit, Cursor: p.cursor}
	for {
		if err := limit.acquireToken(ctx); err != nil {
			return err
		}
		var result client.ReadResult
		err := limit.repeatRequest(ctx, func() (err error) {
			result, err = p.readPage(ctx, request)
			return err
		})
		if err != nil {
			return fmt.Errorf("reading from key %.64q: %w", request.Start, err)
		}
		if err := sendItem(ctx, pages, encodePage(result)); err != nil {
			return err
		}
		if request.Cursor = result.Cursor; result.Cursor == "" {
			return nil
		}
	}
}

func encodePage(result client.ReadResult) exportPage {
	const syntaxBytesPerRow = 32
	byteCount := 0
	for _, item := range result.Items {
		byteCount += len(item.Key) + len(item.Value) + syntaxBytesPerRow
	}
	page := exportPage{lines: make([]byte, 0, byteCount), rowCount: len(result.Items), servedBy: result.ServedBy}
	for _, item := range result.Items {
		page.lines = appendExportRow(page.lines, item)
	}
	return page
}

// writePartitions writes the header, the pages of partitionCount partitions in order, and the end record.
func writePartitions(ctx context.Context, output io.Writer, partitions <-chan partition, partitionCount int, options ExportOptions) (ExportResult, error) {
	header := exportHeader{Version: exportVersion, Timestamp: options.Timestamp.String(), Prefix: string(options.Prefix), Note: exportNote}
	if err := writeRecord(output, header); err != nil {
		return ExportResult{}, err
	}
	result, digest := ExportResult{Timestamp: options.Timestamp}, sha256.New()
	readCounts := make(map[client.Role]float64)
	for i := range partitionCount {
		source, _, err := receiveItem(ctx, partitions)
		if err != nil {
			return ExportResult{}, err
		}
		for {
			page, isOpen, err := receiveItem(ctx, source.pages)
			if err != nil {
				return ExportResult{}, err
			}
			if !isOpen {
				break
			}
			if _, err := io.MultiWriter(output, digest).Write(page.lines); err != nil {
				return ExportResult{}, err
			}
			result.RowCount += int64(page.rowCount)
			for _, servedBy := range page.servedBy {
				readCounts[servedBy.Role]++
			}
		}
		if options.ReportProgress != nil {
			options.ReportProgress(i+1, partitionCount)
		}
	}
	result.SHA256 = hex.EncodeToString(digest.Sum(nil))
	result.FollowerFraction = readCounts[client.RoleFollower] / max(1, readCounts[client.RoleFollower]+readCounts[client.RoleLeaseholder])
	return result, writeRecord(output, exportEnd{IsEnd: true, RowCount: result.RowCount, SHA256: result.SHA256})
}

func sendItem[T any](ctx context.Context, channel chan<- T, item T) error {
	select {
	case channel <- item:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func receiveItem[T any](ctx context.Context, channel <-chan T) (item T, isOpen bool, err error) {
	select {
	case item, isOpen = <-channel:
		return item, isOpen, nil
	case <-ctx.Done():
		return item, false, context.Cause(ctx)
	}
}

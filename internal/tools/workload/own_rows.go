package workload

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

const (
	// Each scan of the check covers up to rangesPerScan ranges, and concurrentScanCount run at once.
	rangesPerScan, concurrentScanCount = 64, 32
)

// ForeignRowError names a row that a run or a load could overwrite, and that neither has written.
type ForeignRowError struct{ Key []byte }

func (e *ForeignRowError) Error() string {
	return fmt.Sprintf("the row %.64q was not written by bench", e.Key)
}

// CheckRowsOfRun returns a *ForeignRowError if the writes of config could replace another program's row. It reads all rows that they could replace.
func (c *Connection) CheckRowsOfRun(ctx context.Context, config Config) error {
	config = config.applyDefaults()
	if config.WritesPerSecond == 0 {
		return nil
	}
	space := newKeySpace(config.Spec, config.KeyCount, c.RangeStartKeys, config.Seed)
	sets := map[*keySet]bool{}
	for _, write := range config.Spec.Writes {
		switch scope := write.Popularity.Scope; {
		case write.Operation.writesCounters(): // Counters have a prefix of their own.
		case scope == ScopeNew:
			sets[space.newKeys] = true
		case scope == ScopeWritten && !write.IsConsecutive: // Consecutive keys can extend beyond their scope.
			sets[space.written] = true
		default:
			sets[space.written], sets[space.idle] = true, true
		}
	}
	for set := range sets {
		if err := c.checkRows(ctx, config.Spec.Keys, set.intervals); err != nil {
			return err
		}
	}
	return nil
}

// CheckRowsOfLoad is CheckRowsOfRun for a load.
func (c *Connection) CheckRowsOfLoad(ctx context.Context, load sample.Load) error {
	if load.KeyCount == 0 {
		return nil
	}
	var set keySet
	start, end := load.FirstKey, load.FirstKey+sample.KeyIndex(load.KeyCount)
	for _, rangeStart := range append(findRangeStarts(load.Shape, int(end), c.RangeStartKeys), end) {
		if rangeStart > start {
			set.addInterval(start, int(rangeStart-start))
			start = rangeStart
		}
	}
	return c.checkRows(ctx, load.Shape, set.intervals)
}

// checkRows takes ascending intervals.
func (c *Connection) checkRows(ctx context.Context, shape sample.KeyShape, intervals []keyInterval) error {
	// Nearby followers serve the present timestamp within a moment. Strong scans would each cross regions several times.
	options := client.ReadOptions{Timestamp: c.GetClient().ReadClock()}
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(concurrentScanCount)
	scan := func(request client.ScanRequest) iter.Seq2[client.Item, error] {
		return c.GetClient().Scan(ctx, request, options)
	}
	for index := 0; index < len(intervals); {
		start := intervals[index].firstKey
		end := start
		for last := min(index+rangesPerScan, len(intervals)); index < last && intervals[index].firstKey == end; index++ {
			end += sample.KeyIndex(intervals[index].keyCount)
		}
		if start < end {
			request := client.ScanRequest{Start: shape.AppendKey(nil, start), End: append(shape.AppendKey(nil, end-1), 0)}
			scans.Go(func() error { return checkInterval(ctx, request, scan) })
		}
	}
	return scans.Wait()
}

// checkInterval continues after the last row if the cluster is busy, as it is when other loaders have begun to write.
func checkInterval(ctx context.Context, request client.ScanRequest, scan func(client.ScanRequest) iter.Seq2[client.Item, error]) error {
	return retry.RepeatAttempt(ctx, isTransientReadError, func() error {
		for item, err := range scan(request) {
			if err != nil {
				return fmt.Errorf("look for the rows of other programs: %w", err)
			}
			if _, isOwn := sample.ParseValue(item.Key, item.Value); !isOwn {
				return &ForeignRowError{Key: item.Key}
			}
			request.Start = append(slices.Clip(item.Key), 0)
		}
		return nil
	})
}

func isTransientReadError(err error) bool {
	cause, isRequestError := errors.AsType[*meta.Error](err)
	return isRequestError && (cause.Code == meta.CodeNotClosed || cause.Code == meta.CodeOverloaded || cause.Code == meta.CodeUnavailable)
}

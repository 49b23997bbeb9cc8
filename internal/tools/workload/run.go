// Package workload generates load against a cluster, measures it, and has every answer checked.
//
// A run has lanes, each of which sends a share of one region's reads or writes
// through a Driver. In an open loop a lane follows a fixed schedule, and latency counts from the
// scheduled start, so a stalled store cannot slow its own measurement down. Completions update
// the histograms and the checker.Recorder of a sink. After the load the run reads back every written
// key, and checks the history.
package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/cpu"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/tools/checker"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

// fenceOffset is how far the timestamp of an earlier write may be ahead of the generator's clock.
const fenceOffset = time.Second

// run is the state that all lanes share.
type run struct {
	config Config
	spec   Spec
	space  *keySpace
	// readModes[i] is the mode of spec.Reads[i].
	readModes         []meta.ReadMode
	readMix, writeMix operationMix
	writer            sample.WriterID
	sinks             *sinkSet
	readBackKeys      keyBitmap
	counters          []checker.Counter
	watches           watchSet

	origin time.Time
	// end is the time since origin before which requests are scheduled.
	end time.Duration

	_            cpu.CacheLinePad
	nextSequence atomic.Uint32
	_            cpu.CacheLinePad
}

// Run generates the load and returns its report. A wrong answer is no error: see Report.ViolationCount.
// The end of ctx ends the load early, after which Run still reads back, checks and reports.
func Run(ctx context.Context, config Config) (*Report, error) {
	r, err := newRun(config.applyDefaults())
	if err != nil {
		return nil, err
	}
	file, err := createHistoryFile(config.HistoryPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if retry.SleepFor(ctx, time.Until(config.StartTime)) != nil {
		return nil, ctx.Err()
	}

	assumptions := checker.Assumptions{Shape: r.spec.Keys, Writer: r.writer, Fence: config.Target.Regions[0].Driver.GetTimestamp(fenceOffset)}
	if config.IsLoaded {
		assumptions.LoadedKeyCount = config.KeyCount
	}
	history := checker.NewHistoryWriter(file, assumptions)
	if err := r.startWatches(ctx, history); err != nil {
		err = r.watches.finishWatches(err)
		_, finishErr := history.Finish(nil)
		return nil, errors.Join(err, finishErr)
	}
	measured, loadErr := r.generateLoad(ctx, history)
	ctx = context.WithoutCancel(ctx)
	if loadErr == nil && config.BeforeReadBack != nil {
		loadErr = config.BeforeReadBack(ctx)
	}
	loadErr = r.watches.finishWatches(loadErr)
	if measured.Watches = r.watches.measured; loadErr == nil {
		measured.UnverifiedKeyCount = r.runReadBack() + r.verifyCounters()
	}
	attachment, err := json.Marshal(measured)
	recorded, finishErr := history.Finish(attachment)
	if err := errors.Join(loadErr, err, finishErr); err != nil {
		return nil, err
	}
	if config.Generator.Count > 1 {
		return measured.buildReport(recorded), nil
	}
	return CheckHistories(ctx, []*os.File{file}, checker.Options{})
}

// CheckHistories checks the histories of all generators of one run, and returns their combined report.
func CheckHistories(ctx context.Context, files []*os.File, options checker.Options) (*Report, error) {
	var histories []*checker.History
	var combined measurements
	for _, file := range files {
		history, err := checker.OpenHistory(file)
		if err != nil {
			return nil, err
		}
		var measured measurements
		if err := json.Unmarshal(history.GetAttachment(), &measured); err != nil {
			return nil, fmt.Errorf("history %s: %w", file.Name(), err)
		}
		if measured.GeneratorCount != len(files) {
			return nil, fmt.Errorf("history %s is one of %d, but %d were given", file.Name(), measured.GeneratorCount, len(files))
		}
		histories = append(histories, history)
		combined.mergeMeasurements(&measured)
	}
	result, err := checker.Check(ctx, histories, options)
	if err != nil {
		return nil, err
	}
	return combined.buildReport(result), nil
}

func newRun(config Config) (*run, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if config.KeyCount == 0 || len(config.Target.Regions) == 0 {
		return nil, fmt.Errorf("the run has %d keys and %d regions, expected at least one of each", config.KeyCount, len(config.Target.Regions))
	}
	r := &run{
		config: config,
		spec:   config.Spec,
		space:  newKeySpace(config.Spec, config.KeyCount, config.Target.RangeStartKeys, config.Seed),
		// The ID ignores the seed, so that the values of a repeated run differ. The lowest and highest IDs are reserved.
		writer: 1 + rand.N[sample.WriterID](math.MaxUint32-1),
		end:    config.WarmUp + config.Duration,
	}
	r.readBackKeys = newKeyBitmap(config.KeyCount + r.space.newKeys.keyCount)
	r.counters = r.newCounters()
	_, hasTransactions := config.Target.Regions[0].Driver.(transactionDriver)
	errs := []error{r.spec.checkDriver(config.Target.Regions[0].Driver)}
	for i := range r.spec.Reads {
		r.readModes = append(r.readModes, readModes[r.spec.Reads[i].Mode])
		errs = append(errs, r.readMix.addComponent(&r.spec.Reads[i].RequestSpec, r.space, config.Generator))
	}
	for i := range r.spec.Writes {
		if operation := r.spec.Writes[i].Operation; !hasTransactions && (operation.isCommit() || operation.writesCounters()) {
			errs = append(errs, fmt.Errorf("the target does not support the operation %s", operation))
		}
		errs = append(errs, r.writeMix.addComponent(&r.spec.Writes[i].RequestSpec, r.space, config.Generator))
	}
	return r, errors.Join(errs...)
}

func createHistoryFile(path string) (*os.File, error) {
	if path != "" {
		return os.Create(path)
	}
	file, err := os.CreateTemp("", "tidemark-history-")
	if err != nil {
		return nil, err
	}
	// The open file outlives its name, so not even SIGKILL leaves it behind.
	return file, os.Remove(file.Name())
}

func (r *run) getElapsed() time.Duration { return time.Since(r.origin) }

func (r *run) isMeasured(elapsed time.Duration) bool {
	return elapsed >= r.config.WarmUp && elapsed < r.end
}

func (r *run) getInterval(invoked, returned time.Duration) checker.Interval {
	origin := checker.Time(r.origin.UnixMicro())
	return checker.Interval{Invoked: origin + checker.Time(invoked.Microseconds()), Returned: origin + checker.Time(returned.Microseconds())}
}

// generateLoad runs all lanes, and the measurement of the nodes, to their end.
func (r *run) generateLoad(ctx context.Context, history *checker.HistoryWriter) (*measurements, error) {
	measured := &measurements{
		GeneratorCount: r.config.Generator.Count, KeyCount: r.space.keyCount,
		RangeCount: len(r.space.rangeStarts), WrittenRangeCount: len(r.space.written.intervals),
	}
	lanes := r.appendLanes(nil, r.config.ReadsPerSecond, false)
	lanes = r.appendLanes(lanes, r.config.WritesPerSecond, true)
	r.sinks = newSinkSet(history, len(r.config.Target.Regions), len(lanes))

	r.origin = time.Now()
	r.watches.hasLoadStarted.Store(true)
	group, ctx := errgroup.WithContext(ctx)
	var openLanes []*lane
	for _, l := range lanes {
		if l.rate != MaxRate {
			openLanes = append(openLanes, l)
			continue
		}
		group.Go(func() error {
			l.runClosedLoop(ctx)
			return nil
		})
	}
	for _, p := range assignPacers(openLanes) {
		group.Go(func() error { return p.runSchedules(ctx, r) })
	}
	group.Go(func() error {
		r.measureUsage(ctx, measured)
		return nil
	})
	err := group.Wait()

	for _, l := range lanes {
		l.waitUntilIdle()
	}
	for _, each := range r.sinks.sinks {
		for i, region := range r.config.Target.Regions {
			measured.getRegion(region.Name).mergeMeasurements(&each.regions[i])
		}
	}
	return measured, err
}

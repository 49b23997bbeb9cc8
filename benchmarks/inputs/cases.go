package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

// suite is a list of cases that run in order on one cluster.
type suite struct {
	sample        localcluster.Sample
	memoryBytes   int64
	nodeArguments []string
	cases         []inputCase
}

// inputCase is one kind of load.
type inputCase struct {
	name string
	// run, if set, precedes the load. A case without rates consists of it alone.
	run func(*session, context.Context) error
	// disturb, if set, starts with the measured period.
	disturb func(*session, context.Context) error

	// The rates are those of the Go client.
	readsPerSecond, writesPerSecond float64
	read                            workload.ReadSpec
	write                           workload.WriteSpec
	burst                           workload.Burst
	// keys and keyCount default to the suite's shipments.
	keys        sample.KeyShape
	keyCount    int
	minDuration time.Duration
	// isCold skips the warm-up, and isMeasuredOnce all interfaces but the first.
	hasDeletedKeys, isCold, isMeasuredOnce bool
}

const (
	pointReadsPerSecond = 50_000
	mixWritesPerSecond  = pointReadsPerSecond / harness.ReadsPerWrite
	rowsPerSecond       = 1_000_000
	versionCount        = 100_000
	deletedKeyCount     = 200_000
)

var (
	shipments = localcluster.Sample{KeyCount: 1_000_000, RangeCount: 1000, ValueBytes: workload.DefaultValueBytes}
	uniform   = workload.Popularity{Distribution: workload.DistributionUniform}
	absentGet = workload.ReadSpec{RequestSpec: newGet(1, uniform).RequestSpec, AbsentFraction: 1}
)

func listSuites() []suite {
	const smallMemoryBytes, largeValueBytes = 128 * mebibyte, 1024
	return []suite{
		{sample: shipments, cases: slices.Concat(listSizeCases(), listModeCases(), listSkewCases(), listHistoryCases(), listValueCases(), listWriteCases(), []inputCase{
			{name: "command line", run: (*session).measureCommands},
		})},
		{
			sample:      localcluster.Sample{KeyCount: 10 * smallMemoryBytes / largeValueBytes, RangeCount: 1000, ValueBytes: largeValueBytes},
			memoryBytes: smallMemoryBytes, cases: listLargeDataCases(),
		},
		{sample: shipments, nodeArguments: []string{"--retention=5s"}, cases: listTailCases()},
	}
}

func newRequest(operation workload.Operation, keyCount int, popularity workload.Popularity) workload.RequestSpec {
	return workload.RequestSpec{Operation: operation, KeyCount: workload.IntRange{Min: keyCount, Max: keyCount}, Popularity: popularity}
}

func newGet(keyCount int, popularity workload.Popularity) workload.ReadSpec {
	return workload.ReadSpec{RequestSpec: newRequest(workload.OperationGet, keyCount, popularity)}
}

func newScan(keyCount int, popularity workload.Popularity) workload.ReadSpec {
	return workload.ReadSpec{RequestSpec: newRequest(workload.OperationScan, keyCount, popularity)}
}

func newPut(keyCount int, popularity workload.Popularity) workload.WriteSpec {
	return workload.WriteSpec{RequestSpec: newRequest(workload.OperationPut, keyCount, popularity)}
}

func listSizeCases() []inputCase {
	cases := []inputCase{{name: "get, just loaded", readsPerSecond: pointReadsPerSecond, read: newGet(1, uniform), isCold: true, isMeasuredOnce: true}}
	for _, keyCount := range []int{1, 10, 100, 1000} {
		rate := min(pointReadsPerSecond, rowsPerSecond/4/float64(keyCount))
		cases = append(cases, inputCase{name: fmt.Sprintf("get %d", keyCount), readsPerSecond: rate, read: newGet(keyCount, uniform)})
	}
	for _, rowCount := range []int{10, 100, 1000, 10_000, 100_000} {
		rate := min(pointReadsPerSecond/2, rowsPerSecond/float64(rowCount))
		cases = append(cases, inputCase{name: fmt.Sprintf("scan %d", rowCount), readsPerSecond: rate, read: newScan(rowCount, uniform)})
	}
	return append(cases,
		inputCase{name: "absent key", readsPerSecond: pointReadsPerSecond, read: absentGet},
		inputCase{name: "get, just restarted", run: (*session).restartNodes, readsPerSecond: pointReadsPerSecond, read: newGet(1, uniform), isCold: true, isMeasuredOnce: true})
}

func listModeCases() (cases []inputCase) {
	for _, mode := range []workload.ReadMode{workload.ModeBounded, workload.ModeStrong} {
		get, getMany, scan := newGet(1, uniform), newGet(100, uniform), newScan(100, uniform)
		get.Mode, getMany.Mode, scan.Mode = mode, mode, mode
		cases = append(cases,
			inputCase{name: fmt.Sprintf("%s get 1", mode), readsPerSecond: pointReadsPerSecond, read: get},
			inputCase{name: fmt.Sprintf("%s get 100", mode), readsPerSecond: 1000, read: getMany},
			inputCase{name: fmt.Sprintf("%s scan 100", mode), readsPerSecond: 10_000, read: scan})
	}
	get := newGet(1, uniform)
	get.Mode = workload.ModeStrong
	return append(cases, newMixCase("mix, strong get 1", func(c *inputCase) { c.read = get }))
}

// newMixCase returns the default workload: point reads with Zipf popularity, and one write per 12.5 reads.
func newMixCase(name string, change func(*inputCase)) inputCase {
	c := inputCase{name: name, readsPerSecond: pointReadsPerSecond, writesPerSecond: mixWritesPerSecond}
	change(&c)
	return c
}

func listSkewCases() []inputCase {
	hot := workload.Popularity{Distribution: workload.DistributionZipf, Scope: workload.ScopeSpan, SpanStart: 0.5, SpanKeyCount: 100}
	moving := workload.Popularity{Distribution: workload.DistributionZipf, Scope: workload.ScopeSpan, Exponent: 1.1, MoveEvery: time.Second}
	appended := workload.Popularity{Distribution: workload.DistributionSequential, Scope: workload.ScopeNew}
	return []inputCase{
		newMixCase("mix", func(*inputCase) {}),
		newMixCase("mix, hot range", func(c *inputCase) { c.read, c.write = newGet(1, hot), newPut(1, hot) }),
		newMixCase("mix, moving hot spot", func(c *inputCase) { c.read, c.write = newGet(1, moving), newPut(1, moving) }),
		newMixCase("mix, appends", func(c *inputCase) { c.write = newPut(1, appended) }),
		newMixCase("mix, scan 100 of a hot span", func(c *inputCase) {
			span := workload.Popularity{Distribution: workload.DistributionZipf, Scope: workload.ScopeSpan, SpanStart: 0.25, SpanKeyCount: 10_000}
			c.readsPerSecond, c.read, c.write = rowsPerSecond/100, newScan(100, span), newPut(1, span)
		}),
		newMixCase("mix, bursts of 5x", func(c *inputCase) {
			c.burst = workload.Burst{Period: time.Second, Duration: 100 * time.Millisecond, Factor: 5}
		}),
	}
}

func listHistoryCases() []inputCase {
	versioned, deleted := sample.KeyShape{Prefix: "versioned/", DigitCount: 10}, sample.KeyShape{Prefix: "deleted/", DigitCount: 10}
	first := workload.Popularity{Scope: workload.ScopeSpan, SpanKeyCount: 1}
	queue := workload.Popularity{Distribution: workload.DistributionUniform, Scope: workload.ScopeSpan, SpanKeyCount: deletedKeyCount + 1}
	loadVersions := func(s *session, ctx context.Context) error { return s.loadVersions(ctx, versioned) }
	loadDeleted := func(s *session, ctx context.Context) error { return s.loadDeletedKeys(ctx, deleted) }
	return []inputCase{
		{name: "100,000 versions, get", run: loadVersions, keys: versioned, keyCount: 1, readsPerSecond: pointReadsPerSecond, writesPerSecond: mixWritesPerSecond, read: newGet(1, first), write: newPut(1, first)},
		{name: "100,000 versions, scan", run: loadVersions, keys: versioned, keyCount: 1, readsPerSecond: pointReadsPerSecond / 2, read: newScan(1, first)},
		{name: "deleted span, get", run: loadDeleted, keys: deleted, keyCount: deletedKeyCount, hasDeletedKeys: true, readsPerSecond: pointReadsPerSecond, read: newGet(1, uniform)},
		{name: "deleted span, scan 10000", run: loadDeleted, keys: deleted, keyCount: deletedKeyCount + 1, hasDeletedKeys: true, readsPerSecond: 1000, read: newScan(10_000, queue)},
	}
}

func listValueCases() (cases []inputCase) {
	const bytesPerSecond, totalBytes = 400 * mebibyte, 64 * mebibyte
	for _, valueBytes := range []int{16, 4 << 10, 64 << 10, mebibyte} {
		keys, keyCount := sample.KeyShape{Prefix: fmt.Sprintf("sized%d/", valueBytes), DigitCount: 10}, min(totalBytes/valueBytes, 100_000)
		all := workload.Popularity{Distribution: workload.DistributionUniform, Scope: workload.ScopeAll}
		write, rate := newPut(1, all), min(pointReadsPerSecond, bytesPerSecond/float64(valueBytes))
		write.ValueBytes = workload.IntRange{Min: valueBytes, Max: valueBytes}
		cases = append(cases, inputCase{
			name: fmt.Sprintf("mix, values of %d bytes", valueBytes), keys: keys, keyCount: keyCount,
			run:            func(s *session, ctx context.Context) error { return s.loadKeys(ctx, keys, keyCount, valueBytes) },
			readsPerSecond: rate, writesPerSecond: rate / harness.ReadsPerWrite, read: newGet(1, all), write: write,
		})
	}
	return cases
}

// listWriteCases has keys of its own, because it deletes some.
func listWriteCases() []inputCase {
	const keyCount, longKeyBytes = 20_000, 1000
	all := workload.Popularity{Distribution: workload.DistributionUniform, Scope: workload.ScopeAll}
	newWriteCase := func(name string, keys sample.KeyShape, operation workload.Operation) inputCase {
		return newMixCase("mix, "+name, func(c *inputCase) {
			c.keys, c.keyCount, c.read, c.write.RequestSpec = keys, keyCount, newGet(1, all), newRequest(operation, 1, all)
			c.hasDeletedKeys = operation == workload.OperationDelete
			c.run = func(s *session, ctx context.Context) error {
				return s.loadKeys(ctx, keys, keyCount, workload.DefaultValueBytes)
			}
		})
	}
	longKeys := newWriteCase("long keys", sample.KeyShape{Prefix: "long/", DigitCount: 10, SuffixBytes: longKeyBytes}, workload.OperationPut)
	longKeyScans := longKeys
	longKeyScans.name, longKeyScans.readsPerSecond, longKeyScans.read = "mix, scan 100 of long keys", 2000, newScan(100, all)
	return []inputCase{
		newWriteCase("conditional puts", sample.KeyShape{Prefix: "conditional/", DigitCount: 10}, workload.OperationConditionalPut),
		newWriteCase("deletes", sample.KeyShape{Prefix: "expiring/", DigitCount: 10}, workload.OperationDelete),
		longKeys, longKeyScans,
	}
}

func listLargeDataCases() []inputCase {
	const rate = pointReadsPerSecond / 2
	return []inputCase{
		{name: "10x memory, uniform get", readsPerSecond: rate, read: newGet(1, uniform)},
		{name: "10x memory, absent key", readsPerSecond: rate, read: absentGet},
		{name: "10x memory, scan 100", readsPerSecond: 1000, read: newScan(100, uniform)},
		{name: "10x memory, mix", readsPerSecond: rate, writesPerSecond: rate / harness.ReadsPerWrite},
	}
}

// listTailCases runs with a short retention, so that versions are collected throughout.
func listTailCases() []inputCase {
	newTailCase := func(name string, change func(*inputCase)) inputCase {
		c := newMixCase("tail, "+name, change)
		c.minDuration, c.isMeasuredOnce = 10*time.Second, true
		return c
	}
	return []inputCase{
		newTailCase("collection", func(*inputCase) {}),
		newTailCase("compactions", func(c *inputCase) {
			c.writesPerSecond, c.write = 400, newPut(100, workload.Popularity{Distribution: workload.DistributionUniform, Scope: workload.ScopeAll})
		}),
		newTailCase("snapshots", func(c *inputCase) { c.disturb = (*session).addNodes }),
	}
}

package workload

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/checker"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

const testKeyCount = 200

func newTestConfig(driver Driver) Config {
	return Config{
		Target: Target{
			Regions:        []Region{{Name: "east", Driver: driver}, {Name: "west", Driver: driver}},
			RangeStartKeys: sample.Shipments.ListSplitKeys(testKeyCount, 20),
		},
		KeyCount: testKeyCount, IsLoaded: true, ReadsPerSecond: 2000, WritesPerSecond: 500,
		Duration: 400 * time.Millisecond, Staleness: 10 * time.Millisecond, Timeout: 30 * time.Second,
	}
}

func runTestLoad(t testing.TB, config Config) *Report {
	t.Helper()
	report, err := Run(t.Context(), config)
	testkit.RequireNoError(t, err)
	return report
}

func TestOpenLoopSendsItsScheduleAndChecksEveryRead(t *testing.T) {
	report := runTestLoad(t, newTestConfig(newMemoryStore()))
	if report.ReadLatency.Count != 800 || report.WriteLatency.Count != 200 || report.CheckedReadCount != 800 || report.ViolationCount != 0 {
		t.Errorf("%d reads, %d writes, %d checked reads and violations %v, expected 800, 200, 800 and none",
			report.ReadLatency.Count, report.WriteLatency.Count, report.CheckedReadCount, report.Examples)
	}
	// The only replica is in the east, so the west's reads are misses and its writes are remote.
	if report.FollowerHitFraction != 0.5 || report.LocalWriteLatency.Count != 100 || report.Regions["west"].FollowerMissCount != 400 {
		t.Errorf("the hit fraction is %g with %d local writes, expected 0.5 and 100", report.FollowerHitFraction, report.LocalWriteLatency.Count)
	}
	var summary strings.Builder
	if err := report.PrintSummary(&summary); err != nil || !strings.Contains(summary.String(), "400 misses in 800 reads") {
		t.Errorf("the summary is %q with error %v", summary.String(), err)
	}
}

func TestRunDetectsDefectiveStores(t *testing.T) {
	lagging := newMemoryStore()
	lagging.followerLag = time.Minute
	if report := runTestLoad(t, newTestConfig(lagging)); report.CountsByKind[checker.MissedWrite] == 0 {
		t.Errorf("a lagging follower caused the violations %v, expected missed writes", report.CountsByKind)
	}

	dropping := newMemoryStore()
	dropping.dropEvery = 2
	config := newTestConfig(dropping)
	config.ReadsPerSecond = 0
	if report := runTestLoad(t, config); report.CountsByKind[checker.LostWrite] == 0 {
		t.Errorf("dropped writes caused the violations %v, expected lost writes", report.CountsByKind)
	}
}

func TestRunDetectsPartialCommitsAndLostIncrements(t *testing.T) {
	truncating, dropping, droppingAdditions := newMemoryStore(), newMemoryStore(), newMemoryStore()
	truncating.truncatesUnknownCommits, dropping.dropEvery, droppingAdditions.dropEvery = true, 50, 50
	for _, test := range []struct {
		store        *memoryStore
		write        RequestSpec
		expectedKind checker.ViolationKind
	}{
		{truncating, RequestSpec{Operation: OperationCommit, KeyCount: IntRange{4, 4}}, checker.LostWrite},
		{dropping, RequestSpec{Operation: OperationIncrement}, checker.WrongSum},
		{droppingAdditions, RequestSpec{Operation: OperationAddition}, checker.WrongSum},
	} {
		config := newTestConfig(test.store)
		config.ReadsPerSecond, config.Spec.Writes = 0, []WriteSpec{{RequestSpec: test.write}}
		if report := runTestLoad(t, config); report.CountsByKind[test.expectedKind] == 0 {
			t.Errorf("a defective %s caused the violations %v, expected %s", test.write.Operation, report.CountsByKind, test.expectedKind)
		}
	}
}

// batchingStore takes point reads in batches, and answers them in reverse order.
type batchingStore struct{ *memoryStore }

func (s batchingStore) startGets(request *ReadRequest, done func(int, client.GetResult, error)) {
	for index, key := range slices.Backward(request.Keys) {
		s.StartRead(&ReadRequest{Keys: [][]byte{key}, Mode: request.Mode, Bound: request.Bound}, readReceiverFunc(func(answer *ReadAnswer, err error) {
			result := client.GetResult{ReadTimestamp: answer.timestamp, ServedBy: answer.servedBy[0], IsFound: len(answer.rows) > 0}
			if result.IsFound {
				result.Item = client.Item{Key: answer.rows[0].Key, Value: answer.rows[0].Value, Timestamp: answer.rows[0].Timestamp}
			}
			done(index, result, err)
		}))
	}
}

func TestBatchedReadsAreMeasuredAndCheckedOneByOne(t *testing.T) {
	store := batchingStore{newMemoryStore()}
	config := newTestConfig(store)
	config.PacingInterval, config.Spec.Reads = 100*time.Millisecond, []ReadSpec{{AbsentFraction: 0.2}}
	report := runTestLoad(t, config)
	if report.ReadLatency.Count != 800 || report.CheckedReadCount != 800 || report.ViolationCount != 0 || report.ReadLatency.P50 < 45 {
		t.Errorf("the read latency is %+v, with %d checked reads and violations %v, expected 800 reads with a median of half a tick, and none",
			report.ReadLatency, report.CheckedReadCount, report.Examples)
	}
	store = batchingStore{newMemoryStore()}
	store.followerLag = time.Minute
	if report := runTestLoad(t, newTestConfig(store)); report.CountsByKind[checker.MissedWrite] == 0 {
		t.Errorf("a lagging follower caused the violations %v, expected missed writes", report.CountsByKind)
	}
}

func TestExampleWorkloadsPassOnACorrectStore(t *testing.T) {
	testkit.SkipInQuickRun(t)
	paths, err := filepath.Glob("../../../benchmarks/workloads/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d workload files with error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(newMemoryStore())
			var err error
			if config.Spec, err = ReadSpecFile(path); err != nil {
				t.Fatal(err)
			}
			config.IsLoaded = config.Spec.GetKeyShape() == sample.Shipments
			config.ReadsPerSecond, config.WritesPerSecond = 500, 100
			report := runTestLoad(t, config)
			if report.ViolationCount != 0 || report.CheckedReadCount == 0 || report.CheckedWriteCount == 0 {
				t.Errorf("checked %d reads and %d writes, with the violations %v", report.CheckedReadCount, report.CheckedWriteCount, report.Examples)
			}
		})
	}
}

// stallingStore blocks its first read, and refuses all writes.
type stallingStore struct {
	*memoryStore
	stall *sync.Once
}

func (s stallingStore) StartRead(request *ReadRequest, receiver ReadReceiver) {
	s.stall.Do(func() { time.Sleep(400 * time.Millisecond) })
	s.memoryStore.StartRead(request, receiver)
}

func (stallingStore) StartWrite(call *WriteCall) {
	call.FailAll(client.ErrOverloaded)
	call.Finish()
}

func TestLatencyCountsFromTheScheduleAndFailuresAreMisses(t *testing.T) {
	report := runTestLoad(t, newTestConfig(stallingStore{newMemoryStore(), &sync.Once{}}))
	if report.ReadLatency.Count != 800 || report.ReadLatency.P50 < 190 {
		t.Errorf("a stall of 400 ms gave the read latency %+v, expected 800 reads with a median of at least 190 ms", report.ReadLatency)
	}
	if report.WriteFailures[meta.CodeOverloaded] != 200 || report.Seconds[0].FailedWriteCount != 200 || report.WriteP99Milliseconds < 29_000 {
		t.Errorf("the write failures are %v with a p99 of %g ms, expected 200 at the timeout", report.WriteFailures, report.WriteP99Milliseconds)
	}
}

func TestClosedLoopEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	config := newTestConfig(newMemoryStore())
	config.ReadsPerSecond, config.Duration = MaxRate, time.Hour
	config.OnMeasurementStart = func() {
		go func() {
			defer cancel()
			testkit.SleepExcludingStalls(300 * time.Millisecond)
		}()
	}
	report, err := Run(ctx, config)
	if err != nil || report.DurationSeconds > 600 || report.CheckedReadCount == 0 || report.ViolationCount != 0 {
		t.Fatalf("the report is %+v with error %v", report, err)
	}
}

func TestHistoriesOfSeveralGeneratorsAreCheckedTogether(t *testing.T) {
	store, files := newMemoryStore(), make([]*os.File, 2)
	var generators sync.WaitGroup
	for i := range files {
		config := newTestConfig(store)
		config.Generator, config.HistoryPath = Shard{i, 2}, filepath.Join(t.TempDir(), "history")
		generators.Go(func() {
			_, err := Run(t.Context(), config)
			if err == nil {
				files[i], err = os.Open(config.HistoryPath)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	generators.Wait()
	defer files[0].Close()
	defer files[1].Close()
	report, err := CheckHistories(t.Context(), files, checker.Options{ClockUncertainty: 50 * time.Millisecond})
	if err != nil || report.ViolationCount != 0 || report.CheckedReadCount != 1600 || report.ReadLatency.Count != 1600 {
		t.Fatalf("the report is %+v with error %v, expected 1600 correct reads", report, err)
	}
	if _, err := CheckHistories(t.Context(), files[:1], checker.Options{}); err == nil {
		t.Error("CheckHistories accepted one of two histories")
	}
}

func TestServerUsageSurvivesRestartedAndFailingNodes(t *testing.T) {
	var scrapeCounts [2]atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/healthy":
			count := scrapeCounts[0].Add(1)
			const lag = "tidemark_closed_timestamp_lag_seconds"
			fmt.Fprintf(response, "# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total %d\n# TYPE %s histogram\n", 100+2*count, lag)
			fmt.Fprintf(response, "%s_bucket{le=\"0.25\"} %d\n%[1]s_bucket{le=\"0.5\"} %[3]d\n%[1]s_count %[3]d\n", lag, 995*count, 1000*count)
		case "/restarted":
			fmt.Fprintf(response, "# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total %d\n", 5-2*scrapeCounts[1].Add(1))
		default:
			response.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	config := newTestConfig(newMemoryStore())
	config.Target.Metrics = &MetricsSource{Client: server.Client(), URLs: []string{server.URL + "/healthy", server.URL + "/restarted", server.URL + "/failing"}}
	usage := runTestLoad(t, config).Server
	if usage.CPUSeconds != 3 || usage.NodeCount != 2 || usage.FailedScrapeCount != 2 || usage.LagP99Milliseconds != 250 || usage.LagP999Milliseconds != 500 {
		t.Errorf("the usage is %+v, expected 3 CPU-seconds on 2 nodes, 2 failed scrapes, and lags of 250 and 500 ms", usage)
	}
}

func TestBurstsMultiplyTheRate(t *testing.T) {
	config := newTestConfig(newMemoryStore())
	config.Spec.Burst = Burst{Period: 200 * time.Millisecond, Duration: 100 * time.Millisecond, Factor: 4}
	if count := runTestLoad(t, config).ReadLatency.Count; count < 1990 || count > 2010 {
		t.Errorf("%d reads were scheduled, expected about 2000", count)
	}
}

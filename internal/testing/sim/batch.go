package sim

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// Batch describes consecutive seeds to run in parallel.
type Batch struct {
	FirstSeed   Seed
	SeedCount   int
	WorkerCount int
	// MaxFailureCount is the number of failures after which no further seed starts.
	MaxFailureCount int
	// HidesPauses adds pauses that no clock shows, after which a wrong staleness is counted and does not fail the seed.
	HidesPauses bool
	// HasQueueDelays makes threads report random queue delays during the fault phases, which postpones the replicas' timers.
	HasQueueDelays bool
	// FavorsTransactions gives every run several ranges, frequent transactions and more time between faults.
	FavorsTransactions bool
	// FavorsHotKeys is FavorsTransactions with many blind puts and additions of few keys, which share their locks.
	FavorsHotKeys bool
	// FavorsPausesAndRestores makes most faults of every phase a pause, a suspension, an old disk or a power loss.
	FavorsPausesAndRestores bool
	// FavorsLongOutage gives the runs without region outages a machine that misses many writes, which one in ten has anyway.
	FavorsLongOutage bool
	// FavorsFailuresDuringReboots fails a voter while another is absent, and then boots that one, mostly on an old disk.
	FavorsFailuresDuringReboots bool
	// FavorsRegionOutages gives every run the outages of whole regions, which one in ten has anyway.
	FavorsRegionOutages bool
	// FavorsStandbys gives every run two replicas per region, and enough nodes for some.
	FavorsStandbys bool
	// ForcedDisaster, unless it is empty, ends every run that has no lasting fault.
	ForcedDisaster DisasterKind
}

// Summary is the outcome of a Batch.
type Summary struct {
	RunCount      int
	SimulatedTime time.Duration
	Counts        Counts
	// Failures is in ascending order of seed.
	Failures []Result
	// ExpectedFailures are the runs that have ended at oracle.RestoredRefusal, which no restore can prevent. They have not passed.
	ExpectedFailures []Result
}

// RunBatch runs the seeds of batch.
func RunBatch(batch Batch) Summary {
	summary := Summary{Counts: Counts{}}
	var mutex sync.Mutex
	takeSeed := func() (Seed, bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if summary.RunCount == batch.SeedCount || len(summary.Failures) >= batch.MaxFailureCount {
			return 0, false
		}
		summary.RunCount++
		return batch.FirstSeed + Seed(summary.RunCount-1), true
	}
	addResult := func(result Result) {
		mutex.Lock()
		defer mutex.Unlock()
		summary.SimulatedTime += result.SimulatedTime
		summary.Counts.Add(result.Counts)
		if result.Err != nil && strings.Contains(result.Err.Error(), oracle.RestoredRefusal) {
			summary.ExpectedFailures = append(summary.ExpectedFailures, result)
		} else if result.Err != nil {
			summary.Failures = append(summary.Failures, result)
		}
	}
	var workers sync.WaitGroup
	for range batch.WorkerCount {
		workers.Go(func() {
			for seed, isTaken := takeSeed(); isTaken; seed, isTaken = takeSeed() {
				addResult(batch.RunSeed(seed, nil))
			}
		})
	}
	workers.Wait()
	slices.SortFunc(summary.Failures, func(a, b Result) int { return cmp.Compare(a.Seed, b.Seed) })
	return summary
}

// Simulate runs seeds of the deterministic simulation in parallel, or replays one with a trace.
package main

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim"
)

// garbageCollectionPercent trades memory for speed: a run allocates much and keeps little.
const garbageCollectionPercent = 2000

func main() {
	var batch sim.Batch
	firstSeed := flag.Uint64("seed", 1, "first seed")
	flag.IntVar(&batch.SeedCount, "count", 1000, "number of seeds")
	flag.IntVar(&batch.WorkerCount, "workers", runtime.GOMAXPROCS(0), "number of seeds that run at a time")
	flag.IntVar(&batch.MaxFailureCount, "max-failures", 10, "number of failures after which to stop")
	flag.BoolVar(&batch.HidesPauses, "hide-pauses", false, "add pauses that no clock shows, and only count the wrong staleness that follows")
	flag.BoolVar(&batch.HasQueueDelays, "queue-delays", false, "postpone the replicas' timers by up to 20 s during faults")
	flag.BoolVar(&batch.FavorsTransactions, "transactions", false, "run more transactions and fewer faults")
	flag.BoolVar(&batch.FavorsHotKeys, "hot-keys", false, "like -transactions, with blind puts and additions that share locks")
	flag.BoolVar(&batch.FavorsPausesAndRestores, "pauses-and-restores", false, "make most faults pauses, suspensions, old disks and power losses")
	flag.BoolVar(&batch.FavorsStandbys, "standbys", false, "give every run two replicas per region")
	flag.BoolVar(&batch.FavorsRegionOutages, "region-outages", false, "give every run the outages of whole regions")
	flag.BoolVar(&batch.FavorsLongOutage, "long-outage", false, "make a machine miss many writes, and catch up under faults")
	flag.BoolVar(&batch.FavorsFailuresDuringReboots, "failures-during-reboots", false, "fail a voter while another is absent, and then boot that one on an old disk")
	flag.StringVar((*string)(&batch.ForcedDisaster), "disaster", "", "end every run without a lasting fault in a recovery of this `kind`: loss (of nodes) or restore (from copies)")
	isTraced := flag.Bool("trace", false, "run only the first seed, and print its trace")
	flag.Parse()
	batch.FirstSeed = sim.Seed(*firstSeed)
	debug.SetGCPercent(garbageCollectionPercent)

	var err error
	switch {
	case min(batch.SeedCount, batch.WorkerCount, batch.MaxFailureCount) < 1 || flag.NArg() > 0:
		err = errors.New("-count, -workers and -max-failures must be positive, and there are no positional arguments")
	case !slices.Contains([]sim.DisasterKind{"", sim.DisasterLoss, sim.DisasterRestore}, batch.ForcedDisaster):
		err = fmt.Errorf("-disaster is %q, expected %s or %s", batch.ForcedDisaster, sim.DisasterLoss, sim.DisasterRestore)
	case *isTraced:
		err = traceSeed(batch)
	default:
		err = runBatch(batch)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func traceSeed(batch sim.Batch) error {
	output := bufio.NewWriter(os.Stdout)
	result := batch.RunSeed(batch.FirstSeed, output)
	return errors.Join(result.Err, output.Flush())
}

func runBatch(batch sim.Batch) error {
	startedAt := time.Now()
	summary := sim.RunBatch(batch)
	elapsed := time.Since(startedAt)
	for _, counter := range slices.Sorted(maps.Keys(summary.Counts)) {
		fmt.Printf("%12d %s\n", summary.Counts[counter], counter)
	}
	for _, failure := range summary.ExpectedFailures {
		fmt.Printf("seed %d: expected failure: %v\n", failure.Seed, failure.Err)
	}
	for _, failure := range summary.Failures {
		fmt.Printf("seed %d: %v\n", failure.Seed, failure.Err)
	}
	fmt.Printf("%d seeds from %d, %d failed; %.1f simulated hours in %v on %d workers\n",
		summary.RunCount, batch.FirstSeed, len(summary.Failures), summary.SimulatedTime.Hours(), elapsed.Round(time.Second/10), batch.WorkerCount)
	if len(summary.Failures) > 0 {
		return fmt.Errorf("replay the first failure with -trace -seed %d", summary.Failures[0].Seed)
	}
	return nil
}

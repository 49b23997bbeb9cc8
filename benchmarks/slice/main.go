// Command slice measures one node's share of the full-size main job on three nodes of this machine.
// Most rows are on disk: the data is 2.4 times --memory, and the files are evicted from the page cache four times a second.
// It needs Linux, about 12 cores and 20 GB of disk. It uses the cores that it is given, as by taskset.
//
//	go run ./benchmarks/slice --cpu-profiles profiles
//	go run ./benchmarks/slice --baseline old/tidemark --repeats 3 --variants points,nearest-only,mixed,burst
//	go run ./benchmarks/slice --scale 0.5 --warm-up 20s --duration 20s
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
)

// variant is a load. All variants have one write per harness.ReadsPerWrite read requests.
type variant struct {
	// rateFactor multiplies the profile's rates.
	rateFactor float64
	// workload is the content of a workload file.
	workload string
}

var variants = map[string]variant{
	"points":       {1, "{}"},
	"burst":        {3, "{}"},
	"nearest-only": {1, "reads: [{route: nearest_only}]"},
	"scans":        {0.02, "reads: [{operation: scan, key_count: 100}]"},
	// A request reads 3.9 rows on average, so a quarter of the rate reads about as many rows as "points".
	"mixed": {0.25, `reads:
  - {name: point, weight: 85}
  - {name: multi-key, weight: 10, key_count: [2, 32]}
  - {name: scan, weight: 5, operation: scan, key_count: [5, 50]}`},
}

// settings are the command's flags.
type settings struct {
	harness.Profile
	variantNames                            []string
	baseline, profileDirectory, apiName     string
	repeatCount, valueBytes, generatorCount int
	scale                                   float64
	evictionInterval                        time.Duration
}

func main() {
	flags := flag.NewFlagSet("slice", flag.ExitOnError)
	s := settings{Profile: harness.Profiles["slice"], variantNames: []string{"points"}}
	s.AddFlags(flags)
	allNames := strings.Join(slices.Sorted(maps.Keys(variants)), ", ")
	flags.Func("variants", "`names` of the loads that each cluster gets in turn, separated by commas: "+allNames+" (default: points)", func(list string) error {
		s.variantNames = strings.Split(list, ",")
		for _, name := range s.variantNames {
			if _, isKnown := variants[name]; !isKnown {
				return fmt.Errorf("no variant is named %q", name)
			}
		}
		return nil
	})
	flags.Float64Var(&s.scale, "scale", 1, "`factor` for the rates, on a machine with fewer cores")
	flags.DurationVar(&s.evictionInterval, "eviction-interval", 250*time.Millisecond,
		"`time` between evictions of the nodes' files; at 20s the page cache answers about as many misses as at full size")
	flags.IntVar(&s.generatorCount, "generators", 10, "`number` of generator processes, each with its own connection to every node")
	flags.IntVar(&s.valueBytes, "value-size", 1000, "`bytes` per value")
	flags.StringVar(&s.apiName, "interface", "client", "`API` of the generator: client, pipeline, grpc or http")
	flags.StringVar(&s.baseline, "baseline", "", "`path` of another build, whose runs alternate with those of --tidemark")
	flags.IntVar(&s.repeatCount, "repeats", 1, "`number` of clusters per build")
	flags.StringVar(&s.profileDirectory, "cpu-profiles", "", "`directory` that receives a CPU profile of the first node for each measured period")
	// The first argument is a default, which a later one overrides.
	harness.RunMain(flags, append([]string{"--pacing-interval=1ms"}, os.Args[1:]...), s.runRepeats)
}

func (s *settings) runRepeats(ctx context.Context, environment *harness.Environment) error {
	builds, err := environment.ListBuilds(s.baseline)
	if err != nil {
		return err
	}
	environment.Table.Setup = fmt.Sprintf("%d nodes of %s, %d ranges, %d keys of %d bytes, retention %s, periods of %s after %s",
		s.NodeCount, s.Memory, s.RangeCount, s.KeyCount, s.valueBytes, s.Retention, s.Duration, s.GetWarmUp())
	environment.Table.Columns = resultColumns
	for repeat := range s.repeatCount {
		for _, build := range builds {
			log.Printf("starting cluster %d of the %s", repeat+1, build.Name)
			run := &clusterRun{settings: s, Environment: environment, seed: repeat + 1}
			if err := run.measureVariants(ctx, build); err != nil {
				return fmt.Errorf("%s: %w", build.Name, err)
			}
		}
	}
	return nil
}

// Command steady measures the cost of the main job once versions expire as fast as they arrive.
//
// It drives each build through that build's own "tidemark demo" and "tidemark bench", so it can alternate
// with a release whose protocols differ.
//
//	go run ./benchmarks/steady
//	go run ./benchmarks/steady --baseline old/tidemark --repeats 5 --reads-per-second 400000,800000
//	go run ./benchmarks/steady --profile dense
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
)

// maxReadP99Milliseconds is the bound within which a rate counts as held.
const maxReadP99Milliseconds = 5

// settings are the command's flags.
type settings struct {
	harness.Profile
	readRates, baseline, workloadPath, profileDirectory, roundTrips string
	repeatCount                                                     int
}

func main() {
	flags := flag.NewFlagSet("steady", flag.ExitOnError)
	s := settings{Profile: harness.Profiles["steady"]}
	flags.Func("profile", "`name` of the profile that sets the defaults, steady or dense; it must come first", func(name string) error {
		if s.Profile = harness.Profiles[name]; s.Retention == 0 {
			return fmt.Errorf("no profile with a retention is named %q", name)
		}
		return nil
	})
	s.AddFlags(flags)
	flags.StringVar(&s.readRates, "reads-per-second", "", "ascending `rates`, separated by commas, with one write per 12.5 reads; a build stops at the first that it does not hold (default: the profile's)")
	flags.StringVar(&s.roundTrips, "round-trips", "66ms,64ms,146ms", "round-trip `times` between the regions")
	flags.StringVar(&s.baseline, "baseline", "", "`path` of another build, whose runs alternate with those of --tidemark")
	flags.IntVar(&s.repeatCount, "repeats", 1, "`number` of clusters per build")
	flags.StringVar(&s.workloadPath, "workload", "", "workload `file` in place of the default workload")
	flags.StringVar(&s.profileDirectory, "cpu-profiles", "", "`directory` that receives a CPU profile of the first node for each measured period")
	harness.RunMain(flags, os.Args[1:], s.runRepeats)
}

func (s *settings) runRepeats(ctx context.Context, environment *harness.Environment) error {
	var rates []float64
	for text := range strings.SplitSeq(cmp.Or(s.readRates, fmt.Sprint(s.ReadsPerSecond)), ",") {
		rate, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return fmt.Errorf("--reads-per-second: %w", err)
		}
		rates = append(rates, rate)
	}
	builds, err := environment.ListBuilds(s.baseline)
	if err != nil {
		return err
	}
	environment.Table.Setup = fmt.Sprintf("%d nodes of %s, %d ranges, %d keys, retention %s, round trips of %s, periods of %s",
		s.NodeCount, s.Memory, s.RangeCount, s.KeyCount, s.Retention, s.roundTrips, s.Duration)
	environment.Table.Columns = resultColumns
	for repeat := range s.repeatCount {
		for _, b := range builds {
			log.Printf("starting cluster %d of the %s", repeat+1, b.Name)
			r := &clusterRun{settings: s, Environment: environment, seed: repeat + 1}
			if err := r.measureRates(ctx, b, rates); err != nil {
				return fmt.Errorf("%s: %w", b.Name, err)
			}
		}
	}
	return nil
}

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
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
)

// maxReadP99Milliseconds is the bound within which a rate counts as held.
const maxReadP99Milliseconds = 5

// profile is a cluster and its load.
type profile struct {
	nodeCount, rangeCount, keyCount int
	memory                          string
	retention, duration             time.Duration
	readRates                       string
}

// The durations cover at least three cycles of expiry. Each follows a warm-up of two retention periods.
var profiles = map[string]profile{
	"steady": {nodeCount: 3, rangeCount: 5000, keyCount: 800_000, memory: "4GiB", retention: 20 * time.Second, duration: 80 * time.Second, readRates: "400000"},
	"dense":  {nodeCount: 9, rangeCount: 250_000, keyCount: 40_000_000, memory: "10GiB", retention: time.Minute, duration: 10 * time.Minute, readRates: "1500000"},
}

// settings are the command's flags.
type settings struct {
	profile
	baseline, workloadPath, profileDirectory, roundTrips string
	repeatCount                                          int
}

func main() {
	flags := flag.NewFlagSet("steady", flag.ExitOnError)
	s := settings{profile: profiles["steady"]}
	flags.Func("profile", "`name` of the profile that sets the defaults, steady or dense; it must come first", func(name string) error {
		if s.profile = profiles[name]; s.nodeCount == 0 {
			return fmt.Errorf("no profile is named %q", name)
		}
		return nil
	})
	flags.IntVar(&s.nodeCount, "nodes", s.nodeCount, "`number` of nodes")
	flags.IntVar(&s.rangeCount, "ranges", s.rangeCount, "`number` of ranges")
	flags.IntVar(&s.keyCount, "keys", s.keyCount, "`number` of keys")
	flags.StringVar(&s.memory, "memory", s.memory, "memory `budget` of each node")
	flags.DurationVar(&s.retention, "retention", s.retention, "retention of the nodes")
	flags.DurationVar(&s.duration, "duration", s.duration, "length of a measured period")
	flags.StringVar(&s.readRates, "reads-per-second", s.readRates, "ascending `rates`, separated by commas, with one write per 12.5 reads; a build stops at the first that it does not hold")
	flags.StringVar(&s.roundTrips, "round-trips", "66ms,64ms,146ms", "round-trip `times` between the regions")
	flags.StringVar(&s.baseline, "baseline", "", "`path` of another build, whose runs alternate with those of --tidemark")
	flags.IntVar(&s.repeatCount, "repeats", 1, "`number` of clusters per build")
	flags.StringVar(&s.workloadPath, "workload", "", "workload `file` in place of the default workload")
	flags.StringVar(&s.profileDirectory, "cpu-profiles", "", "`directory` that receives a CPU profile of the first node for each measured period")
	harness.RunMain(flags, os.Args[1:], s.runRepeats)
}

func (s *settings) runRepeats(ctx context.Context, environment *harness.Environment) error {
	var rates []float64
	for text := range strings.SplitSeq(s.readRates, ",") {
		rate, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return fmt.Errorf("--reads-per-second: %w", err)
		}
		rates = append(rates, rate)
	}
	builds := []build{{name: "candidate", executable: environment.Executable}}
	if s.baseline != "" {
		path, err := filepath.Abs(s.baseline)
		if err != nil {
			return err
		}
		builds = []build{{name: "baseline", executable: path}, builds[0]}
	}
	environment.Table.Setup = fmt.Sprintf("%d nodes of %s, %d ranges, %d keys, retention %s, round trips of %s, periods of %s",
		s.nodeCount, s.memory, s.rangeCount, s.keyCount, s.retention, s.roundTrips, s.duration)
	environment.Table.Columns = resultColumns
	for repeat := range s.repeatCount {
		for _, b := range builds {
			log.Printf("starting cluster %d of the %s", repeat+1, b.name)
			r := &clusterRun{settings: s, Environment: environment, build: b, seed: repeat + 1}
			if err := r.measureRates(ctx, rates); err != nil {
				return fmt.Errorf("%s: %w", b.name, err)
			}
		}
	}
	return nil
}

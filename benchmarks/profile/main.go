// Command profile starts a cluster on this machine, runs the load of the slice, dense or wide
// profile, and prints the results against their targets.
//
//	go run ./benchmarks/profile slice
//	go run ./benchmarks/profile dense --ranges 25000 --keys 4000000 --duration 20s
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

const (
	warmUp      = 5 * time.Second
	clockOffset = 100 * time.Millisecond
	// requestTimeout is above every failover target, so that a request's wait measures the failover.
	requestTimeout = 15 * time.Second
	startTimeout   = 10 * time.Minute
)

var warningPattern = regexp.MustCompile(`level=(WARN|ERROR) msg="[^"]*"`)

// profile is a cluster size, a load and what to measure.
type profile struct {
	nodeCount, rangeCount, keyCount, valueBytes int
	readsPerSecond                              float64
	duration                                    time.Duration
	isLoadOnly                                  bool
	measure                                     func(*session, context.Context) error
}

var profiles = map[string]profile{
	"slice": {nodeCount: 30, rangeCount: 16_700, keyCount: 2_700_000, readsPerSecond: 100_000, duration: 20 * time.Second, measure: (*session).measureSlice},
	"dense": {nodeCount: 9, rangeCount: 250_000, keyCount: 40_000_000, readsPerSecond: 1_500_000, duration: 10 * time.Minute, measure: (*session).measureDense},
	"wide":  {nodeCount: 450, rangeCount: 250_000, keyCount: 1_000_000, readsPerSecond: 12_500, duration: 10 * time.Second, measure: (*session).measureWide},
}

func main() {
	if len(os.Args) < 2 || profiles[os.Args[1]].measure == nil {
		log.Fatal("usage: profile slice|dense|wide [flags]")
	}
	name := os.Args[1]
	s := &session{profile: profiles[name]}
	flags := flag.NewFlagSet(name, flag.ExitOnError)
	flags.IntVar(&s.nodeCount, "nodes", s.nodeCount, "`number` of nodes")
	flags.IntVar(&s.rangeCount, "ranges", s.rangeCount, "`number` of ranges")
	flags.IntVar(&s.keyCount, "keys", s.keyCount, "`number` of keys")
	flags.IntVar(&s.valueBytes, "value-size", workload.DefaultValueBytes, "`bytes` per value")
	flags.Float64Var(&s.readsPerSecond, "reads-per-second", s.readsPerSecond, "read `rate`, with one write per 12.5 reads; wide doubles it while the cluster holds it")
	flags.DurationVar(&s.duration, "duration", s.duration, "length of a measured period")
	flags.BoolVar(&s.isLoadOnly, "load-only", false, "skip the idle, restart, multi-key and failure measurements")
	flags.BoolVar(&s.hasTLS, "tls", false, "use TLS")
	harness.RunMain(flags, os.Args[2:], func(ctx context.Context, environment *harness.Environment) error {
		s.Environment = environment
		s.Table.Setup = fmt.Sprintf("%s: %d nodes, %d ranges, %d keys of %d bytes, round trips of 66, 64 and 146 ms, clock offsets within %s, periods of %s",
			name, s.nodeCount, s.rangeCount, s.keyCount, s.valueBytes, clockOffset, s.duration)
		defer s.stopCluster()
		return s.measure(s, ctx)
	})
}

// session is one execution of a profile.
type session struct {
	profile
	*harness.Environment
	hasTLS     bool
	cluster    *localcluster.Cluster
	connection *workload.Connection
	// runCount seeds each run differently, so that it has other hot keys.
	runCount uint64
}

// startCluster starts the cluster, or reopens it, and returns the time until every range served.
func (s *session) startCluster(ctx context.Context) (time.Duration, error) {
	s.stopCluster()
	log.Printf("starting %d nodes", s.nodeCount)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	start := time.Now()
	var err error
	s.cluster, err = localcluster.Start(ctx, localcluster.Config{
		Executable: s.Executable, Directory: filepath.Join(s.Directory, "cluster"), NodeArguments: s.NodeArguments, HasTLS: s.hasTLS,
		NodeCount: s.nodeCount, Sample: localcluster.Sample{KeyCount: s.keyCount, RangeCount: s.rangeCount}, SkipsLoad: true,
		RoundTrips: localcluster.NewRoundTrips(66*time.Millisecond, 64*time.Millisecond, 146*time.Millisecond), ClockOffset: clockOffset,
		ReportExit: func(process *localcluster.Process, err error) {
			log.Printf("node %d exited: %v\n%s", process.GetNode().ID, err, process.ReadLogTail(30))
		},
	})
	if err != nil {
		return 0, err
	}
	elapsed := time.Since(start)
	options := workload.ConnectOptions{Timeout: requestTimeout}
	if s.hasTLS {
		if options.TLS, err = security.LoadClientTLS(s.cluster.GetManifest().CertsDirectory, localcluster.AdminClientName); err != nil {
			return 0, err
		}
	}
	s.connection, err = workload.Connect(ctx, s.cluster.GetManifest(), options)
	return elapsed, err
}

func (s *session) stopCluster() {
	if s.connection != nil {
		s.connection.Close()
	}
	if s.cluster != nil {
		s.logNodeWarnings()
		if err := s.cluster.Close(); err != nil {
			log.Printf("stopping the cluster: %v", err)
		}
	}
	s.connection, s.cluster = nil, nil
}

// logNodeWarnings counts the warnings and errors in the nodes' logs by message, because the logs are about to be deleted.
func (s *session) logNodeWarnings() {
	counts := map[string]int{}
	for _, process := range s.cluster.ListProcesses() {
		content, err := os.ReadFile(process.GetLogPath())
		if err != nil {
			log.Print(err)
		}
		for _, warning := range warningPattern.FindAll(content, -1) {
			counts[string(warning)]++
		}
	}
	for _, warning := range slices.Sorted(maps.Keys(counts)) {
		log.Printf("nodes logged %d times: %s", counts[warning], warning)
	}
}

func (s *session) loadSample(ctx context.Context) error {
	log.Printf("loading %d keys", s.keyCount)
	start := time.Now()
	load := sample.Load{Shape: sample.Shipments, KeyCount: s.keyCount, ValueBytes: s.valueBytes}
	if err := load.Run(ctx, sample.NewPutRows(s.connection.GetClient())); err != nil {
		return err
	}
	s.Table.AddFigure("Data load", fmt.Sprintf("%.1f s", time.Since(start).Seconds()))
	return nil
}

// configureLoad returns the default workload at the given read rate.
func (s *session) configureLoad(readsPerSecond float64) workload.Config {
	s.runCount++
	return workload.Config{
		Target: s.connection.Target, KeyCount: s.keyCount, ValueBytes: s.valueBytes, IsLoaded: true, Seed: s.runCount, Timeout: requestTimeout,
		ReadsPerSecond: workload.Rate(readsPerSecond), WritesPerSecond: workload.Rate(readsPerSecond / harness.ReadsPerWrite), WarmUp: warmUp, Duration: s.duration,
	}
}

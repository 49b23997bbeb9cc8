// Command profile starts a cluster on this machine, runs the small, dense, wide, failover, start or
// breakdown profile, and prints the results against their targets.
//
//	go run ./benchmarks/profile small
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
	clockOffset = 100 * time.Millisecond
	// requestTimeout is above every failover target, so that a request's wait measures the failover.
	requestTimeout = 15 * time.Second
	startTimeout   = 10 * time.Minute
)

var warningPattern = regexp.MustCompile(`level=(WARN|ERROR) msg="[^"]*"`)

// measurements holds what to measure for each profile.
var measurements = map[string]func(*session, context.Context) error{
	"small": (*session).measureSmall, "dense": (*session).measureDense, "wide": (*session).measureWide,
	"failover": (*session).measureFailover, "start": (*session).measureStart, "breakdown": (*session).measureBreakdown,
}

func main() {
	if len(os.Args) < 2 || measurements[os.Args[1]] == nil {
		log.Fatal("usage: profile small|dense|wide|failover|start|breakdown [flags]")
	}
	name := os.Args[1]
	s := &session{Profile: harness.Profiles[name]}
	flags := flag.NewFlagSet(name, flag.ExitOnError)
	s.AddFlags(flags)
	flags.IntVar(&s.valueBytes, "value-size", workload.DefaultValueBytes, "`bytes` per value")
	flags.Float64Var(&s.ReadsPerSecond, "reads-per-second", s.ReadsPerSecond, "read `rate`, with one write per 12.5 reads; wide doubles it while the cluster holds it")
	flags.BoolVar(&s.isLoadOnly, "load-only", false, "skip the idle, restart, multi-key and failure measurements")
	flags.BoolVar(&s.hasTLS, "tls", false, "use TLS")
	harness.RunMain(flags, os.Args[2:], func(ctx context.Context, environment *harness.Environment) error {
		s.Environment = environment
		s.Table.Setup = fmt.Sprintf("%s: %d nodes, %d ranges, %d keys of %d bytes, round trips of 66, 64 and 146 ms, clock offsets within %s, periods of %s",
			name, s.NodeCount, s.RangeCount, s.KeyCount, s.valueBytes, clockOffset, s.Duration)
		defer s.stopCluster()
		return measurements[name](s, ctx)
	})
}

// session is one execution of a profile.
type session struct {
	harness.Profile
	*harness.Environment
	valueBytes         int
	isLoadOnly, hasTLS bool
	cluster            *localcluster.Cluster
	connection         *workload.Connection
	// runCount seeds each run differently, so that it has other hot keys.
	runCount uint64
}

// startCluster starts the cluster, or reopens it, and returns the time until every range served.
func (s *session) startCluster(ctx context.Context) (time.Duration, error) {
	s.stopCluster()
	log.Printf("starting %d nodes", s.NodeCount)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	start := time.Now()
	var err error
	s.cluster, err = localcluster.Start(ctx, localcluster.Config{
		Executable: s.Executable, Directory: filepath.Join(s.Directory, "cluster"), NodeArguments: slices.Concat(s.ListNodeFlags(), s.NodeArguments), HasTLS: s.hasTLS,
		NodeCount: s.NodeCount, Sample: localcluster.Sample{KeyCount: s.KeyCount, RangeCount: s.RangeCount}, SkipsLoad: true,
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
	log.Printf("loading %d keys", s.KeyCount)
	start := time.Now()
	load := sample.Load{Shape: sample.Shipments, KeyCount: s.KeyCount, ValueBytes: s.valueBytes}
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
		Target: s.connection.Target, KeyCount: s.KeyCount, ValueBytes: s.valueBytes, IsLoaded: true, Seed: s.runCount, Timeout: requestTimeout,
		ReadsPerSecond: workload.Rate(readsPerSecond), WritesPerSecond: workload.Rate(readsPerSecond / harness.ReadsPerWrite), WarmUp: s.GetWarmUp(), Duration: s.Duration,
	}
}

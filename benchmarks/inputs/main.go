// Command inputs runs checked load of many shapes and sizes against three nodes on this machine,
// through each interface, and prints the latency and the server CPU per request and per row.
//
//	go run ./benchmarks/inputs
//	go run ./benchmarks/inputs --cases 'scan|absent' --interfaces client
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

const (
	nodeCount = 3
	// staleness is short, so that the reads of a short run are new enough to be checked against its writes.
	staleness = time.Second
	mebibyte  = 1 << 20
)

// rateFactors scales a case's rates to what each interface holds on eight cores, generator included.
var rateFactors = map[workload.Interface]float64{
	workload.InterfaceClient: 1, workload.InterfacePipeline: 0.5, workload.InterfaceGRPC: 0.2, workload.InterfaceHTTP: 0.1,
}

// session is one execution of the command.
type session struct {
	*harness.Environment
	casePattern      *regexp.Regexp
	interfaces       []workload.Interface
	warmUp, duration time.Duration
	runCount         uint64

	// The remaining fields belong to the current suite.
	suite       suite
	cluster     *localcluster.Cluster
	connections map[workload.Interface]*workload.Connection
}

func main() {
	s := &session{casePattern: regexp.MustCompile("")}
	flags := flag.NewFlagSet("inputs", flag.ExitOnError)
	flags.TextVar(s.casePattern, "cases", s.casePattern, "regular `expression` that selects cases by name")
	interfaces := flags.String("interfaces", "client,pipeline,grpc,http", "`names` of the interfaces")
	flags.DurationVar(&s.warmUp, "warm-up", 2*time.Second, "time before each measured period")
	flags.DurationVar(&s.duration, "duration", 3*time.Second, "length of a measured period")
	harness.RunMain(flags, os.Args[1:], func(ctx context.Context, environment *harness.Environment) error {
		s.Environment = environment
		for name := range strings.SplitSeq(*interfaces, ",") {
			if rateFactors[workload.Interface(name)] == 0 {
				return fmt.Errorf("--interfaces has %q, expected client, pipeline, grpc or http", name)
			}
			s.interfaces = append(s.interfaces, workload.Interface(name))
		}
		s.Table.Setup = fmt.Sprintf("inputs: %d nodes, no injected delay, reads %s in the past, periods of %s", nodeCount, staleness, s.duration)
		s.Table.Columns = []string{"Case", "Interface", "Reads/s", "Writes/s", "Failed", "p50 ms", "p99 ms", "p99.9 ms", "Write p99 ms", "CPU µs/request", "CPU µs/row", "Node MiB"}
		for _, s.suite = range listSuites() {
			if err := s.runSuite(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

// runSuite starts and loads a cluster, unless none of the suite's cases is selected.
func (s *session) runSuite(ctx context.Context) error {
	cases := slices.DeleteFunc(s.suite.cases, func(c inputCase) bool { return !s.casePattern.MatchString(c.name) })
	if len(cases) == 0 {
		return nil
	}
	directory := filepath.Join(s.Directory, "cluster")
	defer os.RemoveAll(directory)
	defer s.stopCluster()
	if err := s.startCluster(ctx, directory); err != nil {
		return err
	}
	if err := s.loadKeys(ctx, sample.Shipments, s.suite.sample.KeyCount, s.suite.sample.ValueBytes); err != nil {
		return err
	}
	for _, c := range cases {
		if err := s.runCase(ctx, c); err != nil {
			return fmt.Errorf("case %q: %w", c.name, err)
		}
	}
	return nil
}

func (s *session) startCluster(ctx context.Context, directory string) (err error) {
	s.cluster, err = localcluster.Start(ctx, localcluster.Config{
		Executable: s.Executable, Directory: directory, NodeArguments: slices.Concat(s.suite.nodeArguments, s.NodeArguments),
		NodeCount: nodeCount, Sample: s.suite.sample, SkipsLoad: true, MemoryBytes: s.suite.memoryBytes,
		ReportExit: func(process *localcluster.Process, err error) {
			log.Printf("node %d exited: %v\n%s", process.GetNode().ID, err, process.ReadLogTail(30))
		},
	})
	if err != nil {
		return err
	}
	s.connections = map[workload.Interface]*workload.Connection{}
	for _, name := range s.interfaces {
		connection, err := workload.Connect(ctx, s.cluster.GetManifest(), workload.ConnectOptions{Interface: name})
		if err != nil {
			return err
		}
		s.connections[name] = connection
	}
	return nil
}

func (s *session) stopCluster() {
	for _, connection := range s.connections {
		connection.Close()
	}
	if s.cluster != nil {
		if err := s.cluster.Close(); err != nil {
			log.Printf("stopping the cluster: %v", err)
		}
	}
	s.connections, s.cluster = nil, nil
}

func (s *session) runCase(ctx context.Context, c inputCase) error {
	if c.run != nil {
		if err := c.run(s, ctx); err != nil {
			return err
		}
	}
	if c.readsPerSecond+c.writesPerSecond == 0 {
		return nil
	}
	for _, name := range s.interfaces {
		if err := s.measureLoad(ctx, c, name); err != nil || c.isMeasuredOnce {
			return err
		}
	}
	return nil
}

func (s *session) measureLoad(ctx context.Context, c inputCase, name workload.Interface) error {
	s.runCount++
	config := workload.Config{
		Target: s.connections[name].Target, KeyCount: cmp.Or(c.keyCount, s.suite.sample.KeyCount), ValueBytes: s.suite.sample.ValueBytes, IsLoaded: !c.hasDeletedKeys,
		Spec:           workload.Spec{Keys: c.keys, Reads: []workload.ReadSpec{c.read}, Writes: []workload.WriteSpec{c.write}, Burst: c.burst},
		ReadsPerSecond: workload.Rate(c.readsPerSecond * rateFactors[name]), WritesPerSecond: workload.Rate(c.writesPerSecond * rateFactors[name]),
		Staleness: staleness, WarmUp: s.warmUp, Duration: max(s.duration, c.minDuration), Seed: s.runCount,
	}
	if c.isCold {
		config.WarmUp = 0
	}
	disturbed := make(chan error, 1)
	if c.disturb != nil {
		config.OnMeasurementStart = func() { disturbed <- c.disturb(s, ctx) }
		config.BeforeReadBack = func(context.Context) error { return <-disturbed }
	}
	report, err := s.RunLoad(ctx, fmt.Sprintf("%s, %s", c.name, name), config)
	if err != nil {
		return err
	}
	if report.FailedReadCount+report.FailedWriteCount > 0 {
		log.Printf("failed reads by code: %v; failed writes: %v", report.ReadFailures, report.WriteFailures)
	}
	requestCount := (report.ReadsPerSecond + report.WritesPerSecond) * report.DurationSeconds
	rowCount := (report.ReadsPerSecond*float64(max(c.read.KeyCount.Max, 1)) + report.WritesPerSecond*float64(max(c.write.KeyCount.Max, 1))) * report.DurationSeconds
	latency, cpuMicroseconds := report.ReadLatency, 1e6*report.ServerCPUSeconds
	s.Table.AddCells(c.name, string(name), formatNumber(report.ReadsPerSecond), formatNumber(report.WritesPerSecond),
		formatNumber(float64(report.FailedReadCount+report.FailedWriteCount)),
		formatNumber(latency.P50), formatNumber(latency.P99), formatNumber(latency.P999), formatNumber(report.WriteP99Milliseconds),
		formatNumber(cpuMicroseconds/requestCount), formatNumber(cpuMicroseconds/rowCount), formatNumber(report.Server.MaxNodeResidentBytes/mebibyte))
	return nil
}

// formatNumber keeps at least two significant digits of the values in the table.
func formatNumber(value float64) string {
	switch {
	case value == 0:
		return "-"
	case value < 1:
		return fmt.Sprintf("%.2f", value)
	case value < 10:
		return fmt.Sprintf("%.1f", value)
	default:
		return fmt.Sprintf("%.0f", value)
	}
}

// Command overload offers each operation at half to four times the cluster's capacity for it, beside checked reads of another process.
//
//	taskset -c 3-7 go run ./benchmarks/overload --node-cores 0-2 --node-flags "--max-procs 1"
//	go run ./benchmarks/overload --operations count,put --baseline old/tidemark
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
)

const (
	minGoodputFraction = 0.9
	// recoveryDelay after the last request of the overload, a request takes at most twice its usual time and recoveryMargin.
	recoveryDelay, recoveryMargin = 2 * time.Second, 100 * time.Millisecond
	bystanderReadsPerSecond       = 2000
)

var (
	loadFactors     = []float64{0.5, 1, 2, 4}
	refusalCounters = regexp.MustCompile(`(refusals|transaction_recoveries|transaction_steps|lease_transfers)_total\S* [1-9]\S*`)
)

// settings are the command's flags.
type settings struct {
	harness.Profile
	baseline, nodeCores, profileDirectory string
	operations                            []operation
}

func main() {
	flags := flag.NewFlagSet("overload", flag.ExitOnError)
	s := settings{operations: operations, Profile: harness.Profile{
		NodeCount: 3, RangeCount: 60, KeyCount: 300_000, Memory: "1GiB", Retention: 10 * time.Second, WarmUp: time.Second, Duration: 4 * time.Second,
	}}
	s.AddFlags(flags)
	flags.Func("operations", "`names`, separated by commas (default: "+strings.Join(listOperationNames(), ",")+")", s.selectOperations)
	flags.StringVar(&s.baseline, "baseline", "", "`path` of a released build, whose runs alternate with those of --tidemark")
	flags.StringVar(&s.nodeCores, "node-cores", "", "`list` of cores, as for taskset, to which the nodes move, so that the generator does not slow them")
	flags.StringVar(&s.profileDirectory, "profile-dir", "", "`directory` for CPU profiles of the generator and the first node at the highest load")
	harness.RunMain(flags, os.Args[1:], s.runOperations)
}

func (s *settings) selectOperations(list string) error {
	s.operations = nil
	for name := range strings.SplitSeq(list, ",") {
		index := slices.Index(listOperationNames(), name)
		if index < 0 {
			return fmt.Errorf("no operation is named %q", name)
		}
		s.operations = append(s.operations, operations[index])
	}
	return nil
}

func (s *settings) runOperations(ctx context.Context, environment *harness.Environment) error {
	builds, err := environment.ListBuilds(s.baseline)
	if err != nil {
		return err
	}
	environment.Table.Setup = fmt.Sprintf("%d nodes of %s, %d keys, periods of %s at %v times the capacity", s.NodeCount, s.Memory, s.KeyCount, s.Duration, loadFactors)
	environment.Table.Columns = []string{"Build", "Operation", "Offered/s", "Goodput/s", "Of peak", "Not overloaded", "Failed reads", "Latency before, after", "Target"}
	for _, current := range s.operations {
		for _, build := range builds {
			if err := s.measureOperation(ctx, environment, build, current); err != nil {
				return fmt.Errorf("%s, %s: %w", build.Name, current.name, err)
			}
		}
	}
	return nil
}

func (s *settings) measureOperation(ctx context.Context, environment *harness.Environment, build harness.Build, current operation) error {
	demo, err := environment.StartDemo(ctx, build, s.Profile)
	if err != nil {
		return err
	}
	defer demo.Stop()
	if err := s.moveNodes(ctx, demo); err != nil {
		return err
	}
	g, err := newGenerator(ctx, demo.Manifest, current)
	if err != nil {
		return err
	}
	defer g.closeClients()
	usualLatency, err := g.measureLatency()
	if err != nil {
		return err
	}
	capacity := g.measureCapacity(s.WarmUp, s.Duration)
	loadDuration := time.Duration(len(loadFactors)) * (s.WarmUp + s.Duration)
	bystander, err := demo.StartBench(ctx, bystanderReadsPerSecond, "--writes-per-second=0", "--overwrite", "--warm-up=0s", "--pacing-interval=2ms", fmt.Sprint("--duration=", loadDuration+recoveryDelay))
	if err != nil {
		return err
	}
	var offeredRates, goodputs []float64
	for _, factor := range loadFactors {
		g.sendAtRate(factor*capacity, s.WarmUp)
		finishProfiles := func() error { return nil }
		if s.profileDirectory != "" && factor == slices.Max(loadFactors) {
			finishProfiles = s.startProfiles(ctx, (*harness.Node)(&demo.Manifest.Nodes[0]), current.name)
		}
		offeredRate, goodput := g.sendAtRate(factor*capacity, s.Duration)
		if err := finishProfiles(); err != nil {
			return err
		}
		offeredRates, goodputs = append(offeredRates, offeredRate), append(goodputs, goodput)
	}
	time.Sleep(recoveryDelay)
	laterLatency, recoveryErr := g.measureLatency()
	g.inFlight.Wait()
	report, err := bystander.WaitForReport()
	if err != nil {
		return err
	}
	environment.Table.CountChecks(report)
	log.Printf("%s, %s: capacity %.1f/s; failures %v; failed reads %v, p99 %.1f ms; error after the overload: %v",
		build.Name, current.name, capacity, g.failureCounts, report.ReadFailures, report.ReadP99Milliseconds, recoveryErr)
	if err := errors.Join(g.wrongAnswer, logRefusals(ctx, (*harness.Node)(&demo.Manifest.Nodes[0]))); err != nil {
		return err
	}
	goodputFraction, verdict := 1.0, "met"
	for index, goodput := range goodputs {
		goodputFraction = min(goodputFraction, goodput/slices.Max(goodputs[:index+1]))
	}
	if !(goodputFraction >= minGoodputFraction) || report.FailedReadCount > 0 || recoveryErr != nil || laterLatency > 2*usualLatency+recoveryMargin {
		verdict = "MISSED"
	}
	cells := []string{
		build.Name, current.name, formatRates(offeredRates), formatRates(goodputs), fmt.Sprintf("%.0f%%", 100*goodputFraction), fmt.Sprint(g.countOtherFailures()),
		fmt.Sprint(report.FailedReadCount), fmt.Sprintf("%d, %d ms", usualLatency.Milliseconds(), laterLatency.Milliseconds()), verdict,
	}
	log.Printf("%q", cells)
	environment.Table.AddCells(cells...)
	return nil
}

func (s *settings) moveNodes(ctx context.Context, demo *harness.Demo) error {
	for index := 0; index < len(demo.Manifest.Nodes) && s.nodeCores != ""; index++ {
		pid := strconv.Itoa(demo.Manifest.Nodes[index].PID)
		if output, err := exec.CommandContext(ctx, "taskset", "--all-tasks", "--cpu-list", "--pid", s.nodeCores, pid).CombinedOutput(); err != nil {
			return fmt.Errorf("taskset: %w: %s", err, output)
		}
	}
	return nil
}

// startProfiles profiles node for one period, and the generator until finish.
func (s *settings) startProfiles(ctx context.Context, node *harness.Node, name string) (finish func() error) {
	path, nodeResult := filepath.Join(s.profileDirectory, name), make(chan error, 1)
	go func() { nodeResult <- node.SaveCPUProfile(ctx, path+".node.pprof", s.Duration) }()
	var profile bytes.Buffer
	err := pprof.StartCPUProfile(&profile)
	return func() error {
		pprof.StopCPUProfile()
		return errors.Join(err, <-nodeResult, os.WriteFile(path+".generator.pprof", profile.Bytes(), 0o600))
	}
}

// logRefusals logs the counters that explain a loss of goodput.
func logRefusals(ctx context.Context, node *harness.Node) error {
	_, metrics, err := node.CallHTTP(ctx, http.MethodGet, "/metrics", nil)
	log.Printf("first node: %s", refusalCounters.FindAllString(metrics, -1))
	return err
}

func formatRates(rates []float64) string {
	var formatted []string
	for _, rate := range rates {
		precision := 0
		if rate < 100 {
			precision = 1
		}
		formatted = append(formatted, fmt.Sprintf("%.*f", precision, rate))
	}
	return strings.Join(formatted, " ")
}

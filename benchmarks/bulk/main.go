// Command bulk measures a sorted import and a restore, each into a new cluster, and checks all their rows. It needs Linux.
//
//	go run ./benchmarks/bulk --baseline old/tidemark --repeats 3
//	go run ./benchmarks/bulk --nodes 3 --inputs events --reads-per-second 20000
//	go run ./benchmarks/bulk --retention 20s --idle-duration 30s
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/retry"
)

type benchmark struct {
	*harness.Environment
	profile                                harness.Profile
	baseline, inputNames, profileDirectory string
	megabyteCount, repeatCount             int
	readRate                               float64
	idleDuration                           time.Duration
}

func main() {
	flags := flag.NewFlagSet("bulk", flag.ExitOnError)
	b := benchmark{profile: harness.Profile{RangeCount: 3, KeyCount: 100_000}}
	flags.IntVar(&b.profile.NodeCount, "nodes", 1, "`number` of nodes")
	flags.StringVar(&b.profile.Memory, "memory", "2GiB", "memory budget of each node")
	flags.DurationVar(&b.profile.Retention, "retention", 10*time.Minute, "retention of the nodes")
	flags.StringVar(&b.inputNames, "inputs", "random,events,large,small", "`names`, separated by commas")
	flags.IntVar(&b.megabyteCount, "megabytes", 1000, "`size` of the keys and values of each input")
	flags.Float64Var(&b.readRate, "reads-per-second", 0, "`rate` of checked reads of other keys, before and during each load")
	flags.DurationVar(&b.idleDuration, "idle-duration", 0, "count written bytes until the disks have been idle for this long; above --retention, that includes merges")
	flags.StringVar(&b.baseline, "baseline", "", "`path` of another build, whose runs alternate with those of --tidemark")
	flags.StringVar(&b.profileDirectory, "cpu-profiles", "", "`directory` that receives the first node's CPU profile of each load")
	flags.IntVar(&b.repeatCount, "repeats", 1, "`number` of runs per build")
	harness.RunMain(flags, os.Args[1:], b.runInputs)
}

func (b *benchmark) runInputs(ctx context.Context, environment *harness.Environment) error {
	b.Environment = environment
	builds, err := b.ListBuilds(b.baseline)
	if err != nil {
		return err
	}
	b.Table.Setup = fmt.Sprintf("%d nodes of %s, %d MB", b.profile.NodeCount, b.profile.Memory, b.megabyteCount)
	b.Table.Columns = []string{"Build", "Load", "MB/s per node", "Bytes written per byte", "Read p99 alone; beside"}
	inputPath, backupPath := filepath.Join(b.Directory, "input"), filepath.Join(b.Directory, "backup")
	for name := range strings.SplitSeq(b.inputNames, ",") {
		if inputs[name].generateRow == nil {
			return fmt.Errorf("no input is named %q", name)
		}
		rows, err := inputs[name].writeFile(inputPath, b.megabyteCount*1e6)
		for i := 0; i < b.repeatCount*len(builds) && err == nil; i++ {
			run := loadRun{benchmark: b, build: builds[i%len(builds)], inputName: name, rows: rows}
			if err = run.measureLoad(ctx, []string{"import", inputPath}, "backup", "--to", backupPath); err == nil {
				err = errors.Join(run.measureLoad(ctx, []string{"restore", "--from", backupPath, "--prefix", keyPrefix}), os.RemoveAll(backupPath))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadRun loads one input with one build.
type loadRun struct {
	*benchmark
	build     harness.Build
	inputName string
	rows      digest
	demo      *harness.Demo
}

// measureLoad runs the command load in a new cluster. lastCommand, if there is one, follows the measurement.
func (r *loadRun) measureLoad(ctx context.Context, load []string, lastCommand ...string) (err error) {
	if r.demo, err = r.StartDemo(ctx, r.build, r.profile); err != nil {
		return err
	}
	defer r.demo.Stop()
	nodes, name := r.demo.Manifest.Nodes, load[0]+"-"+r.inputName
	alone, aloneErr := r.measureReads(ctx, func() error { return retry.SleepFor(ctx, time.Duration(min(r.readRate, 1))*5*time.Second) })
	earlierBytes, err := harness.SumIOCounter(nodes, "write_bytes")
	if err := errors.Join(aloneErr, err); err != nil {
		return err
	}
	var duration time.Duration
	profileErrors := make(chan error, 1)
	beside, err := r.measureReads(ctx, func() error {
		go func() { profileErrors <- r.saveProfile(ctx, name) }()
		defer func(startedAt time.Time) { duration = time.Since(startedAt) }(time.Now())
		return r.runCommand(ctx, load...)
	})
	if err != nil {
		return err
	}
	writtenBytes, err := harness.WaitForIdleDisks(ctx, nodes, max(r.idleDuration, time.Second))
	if err := errors.Join(err, <-profileErrors, r.checkRows(ctx)); err != nil {
		return err
	}
	storedBytes := float64(r.rows.sizeBytes * min(len(nodes), 3))
	cells := []string{
		r.build.Name, name, fmt.Sprintf("%.0f", storedBytes/float64(len(nodes))/1e6/duration.Seconds()),
		fmt.Sprintf("%.2f", (writtenBytes-earlierBytes)/storedBytes), strings.TrimPrefix(alone+"; "+beside, "; "),
	}
	log.Print(strings.Join(cells, " "))
	if r.Table.AddCells(cells...); len(lastCommand) == 0 {
		return nil
	}
	return r.runCommand(ctx, lastCommand...)
}

func (r *loadRun) saveProfile(ctx context.Context, name string) error {
	if r.profileDirectory == "" {
		return nil
	}
	return (*harness.Node)(&r.demo.Manifest.Nodes[0]).SaveCPUProfile(ctx, filepath.Join(r.profileDirectory, r.build.Name+"-"+name+".pprof"), 10*time.Second)
}

// measureReads calls event, and returns the latency of the reads during it, if there are any.
func (r *loadRun) measureReads(ctx context.Context, event func() error) (string, error) {
	if r.readRate == 0 {
		return "", event()
	}
	const warmUp = time.Second
	path, startAt := filepath.Join(r.Directory, "workload.yaml"), time.Now().Add(3*time.Second)
	if err := os.WriteFile(path, []byte("reads: [{}]"), 0o600); err != nil {
		return "", err
	}
	bench, err := r.demo.StartBench(ctx, r.readRate, "--expect-loaded", "--workload", path, fmt.Sprint("--keys=", r.profile.KeyCount),
		fmt.Sprint("--start-at=", startAt.UnixNano()), "--warm-up", warmUp.String(), "--duration=1h")
	if err != nil {
		return "", err
	}
	err = errors.Join(retry.SleepFor(ctx, time.Until(startAt)+warmUp), event(), bench.Process.Signal(os.Interrupt))
	report, benchErr := bench.WaitForReport()
	if err := errors.Join(err, benchErr); err != nil {
		return "", err
	}
	r.Table.CountChecks(report)
	return fmt.Sprintf("%.1f ms, %d fail", report.ReadP99Milliseconds, report.FailedReadCount+report.FailedWriteCount), nil
}

func (r *loadRun) runCommand(ctx context.Context, arguments ...string) error {
	output, err := exec.CommandContext(ctx, r.build.Executable, append(arguments, "--host", r.demo.Manifest.Nodes[0].Address)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("tidemark %s: %w\n%s", arguments[0], err, output)
	}
	return nil
}

func (r *loadRun) checkRows(ctx context.Context) error {
	database, err := client.Dial(ctx, client.Config{Addresses: []string{r.demo.Manifest.Nodes[0].Address}})
	if err != nil {
		return err
	}
	defer database.Close()
	var actual digest
	for item, err := range database.Scan(ctx, client.ScanRequest{Prefix: []byte(keyPrefix)}, client.ReadOptions{}) {
		if err != nil {
			return err
		}
		actual.addRow(item.Key, item.Value)
	}
	if actual != r.rows {
		return fmt.Errorf("the cluster has the rows %+v, expected %+v", actual, r.rows)
	}
	return nil
}

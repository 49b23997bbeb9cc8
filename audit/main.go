// Command audit tests a Tidemark binary against its documented promises, as a black box.
//
//	go -C audit run . --binary "$PWD/tidemark" --duration 5m --seed 1
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/tidemark-db/tidemark/audit/check"
	"github.com/tidemark-db/tidemark/audit/history"
	"github.com/tidemark-db/tidemark/audit/record"
)

const (
	minNodeCount = 3
	minRetention = 5 * time.Second
	minKeyCount  = 480
)

func main() {
	config := record.Config{Progress: os.Stderr, FaultFilter: regexp.MustCompile("")}
	flag.StringVar(&config.Binary, "binary", "tidemark", "`path` of the tidemark binary")
	flag.DurationVar(&config.Duration, "duration", 5*time.Minute, "time during which faults are repeated; the first round, of about 15 minutes, always completes")
	flag.Uint64Var(&config.Seed, "seed", 1, "seed of the faults and the load")
	flag.IntVar(&config.NodeCount, "nodes", 6, "number of nodes")
	flag.IntVar(&config.KeyCount, "keys", minKeyCount, "number of keys")
	flag.IntVar(&config.RangeCount, "ranges", 12, "number of ranges at the start")
	flag.StringVar(&config.Memory, "memory", "512MiB", "memory budget `size` of each node")
	flag.DurationVar(&config.Retention, "retention", 20*time.Second, "retention period of each node")
	flag.IntVar(&config.PaddingWriterCount, "padding-writers", 0, "number of clients that each write up to 5 MiB a second, to cause checkpoints")
	flag.IntVar(&config.OperationsPerSecond, "rate", 1000, "operations started per second; each sends one or more requests")
	flag.TextVar(config.FaultFilter, "faults", config.FaultFilter, "inject only the faults whose names match this `regexp`")
	flag.Parse()
	if err := runAudit(config); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func runAudit(config record.Config) (err error) {
	if config.NodeCount < minNodeCount || config.OperationsPerSecond < 1 {
		return fmt.Errorf("--nodes is %d and --rate is %d; expected at least %d and 1", config.NodeCount, config.OperationsPerSecond, minNodeCount)
	}
	if config.KeyCount < minKeyCount || config.KeyCount > record.MaxKeyCount {
		return fmt.Errorf("--keys is %d; expected %d to %d", config.KeyCount, minKeyCount, record.MaxKeyCount)
	}
	if config.Retention < minRetention {
		return fmt.Errorf("--retention is %s; expected at least %s", config.Retention, minRetention)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if config.OutputDirectory, err = os.MkdirTemp("", "tidemark-audit-"); err != nil {
		return err
	}
	recorded, err := record.RunCluster(ctx, config)
	if recorded != nil {
		err = errors.Join(err, printResults(os.Stdout, check.VerifyPromises(recorded...)))
		if err != nil {
			err = errors.Join(err, saveHistory(filepath.Join(config.OutputDirectory, "history.json"), recorded))
		}
	}
	if err != nil {
		return fmt.Errorf("%w\nthe history and the nodes' logs are in %s", err, config.OutputDirectory)
	}
	return os.RemoveAll(config.OutputDirectory)
}

// printResults writes the table of promises and examples of violations. It returns an error if there is a violation.
func printResults(output io.Writer, results []check.Result) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROMISE\tOBSERVATIONS\tUNAVOIDABLE\tVIOLATIONS")
	violationCount := 0
	for _, result := range results {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\n", result.Promise, result.ObservationCount, result.UnavoidableCount, result.ViolationCount)
		violationCount += result.ViolationCount
	}
	if err := table.Flush(); err != nil || violationCount == 0 {
		return err
	}
	for _, result := range results {
		for _, example := range result.Examples {
			fmt.Fprintf(output, "%s: %s\n", result.Promise, example)
		}
	}
	return fmt.Errorf("%d violations", violationCount)
}

func saveHistory(path string, recorded []*history.History) error {
	content, err := json.Marshal(recorded)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

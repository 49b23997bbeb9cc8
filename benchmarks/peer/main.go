// Command peer runs three Tidemark nodes beside three etcd members, on the same cores, data and
// durability, drives both with one generator, and prints the ratios against their targets.
// It is a module of its own, so that etcd is no dependency of the product. It needs Linux and taskset.
//
//	go -C benchmarks/peer run .
//	go -C benchmarks/peer run . --rows mix --keys 100000 --repeats 1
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
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

const (
	nodeCount = 3
	// With forwardingNodeCount nodes, a gateway has no replica for two thirds of its reads.
	forwardingNodeCount = 9
	// ballastBytes of untouched heap make the generator's collections rare. Both stores' clients allocate
	// for each gRPC call or scan, and with a small heap the generator's own pauses decide the read p99.
	ballastBytes = 256 << 20
)

// comparison is one execution of the command.
type comparison struct {
	*harness.Environment
	keyCount, rangeCount, coresPerNode  int
	searchStepCount, repeatCount        int
	searchDuration, duration, retention time.Duration
	concurrency, etcdGCPercent          int
	etcdExecutable, rowNames            string

	etcd, tidemark, tidemarkUnary *store
	// etcdRates caches the result of each search, because two rows share one.
	etcdRates map[workloadName]workload.Rate
	// runCount seeds each run differently, so that it has other hot keys.
	runCount uint64
}

// store is one system behind one interface.
type store struct {
	name     string
	target   workload.Target
	readMode workload.ReadMode
	// saturated caches the closed-loop run of each workload.
	saturated map[workloadName]trial
}

func newStore(name string, target workload.Target, readMode workload.ReadMode) *store {
	return &store{name, target, readMode, map[workloadName]trial{}}
}

func main() {
	c := &comparison{etcdRates: map[workloadName]workload.Rate{}}
	flags := flag.NewFlagSet("peer", flag.ExitOnError)
	flags.IntVar(&c.keyCount, "keys", 1_000_000, "`number` of keys")
	flags.IntVar(&c.rangeCount, "ranges", 100, "`number` of Tidemark's ranges")
	flags.IntVar(&c.coresPerNode, "cores-per-node", max(runtime.NumCPU()/8, 1), "`number` of cores to which each node and member is pinned; the generator gets the rest")
	flags.IntVar(&c.concurrency, "concurrency", workload.DefaultConcurrency, "`number` of requests in flight in a closed loop")
	flags.IntVar(&c.searchStepCount, "search-steps", 5, "`number` of bisection steps in the search for the highest rate")
	flags.DurationVar(&c.searchDuration, "search-duration", 2*time.Second, "length of one step")
	flags.IntVar(&c.repeatCount, "repeats", 3, "`number` of alternating runs at the rates found")
	flags.DurationVar(&c.duration, "duration", 5*time.Second, "length of one such run without writes")
	flags.DurationVar(&c.retention, "retention", 5*time.Second, "Tidemark's retention, and the period of etcd's compactions; a run with writes lasts four of them, after a warm-up of three")
	flags.IntVar(&c.etcdGCPercent, "etcd-gogc", 400, "etcd's GOGC; above the default of 100, it trades memory for CPU")
	flags.StringVar(&c.etcdExecutable, "etcd", "", "`path` of the etcd binary (default: built from this module's dependencies)")
	flags.StringVar(&c.rowNames, "rows", "mix,reads,writes,unary,pipeline,scans", "`names` of the rows to measure")
	harness.RunMain(flags, os.Args[1:], c.runComparison)
}

func (c *comparison) runComparison(ctx context.Context, environment *harness.Environment) error {
	c.Environment = environment
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	var selected []row
	for name := range strings.SplitSeq(c.rowNames, ",") {
		index := slices.IndexFunc(rows, func(r row) bool { return r.name == name })
		if index < 0 {
			return fmt.Errorf("--rows has %q, expected mix, reads, writes, unary, pipeline or scans", name)
		}
		selected = append(selected, rows[index])
	}
	if c.coresPerNode < 1 || nodeCount*c.coresPerNode >= runtime.NumCPU() || c.repeatCount < 1 || c.searchStepCount < 1 {
		return fmt.Errorf("--cores-per-node is %d on %d cores, --repeats is %d and --search-steps is %d; each must be positive and leave the generator a core",
			c.coresPerNode, runtime.NumCPU(), c.repeatCount, c.searchStepCount)
	}
	c.Table.Setup = fmt.Sprintf("peer: 3 nodes with %d ranges and 3 etcd members, %d cores each, %d keys of %d bytes; median (range) of %d runs of %s, or of %s with writes; retention %s",
		c.rangeCount, c.coresPerNode, c.keyCount, workload.DefaultValueBytes, c.repeatCount, c.duration, measuredCycleCount*c.retention, c.retention)

	etcd, err := c.startEtcd(ctx)
	defer etcd.stopMembers()
	if err != nil {
		return err
	}
	cluster, err := c.startTidemark(ctx, nodeCount)
	if err != nil {
		return err
	}
	defer cluster.Close()
	connection, err := workload.Connect(ctx, cluster.GetManifest(), workload.ConnectOptions{})
	if err != nil {
		return err
	}
	defer connection.Close()
	unaryConnection, err := workload.Connect(ctx, cluster.GetManifest(), workload.ConnectOptions{Interface: workload.InterfaceGRPC})
	if err != nil {
		return err
	}
	defer unaryConnection.Close()
	c.etcd = newStore("etcd", etcd.buildTarget(connection.RangeStartKeys), workload.ModeBounded)
	c.tidemark = newStore("tidemark", connection.Target, workload.ModeExact)
	c.tidemarkUnary = newStore("tidemark unary", unaryConnection.Target, workload.ModeExact)

	err = pinProcess(ctx, os.Getpid(), nodeCount*c.coresPerNode, runtime.NumCPU()-nodeCount*c.coresPerNode)
	for i, node := range cluster.GetManifest().Nodes {
		err = errors.Join(err, pinProcess(ctx, node.PID, i*c.coresPerNode, c.coresPerNode), pinProcess(ctx, etcd.members[i].Process.Pid, i*c.coresPerNode, c.coresPerNode))
	}
	for _, r := range selected {
		if err == nil {
			err = c.measureRow(ctx, r)
		}
	}
	return err
}

// startForwardingCluster starts a second cluster, whose nodes share the cores of the members.
func (c *comparison) startForwardingCluster(ctx context.Context) (subject *store, stop func(), err error) {
	cluster, err := c.startTidemark(ctx, forwardingNodeCount)
	if err != nil {
		return nil, nil, err
	}
	for _, node := range cluster.GetManifest().Nodes {
		err = errors.Join(err, pinProcess(ctx, node.PID, 0, nodeCount*c.coresPerNode))
	}
	if err != nil {
		return nil, nil, errors.Join(err, cluster.Close())
	}
	connection, err := workload.Connect(ctx, cluster.GetManifest(), workload.ConnectOptions{Interface: workload.InterfacePipeline})
	if err != nil {
		return nil, nil, errors.Join(err, cluster.Close())
	}
	return newStore("tidemark pipeline", connection.Target, workload.ModeExact), func() {
		connection.Close()
		_ = cluster.Close()
	}, nil
}

func (c *comparison) startTidemark(ctx context.Context, count int) (*localcluster.Cluster, error) {
	log.Printf("starting and loading tidemark")
	return localcluster.Start(ctx, localcluster.Config{
		Executable: c.Executable, Directory: filepath.Join(c.Directory, fmt.Sprint("cluster", count)), NodeCount: count,
		Sample:        localcluster.Sample{KeyCount: c.keyCount, RangeCount: c.rangeCount, ValueBytes: workload.DefaultValueBytes},
		NodeArguments: append([]string{"--max-procs", strconv.Itoa(c.coresPerNode), "--retention", c.retention.String()}, c.NodeArguments...),
	})
}

// pinProcess restricts all threads of a process to coreCount cores.
func pinProcess(ctx context.Context, pid, firstCore, coreCount int) error {
	cores := fmt.Sprintf("%d-%d", firstCore, firstCore+coreCount-1)
	if output, err := exec.CommandContext(ctx, "taskset", "--all-tasks", "--cpu-list", "--pid", cores, strconv.Itoa(pid)).CombinedOutput(); err != nil {
		return fmt.Errorf("pin process %d to cores %s: %w: %s", pid, cores, err, output)
	}
	return nil
}

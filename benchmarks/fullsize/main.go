// Command fullsize runs the main job on separate machines, and prints where the time goes. README.md has the steps.
//
// Every machine runs the same command line, apart from --host, and derives its part from the lists of hosts and a common start time.
// No machine sends commands to another.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/net/security"
)

// steps holds the subcommands.
var steps = map[string]func(*settings, context.Context) error{
	"start":    runOnHost((*machine).startCluster),
	"run":      runOnHost((*machine).runPhase),
	"stop":     runOnHost((*machine).stopCluster),
	"check":    (*settings).checkHistories,
	"report":   (*settings).printReport,
	"rehearse": (*settings).rehearsePhases,
}

// settings are the command's flags. All machines of a cluster need the same, except host.
type settings struct {
	host                           string
	servers, generators            []string
	listenHost                     string
	executable, memory, nodeFlags  string
	dataDirectory, outputDirectory string
	certsDirectory                 string
	keyCount, rangeCount           int
	readsPerSecond                 float64
	phaseNames                     []string
	runName, benchFlags            string
	startAt                        time.Time
	timeFactor                     float64
}

func main() {
	log.SetFlags(log.Ltime)
	if len(os.Args) < 2 || steps[os.Args[1]] == nil {
		log.Fatalf("usage: fullsize %s [flags]", strings.Join(slices.Sorted(maps.Keys(steps)), "|"))
	}
	flags := flag.NewFlagSet(os.Args[1], flag.ExitOnError)
	s := addFlags(flags)
	_ = flags.Parse(os.Args[2:]) // It exits on an error.
	if flags.NArg() > 0 {
		log.Fatalf("unexpected argument %q", flags.Arg(0))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := steps[os.Args[1]](s, ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func addFlags(flags *flag.FlagSet) *settings {
	s := &settings{}
	addList := func(list *[]string, name, usage string) {
		flags.Func(name, usage, func(text string) error { *list = strings.Fields(strings.ReplaceAll(text, ",", " ")); return nil })
	}
	flags.StringVar(&s.host, "host", "", "`name` of this machine. One machine that is in neither list is the coordinator")
	addList(&s.servers, "servers", "`names` of the machines that run nodes; each third is a region")
	addList(&s.generators, "generators", "`names` of the machines that send requests; each third is in the region of that third of --servers")
	flags.StringVar(&s.listenHost, "listen-host", "", "`address` on which this machine listens (default: --host)")
	flags.StringVar(&s.executable, "tidemark", "tidemark", "`path` of the binary")
	flags.StringVar(&s.memory, "memory", "3GiB", "memory `budget` of each node")
	flags.StringVar(&s.nodeFlags, "node-flags", "", "further `flags` of tidemark start, separated by spaces")
	flags.StringVar(&s.benchFlags, "bench-flags", "", "further `flags` of tidemark bench, separated by spaces")
	flags.Func("certs-dir", "`directory` with the certificates of the CA, the node and the client admin; enables TLS", func(directory string) error {
		config, err := security.LoadClientTLS(directory, "admin")
		s.certsDirectory = directory
		harness.UseTLS(config)
		return err
	})
	flags.StringVar(&s.dataDirectory, "data-dir", "fullsize-data", "`directory` for the node's data, or for the histories")
	flags.StringVar(&s.outputDirectory, "output-dir", "fullsize-results", "`directory` for the compressed samples, logs, profiles and reports")
	flags.IntVar(&s.keyCount, "keys", 120_000_000, "`number` of rows")
	flags.IntVar(&s.rangeCount, "ranges", 250_000, "`number` of ranges")
	flags.Float64Var(&s.readsPerSecond, "reads-per-second", 1_500_000, "read `rate` of all generators together, with one write per 12.5 reads")
	addList(&s.phaseNames, "phase", "`name` of the phase, or for rehearse several: "+strings.Join(listPhaseNames(), ", "))
	flags.StringVar(&s.runName, "name", "", "`name` of the run in the report (default: the phase's)")
	flags.Float64Var(&s.timeFactor, "time-factor", 1, "`factor` for the durations of the phases and of their faults")
	flags.Func("start-at", "Unix `seconds` at which the phase begins on all machines", func(text string) error {
		seconds, err := strconv.ParseInt(text, 10, 64)
		s.startAt = time.Unix(seconds, 0)
		return err
	})
	return s
}

// runOnHost returns a step that does this machine's part.
func runOnHost(step func(*machine, context.Context) error) func(*settings, context.Context) error {
	return func(s *settings, ctx context.Context) error {
		for name, hosts := range map[string][]string{"--servers": s.servers, "--generators": s.generators} {
			if len(hosts) == 0 || len(hosts)%len(regions) != 0 {
				return fmt.Errorf("%s names %d machines, expected a positive multiple of %d", name, len(hosts), len(regions))
			}
		}
		if s.host == "" {
			return errors.New("--host is required")
		}
		if err := errors.Join(os.MkdirAll(s.dataDirectory, 0o755), os.MkdirAll(s.outputDirectory, 0o755)); err != nil {
			return err
		}
		return step(&machine{settings: s, serverIndex: slices.Index(s.servers, s.host), generatorIndex: slices.Index(s.generators, s.host)}, ctx)
	}
}

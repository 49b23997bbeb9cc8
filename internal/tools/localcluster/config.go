package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/memorylimit"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

// The default regions.
const (
	RegionUSEast meta.Region = "us-east"
	RegionUSWest meta.Region = "us-west"
	RegionEUWest meta.Region = "eu-west"
)

const (
	maxNodeCount  = 1000
	maxRangeCount = 1_000_000

	minNodeMemoryBytes = 128 << 20
	maxNodeMemoryBytes = 8 << 30
	// assumedMemoryBytes is the memory of a machine that does not report it.
	assumedMemoryBytes = 8 << 30
)

// Config describes a cluster. Zero values select the defaults of "tidemark start", no delays and no clock offsets.
// If Directory holds a cluster already, that cluster's nodes and data replace NodeCount, Regions and Sample.
type Config struct {
	// Executable is the absolute path of the tidemark binary.
	Executable string
	// Directory holds the nodes' data directories and logs, and cluster.json.
	Directory string
	NodeCount int
	// Regions are assigned to the nodes in turn. The default is us-east, us-west and eu-west.
	Regions []meta.Region
	// Sample selects the initial ranges and the shipments to load. The default is one empty range.
	Sample Sample
	// SkipsLoad creates the ranges of Sample and leaves the shipments to the caller.
	SkipsLoad bool
	// LoadConcurrency is the sample.Load.Concurrency of Sample.
	LoadConcurrency int

	RoundTrips socket.RoundTrips
	// ClockOffset bounds the offset, in either direction, that each node draws.
	ClockOffset       time.Duration
	HasFaultInjection bool
	// HasTLS creates a CA, a node certificate and the client certificate "admin" in Directory/certs.
	HasTLS bool
	// MemoryBytes is each node's budget. By default the nodes share half of the machine's memory.
	MemoryBytes int64
	// NodeArguments are appended to every "tidemark start" command, and override the other settings.
	NodeArguments []string
	// ClientTimeout is the client.Config.Timeout of Dial.
	ClientTimeout time.Duration
	// PrefersDefaultPorts gives the first node the ports 7400 and 7500 if they are free.
	// Tests leave it unset, so that they do not take these ports from a demo.
	PrefersDefaultPorts bool
	// BasePort, unless it is zero, is the gRPC port of the first new node. Its HTTP port is 100 higher.
	BasePort int

	// ReportProgress, if set, receives the state of Start. It is called concurrently.
	ReportProgress func(Progress)
	// ReportExit, if set, is told of each node process that ends without a call of Kill, Stop or Close.
	ReportExit func(*Process, error)
}

// Progress is the state of one stage of Start. TotalCount is zero if the stage counts nothing.
type Progress struct {
	Stage                 string
	DoneCount, TotalCount int
}

// NewRoundTrips returns the given round-trip times between the default regions.
func NewRoundTrips(eastToWest, eastToEurope, westToEurope time.Duration) socket.RoundTrips {
	return socket.RoundTrips{
		{RegionA: RegionUSEast, RegionB: RegionUSWest, Duration: eastToWest},
		{RegionA: RegionUSEast, RegionB: RegionEUWest, Duration: eastToEurope},
		{RegionA: RegionUSWest, RegionB: RegionEUWest, Duration: westToEurope},
	}
}

func (c *Config) applyDefaults() {
	if len(c.Regions) == 0 {
		c.Regions = []meta.Region{RegionUSEast, RegionUSWest, RegionEUWest}
	}
	c.Sample.RangeCount = cmp.Or(c.Sample.RangeCount, 1)
	c.Sample.ValueBytes = cmp.Or(c.Sample.ValueBytes, sample.MinValueBytes)
	if c.ReportProgress == nil {
		c.ReportProgress = func(Progress) {}
	}
	if c.ReportExit == nil {
		c.ReportExit = func(*Process, error) {}
	}
}

// Validate returns an error that names each unusable setting by its flag of "tidemark demo".
func (c *Config) Validate() error {
	return errors.Join(
		checkInterval("--nodes", c.NodeCount, 1, maxNodeCount),
		checkInterval("--ranges", c.Sample.RangeCount, 1, maxRangeCount),
		checkInterval("--keys", c.Sample.KeyCount, 0, sample.MaxKeyCount-1),
		checkInterval("--value-size", c.Sample.ValueBytes, sample.MinValueBytes, meta.MaxValueBytes),
		checkInterval("--clock-offset", c.ClockOffset, 0, time.Minute),
		checkInterval("--base-port", cmp.Or(c.BasePort, firstPort), 1024, math.MaxUint16-blockNodeCount-int(port(0).getNodePort(c.NodeCount-1))),
	)
}

func checkInterval[T int | time.Duration](flag string, value, lowest, highest T) error {
	if value < lowest || value > highest {
		return fmt.Errorf("%s is %v, expected %v to %v", flag, value, lowest, highest)
	}
	return nil
}

// buildTuningArguments returns the flags that share the machine between nodeCount nodes and simulate distance.
func (c *Config) buildTuningArguments(nodeCount int) []string {
	// Twice a fair share of the cores absorbs uneven load. More only adds spinning threads and per-thread caches.
	coreCount := runtime.GOMAXPROCS(0)
	threadCount := max(2, min(coreCount, (2*coreCount+nodeCount-1)/nodeCount))
	memoryShareBytes := min(max(cmp.Or(memorylimit.ReadBytes(), assumedMemoryBytes)/2/int64(nodeCount), minNodeMemoryBytes), maxNodeMemoryBytes)
	arguments := []string{
		"--max-procs", strconv.Itoa(threadCount),
		"--memory", fmt.Sprintf("%dMiB", cmp.Or(c.MemoryBytes, memoryShareBytes)>>20),
	}
	if len(c.RoundTrips) > 0 {
		arguments = append(arguments, "--simulated-round-trips", c.RoundTrips.String())
	}
	if c.ClockOffset > 0 {
		offset := (rand.N(2*c.ClockOffset) - c.ClockOffset).Truncate(time.Microsecond)
		arguments = append(arguments, "--simulated-clock-offset="+offset.String())
	}
	if c.HasFaultInjection {
		arguments = append(arguments, "--fault-injection")
	}
	return arguments
}

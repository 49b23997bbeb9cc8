package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Defaults of Config.
const (
	DefaultStaleness      = 3 * time.Second
	DefaultValueBytes     = 256
	DefaultConcurrency    = 2048
	DefaultTimeout        = 5 * time.Second
	DefaultPacingInterval = 100 * time.Microsecond
)

// GCPercent is the garbage collector setting that suits a generator, whose heap is small.
const GCPercent = 400

// Config describes one generator's part in a run.
type Config struct {
	Target Target
	Spec   Spec
	// KeyCount is the number of keys, from index zero, that the workload uses.
	KeyCount int
	// IsLoaded asserts that each of those keys holds an intact value when the run starts.
	IsLoaded bool
	// The rates are this generator's, and are divided evenly among Target.Regions.
	ReadsPerSecond, WritesPerSecond Rate
	// WarmUp precedes Duration. Its requests are checked but not measured.
	WarmUp, Duration time.Duration
	// Seed determines the written ranges and the sequence of requests. All generators of a run need the same one.
	Seed uint64

	// The remaining fields are optional.

	// DefaultMode, Staleness and ValueBytes apply where Spec has none.
	DefaultMode ReadMode
	Staleness   time.Duration
	ValueBytes  int
	// WatchCount watches divide the keys among them. One watches all keys.
	WatchCount int
	// Concurrency is the number of reads, and of writes, in flight at MaxRate.
	Concurrency int
	// Timeout is the drivers' timeout. A failed request enters the latency histograms with at least this value.
	Timeout time.Duration
	// PacingInterval is the time between the ticks at which due requests are sent.
	PacingInterval time.Duration
	// StartTime is when the warm-up begins. Together with Seed, it selects the requests.
	StartTime time.Time
	// Generator is this generator's position among those of the run. With several,
	// Run leaves the check to CheckHistories, and only the first one measures the nodes.
	Generator Shard
	// HistoryPath receives the history. The default is a temporary file.
	HistoryPath string
	// OnMeasurementStart is called, on a goroutine of its own, when the warm-up ends.
	OnMeasurementStart func()
	// BeforeReadBack is called after the load has ended, so that a fault test can heal the cluster.
	BeforeReadBack func(context.Context) error
}

func (c Config) applyDefaults() Config {
	c.Concurrency = cmp.Or(c.Concurrency, DefaultConcurrency)
	c.Timeout = cmp.Or(c.Timeout, DefaultTimeout)
	c.PacingInterval = cmp.Or(c.PacingInterval, DefaultPacingInterval)
	c.Generator.Count = max(c.Generator.Count, 1)
	c.Spec = c.Spec.applyDefaults(cmp.Or(c.DefaultMode, ModeExact), cmp.Or(c.Staleness, DefaultStaleness), cmp.Or(c.ValueBytes, DefaultValueBytes))
	return c
}

// Validate checks everything but Target, and accepts a KeyCount of zero, so that it can precede Connect.
func (c Config) Validate() error {
	c = c.applyDefaults()
	errs := []error{
		c.Spec.validateFields(),
		checkBounds("the key count", c.KeyCount, 0, c.Spec.Keys.GetCapacity()),
		checkBounds("the duration", c.Duration, time.Millisecond, maxDuration),
		checkBounds("the warm-up", c.WarmUp, 0, maxDuration),
		checkBounds("the concurrency", c.Concurrency, 1, 1<<20),
		checkBounds("the watch count", c.WatchCount, 0, cmp.Or(c.KeyCount, c.Spec.Keys.GetCapacity())),
		checkBounds("the timeout", c.Timeout, time.Millisecond, meta.MaxNonceLifetime),
		checkBounds("the pacing interval", c.PacingInterval, time.Microsecond, time.Second),
	}
	if c.Generator.Count > 1 && c.HistoryPath == "" {
		errs = append(errs, fmt.Errorf("generator %s needs a history file, because it cannot check its answers alone", c.Generator))
	}
	if lateness := time.Since(c.StartTime); !c.StartTime.IsZero() && lateness > 0 {
		errs = append(errs, fmt.Errorf("the start time %s passed %s ago", c.StartTime.Format(time.RFC3339), lateness.Round(time.Millisecond)))
	}
	return errors.Join(errs...)
}

// Shard is part Index, from zero, of Count equal parts. It implements pflag.Value, in the form "0/4".
type Shard struct {
	Index, Count int
}

// Set parses INDEX/COUNT.
func (s *Shard) Set(text string) error {
	const maxCount = 10_000
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count || count > maxCount {
		return fmt.Errorf("%q is not INDEX/COUNT with 0 <= INDEX < COUNT <= %d", text, maxCount)
	}
	*s = Shard{index, count}
	return nil
}

// String returns the form that Set parses.
func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, max(s.Count, 1)) }

// Type names the value in a command's help.
func (Shard) Type() string { return "index/count" }

// getRequestSeed gives the consecutive runs of a benchmark different requests for the same distribution of keys.
// A run that repeated an earlier one's requests would find even its rarest keys in the nodes' caches.
func (c Config) getRequestSeed() uint64 {
	if c.StartTime.IsZero() {
		return c.Seed
	}
	return c.Seed ^ uint64(c.StartTime.UnixNano())
}

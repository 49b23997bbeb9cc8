package harness

import (
	"cmp"
	"flag"
	"fmt"
	"time"
)

// Profile is a cluster and its load.
type Profile struct {
	NodeCount, RangeCount, KeyCount int
	// Memory and Retention are those of each node. The zero values leave the local cluster's defaults.
	Memory    string
	Retention time.Duration
	// ReadsPerSecond comes with one write per ReadsPerWrite reads.
	ReadsPerSecond float64
	// A zero WarmUp lasts until versions expire as fast as they arrive, and the data load is merged and compacted.
	WarmUp, Duration time.Duration
}

// Profiles holds the profiles by name. The Duration of one with a Retention covers at least three cycles of expiry.
var Profiles = map[string]Profile{
	"steady": {
		NodeCount: 3, RangeCount: 5000, KeyCount: 800_000, Memory: "4GiB", Retention: 20 * time.Second,
		ReadsPerSecond: 400_000, Duration: 80 * time.Second,
	},
	// One node's share of the full-size run on 30 machines.
	"slice": {
		NodeCount: 3, RangeCount: 25_000, KeyCount: 2_500_000, Memory: "1GiB", Retention: 20 * time.Second,
		ReadsPerSecond: 150_000, WarmUp: 45 * time.Second, Duration: time.Minute,
	},
	// The measured period includes the merges and compactions that the data load leaves.
	"dense": {
		NodeCount: 9, RangeCount: 250_000, KeyCount: 40_000_000, Memory: "10GiB", Retention: time.Minute,
		ReadsPerSecond: 1_500_000, WarmUp: 5 * time.Second, Duration: 10 * time.Minute,
	},
	// The size of "dense". The failover and the doubled load each last a quarter of Duration.
	"breakdown": {
		NodeCount: 9, RangeCount: 250_000, KeyCount: 40_000_000, Memory: "10GiB", Retention: 20 * time.Second,
		ReadsPerSecond: 1_500_000, WarmUp: 5 * time.Second, Duration: time.Minute,
	},
	// Its load is a closed loop of writes.
	"ceiling": {
		NodeCount: 1, RangeCount: 1000, KeyCount: 1_000_000, Memory: "6GiB", Retention: 5 * time.Second,
		WarmUp: 2 * time.Second, Duration: 15 * time.Second,
	},
	// Duration is that of each fault.
	"faults": {NodeCount: 9, RangeCount: 75_000, KeyCount: 12_000_000, ReadsPerSecond: 450_000, Duration: 15 * time.Second},
	"small":  {NodeCount: 30, RangeCount: 16_700, KeyCount: 2_700_000, ReadsPerSecond: 100_000, Duration: 20 * time.Second},
	"wide":   {NodeCount: 450, RangeCount: 250_000, KeyCount: 1_000_000, ReadsPerSecond: 12_500, Duration: 10 * time.Second},
	// Every node has a replica of every range.
	"failover": {NodeCount: 3, RangeCount: 250_000, KeyCount: 500_000, Memory: "4GiB", ReadsPerSecond: 5000, Duration: 20 * time.Second},
	"start":    {NodeCount: 3, RangeCount: 1_000_000, KeyCount: 1_000_000, Memory: "12GiB"},
}

// AddFlags adds the flags that change p, except its read rate.
func (p *Profile) AddFlags(flags *flag.FlagSet) {
	flags.IntVar(&p.NodeCount, "nodes", p.NodeCount, "`number` of nodes")
	flags.IntVar(&p.RangeCount, "ranges", p.RangeCount, "`number` of ranges")
	flags.IntVar(&p.KeyCount, "keys", p.KeyCount, "`number` of keys")
	flags.StringVar(&p.Memory, "memory", p.Memory, "memory `budget` of each node")
	flags.DurationVar(&p.Retention, "retention", p.Retention, "retention of the nodes")
	flags.DurationVar(&p.WarmUp, "warm-up", p.WarmUp, "load before each measured period; 0 for four retention periods and 5s")
	flags.DurationVar(&p.Duration, "duration", p.Duration, "length of a measured period")
}

// ListNodeFlags returns the flags for Memory and Retention, which "tidemark start" and "tidemark demo" both take.
func (p *Profile) ListNodeFlags() (flags []string) {
	if p.Memory != "" {
		flags = append(flags, "--memory="+p.Memory)
	}
	if p.Retention != 0 {
		flags = append(flags, fmt.Sprint("--retention=", p.Retention))
	}
	return flags
}

// GetWarmUp returns the duration of the load before each measured period.
func (p *Profile) GetWarmUp() time.Duration { return cmp.Or(p.WarmUp, 4*p.Retention+5*time.Second) }

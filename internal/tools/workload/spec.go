package workload

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

// Spec is the content of a workload file. Every zero field has a default, so the zero Spec is the
// default workload. internal/tools/workload/README.md describes the fields.
type Spec struct {
	Keys                 sample.KeyShape `yaml:"keys"`
	WrittenRangeFraction float64         `yaml:"written_range_fraction"`
	// ReadsPerSecond and WritesPerSecond are suggestions for the caller. Run uses the rates of its Config.
	ReadsPerSecond  *Rate       `yaml:"reads_per_second"`
	WritesPerSecond *Rate       `yaml:"writes_per_second"`
	Reads           []ReadSpec  `yaml:"reads"`
	Writes          []WriteSpec `yaml:"writes"`
	Burst           Burst       `yaml:"burst"`
}

// Operation is a kind of request.
type Operation string

// The operations.
const (
	OperationGet       Operation = "get"
	OperationScan      Operation = "scan"
	OperationCount     Operation = "count"
	OperationAggregate Operation = "aggregate"
	OperationPut       Operation = "put"
	OperationDelete    Operation = "delete"
	// OperationConditionalPut is a strong get, and then a put that requires the version that it found.
	OperationConditionalPut Operation = "conditional_put"
	// OperationCommit and OperationConditionalCommit are OperationPut and OperationConditionalPut, with all keys in one commit.
	OperationCommit            Operation = "commit"
	OperationConditionalCommit Operation = "conditional_commit"
	OperationIncrement         Operation = "increment"
	OperationDeleteRange       Operation = "delete_range"
	// OperationAddition is a commit that adds one to the counter of each drawn key.
	OperationAddition Operation = "addition"
)

func (o Operation) writesCounters() bool { return o == OperationIncrement || o == OperationAddition }

func (o Operation) isCommit() bool { return o == OperationCommit || o == OperationConditionalCommit }

// hasInterval reports whether the request names an interval instead of its keys.
func (o Operation) hasInterval() bool {
	return o == OperationScan || o == OperationCount || o == OperationAggregate || o == OperationDeleteRange
}

func (o Operation) isConditional() bool {
	return o == OperationConditionalPut || o == OperationConditionalCommit
}

// RequestSpec holds what reads and writes have in common.
type RequestSpec struct {
	// Name labels the latencies in the report.
	Name      string    `yaml:"name"`
	Weight    float64   `yaml:"weight"`
	Operation Operation `yaml:"operation"`
	// KeyCount is the batch length, or the number of keys that a scan covers.
	KeyCount IntRange `yaml:"key_count"`
	// IsConsecutive draws only the first key of a batch. It is implied for an interval.
	IsConsecutive bool       `yaml:"consecutive"`
	Popularity    Popularity `yaml:"popularity"`
}

// ReadMode names a meta.ReadMode.
type ReadMode string

// The read modes.
const (
	ModeExact   ReadMode = "exact"
	ModeBounded ReadMode = "bounded"
	ModeStrong  ReadMode = "strong"
)

var readModes = map[ReadMode]meta.ReadMode{ModeExact: meta.ReadExact, ModeBounded: meta.ReadBounded, ModeStrong: meta.ReadStrong}

// ReadSpec is one component of the read mix.
type ReadSpec struct {
	RequestSpec `yaml:",inline"`
	Mode        ReadMode      `yaml:"mode"`
	Staleness   time.Duration `yaml:"staleness"`
	Route       client.Route  `yaml:"route"`
	// TrustsLease applies to ModeStrong.
	TrustsLease bool `yaml:"trust_lease"`
	// IsReverse and IsKeysOnly apply to OperationScan.
	IsReverse  bool `yaml:"reverse"`
	IsKeysOnly bool `yaml:"keys_only"`
	// AbsentFraction is the probability that a get asks for a key that never exists.
	AbsentFraction float64 `yaml:"absent_fraction"`
	AggregateSpec  `yaml:",inline"`
}

// WriteSpec is one component of the write mix.
type WriteSpec struct {
	RequestSpec `yaml:",inline"`
	ValueBytes  IntRange `yaml:"value_bytes"`
	// TTL applies to puts and commits.
	TTL time.Duration `yaml:"ttl"`
	// CounterCount is the number of keys of OperationIncrement and OperationAddition.
	CounterCount int `yaml:"counter_count"`
}

// Burst multiplies the open-loop rates by Factor for Duration, once every Period.
type Burst struct {
	Period   time.Duration `yaml:"period"`
	Duration time.Duration `yaml:"duration"`
	Factor   float64       `yaml:"factor"`
}

func (b Burst) getFactor(elapsed time.Duration) float64 {
	if b.Period > 0 && elapsed%b.Period >= b.Period-b.Duration {
		return b.Factor
	}
	return 1
}

// IntRange is a uniform distribution over [Min, Max]. A file gives one number, or a list of two.
type IntRange struct {
	Min, Max int
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (r *IntRange) UnmarshalYAML(node *yaml.Node) error {
	var bounds [2]int
	if node.Decode(&bounds[0]) == nil {
		bounds[1] = bounds[0]
	} else if node.Decode(&bounds) != nil {
		return fmt.Errorf("line %d: expected an integer or [minimum, maximum]", node.Line)
	}
	r.Min, r.Max = bounds[0], bounds[1]
	return nil
}

func (r IntRange) drawValue(random *rand.Rand) int {
	if r.Min == r.Max {
		return r.Min
	}
	return r.Min + random.IntN(r.Max-r.Min+1)
}

// Rate is a number of requests per second. It implements pflag.Value.
type Rate float64

// MaxRate selects a closed loop: a fixed number of requests is in flight.
const MaxRate Rate = math.MaxFloat64

const maxOpenLoopRate = 1e9

// Set accepts a number or "max".
func (r *Rate) Set(text string) error {
	if text == "max" {
		*r = MaxRate
		return nil
	}
	number, err := strconv.ParseFloat(text, 64)
	if isInRange := number >= 0 && number <= maxOpenLoopRate; err != nil || !isInRange {
		return fmt.Errorf("rate %q is neither max nor a number from 0 to %g", text, maxOpenLoopRate)
	}
	*r = Rate(number)
	return nil
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (r *Rate) UnmarshalYAML(node *yaml.Node) error { return r.Set(node.Value) }

// String returns the form that Set parses.
func (r Rate) String() string {
	if r == MaxRate {
		return "max"
	}
	return strconv.FormatFloat(float64(r), 'f', -1, 64)
}

// Type names the value in a command's help.
func (Rate) Type() string { return "rate" }

// ReadSpecFile reads and validates a workload file, in YAML or JSON.
func ReadSpecFile(path string) (Spec, error) {
	file, err := os.Open(path)
	if err != nil {
		return Spec{}, err
	}
	defer file.Close()
	var spec Spec
	decoder := yaml.NewDecoder(file)
	decoder.KnownFields(true)
	if err = decoder.Decode(&spec); err == nil || errors.Is(err, io.EOF) {
		err = Config{Spec: spec}.applyDefaults().Spec.validateFields()
	}
	if err != nil {
		return Spec{}, fmt.Errorf("workload file %s: %w", path, err)
	}
	return spec, nil
}

// GetKeyShape returns Keys with its defaults.
func (s Spec) GetKeyShape() sample.KeyShape {
	s.Keys.Prefix = cmp.Or(s.Keys.Prefix, sample.Shipments.Prefix)
	s.Keys.DigitCount = cmp.Or(s.Keys.DigitCount, sample.Shipments.DigitCount)
	return s.Keys
}

func (s Spec) applyDefaults(mode ReadMode, staleness time.Duration, valueBytes int) Spec {
	s.Keys = s.GetKeyShape()
	s.WrittenRangeFraction = cmp.Or(s.WrittenRangeFraction, 0.1)
	s.Reads = append(slices.Clone(s.Reads), make([]ReadSpec, max(1-len(s.Reads), 0))...)
	for i := range s.Reads {
		read := &s.Reads[i]
		read.applyDefaults(OperationGet, DistributionZipf, ScopeAll)
		read.Mode = cmp.Or(read.Mode, mode)
		read.Staleness = cmp.Or(read.Staleness, staleness)
		read.Route = cmp.Or(read.Route, client.RouteNearest)
	}
	s.Writes = append(slices.Clone(s.Writes), make([]WriteSpec, max(1-len(s.Writes), 0))...)
	for i := range s.Writes {
		write := &s.Writes[i]
		write.applyDefaults(OperationPut, DistributionUniform, ScopeWritten)
		write.ValueBytes = cmp.Or(write.ValueBytes, IntRange{valueBytes, valueBytes})
		if write.Operation.writesCounters() {
			write.CounterCount = cmp.Or(write.CounterCount, 1)
		}
	}
	return s
}

func (s *RequestSpec) applyDefaults(operation Operation, distribution Distribution, scope Scope) {
	s.Operation = cmp.Or(s.Operation, operation)
	s.Name = cmp.Or(s.Name, string(s.Operation))
	s.Weight = cmp.Or(s.Weight, 1)
	s.KeyCount = cmp.Or(s.KeyCount, IntRange{1, 1})
	s.IsConsecutive = s.IsConsecutive || s.Operation.hasInterval()
	s.Popularity.Distribution = cmp.Or(s.Popularity.Distribution, distribution)
	s.Popularity.Exponent = cmp.Or(s.Popularity.Exponent, 0.99)
	s.Popularity.Scope = cmp.Or(s.Popularity.Scope, scope)
}

const (
	maxScanKeys = 1_000_000
	maxDuration = 30 * 24 * time.Hour
)

func (s Spec) validateFields() error {
	errs := []error{s.Keys.Validate(0), checkBounds("the length of reads", len(s.Reads), 1, math.MaxUint16), checkBounds("written_range_fraction", s.WrittenRangeFraction, 0, 1)}
	if s.Burst != (Burst{}) {
		errs = append(errs,
			checkBounds("burst.period", s.Burst.Period, time.Millisecond, maxDuration),
			checkBounds("burst.duration", s.Burst.Duration, time.Millisecond, s.Burst.Period),
			checkBounds("burst.factor", s.Burst.Factor, 0.01, 1000))
	}
	for i, read := range s.Reads {
		path := fmt.Sprintf("reads[%d].", i)
		if (read.IsReverse || read.IsKeysOnly) && read.Operation != OperationScan {
			errs = append(errs, fmt.Errorf("%sreverse and keys_only apply to the operation scan, not %s", path, read.Operation))
		}
		errs = append(errs,
			read.validateFields(path, OperationGet, OperationScan, OperationCount, OperationAggregate),
			s.validateAggregate(path, &read),
			checkChoice(path+"mode", read.Mode, ModeExact, ModeBounded, ModeStrong),
			checkBounds(path+"staleness", read.Staleness, 0, maxDuration),
			checkChoice(path+"route", read.Route, client.RouteNearest, client.RouteNearestOnly, client.RouteLeaseholder, client.RouteLocal),
			checkBounds(path+"absent_fraction", read.AbsentFraction, 0, 1))
	}
	for i, write := range s.Writes {
		path, maxBytes, maxCounters := fmt.Sprintf("writes[%d].", i), meta.MaxRequestBytes, 0
		switch {
		case write.Operation.isCommit():
			maxBytes = meta.MaxTransactionBytes
		case write.Operation == OperationIncrement:
			errs, maxCounters = append(errs, write.KeyCount.validateBounds(path+"key_count", 1, 1)), maxCounterCount
		case write.Operation == OperationAddition:
			maxCounters = maxCounterCount
		}
		errs = append(errs,
			write.validateFields(path, OperationPut, OperationDelete, OperationConditionalPut, OperationCommit, OperationConditionalCommit,
				OperationIncrement, OperationAddition, OperationDeleteRange),
			checkBounds(path+"ttl", write.TTL, 0, maxDuration),
			write.ValueBytes.validateBounds(path+"value_bytes", sample.MinValueBytes, meta.MaxValueBytes),
			checkBounds(path+"key_count times value_bytes", write.KeyCount.Max*write.ValueBytes.Max, 0, maxBytes),
			checkBounds(path+"counter_count", write.CounterCount, 0, maxCounters))
	}
	return errors.Join(errs...)
}

func (s *RequestSpec) validateFields(path string, operations ...Operation) error {
	maxKeyCount := meta.MaxRequestKeys
	if s.Operation.hasInterval() {
		maxKeyCount = maxScanKeys
	}
	return errors.Join(
		checkChoice(path+"operation", s.Operation, operations...),
		checkBounds(path+"weight", s.Weight, 0, 1e9),
		s.KeyCount.validateBounds(path+"key_count", 1, maxKeyCount),
		s.Popularity.validateFields(path+"popularity."))
}

func (r IntRange) validateBounds(name string, lowest, highest int) error {
	return cmp.Or(checkBounds(name, r.Min, lowest, highest), checkBounds("the maximum of "+name, r.Max, r.Min, highest))
}

func checkBounds[T cmp.Ordered](name string, value, lowest, highest T) error {
	if value >= lowest && value <= highest {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, lowest, highest)
}

func checkChoice[T ~string](name string, value T, choices ...T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is %q, expected one of %v", name, value, choices)
}

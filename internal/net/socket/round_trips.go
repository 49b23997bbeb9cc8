package socket

import (
	"fmt"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// RoundTrip is the simulated round-trip time between two regions.
type RoundTrip struct {
	RegionA, RegionB meta.Region
	Duration         time.Duration
}

// RoundTrips lists simulated round-trip times. Region pairs that are not listed have no delay.
// It implements pflag.Value, in the form "us-east/us-west=66ms,us-east/eu-west=64ms".
type RoundTrips []RoundTrip

// maxRoundTrip bounds the memory that delayed messages hold.
const maxRoundTrip = 10 * time.Second

// GetDuration returns the round-trip time between two regions, in either order.
func (r RoundTrips) GetDuration(from, to meta.Region) time.Duration {
	for _, pair := range r {
		if pair.RegionA == from && pair.RegionB == to || pair.RegionA == to && pair.RegionB == from {
			return pair.Duration
		}
	}
	return 0
}

// Set replaces the list with the one that text describes.
func (r *RoundTrips) Set(text string) error {
	var parsed RoundTrips
	for item := range strings.FieldsFuncSeq(text, func(c rune) bool { return c == ',' }) {
		regions, durationText, _ := strings.Cut(item, "=")
		regionA, regionB, _ := strings.Cut(regions, "/")
		duration, err := time.ParseDuration(durationText)
		if err != nil || regionA == "" || regionB == "" || duration < 0 || duration > maxRoundTrip {
			return fmt.Errorf("round trip %q is not REGION/REGION=DURATION with a duration from 0 to %s", item, maxRoundTrip)
		}
		parsed = append(parsed, RoundTrip{meta.Region(regionA), meta.Region(regionB), duration})
	}
	*r = parsed
	return nil
}

// String returns the form that Set parses.
func (r RoundTrips) String() string {
	items := make([]string, len(r))
	for i, pair := range r {
		items[i] = fmt.Sprintf("%s/%s=%s", pair.RegionA, pair.RegionB, pair.Duration)
	}
	return strings.Join(items, ",")
}

// Type names the value in a command's help.
func (RoundTrips) Type() string { return "roundTrips" }

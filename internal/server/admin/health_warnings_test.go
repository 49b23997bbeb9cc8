package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

func TestTimeStepWarningOmitsTheHoldID(t *testing.T) {
	warnings := listHealthWarnings(system.Health{TimeStepHolds: []collection.Hold{{ID: 4815162342, TTL: time.Hour}}})
	if text := strings.Join(warnings, " "); !strings.Contains(text, "kept for 1h0m0s") || strings.Contains(text, "4815162342") {
		t.Errorf("the warnings are %q, expected the hold's TTL without its ID", warnings)
	}
}

func TestWarningNamesTheRequiredZones(t *testing.T) {
	warnings := listHealthWarnings(system.Health{RequiredZones: []string{"us-east/a"}})
	if len(warnings) != 1 || !strings.Contains(warnings[0], `"us-east/a"`) {
		t.Errorf("the warnings are %q, expected one that names us-east/a", warnings)
	}
}

func TestRegionWarnings(t *testing.T) {
	type regions = []meta.Region
	for expected, health := range map[string]system.RegionHealth{
		`Only the regions ["a" "b"] vote`:              {VotingRegions: regions{"a", "b"}, RequiredRegions: regions{"a"}},
		`Only the regions ["a"] vote`:                  {VotingRegions: regions{"a"}, RequiredRegions: regions{"a"}},
		`The loss of any of the regions ["b"]`:         {VotingRegions: regions{"a", "b", "c"}, RequiredRegions: regions{"b"}},
		"The voters on nodes [3 6] are not replaced, ": {VotingRegions: regions{"a", "b", "c"}, KeptVoters: []meta.NodeID{3, 6}},
	} {
		if warnings := listHealthWarnings(system.Health{RegionHealth: health}); len(warnings) != 1 || !strings.HasPrefix(warnings[0], expected) {
			t.Errorf("the warnings are %q, expected one that starts with %q", warnings, expected)
		}
	}
	unnamed := regions{meta.DefaultRegion}
	if warnings := listRegionWarnings(system.RegionHealth{VotingRegions: unnamed, RequiredRegions: unnamed}); len(warnings) > 0 {
		t.Errorf("a cluster that names no region has the warnings %q", warnings)
	}
}

package leader

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestRequiredZonesHaveAMajorityOfARangeOrOfTheSystemGroup(t *testing.T) {
	// Nodes 1 to 3 are the voters of every range. Each letter is a node's zone, and a dash is no zone.
	for name, test := range map[string]struct {
		zones           string
		firstVoterIndex int
		expected        []string
	}{
		"three zones":                  {"abcabc", 0, nil},
		"one zone":                     {"aaaaaa", 0, nil},
		"no zones":                     {"------", 0, nil},
		"two zones":                    {"aabbbb", 0, []string{"east/a"}},
		"ranges before they spread":    {"aaaabc", 3, []string{"east/a"}},
		"system group before it moves": {"abccc-", 3, []string{"east/c"}},
		"both":                         {"abbaac", 3, []string{"east/a", "east/b"}},
	} {
		t.Run(name, func(t *testing.T) {
			var records []meta.NodeRecord
			var voters state.VoterConfig
			for index, zone := range test.zones {
				record := meta.NodeRecord{ID: meta.NodeID(index + 1), Region: "east", Zone: strings.Trim(string(zone), "-"), IsLive: true}
				if records = append(records, record); index >= test.firstVoterIndex && len(voters.Current) < 3 {
					voters.Current = append(voters.Current, state.NewMemberID(record.ID, 1))
				}
			}
			ranges, err := placement.PlaceRanges(records[:3], nil)
			testkit.RequireNoError(t, err)
			s, err := state.NewRecovered(&system.Rebuild{View: &system.View{Nodes: records}, Ranges: ranges})
			testkit.RequireNoError(t, err)
			l := &Leader{state: s, replica: fakeReplica{voters: voters}}
			if actual := l.listRequiredZones(); !slices.Equal(actual, test.expected) {
				t.Errorf("the required zones are %q, expected %q", actual, test.expected)
			}
		})
	}
}

// fakeReplica implements only GetVoters.
type fakeReplica struct {
	Replica
	voters state.VoterConfig
}

func (r fakeReplica) GetVoters() state.VoterConfig { return r.voters }

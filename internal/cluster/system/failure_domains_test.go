package system

import (
	"slices"
	"testing"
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
			l := startTestCluster(t, 3, 4, nil).findLeader()
			l.voters = voterConfig{}
			for index, zone := range test.zones {
				if index == len(l.state.nodes) {
					l.state.addNode(JoinRequest{StoreID: StoreID{byte(index)}})
				}
				node := l.state.nodes[index]
				if node.identity.Region = "east"; zone != '-' {
					node.identity.Zone = string(zone)
				}
			}
			for _, node := range l.state.nodes[test.firstVoterIndex:][:3] {
				l.voters.current = append(l.voters.current, newMemberID(node.id, 1))
			}
			if actual := l.assessHealth(nil).RequiredZones; !slices.Equal(actual, test.expected) {
				t.Errorf("the required zones are %q, expected %q", actual, test.expected)
			}
		})
	}
}

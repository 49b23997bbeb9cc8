package state

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestJoiningRegionDisplacesNoOther(t *testing.T) {
	// Each letter is a node in the region of that name, and each digit removes the node with that ID.
	for name, test := range map[string]struct {
		initialNodes, changes string
		expectedSpare         meta.Region
	}{
		"former region":                        {"abc", "d1a", "a"},
		"two nodes of a former region":         {"abbcc", "dd1aa", "a"},
		"fourth region beside a single node":   {"aabbc", "dd", "d"},
		"replaced node beside a fourth region": {"abc", "da1", "d"},
		"replaced first node of a grown one":   {"a", "bcdb2", "d"},
		"single node among the initial ones":   {"abbccdd", "b", "a"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newState()
			createRequest := func(region rune) system.JoinRequest {
				return system.JoinRequest{StoreID: system.StoreID{byte(len(s.Nodes) + 1)}, Region: meta.Region(region)}
			}
			for _, region := range test.initialNodes {
				s.addNode(createRequest(region))
			}
			for _, change := range test.changes {
				if change <= '9' {
					s.GetNode(meta.NodeID(change - '0')).Membership = meta.MembershipRemoved
					continue
				}
				encoded := AppendCommand(nil, RegionJoinCommand{createRequest(change)})
				applyEncodedEntry(t, s, encoded)
				s = decodeCore(wire.NewDecoder(s.EncodeCore()))
			}
			view, err := system.DecodeView(s.GetView().Encode())
			testkit.RequireNoError(t, err)
			if spares := placement.ListSpareRegions(view.Nodes); !slices.Equal(spares, []meta.Region{test.expectedSpare}) {
				t.Errorf("the spare regions are %q, expected %q", spares, test.expectedSpare)
			}
		})
	}
}

package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestChooseSystemMembers(t *testing.T) {
	type nodeIDs = []meta.NodeID
	for name, test := range map[string]struct {
		regionSizes                      []int
		stopped, dead, current, expected nodeIDs
	}{
		"one node":                {regionSizes: []int{1}, expected: nodeIDs{1}},
		"two nodes":               {regionSizes: []int{2}, current: nodeIDs{2}, expected: nodeIDs{1, 2}},
		"four nodes":              {regionSizes: []int{2, 1, 1}, expected: nodeIDs{1, 3, 4}},
		"three regions":           {regionSizes: []int{3, 3, 3}, expected: nodeIDs{1, 2, 4, 5, 7}},
		"one large region":        {regionSizes: []int{3, 1, 1}, current: nodeIDs{1, 2, 3, 4, 5}, expected: nodeIDs{1, 4, 5}},
		"two regions":             {regionSizes: []int{3, 2}, expected: nodeIDs{1, 2, 3, 4, 5}},
		"valid members stay":      {regionSizes: []int{3, 3, 3}, current: nodeIDs{3, 5, 6, 8, 9}, expected: nodeIDs{3, 5, 6, 8, 9}},
		"regions appear":          {regionSizes: []int{5, 2, 2}, current: nodeIDs{1, 2, 3, 4, 5}, expected: nodeIDs{1, 2, 6, 7, 8}},
		"stopped member stays":    {regionSizes: []int{3, 3, 3}, stopped: nodeIDs{7}, current: nodeIDs{1, 2, 4, 5, 7}, expected: nodeIDs{1, 2, 4, 5, 7}},
		"dead member is replaced": {regionSizes: []int{3, 3, 3}, stopped: nodeIDs{8}, dead: nodeIDs{7}, current: nodeIDs{1, 2, 4, 5, 7}, expected: nodeIDs{1, 2, 4, 5, 9}},
		"no replacement exists":   {regionSizes: []int{1, 1, 1}, dead: nodeIDs{3}, current: nodeIDs{1, 2, 3}, expected: nodeIDs{1, 2, 3}},
	} {
		c := newEmptyCluster(t, test.regionSizes...)
		for _, nodeID := range test.stopped {
			c.stopNode(nodeID)
		}
		for _, nodeID := range test.dead {
			c.killNode(nodeID)
		}
		actual := ChooseSystemMembers(c.nodes, test.current)
		if next := ChooseSystemMembers(c.nodes, actual); !slices.Equal(actual, test.expected) || !slices.Equal(next, actual) {
			t.Errorf("%s: members are %v, and then %v; expected %v", name, actual, next, test.expected)
		}
	}
}

func TestCheckDecommission(t *testing.T) {
	for _, test := range []struct {
		regionSizes     []int
		dead, leaving   []meta.NodeID
		expectedMessage string
	}{
		{regionSizes: []int{4}, leaving: []meta.NodeID{1}},
		{regionSizes: []int{1, 1, 1, 1}, leaving: []meta.NodeID{4}},
		{regionSizes: []int{2, 1, 1}, dead: []meta.NodeID{4}, leaving: []meta.NodeID{4}},
		{regionSizes: []int{1}, leaving: []meta.NodeID{1}, expectedMessage: "0 nodes for 1 replicas"},
		{regionSizes: []int{4}, leaving: []meta.NodeID{1, 2}, expectedMessage: "2 nodes for 3 replicas"},
		{regionSizes: []int{4}, dead: []meta.NodeID{2}, leaving: []meta.NodeID{1}, expectedMessage: "2 nodes for 3 replicas"},
		{regionSizes: []int{3}, dead: []meta.NodeID{1}, leaving: []meta.NodeID{1}, expectedMessage: "2 nodes for 3 replicas"},
		{regionSizes: []int{3, 3, 1}, leaving: []meta.NodeID{7}, expectedMessage: "would leave 2 regions"},
		{regionSizes: []int{4}, leaving: []meta.NodeID{9}, expectedMessage: "node 9 is not in the cluster"},
	} {
		c := newEmptyCluster(t, test.regionSizes...)
		for _, nodeID := range test.dead {
			c.killNode(nodeID)
		}
		err := CheckDecommission(c.nodes, test.leaving...)
		if (err == nil) != (test.expectedMessage == "") || err != nil && !strings.Contains(err.Error(), test.expectedMessage) {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}

func TestSystemMembersAreOnDifferentHosts(t *testing.T) {
	c := newEmptyCluster(t, 4, 4, 4)
	for i := range c.nodes {
		c.nodes[i].Record.Address = fmt.Sprintf("host-%d:%d", i/2, 7400+i%2)
	}
	if actual, expected := ChooseSystemMembers(c.nodes, []meta.NodeID{1, 2, 5, 6, 9}), []meta.NodeID{1, 3, 5, 7, 9}; !slices.Equal(actual, expected) {
		t.Errorf("the members are %v, expected %v", actual, expected)
	}
}

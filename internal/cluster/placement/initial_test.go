package placement

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestPlaceRangesIsBalanced(t *testing.T) {
	for _, regionSizes := range [][]int{
		{1}, {2}, {1, 1}, {3}, {4}, {30}, {2, 1}, {5, 5}, {1, 5}, {20, 13}, {1, 1, 1}, {3, 3, 3}, {4, 3, 3},
		{10, 10, 10}, {20, 14, 11}, {5, 5, 5, 5}, {12, 3, 7, 5, 9}, {1, 1, 1, 1, 1, 1, 1}, {150, 150, 150},
	} {
		t.Run(fmt.Sprint(regionSizes), func(t *testing.T) {
			nodeCount := len(newEmptyCluster(t, regionSizes...).nodes)
			c := newTestCluster(t, 556*nodeCount, regionSizes...)
			c.checkBalance(0.03)
			if assignments := Plan(c.policy, c.index, c.nodes, nil); len(assignments) > 0 {
				t.Errorf("Plan returned %d assignments for a new cluster, expected none", len(assignments))
			}
			for busyRanges := range slices.Chunk(c.ranges[:len(c.ranges)/10*10], len(c.ranges)/10) {
				replicaCounts, leaseCounts := countByNode(busyRanges)
				if imbalance := max(c.getImbalance(replicaCounts, true), c.getImbalance(leaseCounts, false)); imbalance > 0.07 {
					t.Errorf("imbalance %.3f in the tenth from range %d, expected at most 0.07", imbalance, busyRanges[0].Descriptor.RangeID)
				}
			}
		})
	}
}

func TestPlaceRangesWithFewRanges(t *testing.T) {
	for _, rangeCount := range []int{1, 2, 7, 10, 100} {
		c := newTestCluster(t, rangeCount, 10, 10, 10)
		c.runUntilStable()
		if c.snapshotCount > 0 {
			t.Errorf("%d ranges: %d snapshots after the initial placement, expected none", rangeCount, c.snapshotCount)
		}
		c.checkBalance(0)
	}
}

func TestPlaceRangesCoversTheKeyspace(t *testing.T) {
	c := newTestCluster(t, 50, 3, 3, 3)
	var start []byte
	for i, info := range c.ranges {
		descriptor := info.Descriptor
		if descriptor.RangeID != meta.RangeID(i+1) || descriptor.Version != 1 || !bytes.Equal(descriptor.Span.Start, start) ||
			descriptor.Replicas[0].ID != 1 || descriptor.Replicas[2].ID != 3 || descriptor.NextReplicaID != 4 {
			t.Fatalf("range at index %d is %+v, expected it to start at %q", i, descriptor, start)
		}
		start = descriptor.Span.End
	}
	if len(start) != 0 {
		t.Errorf("the last range ends at %q, expected the end of the keyspace", start)
	}
	records := c.listRecords()
	slices.Reverse(records)
	if ranges, err := PlaceRanges(records, makeSplitKeys(50)); err != nil || !reflect.DeepEqual(ranges, c.ranges) {
		t.Errorf("the placement depends on the order of the nodes (error: %v)", err)
	}
}

func TestPlaceRangesRejectsInvalidArguments(t *testing.T) {
	records := newEmptyCluster(t, 3).listRecords()
	for _, test := range []struct {
		records         []meta.NodeRecord
		splitKeys       [][]byte
		expectedMessage string
	}{
		{nil, nil, "nodes is empty"},
		{records, [][]byte{{}}, "split key 1 has 0 bytes"},
		{records, [][]byte{make([]byte, meta.MaxKeyBytes+1)}, "split key 1 has 4097 bytes"},
		{records, [][]byte{[]byte("a"), []byte("a")}, `split key 2 ("a") is not above`},
	} {
		if _, err := PlaceRanges(test.records, test.splitKeys); err == nil || !strings.Contains(err.Error(), test.expectedMessage) {
			t.Errorf("error is %v, expected %q", err, test.expectedMessage)
		}
	}
}

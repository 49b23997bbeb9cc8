package closedts

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestIndexListAgreesWithAMap(t *testing.T) {
	const rangeCount = 200
	random, expected := rand.New(rand.NewPCG(1, 2)), map[meta.RangeID]meta.LogIndex{}
	var list indexList
	for round := range meta.LogIndex(1000) {
		var removed []meta.RangeID
		var indexes []RangeIndex
		removedShare, setShare := random.IntN(3)*random.IntN(20), random.IntN(40)
		for rangeID := range meta.RangeID(rangeCount) {
			if draw := random.IntN(100); draw < removedShare {
				removed = append(removed, rangeID)
				delete(expected, rangeID)
			} else if draw < removedShare+setShare {
				indexes, expected[rangeID] = append(indexes, RangeIndex{rangeID, round}), round
			}
		}
		list.applyChanges(removed, indexes)
		if !slices.EqualFunc(list.entries, slices.Sorted(maps.Keys(expected)), func(entry RangeIndex, rangeID meta.RangeID) bool {
			return entry == RangeIndex{rangeID, expected[rangeID]}
		}) {
			t.Fatalf("after round %d the list is %v, expected %v", round, list.entries, expected)
		}
		for _, rangeID := range random.Perm(rangeCount) {
			_, isExpected := expected[meta.RangeID(rangeID)]
			if _, isFound := list.findRange(meta.RangeID(rangeID)); isFound != isExpected {
				t.Fatalf("after round %d findRange(%d) returns %t", round, rangeID, isFound)
			}
		}
	}
}

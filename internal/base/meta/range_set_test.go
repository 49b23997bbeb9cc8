package meta

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRangeSetMatchesAMap(t *testing.T) {
	var set RangeSet
	model, random := map[RangeID]bool{}, rand.New(rand.NewPCG(1, 0))
	for step := range 2000 {
		rangeID := RangeID(random.IntN(150)) << (40 * random.IntN(2))
		if set.ContainsRange(rangeID) != model[rangeID] {
			t.Fatalf("step %d: ContainsRange(%d) is %t", step, rangeID, !model[rangeID])
		}
		if random.IntN(2) == 0 {
			set.AddRange(rangeID)
			model[rangeID] = true
		} else {
			set.RemoveRange(rangeID)
			delete(model, rangeID)
		}
		if expected := slices.Sorted(maps.Keys(model)); set.GetCount() != len(expected) || !slices.Equal(set.ListRanges(), expected) {
			t.Fatalf("step %d: the set has %d IDs, %v; expected %v", step, set.GetCount(), set.ListRanges(), expected)
		}
	}
}

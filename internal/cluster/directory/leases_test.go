package directory

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestListedLeasesMakeALaggingCopyEqual(t *testing.T) {
	const rangeCount = 2000
	random := rand.New(rand.NewPCG(1, 0))
	original, follower := New(), New()
	var cursor LeaseCursor
	copyLeases := func() int {
		hints := original.ListLeases(&cursor, 50)
		for _, hint := range hints {
			follower.UpdateLease(hint)
		}
		return len(hints)
	}
	var unapplied []meta.RangeInfo
	for i, position := range random.Perm(rangeCount) {
		span := meta.Span{Start: fmt.Appendf(nil, "%06d", position), End: fmt.Appendf(nil, "%06d", position+1)}
		info := meta.RangeInfo{Descriptor: &meta.Descriptor{RangeID: meta.RangeID(i + 1), Version: 1, Span: span}, Leaseholder: 1, LeaseSequence: 1}
		original.UpdateRange(info)
		original.UpdateLease(LeaseHint{meta.RangeID(1 + random.IntN(i+1)), meta.NodeID(1 + random.IntN(9)), meta.LeaseSequence(i)})
		if unapplied = append(unapplied, info); i%2 == 0 {
			follower.UpdateRange(unapplied[0])
			unapplied = unapplied[1:]
		}
		if i%3 == 0 {
			copyLeases()
		}
	}
	for hintCount := 1; hintCount > 0; {
		hintCount = copyLeases()
	}
	for _, info := range unapplied {
		follower.UpdateRange(info)
	}
	expected, _ := original.ListPage(nil, rangeCount)
	if actual, _ := follower.ListPage(nil, rangeCount); !reflect.DeepEqual(actual, expected) {
		t.Fatal("the copy differs from the original")
	}
}

package readview

import (
	"cmp"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

type testReplica struct {
	descriptor *meta.Descriptor
	view       Pointer[testReplica]
}

// newIndex returns replicas of the spans from "b" to "d" and from "f" on, whose range IDs are on different pages.
func newIndex() (x *Index[testReplica], left, right *testReplica) {
	x = &Index[testReplica]{}
	x.Init()
	left = &testReplica{descriptor: &meta.Descriptor{RangeID: 1, Span: meta.Span{Start: []byte("b"), End: []byte("d")}}}
	right = &testReplica{descriptor: &meta.Descriptor{RangeID: 3 * pageSize, Span: meta.Span{Start: []byte("f")}}}
	x.InsertReplica(right.descriptor, right)
	x.InsertReplica(left.descriptor, left)
	return x, left, right
}

func publishView(x *Index[testReplica], r *testReplica) *View[testReplica] {
	v := New(r, meta.RangeInfo{Descriptor: r.descriptor}, 0, closedts.Watermark{})
	x.ReplaceView(r.descriptor.RangeID, r, &r.view, v)
	return v
}

func TestReplicasAreFoundByIDAndByKey(t *testing.T) {
	x, left, right := newIndex()
	for rangeID, expected := range map[meta.RangeID]*testReplica{1: left, 2: nil, pageSize: nil, 3 * pageSize: right, 4 * pageSize: nil} {
		if actual := x.GetReplica(rangeID); actual != expected {
			t.Errorf("GetReplica(%d) returns %v, expected %v", rangeID, actual, expected)
		}
	}
	for key, expected := range map[string]*testReplica{"a": nil, "b": left, "e": left, "z": right} {
		var first *testReplica
		x.VisitFrom([]byte(key), func(_ []byte, r *testReplica) bool {
			first = r
			return false
		})
		if actual := x.FindPreceding([]byte(key)); actual != expected || first != cmp.Or(expected, left) {
			t.Errorf("at %q FindPreceding returns %v and VisitFrom starts at %v, expected %v", key, actual, first, expected)
		}
	}
}

func TestRemovedReplicaDoesNotChangeTheViewOfItsSuccessor(t *testing.T) {
	x, removed, _ := newIndex()
	oldView := publishView(x, removed)
	x.RemoveReplica(removed.descriptor)
	successor := &testReplica{descriptor: removed.descriptor}
	x.InsertReplica(successor.descriptor, successor)
	newView := publishView(x, successor)
	x.ReplaceView(removed.descriptor.RangeID, removed, &removed.view, nil)
	if !oldView.IsReplaced() || removed.view.Load() != nil {
		t.Error("the view of the removed replica is still current")
	}
	if v, _ := x.FindSlot(successor.descriptor.RangeID).View.LoadWithClosed(); v != newView {
		t.Errorf("the slot has the view %v, expected that of the successor", v)
	}
}

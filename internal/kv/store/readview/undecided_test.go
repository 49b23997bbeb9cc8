package readview

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

func newPreparedPart(timestamp hlc.Timestamp, keys ...string) *replica.PreparedPart {
	part := &replica.PreparedPart{StampedWrite: replica.StampedWrite{Timestamp: timestamp, Step: &replica.ValidatedStep{}}}
	for _, key := range keys {
		part.Step.Part.Writes = append(part.Step.Part.Writes, meta.Mutation{Key: []byte(key)})
	}
	return part
}

func TestReadIsLimitedByTheOldestPartThatWritesItsKeys(t *testing.T) {
	const promised hlc.Timestamp = 100
	var pointer Pointer[testReplica]
	v := New(&testReplica{}, meta.RangeInfo{Descriptor: &meta.Descriptor{}}, 0, closedts.Watermark{}, nil)
	pointer.view.Store(v)
	oldest, decided, newest := newPreparedPart(10, "m", "c"), newPreparedPart(20, "e"), newPreparedPart(30, "x", "c", "g")
	for _, parts := range [][]*replica.PreparedPart{{oldest, decided}, {oldest, decided, newest}, {oldest, newest, newPreparedPart(200, "a")}} {
		v.StoreClosed(closedts.NewFixedWatermark(oldest.Timestamp-1), pointer.NewUndecided(closedts.NewFixedWatermark(promised), parts))
	}
	newScan := func(start, end string) meta.Read {
		return meta.Read{IsScan: true, Span: meta.Span{Start: []byte(start), End: []byte(end)}}
	}
	for name, test := range map[string]struct {
		read     meta.Read
		expected hlc.Timestamp
	}{
		"key of two parts":          {meta.Read{Keys: [][]byte{[]byte("c")}}, 9},
		"key of the newest part":    {meta.Read{Keys: [][]byte{[]byte("b"), []byte("g")}}, 29},
		"key of a decided part":     {meta.Read{Keys: [][]byte{[]byte("e")}}, promised},
		"part above the promise":    {meta.Read{Keys: [][]byte{[]byte("a")}}, promised},
		"no keys":                   {meta.Read{}, 9},
		"scan up to a written key":  {newScan("d", "g"), promised},
		"scan from a written key":   {newScan("m", "n"), 9},
		"scan without an end":       {newScan("n", ""), 29},
		"scan after the last write": {newScan("y", ""), promised},
	} {
		if _, closed := pointer.LoadForRead(&test.read, promised); closed != test.expected {
			t.Errorf("%s: the closed timestamp is %d, expected %d", name, closed, test.expected)
		}
	}
}

package router

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestUnsettledDeletionAndWritesOfItsKeysWaitForEachOther(t *testing.T) {
	client, span := &Client{}, meta.Span{Start: []byte("b"), End: []byte("d")}
	client.fences.nextSweepAt = hlc.Never
	client.fences.addFence(span.Start, writeLifetime{deletedSpan: &span})
	for key, expectedCount := range map[string]int{"a": 0, "b": 1, "c": 1, "d": 0} {
		if count := len(client.findFences([]byte(key), 1)); count != expectedCount {
			t.Errorf("a write of key %q waits for %d fences, expected %d", key, count, expectedCount)
		}
		client.fences.addFence([]byte(key), writeLifetime{})
	}
	if count := len(client.findFencesIn(span, 1)); count != 2 {
		t.Errorf("a deletion waits for %d fences, expected 2", count)
	}
}

// 60 deletions of 1,000 ranges leave 60,000 fences in a gateway, whose mutex all writes share.
func TestSettlingADeletionDoesNotCopyTheOtherFences(t *testing.T) {
	const fenceCount, maxBytesPerFence = 10_000, 8 << 10
	var table fenceTable
	var fences []*writeFence
	for index := range fenceCount {
		span := meta.NewPrefixSpan(fmt.Appendf(nil, "%05d", index))
		fences = append(fences, table.addFence(span.Start, writeLifetime{deletedSpan: &span}))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, fence := range fences {
		table.settleFence(fence)
	}
	runtime.ReadMemStats(&after)
	if byteCount := (after.TotalAlloc - before.TotalAlloc) / fenceCount; byteCount > maxBytesPerFence || table.isInUse.Load() {
		t.Errorf("each fence has allocated %d bytes and isInUse is %t, expected at most %d and false", byteCount, table.isInUse.Load(), maxBytesPerFence)
	}
}

func TestFailureOfOnePartIsDefiniteOnlyIfNoOtherCanCommit(t *testing.T) {
	refused := WriteResult{Err: meta.NewError(meta.CodeOverloaded, "the queue is full")}
	for _, test := range []struct {
		other             WriteResult
		expectedCode      meta.Code
		expectedTimestamp Timestamp
	}{
		{refused, meta.CodeOverloaded, 0},
		{WriteResult{Timestamp: 5}, meta.CodeOutcomeUnknown, 5},
		{WriteResult{Err: newUnknownOutcomeError(errCanceled, 7)}, meta.CodeOutcomeUnknown, 7},
	} {
		var d rangeDeletion
		err := d.describeFailure(d.recordResults(make([]Write, 2), []WriteResult{refused, test.other}))
		if err.Code != test.expectedCode || err.Timestamp != test.expectedTimestamp {
			t.Errorf("beside %+v, got %v at %d, expected %s at %d", test.other, err, err.Timestamp, test.expectedCode, test.expectedTimestamp)
		}
	}
}

func TestPartWhoseRangesHaveMergedIsRepeatedWhole(t *testing.T) {
	var d rangeDeletion
	part := meta.Span{Start: []byte("a"), End: []byte("c")}
	failure := d.recordResults([]Write{{deletedSpan: &part}}, []WriteResult{{Err: meta.NewMergedSpanError()}})
	if failure != nil || len(d.remaining) != 1 || !d.remaining[0].ContainsSpan(part) {
		t.Errorf("the failure is %v and the remaining spans are %q, expected only %q", failure, d.remaining, part)
	}
}

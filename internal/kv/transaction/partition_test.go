package transaction

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// partitionAt divides whole, which must be valid, among the ranges that boundaries separate.
func partitionAt(t *testing.T, whole *meta.Transaction, boundaries []string) []Part {
	t.Helper()
	if err := whole.Validate(); err != nil {
		t.Fatal(err)
	}
	bounds := slices.Concat([]string{""}, boundaries, []string{""})
	parts, err := Partition(whole, func(key []byte) (meta.RangeInfo, *meta.Error) {
		index, _ := slices.BinarySearch(boundaries, string(key)+"\x00")
		return meta.RangeInfo{Descriptor: &meta.Descriptor{Span: meta.Span{Start: []byte(bounds[index]), End: []byte(bounds[index+1])}}}, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return parts
}

// beginFirstAttempt returns the requests for the result of partitionAt, which must be valid.
func beginFirstAttempt(t *testing.T, whole *meta.Transaction, boundaries []string) []*meta.StepRequest {
	t.Helper()
	requests := NewCoordinator(whole, meta.Write{Nonce: 1}, 0, 0).BeginAttempt(partitionAt(t, whole, boundaries), 1, 1, hlc.MaxTimestamp-1)
	for _, request := range requests {
		if err := request.Validate(); err != nil {
			t.Fatalf("part %d is refused: %v", request.ID.Index, err)
		}
	}
	return requests
}

func padKey(prefix string) string { return prefix + strings.Repeat("k", meta.MaxKeyBytes-len(prefix)) }

func TestOverlappingReadSpansShareTheBoundariesThatTheyCross(t *testing.T) {
	whole := &meta.Transaction{Writes: []meta.Mutation{{Key: []byte("a")}}, ReadTimestamp: 1}
	for index := range meta.MaxRequestKeys - 1 {
		whole.ReadSpans = append(whole.ReadSpans, meta.Span{Start: fmt.Appendf(nil, "l/%05d", index), End: []byte("n")})
	}
	for _, request := range beginFirstAttempt(t, whole, []string{padKey("m1"), padKey("m2")}) {
		if count := len(request.Part.ReadSpans); count != 1 {
			t.Errorf("part %d has %d read spans, expected 1", request.ID.Index, count)
		}
	}
}

func TestLargestCommitMayCrossLongBoundaries(t *testing.T) {
	whole := &meta.Transaction{ReadTimestamp: 1, ReadSpans: []meta.Span{{Start: []byte("a"), End: []byte("z")}}}
	for index := 0; whole.GetSizeBytes() < meta.MaxTransactionBytes; index++ {
		key := fmt.Appendf(nil, "m/%d", index)
		value := make([]byte, min(meta.MaxValueBytes, meta.MaxTransactionBytes-whole.GetSizeBytes()-len(key)))
		whole.Writes = append(whole.Writes, meta.Mutation{Key: key, Value: value})
	}
	beginFirstAttempt(t, whole, []string{padKey("b"), padKey("y")})
}

package coverage

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func newSpan(start, end string) meta.Span { return meta.Span{Start: []byte(start), End: []byte(end)} }

func newReplica(start, end string, threshold, closed hlc.Timestamp) Replica {
	return Replica{Span: newSpan(start, end), Threshold: threshold, Closed: closed}
}

func TestCompute(t *testing.T) {
	for name, test := range map[string]struct {
		span              meta.Span
		replicas          []Replica
		expectedTimestamp hlc.Timestamp
		expectedGaps      string
	}{
		"no replica": {expectedGaps: `[{"" ""}]`},
		"the oldest range decides": {
			replicas: []Replica{newReplica("m", "", 0, 90), newReplica("", "m", 0, 70)}, expectedTimestamp: 70, expectedGaps: "[]",
		},
		"the newest replica of a range counts": {
			replicas: []Replica{newReplica("", "", 0, 10), newReplica("", "", 0, 80)}, expectedTimestamp: 80, expectedGaps: "[]",
		},
		"a replica that missed a split covers the lost half": {
			replicas: []Replica{newReplica("", "", 0, 40), newReplica("", "m", 0, 90)}, expectedTimestamp: 40, expectedGaps: "[]",
		},
		"gaps at the start, inside and at the end": {
			replicas:          []Replica{newReplica("b", "c", 0, 50), newReplica("f", "g", 0, 60)},
			expectedTimestamp: 50, expectedGaps: `[{"" "b"} {"c" "f"} {"g" ""}]`,
		},
		"ranges outside the span do not count": {
			span:              newSpan("d", "k"),
			replicas:          []Replica{newReplica("", "d", 0, 1), newReplica("d", "f", 0, 60), newReplica("f", "m", 0, 70), newReplica("x", "", 0, 2)},
			expectedTimestamp: 60, expectedGaps: "[]",
		},
		"a collected timestamp falls back on an older replica": {
			replicas:          []Replica{newReplica("", "m", 0, 40), newReplica("m", "", 50, 100), newReplica("m", "", 0, 30)},
			expectedTimestamp: 30, expectedGaps: "[]",
		},
		"the older replica's timestamp is collected elsewhere": {
			replicas:     []Replica{newReplica("", "m", 35, 40), newReplica("m", "", 50, 100), newReplica("m", "", 0, 30)},
			expectedGaps: "[]",
		},
	} {
		result := Compute(test.span, test.replicas)
		if gaps := fmt.Sprintf("%q", result.Gaps); result.Timestamp != test.expectedTimestamp || gaps != test.expectedGaps {
			t.Errorf("%s: timestamp %d and gaps %s, expected %d and %s", name, result.Timestamp, gaps, test.expectedTimestamp, test.expectedGaps)
		}
	}
}

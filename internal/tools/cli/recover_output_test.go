package cli

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestRecoveryReportHasNoDateForARangeWithoutAClosedTimestamp(t *testing.T) {
	outcome := &recovery.Outcome{CompleteThrough: 1, MinorityRangeCount: 1, OldestRanges: []recovery.Loss{{}}}
	document, err := new(recoverRun).describeOutcome(outcome, false)
	testkit.RequireNoError(t, err)
	var text strings.Builder
	testkit.RequireNoError(t, printRecoveryText(&text, outcome, &document))
	if strings.Contains(text.String(), "1970") || strings.Count(text.String(), "no known timestamp") != 2 {
		t.Errorf("the report is %q, expected no known timestamp in the summary and for the range", text.String())
	}
}

func TestRecoveryReportHasExactRestoreFlagsForUnprintableBounds(t *testing.T) {
	first, second := []byte("acme\t7"), []byte("gulf\x00\xff")
	outcome := &recovery.Outcome{Losses: []recovery.Loss{
		{Span: meta.Span{End: first}, IsEmpty: true}, {Span: meta.Span{Start: first, End: second}, IsEmpty: true}, {Span: meta.Span{Start: second}, IsEmpty: true},
	}}
	run := &recoverRun{output: outputFlags{encoding: encodingText}}
	document, err := run.describeOutcome(outcome, false)
	testkit.RequireNoError(t, err)
	var text strings.Builder
	testkit.RequireNoError(t, printRecoveryText(&text, outcome, &document))
	for _, bounds := range []string{"--end YWNtZQk3", "--start YWNtZQk3 --end Z3VsZgD/", "--start Z3VsZgD/"} {
		if expected := "  --encoding base64 " + bounds + "\n"; !strings.Contains(text.String(), expected) {
			t.Errorf("the report is %q, expected a row that ends with %q", text.String(), expected)
		}
	}
}

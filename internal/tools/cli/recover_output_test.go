package cli

import (
	"strings"
	"testing"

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

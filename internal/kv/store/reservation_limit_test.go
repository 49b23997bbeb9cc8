package store

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestKnownIssueReservationEndsBeforeALongRun(t *testing.T) {
	const runDuration, firstReadTimestamp = 70 * time.Second, hlc.Timestamp(1)
	var longest time.Duration
	for conflictCount := range 1000 {
		step := &meta.Step{Priority: firstReadTimestamp, ConflictCount: uint8(min(conflictCount, math.MaxUint8))}
		longest = max(longest, computeReservation(step, firstReadTimestamp.Add(time.Duration(conflictCount+1)*runDuration)))
	}
	var violation error
	if longest < runDuration {
		violation = fmt.Errorf("the longest reservation of 1,000 runs lasts %v, below one run of %v", longest, runDuration)
	}
	testkit.RequireKnownIssue(t, violation)
}

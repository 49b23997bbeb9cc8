package transactionmodel

import (
	"flag"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

var (
	walkCount   = flag.Int("walks", 500, "number of random walks per scenario")
	extraBudget = flag.Uint("extra", 0, "additional Close and TakeOver actions per exhaustive scenario")
)

// plantedBugs lists the bugs that each exhaustive scenario must detect.
var plantedBugs = map[string][]bug{
	"write_skew": {
		bugReadIgnoresLocks, bugResolvedIsLastWrite, bugResolvedIgnoresReadLocks, bugStrongReadKeepsTimestamp, bugNoReadLocks,
		bugPlainWriteIgnoresLocks, bugReadOnlyPartKeepsFloor, bugRefusalNotLogged, bugAbortOnTimeout, bugUnsettledLeasePrepares,
		bugDecideNeedsSettledLease,
	},
	"request_id": {
		bugVoteDeletedOnTimeout, bugVoteDeletedBeforeExpiration, bugExpiredReportedAsAbort, bugPrepareIgnoresRequestID,
		bugFailureNotRecorded,
	},
	"pipeline_ttl": {bugDecideKeepsClock, bugVoteIgnoresTTL},
	"split_merge": {
		bugSplitDividesPart, bugFrozenRangeCloses, bugLeaseStartIsClosed, bugUnsettledLeaseFreezes, bugMergeStampBelowFreeze,
		bugMergeInheritsPromises, bugMergeDropsVotes, bugUnfreezeOnTimeout,
	},
	"recover":             {bugRecoverWithoutCutoff, bugRecoverCutsParticipantsOnly, bugVoteDeletionIgnoresMinority},
	"shared_puts":         {bugPrepareNotAligned, bugDecisionsInArrivalOrder},
	"shared_real_time":    {bugCommitNotConfirmed, bugNewLeaderShares},
	"shared_repeats":      {bugEqualResiduesShare, bugRepeatSharesHomeKey},
	"shared_additions":    {bugNoUpperReserve, bugReserveIgnoresExpiry},
	"shared_subtractions": {bugNoLowerReserve},
}

func skipIfShort(t *testing.T) {
	t.Helper()
	testkit.SkipIfShort(t)
}

func TestExhaustiveSearchFindsNoViolation(t *testing.T) {
	skipIfShort(t)
	for _, sc := range exhaustiveScenarios {
		t.Run(sc.name, func(t *testing.T) {
			sc.budget.closes += uint8(*extraBudget)
			sc.budget.takeovers += uint8(*extraBudget)
			r := newModel(sc, bugNone).exploreAllStates()
			t.Logf("%d states, %d transitions", r.stateCount, r.transitionCount)
			requireNoViolation(t, r)
		})
	}
}

func TestRandomWalksFindNoViolation(t *testing.T) {
	skipIfShort(t)
	for _, sc := range randomScenarios {
		t.Run(sc.name, func(t *testing.T) {
			r := newModel(sc, bugNone).runRandomWalks(*walkCount)
			t.Logf("%d walks, %d transitions, %d DecideCommit, %d DecideAbort, %d CommitMerge", *walkCount, r.transitionCount,
				r.actionCounts[actionDecideCommit], r.actionCounts[actionDecideAbort], r.actionCounts[actionCommitMerge])
			requireNoViolation(t, r)
		})
	}
}

func TestExhaustiveSearchDetectsPlantedBugs(t *testing.T) {
	skipIfShort(t)
	for _, sc := range exhaustiveScenarios {
		for _, b := range plantedBugs[sc.name] {
			t.Run(string(b), func(t *testing.T) {
				r := newModel(sc, b).exploreAllStates()
				if t.Logf("%d states: %v", r.stateCount, r.violation); r.violation == violationNone {
					t.Errorf("bug %q caused no violation in scenario %s, expected one", b, sc.name)
				}
			})
		}
	}
}

func requireNoViolation(t *testing.T, r result) {
	t.Helper()
	if r.violation != violationNone {
		t.Errorf("violation %q, expected none; trace: %v", r.violation, r.trace)
	}
}

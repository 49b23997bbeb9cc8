package routepolicy

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func countTokens(try func(hlc.Instant) bool, now hlc.Instant) (count int) {
	for count < 1e6 && try(now) {
		count++
	}
	return count
}

func TestRetriesLeaveHalfOfTheBudgetToHedges(t *testing.T) {
	var budget Budget
	budget.RecordAnswers(50_000, 1)
	if retryCount, hedgeCount := countTokens(budget.TryRetry, 1), countTokens(budget.TryHedge, 1); retryCount != 5000 || hedgeCount != 5000 {
		t.Errorf("the budget permits %d retries and then %d hedges, expected 5,000 of each", retryCount, hedgeCount)
	}
}

func TestRefusedReadsLeaveTokensToRetriesAndHedges(t *testing.T) {
	var budget Budget
	budget.RecordAnswers(50_000, 1)
	readCount := countTokens(budget.TryRetryRefusedRead, 1)
	retryCount := countTokens(budget.TryRetry, 1)
	if hedgeCount := countTokens(budget.TryHedge, 1); readCount != 4000 || retryCount != 1000 || hedgeCount != 5000 {
		t.Errorf("the budget permits %d refused reads, %d retries and %d hedges, expected 4,000, 1,000 and 5,000", readCount, retryCount, hedgeCount)
	}
}

func TestRetriesAreSlowDuringAnOutageAndAccelerateAfterIt(t *testing.T) {
	var budget Budget
	countTokens(budget.TryRetry, 1)
	now := hlc.Instant(1).Add(time.Second)
	retryCount := countTokens(budget.TryRetry, now)
	if retryCount != minTokensPerSecond {
		t.Errorf("a second without an answer permits %d retries, expected %d", retryCount, minTokensPerSecond)
	}
	for range retryCount / 2 {
		budget.RecordRecovery()
	}
	if nextCount := countTokens(budget.TryRetry, now); nextCount != 2*retryCount {
		t.Errorf("%d successful retries permit %d more, expected %d", retryCount/2, nextCount, 2*retryCount)
	}
}

func TestExhaustedBudgetEarnsFromAnswersAndRefills(t *testing.T) {
	var budget Budget
	countTokens(budget.TryHedge, 1)
	budget.RecordAnswers(500, 1)
	if hedgeCount := countTokens(budget.TryHedge, 1); hedgeCount != 50 {
		t.Errorf("500 answers permit %d hedges, expected 50", hedgeCount)
	}
	later := hlc.Instant(1).Add(2 * time.Minute)
	if retryCount := countTokens(budget.TryRetry, later); retryCount != 2500 {
		t.Errorf("2 minutes without a request permit %d retries, expected 2,500, as in a new budget", retryCount)
	}
}

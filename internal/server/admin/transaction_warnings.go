package admin

import (
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/store"
)

// maxNamedTransactions keeps a node's warnings short if many transactions wait for one range.
const maxNamedTransactions = 5

func listTransactionWarnings(status *store.Status) (warnings []string) {
	for _, stuck := range status.StuckTransactions[:min(len(status.StuckTransactions), maxNamedTransactions)] {
		cause := "its decision has not been replicated"
		if len(stuck.AwaitedRanges) > 0 {
			cause = fmt.Sprintf("it needs an answer from ranges %v", stuck.AwaitedRanges)
		}
		warnings = append(warnings, fmt.Sprintf("Reads of range %d have waited %v for transaction %s: %s.",
			stuck.RangeID, stuck.Age.Round(100*time.Millisecond), stuck.Attempt, cause))
	}
	if omittedCount := status.StuckTransactionCount - len(warnings); omittedCount > 0 {
		warnings = append(warnings, fmt.Sprintf("%d more prepared parts of transactions are undecided.", omittedCount))
	}
	return warnings
}

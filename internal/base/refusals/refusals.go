// Package refusals counts the overloaded errors that this process encodes, for tidemark_refusals_total.
// Each interface has one encoder of errors, so a refusal is counted wherever it arises.
package refusals

import (
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// counts has a fixed set of keys, so that no other node can add a series.
var counts = newCounts()

func newCounts() map[meta.Reason]*atomic.Int64 {
	created := map[meta.Reason]*atomic.Int64{}
	for _, reason := range meta.ListReasons() {
		created[reason] = new(atomic.Int64)
	}
	return created
}

// CountError counts requestErr if it is a refusal. It is safe for concurrent use.
func CountError(requestErr *meta.Error) {
	switch requestErr.Code {
	case meta.CodeRateExceeded:
		counts[meta.ReasonRate].Add(1)
	case meta.CodeOverloaded:
		getCounter(requestErr.Reason).Add(1)
	default:
	}
}

// GetCount returns the number of refusals with reason.
func GetCount(reason meta.Reason) int64 { return getCounter(reason).Load() }

func getCounter(reason meta.Reason) *atomic.Int64 {
	if counter := counts[reason]; counter != nil {
		return counter
	}
	return counts[meta.ReasonUnknown]
}

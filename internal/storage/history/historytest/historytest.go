// Package historytest runs the maintenance of a history.Store on the caller's goroutine, for the tests of other packages.
package historytest

import (
	"cmp"
	"math"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

type synchronousHost struct{ err error }

func (*synchronousHost) GetConditions() history.Conditions {
	return history.Conditions{Retention: math.MaxInt64}
}

func (h *synchronousHost) RunInBackground(_ string, work func() error, finish func()) {
	if h.err = work(); h.err == nil {
		finish()
	}
}

// CollectVersions flushes store, and merges the sorted runs that have expired at threshold into the base.
func CollectVersions(store *history.Store, threshold hlc.Timestamp, limits []history.Limit) error {
	if err := store.FlushNow(); err != nil {
		return err
	}
	var host synchronousHost
	maintainer := history.NewMaintainer(store, &host, history.MaintainerConfig{MergeStepBytes: math.MaxInt64})
	maintainer.StartWork(&history.ExpiryPlan{Threshold: threshold, Limits: limits, OnFinish: func([][]byte) {}})
	return cmp.Or(host.err, maintainer.Close())
}

package leader

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// While the group commits nothing, as when its voters' disks stall, the end of an epoch would take effect only afterwards.
// A node that had the same stall works again by then. So the leader treats that time like a pause of its own.

// probeCommits keeps the log growing without heartbeats, so that isCommitStalled does not depend on them.
func (l *Leader) probeCommits(now hlc.Instant) {
	if len(l.proposals.pending) == 0 && now.Sub(l.replica.GetLastAppliedAt()) > l.config.StallTimeout {
		l.proposals.enqueueCommand(state.UpdateDirectoryCommand{}, func(error) {})
	}
}

// isCommitStalled becomes true before the first epoch is due that the stall has kept from being extended.
func (l *Leader) isCommitStalled(now hlc.Instant) bool {
	return now.Sub(l.replica.GetLastAppliedAt()) > 2*l.config.StallTimeout
}

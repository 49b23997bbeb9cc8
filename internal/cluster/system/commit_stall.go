package system

import "github.com/tidemark-db/tidemark/internal/base/hlc"

// While the group commits nothing, as when its voters' disks stall, the end of an epoch would take effect only afterwards.
// A node that had the same stall works again by then. So the leader treats that time like a pause of its own.

// probeCommits keeps the log growing without heartbeats, so that isCommitStalled does not depend on them.
func (l *leader) probeCommits(now hlc.Instant) {
	if len(l.proposals.pending) == 0 && now.Sub(hlc.Instant(l.lastAppliedAt.Load())) > l.config.StallTimeout {
		l.proposals.enqueueCommand(updateDirectoryCommand{}, func(error) {})
	}
}

// isCommitStalled becomes true before the first epoch is due that the stall has kept from being extended.
func (l *leader) isCommitStalled(now hlc.Instant) bool {
	return now.Sub(hlc.Instant(l.lastAppliedAt.Load())) > 2*l.config.StallTimeout
}

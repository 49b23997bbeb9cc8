package store

import "time"

// A lease that replaces one of a crashed process takes writes only after that process's expiration. A node that retakes
// its leases and crashes again before then renews that wait each time, so after a second crash it leaves them to its peers.

// crashLoopPeriod bounds, for a node in a crash loop, the time from the expiration of its last epoch but one to that of its new epoch.
// It is also how long the node must then run before it wants leases again.
const crashLoopPeriod = 10 * time.Second

// detectCrashLoop runs when the process gets its first epoch. If the previous epoch had ended before the start, its leases have moved.
func (h *health) detectCrashLoop() {
	previous := h.deps.PreviousRecord
	if previous.IsLive && previous.EndedExpiration != 0 && h.liveness.Expiration.Sub(previous.EndedExpiration) < crashLoopPeriod {
		h.crashLoopEnd = h.now.Add(crashLoopPeriod)
		h.deps.Logger.Warn("this node has restarted repeatedly; leaving its leases to other nodes", "probation", crashLoopPeriod)
	}
}

// isInCrashLoop reports whether the node should hold only the leases that no other node can take.
func (h *health) isInCrashLoop() bool { return h.now < h.crashLoopEnd }

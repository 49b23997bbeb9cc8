//go:build nextversion

package member

import "math"

// processNextVersion has the command of state/next_version.go proposed.
// It also starts a checkpoint after each start and after the command, so that the disk has a core from this binary.
func (r *replica) processNextVersion() {
	if r.leader != nil {
		r.leader.ProposeNextVersion()
	}
	if r.state != nil && r.snapshots.checkpoint == nil && r.state.TakeNextVersionCheckpoint() {
		r.snapshots.logBytes = math.MaxInt32
	}
}

package startup

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/storage/datadir"
)

// timeAnchorInterval is well below the liveness TTL, so that the saved expiration of a crashed node covers its last heartbeat.
const timeAnchorInterval = time.Second

// RestoreClock continues the clock of the previous process, unless a reboot or a recovery lies in between.
// It precedes the node's threads. An unreadable anchor is expected after a power loss.
func (s *Starter) RestoreClock(clock *hlc.ClusterClock) {
	saved, err := s.config.Directory.ReadTimeAnchor()
	bootID, sinceBoot := ReadBootClock()
	if err == nil && bootID != "" && saved.BootID == bootID && saved.Generation == s.config.Directory.GetIdentity().Generation {
		clock.RestoreState(saved.Clock, sinceBoot-saved.SinceBoot)
	}
}

// MaintainTimeAnchor saves clock periodically, and once more after the end of ctx.
func (s *Starter) MaintainTimeAnchor(ctx context.Context, clock *hlc.ClusterClock) {
	var lastErr error
	for isRunning := true; isRunning; {
		isRunning = retry.SleepFor(ctx, timeAnchorInterval) == nil
		bootID, sinceBoot := ReadBootClock()
		anchor := datadir.TimeAnchor{Clock: clock.SaveState(), BootID: bootID, SinceBoot: sinceBoot, Generation: s.config.Directory.GetIdentity().Generation}
		err := s.config.Directory.WriteTimeAnchor(anchor)
		if err != nil && lastErr == nil {
			s.config.Logger.Warn("cannot save the time anchor", "error", err)
		}
		lastErr = err
	}
}

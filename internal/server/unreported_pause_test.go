package server

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/datadir"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// A jump of the wall clock by a minute stands for a pause that also stops the boot clock.
func TestShutdownSavesAPauseThatTheWallClockDoesNotCover(t *testing.T) {
	t.Parallel()
	for wallOffset, expected := range map[time.Duration]bool{0: false, -50 * time.Second: true, -time.Hour: true} {
		for _, isReported := range []bool{false, true} {
			t.Run(fmt.Sprintf("wallOffset=%v,isReported=%t", wallOffset, isReported), func(t *testing.T) {
				directory, err := datadir.Open(t.TempDir(), "east")
				testkit.RequireNoError(t, err)
				defer func() { testkit.RequireNoError(t, directory.Close()) }()
				testkit.RequireNoError(t, os.MkdirAll(filepath.Dir(directory.GetLogPath()), 0o700))
				p := &process{config: Config{Logger: slog.New(slog.DiscardHandler)}, time: hlc.NewSystemSource(), directory: directory}
				writtenAt := p.time.ReadWall()
				p.time.SetOffset(wallOffset)
				clock := hlc.NewClusterClock(p.time, time.Second, 0)
				clock.SetTime(writtenAt, clock.ReadMonotonic())
				p.time.SetOffset(wallOffset + time.Minute)
				if isReported {
					clock.Confirm(hlc.Sample{Reading: hlc.Reading{Pause: hlc.Pause{Floor: hlc.ReadTime(clock), Duration: time.Minute}}, SentAt: hlc.Never / 2})
				}
				ctx, cancel := context.WithCancel(t.Context())
				cancel()
				p.maintainTimeAnchor(ctx, clock)
				if hasFloor := p.loadEra().GetStalenessFloor() >= writtenAt; hasFloor != expected {
					t.Errorf("hasFloor of the saved era is %t, expected %t", hasFloor, expected)
				}
			})
		}
	}
}

// The anchor predates the jump of ten minutes, as after a crash right after a pause of that length.
func TestCrashRightAfterAPauseHidesNoWrite(t *testing.T) {
	skipWithoutBootClock(t)
	n := startCluster(t, 1)[0]
	n.putValue("a", "delivered")
	waitForTimeAnchors(t, n)
	stopNodes(n)
	n.config.ClockOffset = -50 * time.Minute
	waitUntilReady(n.startNode())
	n.waitForHTTP("/v1/get?key=a&staleness=1s", "", "delivered")
	waitForTimeAnchors(t, n)
	stopNodes(n)
	n.config.ClockOffset = -40 * time.Minute
	waitUntilReady(n.startNode())
	n.waitForHTTP("/v1/get?key=a&staleness=1s", "", "delivered")
	n.expectHTTP("/v1/get?key=a&staleness=5m&timeout=2s", "", http.StatusServiceUnavailable, "unavailable")
	n.waitForHTTP("/v1/get?key=a&staleness=5m&timeout=200ms", "", "pause")
}

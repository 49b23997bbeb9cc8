package monitor

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/storage/datadir"
)

func TestDiskMonitorHasHysteresis(t *testing.T) {
	space := datadir.Space{TotalBytes: 50 << 30}
	var changes, reserveChanges []uint64
	monitor := diskMonitor{
		measureSpace:    func() (datadir.Space, error) { return space, nil },
		isFullSimulated: func() bool { return false },
		setLow:          func(bool) { changes = append(changes, space.AvailableBytes>>20) },
		setBelowReserve: func(bool) { reserveChanges = append(reserveChanges, space.AvailableBytes>>20) },
		logger:          slog.New(slog.DiscardHandler),
	}
	for _, availableMiB := range []uint64{2000, 1100, 1000, 1100, 1000, 1300, 1100, 2100, 2000} {
		space.AvailableBytes = availableMiB << 20
		monitor.checkSpace()
	}
	if expected := []uint64{1000, 1300}; !slices.Equal(changes, expected) || monitor.isLow {
		t.Errorf("the state changed at %v MiB and ended with isLow %t, expected %v and false", changes, monitor.isLow, expected)
	}
	if expected := []uint64{1100, 2100, 2000}; !slices.Equal(reserveChanges, expected) {
		t.Errorf("the disk became and ceased to be scarce at %v MiB, expected %v", reserveChanges, expected)
	}
}

func TestReleasedBallastDoesNotEndTheFullState(t *testing.T) {
	space := datadir.Space{TotalBytes: 256 << 20}
	var changes []uint64
	monitor := diskMonitor{
		measureSpace:    func() (datadir.Space, error) { return space, nil },
		isFullSimulated: func() bool { return false },
		ballastBytes:    32 << 20,
		setLow:          func(bool) {},
		setBelowReserve: func(bool) {},
		setFull:         func(bool) { changes = append(changes, space.AvailableBytes>>20) },
		logger:          slog.New(slog.DiscardHandler),
	}
	for _, availableMiB := range []uint64{100, 60, 47, 8, 40, 61, 81} {
		space.AvailableBytes = availableMiB << 20
		monitor.checkSpace()
	}
	if expected := []uint64{47, 81}; !slices.Equal(changes, expected) {
		t.Errorf("the disk became and ceased to be full at %v MiB, expected %v", changes, expected)
	}
}

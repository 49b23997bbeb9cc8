package monitor

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/tidemark-db/tidemark/internal/storage/datadir"
)

// minReservedBytes is the disk space for a checkpoint, a merge of sorted runs and the log that deletes append.
const minReservedBytes = 1 << 30

// diskMonitor decides when the disk is low. It is safe for concurrent use.
type diskMonitor struct {
	measureSpace    func() (datadir.Space, error)
	isFullSimulated func() bool
	ballastBytes    uint64
	// setLow, setBelowReserve and setFull are called on every change, and must not block.
	setLow, setBelowReserve, setFull func(bool)
	logger                           *slog.Logger

	mutex         sync.Mutex
	space         datadir.Space
	isLow, isFull bool
	// A disk that has been low is scarce below twice the reserve, so that the replicas that have left it do not fill it again.
	hasBeenLow, isBelowReserve bool
}

// newDiskMonitor returns a monitor that reports to the store and the engine of config.
func newDiskMonitor(config Config) *diskMonitor {
	localStore, loop := config.Node.Store, config.StoreLoop
	return &diskMonitor{
		measureSpace:    config.Directory.MeasureSpace,
		isFullSimulated: config.IsDiskFullSimulated,
		ballastBytes:    uint64(config.Files.GetBallastBytes()),
		logger:          config.Logger,
		setLow: func(isLow bool) {
			config.Engine.SetDiskLow(isLow)
			loop.Post(func() { localStore.SetDiskLow(isLow) })
		},
		setBelowReserve: func(isBelowReserve bool) { loop.Post(func() { localStore.SetBelowPlacementReserve(isBelowReserve) }) },
		setFull:         func(isFull bool) { loop.Post(func() { localStore.SetDiskFull(isFull) }) },
	}
}

// GetReservedBytes returns the free space below which the disk is low: 1% of the disk,
// but at least minReservedBytes, unless that is more than a quarter of the disk.
func GetReservedBytes(totalBytes uint64) uint64 {
	return min(max(totalBytes/100, minReservedBytes), totalBytes/4)
}

// getPlacementReserveBytes returns the free space below which the node takes no further replicas, so that copying them never makes the disk low.
func getPlacementReserveBytes(totalBytes uint64) uint64 { return GetReservedBytes(totalBytes) * 3 / 2 }

// checkSpace leaves the low state only with a quarter more than the reserve, so that it does not oscillate.
func (m *diskMonitor) checkSpace() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	space, err := m.measureSpace()
	if err != nil {
		m.logger.Warn("cannot measure free disk space", "error", err)
		return
	}
	defer m.checkFull(space) // A simulated full disk still takes writes.
	if m.isFullSimulated() {
		space.AvailableBytes = 0
	}
	m.space = space
	requiredBytes := GetReservedBytes(space.TotalBytes)
	m.hasBeenLow = m.hasBeenLow || space.AvailableBytes < requiredBytes
	if isBelowReserve := space.AvailableBytes < getPlacementReserveBytes(space.TotalBytes) || m.hasBeenLow && space.AvailableBytes < 2*requiredBytes; isBelowReserve != m.isBelowReserve {
		m.isBelowReserve = isBelowReserve
		m.setBelowReserve(isBelowReserve)
	}
	if m.isLow {
		requiredBytes += requiredBytes / 4
	}
	if isLow := space.AvailableBytes < requiredBytes; isLow != m.isLow {
		m.isLow = isLow
		m.setLow(isLow)
		if isLow {
			m.logger.Warn("the disk is nearly full", "available_bytes", space.AvailableBytes, "reserved_bytes", requiredBytes)
		} else {
			m.logger.Info("the disk has space again", "available_bytes", space.AvailableBytes)
		}
	}
}

// checkFull takes a low disk for full at half of the reserve. The release of the ballast alone does not end that state.
func (m *diskMonitor) checkFull(space datadir.Space) {
	requiredBytes := max(GetReservedBytes(space.TotalBytes)/2, m.ballastBytes*3/2)
	if m.isFull {
		requiredBytes *= 2 // The catch-up comes all at once.
	}
	if isFull := m.isLow && space.AvailableBytes < requiredBytes; isFull != m.isFull {
		m.isFull = isFull
		if m.setFull(isFull); isFull {
			m.logger.Warn("the disk has no space for replicated puts; replicas that a majority can do without fall behind", "available_bytes", space.AvailableBytes)
		} else {
			m.logger.Info("the disk has space for replicated puts again", "available_bytes", space.AvailableBytes)
		}
	}
}

// checkOnSignal runs until ctx ends.
func (m *diskMonitor) checkOnSignal(ctx context.Context, signals <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-signals:
			m.checkSpace()
		}
	}
}

func (m *diskMonitor) getSpace() datadir.Space {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.space
}

// listSetAsideWarnings names the former stores while the disk takes no replicas. It may have no space for both.
func (m *Monitor) listSetAsideWarnings() (warnings []string) {
	if status := m.lastStatus.Load(); !status.IsBelowPlacementReserve && !status.IsDiskLow {
		return nil
	}
	paths, err := m.config.Directory.ListSetAsideDirectories()
	if err != nil {
		m.config.Logger.Warn("cannot list the data directory", "error", err)
	}
	for _, path := range paths {
		warnings = append(warnings, fmt.Sprintf("%s holds the data of a former node ID. Delete it to free space, once no range is unavailable.", path))
	}
	return warnings
}

// reportSpace aims at the placement reserve, which is a little above the end of the low state.
func (m *Monitor) reportSpace(space datadir.Space) {
	minFreeBytes := int64(getPlacementReserveBytes(space.TotalBytes))
	m.config.StoreLoop.Post(func() {
		m.config.Node.Store.SetMinFreeBytes(minFreeBytes)
		m.config.Node.Store.SetMissingBytes(minFreeBytes - int64(space.AvailableBytes))
	})
}

package restartcheck

import (
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// MarkerState is the content of a BootMarker.
type MarkerState struct {
	// Counter is that of the log's last sync.
	Counter meta.DiskCounter
	// IsCurrent means that no replica in the log has an unfinished restart check.
	IsCurrent bool
}

// BootMarker proves that a log is current, so that the replicas in it need no restart check.
//
// Its state is in memory that outlives the process but not the boot, and that no restore of a disk changes.
// It is saved after each sync, before anything in that sync is acknowledged. So a log that reaches its counter has lost nothing.
//
// A nil marker proves nothing. Methods are safe for concurrent use.
type BootMarker struct {
	saveState func(MarkerState)

	mutex sync.Mutex
	state MarkerState
	// isCurrent is the last argument of SetCurrent. isSyncCurrent means that it has been true since the last sync started.
	isCurrent, isSyncCurrent bool
}

// NewBootMarker takes the last argument that an earlier process has passed to saveState, or a zero state.
func NewBootMarker(saved MarkerState, saveState func(MarkerState)) *BootMarker {
	return &BootMarker{state: saved, saveState: saveState}
}

// ProvesRollback reports whether a log that was opened with counter lacks a sync that has succeeded in this boot. It precedes VerifyLog.
func (m *BootMarker) ProvesRollback(counter meta.DiskCounter) bool {
	return m != nil && m.state.IsCurrent && counter < m.state.Counter
}

// VerifyLog reports whether a log that was opened with counter is current. It precedes the first sync.
// The last process may have ended within a sync. A log with further syncs has run without this marker.
func (m *BootMarker) VerifyLog(counter meta.DiskCounter) bool {
	if m == nil {
		return false
	}
	isCurrent := m.state.IsCurrent && (counter == m.state.Counter || counter == m.state.Counter+1)
	m.state.Counter = counter
	m.SetCurrent(isCurrent)
	m.saveState(m.state)
	return isCurrent
}

// SetCurrent says whether all restart checks have ended. False is saved at once, and true after the next sync.
func (m *BootMarker) SetCurrent(isCurrent bool) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isCurrent, m.isSyncCurrent = isCurrent, m.isSyncCurrent && isCurrent
	if m.state.IsCurrent && !isCurrent {
		m.state.IsCurrent = false
		m.saveState(m.state)
	}
}

// TrackSync returns the callback for a sync that starts now, which saves the marker and calls done. Syncs do not overlap.
func (m *BootMarker) TrackSync(done func(meta.DiskCounter, error)) func(meta.DiskCounter, error) {
	if m == nil {
		return done
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isSyncCurrent = m.isCurrent
	return func(counter meta.DiskCounter, err error) {
		m.mutex.Lock()
		m.state = MarkerState{Counter: counter, IsCurrent: m.isSyncCurrent && err == nil}
		m.saveState(m.state)
		m.mutex.Unlock()
		done(counter, err)
	}
}

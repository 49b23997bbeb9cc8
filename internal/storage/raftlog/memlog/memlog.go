// Package memlog is a deterministic in-memory record log for tests and the simulation.
// It follows the contract of package raftlog, but its user decides when syncs complete and what a crash keeps.
package memlog

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Log implements nodelog.Log. It is not safe for concurrent use.
type Log struct {
	// OnSync, if not nil, is called at the end of each Sync, so that its user can schedule CompleteSync.
	OnSync func()

	entries       []entry
	syncedCount   int // the durable prefix of entries
	oldestSegment uint64
	appendSegment uint64
	counter       meta.DiskCounter
	pendingSyncs  []pendingSync
	failure       error
}

// entry is an immutable record, or the start of a segment.
type entry struct {
	segment    uint64
	record     []byte
	isRotation bool
}

type pendingSync struct {
	entryCount int
	done       func(meta.DiskCounter, error)
}

// New returns an empty log.
func New() *Log { return &Log{} }

// GetOldestSegment returns the lowest segment that has not been removed.
func (l *Log) GetOldestSegment() uint64 { return l.oldestSegment }

// Replay implements nodelog.Log. To restart on the same log, call Crash first.
func (l *Log) Replay(firstSegment uint64, visit func(record []byte) error) error {
	if firstSegment < l.oldestSegment || firstSegment > l.getSyncedSegment() {
		return fmt.Errorf("segment %d is missing: the log holds %d to %d", firstSegment, l.oldestSegment, l.getSyncedSegment())
	}
	var buffer []byte // reused, to expose a visitor that keeps a record
	for _, e := range l.entries[:l.syncedCount] {
		if e.isRotation || e.segment < firstSegment {
			continue
		}
		buffer = append(buffer[:0], e.record...)
		if err := visit(buffer); err != nil {
			return err
		}
		clear(buffer)
	}
	return nil
}

func (l *Log) getSyncedSegment() uint64 {
	if l.syncedCount == 0 {
		return 0
	}
	return l.entries[l.syncedCount-1].segment
}

// GetCounter implements nodelog.Log.
func (l *Log) GetCounter() meta.DiskCounter { return l.counter }

// Append implements nodelog.Log.
func (l *Log) Append(record []byte) {
	l.entries = append(l.entries, entry{segment: l.appendSegment, record: bytes.Clone(record)})
}

// AppendEncoded implements nodelog.Log.
func (l *Log) AppendEncoded(record wire.Appender) int {
	encoded := record.AppendTo(nil)
	l.Append(encoded)
	return len(encoded)
}

// Rotate implements nodelog.Log.
func (l *Log) Rotate() uint64 {
	l.appendSegment++
	l.entries = append(l.entries, entry{segment: l.appendSegment, isRotation: true})
	return l.appendSegment
}

// Sync implements nodelog.Log. It stays pending until CompleteSync.
func (l *Log) Sync(done func(counter meta.DiskCounter, err error)) {
	l.pendingSyncs = append(l.pendingSyncs, pendingSync{len(l.entries), done})
	if l.OnSync != nil {
		l.OnSync()
	}
}

// RemoveBefore implements nodelog.Log. A Sync that followed segment's Rotate must have completed.
func (l *Log) RemoveBefore(segment uint64) error {
	if segment > l.getSyncedSegment() {
		return fmt.Errorf("cannot remove the log below segment %d, which has not been synced", segment)
	}
	if segment <= l.oldestSegment {
		return nil
	}
	count := slices.IndexFunc(l.entries, func(e entry) bool { return e.segment >= segment })
	l.entries, l.syncedCount, l.oldestSegment = slices.Delete(l.entries, 0, count), l.syncedCount-count, segment
	for index := range l.pendingSyncs {
		l.pendingSyncs[index].entryCount -= count
	}
	return nil
}

// GetPendingSyncCount returns the number of Sync calls that have not completed.
func (l *Log) GetPendingSyncCount() int { return len(l.pendingSyncs) }

// CompleteSync completes the oldest pending Sync and calls its callback. It returns false if there is none.
func (l *Log) CompleteSync() bool {
	if len(l.pendingSyncs) == 0 {
		return false
	}
	oldest := l.pendingSyncs[0]
	l.pendingSyncs = l.pendingSyncs[1:]
	if l.failure == nil {
		l.syncedCount = oldest.entryCount
		l.counter++
	}
	oldest.done(l.counter, l.failure)
	return true
}

// FailSyncs makes every sync complete with err, until Crash.
func (l *Log) FailSyncs(err error) { l.failure = err }

// GetUnsyncedCount returns the number of records and rotations that are not durable.
func (l *Log) GetUnsyncedCount() int { return len(l.entries) - l.syncedCount }

// Crash makes the first keepCount unsynced records and rotations durable, and discards the others and the
// pending syncs. keepCount may exceed GetUnsyncedCount. Keeping any advances the counter, as each block of a raftlog.Log does.
func (l *Log) Crash(keepCount int) {
	if min(keepCount, l.GetUnsyncedCount()) > 0 {
		l.counter++
	}
	l.TruncateUnsynced(keepCount)
}

// TruncateUnsynced is Crash for a clone, and leaves the counter unchanged: the original may reach the next one with more records.
func (l *Log) TruncateUnsynced(keepCount int) {
	l.syncedCount += min(keepCount, l.GetUnsyncedCount())
	l.entries, l.appendSegment = l.entries[:l.syncedCount], l.getSyncedSegment()
	l.pendingSyncs, l.failure = nil, nil
}

// Clone returns an independent copy, with the unsynced records but without OnSync and the pending syncs.
func (l *Log) Clone() *Log {
	clone := *l
	clone.entries, clone.OnSync, clone.pendingSyncs = slices.Clone(l.entries), nil, nil
	return &clone
}

package store

import "github.com/tidemark-db/tidemark/internal/kv/flowcontrol"

// MemoryLimits holds new values for the fields of Config with the same names.
type MemoryLimits struct {
	BufferBytes, RetainedLogBytes, CopiedRecordBytes, PendingBytes, MinWindowBytes, IncomingSnapshotBytes int64
}

// LimitMemory applies limits. The write buffers do not grow beyond Config.BufferBytes, and the feed has its own LimitMemory.
func (s *Store) LimitMemory(limits MemoryLimits) {
	s.storage.versions.LimitBuffers(limits.BufferBytes)
	s.config.RetainedLogBytes, s.config.CopiedRecordBytes, s.config.PendingBytes = limits.RetainedLogBytes, limits.CopiedRecordBytes, limits.PendingBytes
	s.flow.window.MinBytes = limits.MinWindowBytes
	s.outgoing.MemoryBytes, s.incoming.MemoryBytes = limits.IncomingSnapshotBytes, limits.IncomingSnapshotBytes
	s.config.IncomingSnapshotBytes, s.streams.MemoryBytes = limits.IncomingSnapshotBytes, limits.IncomingSnapshotBytes
}

// SetMemoryShortage limits the rate of writes until it is called with nil. It is safe for concurrent use.
func (s *Store) SetMemoryShortage(shortage *flowcontrol.Shortage) { s.admission.SetShortage(shortage) }

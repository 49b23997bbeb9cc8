// Package nodelog is the one Raft log that all replicas of a node share: the format of its records, and their group commit.
// It knows no replica, and does no I/O of its own.
package nodelog

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Log is the append-only record log that all replicas of a node share. It is read only at start.
// A crash keeps a prefix of the records that includes all synced ones.
type Log interface {
	// Replay visits the records of firstSegment and all later segments, in order. It is called once, before
	// any other method. A new log starts at segment 0. A record is valid only during its visit.
	Replay(firstSegment uint64, visit func(record []byte) error) error
	// GetCounter returns the counter of the last synced write.
	GetCounter() meta.DiskCounter
	// Append buffers a copy of record. It does no I/O.
	Append(record []byte)
	// AppendEncoded is Append for a record that encodes itself into the buffer. It returns the size of the record.
	AppendEncoded(record wire.Appender) int
	// Sync starts making all appended records durable, with a write even if there are none, and calls done
	// from any goroutine. Calls complete in order. After one error, every later call fails.
	Sync(done func(counter meta.DiskCounter, err error))
	// Rotate directs later records to a new segment, and returns its number. It does no I/O.
	Rotate() uint64
	// RemoveBefore deletes the segments below segment. It blocks, and is safe for concurrent use.
	RemoveBefore(segment uint64) error
}

// SyncLog blocks until all records of log are durable.
func SyncLog(log Log) error {
	_, err := eventloop.Await(context.Background(), log.Sync)
	return err
}

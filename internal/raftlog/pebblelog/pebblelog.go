// Package pebblelog keeps the Raft log in Pebble, with Pebble's synced write-ahead log.
// It is the alternative to package raftlog that journal/raft-log.md measures.
package pebblelog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/meta"
)

// maxPendingSyncCount bounds the syncs in flight.
const maxPendingSyncCount = 1024

// stateKey holds the counter and the newest segment. It sorts below all record keys.
var stateKey = []byte{0}

// Log implements store.Log. A record's key is its segment and a sequence number.
type Log struct {
	db             *pebble.DB
	batch          *pebble.Batch
	segment, count uint64
	counter        meta.DiskCounter
	pending        chan pendingSync
	waiter         sync.WaitGroup
}

type pendingSync struct {
	batch   *pebble.Batch
	counter meta.DiskCounter
	err     error
	done    func(meta.DiskCounter, error)
}

// Open opens or creates the log in directory.
func Open(fs vfs.FS, directory string) (*Log, error) {
	options := &pebble.Options{FS: fs, MemTableSize: 64 << 20, FormatMajorVersion: pebble.FormatTableFormatV6}
	db, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	l := &Log{db: db, batch: db.NewBatch(), pending: make(chan pendingSync, maxPendingSyncCount)}
	l.waiter.Go(l.completeSyncs)
	return l, nil
}

func encodeKey(segment, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(make([]byte, 0, 17), 1), segment), sequence)
}

// Replay implements store.Log.
func (l *Log) Replay(firstSegment uint64, visit func(record []byte) error) error {
	state, closer, err := l.db.Get(stateKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	l.segment, l.counter = binary.BigEndian.Uint64(state[1:])+1, meta.DiskCounter(binary.BigEndian.Uint64(state[9:]))
	iterator, err := l.db.NewIter(&pebble.IterOptions{LowerBound: encodeKey(firstSegment, 0)})
	if err = cmp.Or(err, closer.Close()); err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = visit(iterator.Value())
	}
	return cmp.Or(err, iterator.Close())
}

// GetCounter returns the counter of the last Sync.
func (l *Log) GetCounter() meta.DiskCounter { return l.counter }

// Append implements store.Log.
func (l *Log) Append(record []byte) {
	l.count++
	_ = l.batch.Set(encodeKey(l.segment, l.count), record, nil) // only an indexed batch can fail
}

// Rotate implements store.Log.
func (l *Log) Rotate() uint64 {
	l.segment++
	return l.segment
}

// Sync implements store.Log.
func (l *Log) Sync(done func(meta.DiskCounter, error)) {
	l.counter++
	err := cmp.Or(l.batch.Set(stateKey, encodeKey(l.segment, uint64(l.counter)), nil), l.db.ApplyNoSyncWait(l.batch, pebble.Sync))
	l.pending <- pendingSync{l.batch, l.counter, err, done}
	l.batch = l.db.NewBatch()
}

func (l *Log) completeSyncs() {
	var failure error
	for p := range l.pending {
		failure = cmp.Or(failure, p.err, p.batch.SyncWait(), p.batch.Close())
		p.done(p.counter, failure)
	}
}

// RemoveBefore implements store.Log.
func (l *Log) RemoveBefore(segment uint64) error {
	return l.db.DeleteRange(encodeKey(0, 0), encodeKey(segment, 0), pebble.NoSync)
}

// Close completes the pending syncs and closes the database.
func (l *Log) Close() error {
	close(l.pending)
	l.waiter.Wait()
	return l.db.Close()
}

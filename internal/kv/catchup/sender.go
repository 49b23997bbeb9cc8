package catchup

import (
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/fifo"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	// maxBatchBytes keeps the chunks on a slow link small. A batch ends with the entry that reaches it.
	maxBatchBytes = 64 << 10
	// entryOverheadBytes is about what the encoding adds to the data of an entry.
	entryOverheadBytes = 4
	// A stream keeps half of its window in memory beside it, and at least minReadAheadBytes. Each read can wait for a sync of the log.
	minReadAheadBytes = 4 << 20
	// The queues together take at most 1/freeSpaceDivisor of the space that they leave free.
	freeSpaceDivisor = 3
)

// Action says what becomes of a batch at its turn.
type Action uint8

const (
	// ActionSend requires that this node leads the range.
	ActionSend Action = iota
	// ActionSkip is for a batch that the follower has applied.
	ActionSkip
	// ActionAbandon removes the range from the queue.
	ActionAbandon
	// ActionWait holds up the stream.
	ActionWait
)

// Source is a sender's view of the local replicas and the peers.
type Source interface {
	// PrepareBatch returns the current leadership of the batch's range with ActionSend.
	PrepareBatch(target meta.NodeID, batch Batch) (Leader, Action)
	// FinishRange is called when a range leaves the queue of follower.
	FinishRange(rangeID meta.RangeID, follower meta.ReplicaID, isDelivered bool)
	// NewTransferID returns ascending IDs, also across restarts.
	NewTransferID() snapshot.TransferID
	// IsLive is false until NewTransferID may be called.
	IsLive(nodeID meta.NodeID) bool
	// CanQueue reports whether this node may keep a queue for another.
	CanQueue(nodeID meta.NodeID) bool
}

// Limits bounds a Sender.
type Limits struct {
	// DiskBytes bounds all queues together, and UnwrittenBytes the part of one that waits for the disk. A queue that exceeds either is discarded.
	DiskBytes, UnwrittenBytes int64
	// WindowBytes is divided among the streams. ChunkBytes is the size of one message on a fast link.
	WindowBytes int64
	ChunkBytes  int
}

// Sender queues the entries that peers lack, and streams them.
type Sender struct {
	snapshot.Environment
	Source Source
	Disk   Disk
	Logger *slog.Logger
	// GetLimits may return other values over time.
	GetLimits func() Limits
	// AfterSync calls done once the node's log has synced the commit index of all applied entries. Only then may they reach a file:
	// if all nodes were restored to earlier states, the range could otherwise commit other entries at their indexes.
	AfterSync  func(done func())
	Generation meta.ClusterGeneration
	// HistoryID differs between any two stores whose logs may have other entries at the same indexes. It seeds the checksums,
	// so no block of another store is sent: a follower commits each batch that follows its log, whatever the entries.
	HistoryID []byte

	// lastFileNumber is shared with the background tasks.
	lastFileNumber atomic.Uint64

	queues []*queue
	// discarded holds the queues whose files have yet to be removed.
	discarded []*queue
	// writeCallbacks holds those of AfterWrites.
	writeCallbacks []func()
}

// queue holds the batches for one peer. From the last to the first, they are in unwritten, spool, unsent and stream.
type queue struct {
	target meta.NodeID
	ranges map[meta.RangeID]queuedRange

	unwritten      []plainBatch
	unwrittenBytes int64
	// spool belongs to a background task while isBusy is true. spooledBytes is its size, with the batches of that task.
	spool        spool
	spooledBytes int64
	isBusy       bool
	// isWriting means that this task has batches.
	isWriting   bool
	unsent      fifo.Queue[encodedBatch]
	unsentBytes int64
	stream      stream
}

// queuedRange describes the entries in (previousIndex, lastIndex]. Batches outside them are obsolete.
type queuedRange struct {
	follower                 meta.ReplicaID
	previousIndex, lastIndex meta.LogIndex
	sizeBytes                int64
	// readIndex is the last that has been read from the spool.
	readIndex meta.LogIndex
}

// Position describes the entries of one range that have been queued since it was last absent from the queue.
type Position struct {
	LastIndex meta.LogIndex
	SizeBytes int64
}

func (s *Sender) findQueue(target meta.NodeID) *queue {
	for _, q := range s.queues {
		if q.target == target {
			return q
		}
	}
	return nil
}

func (s *Sender) getOrCreateQueue(target meta.NodeID) *queue {
	q := s.findQueue(target)
	if q == nil {
		q = &queue{target: target, ranges: map[meta.RangeID]queuedRange{}}
		q.spool.checksumSeed = crc32.Checksum(s.HistoryID, checksumTable)
		q.spool.createFile = func() (engine.ScratchFile, error) { return s.createFile(target) }
		s.queues = append(s.queues, q)
	}
	return q
}

// FindRange reports whether entries of the range are queued for follower, or are on their way to it.
func (s *Sender) FindRange(rangeID meta.RangeID, follower meta.Replica) (_ Position, isQueued bool) {
	if q := s.findQueue(follower.NodeID); q != nil {
		if queued, isFound := q.ranges[rangeID]; isFound && queued.follower == follower.ID {
			return Position{LastIndex: queued.lastIndex, SizeBytes: queued.sizeBytes}, true
		}
	}
	return Position{}, false
}

// AddEntries queues applied entries, which follow one of previousTerm. It retains their data, but not the slice.
// Unless they continue the range's queued entries, those become obsolete.
func (s *Sender) AddEntries(rangeID meta.RangeID, follower meta.Replica, previousTerm meta.Term, entries []raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	q := s.getOrCreateQueue(follower.NodeID)
	queued, previousIndex := q.ranges[rangeID], meta.LogIndex(entries[0].Index-1)
	if queued.follower != follower.ID || queued.lastIndex != previousIndex {
		queued = queuedRange{follower: follower.ID, previousIndex: previousIndex}
	}
	maxBytes := int64(min(maxBatchBytes, s.GetLimits().ChunkBytes))
	for entries = slices.Clone(entries); len(entries) > 0; {
		var count int
		var sizeBytes int64
		for ; count < len(entries) && sizeBytes < maxBytes; count++ {
			sizeBytes += int64(entryOverheadBytes + len(entries[count].Data))
		}
		last := &entries[count-1]
		batch := Batch{RangeID: rangeID, To: follower.ID, PreviousTerm: previousTerm, LastIndex: meta.LogIndex(last.Index)}
		q.unwritten, q.unwrittenBytes = append(q.unwritten, plainBatch{Batch: batch, entries: entries[:count]}), q.unwrittenBytes+sizeBytes
		queued.lastIndex, queued.sizeBytes = batch.LastIndex, queued.sizeBytes+sizeBytes
		previousTerm, entries = meta.Term(last.Term), entries[count:]
	}
	q.ranges[rangeID] = queued
}

// RemoveRange makes the range's entries for follower obsolete.
func (s *Sender) RemoveRange(rangeID meta.RangeID, follower meta.Replica) {
	if _, isQueued := s.FindRange(rangeID, follower); isQueued {
		s.finishRange(s.findQueue(follower.NodeID), rangeID, false)
	}
}

// GetUnsentBytes returns the size of the queue for target, without the chunks that are on their way.
func (s *Sender) GetUnsentBytes(target meta.NodeID) int64 {
	if q := s.findQueue(target); q != nil {
		return q.unwrittenBytes + q.spooledBytes + q.unsentBytes
	}
	return 0
}

// GetRemainingBytes returns the size of the queue for target, with the chunks that it has not applied.
func (s *Sender) GetRemainingBytes(target meta.NodeID) int64 {
	sizeBytes := s.GetUnsentBytes(target)
	if q := s.findQueue(target); q != nil {
		sizeBytes += q.stream.inflightBytes
	}
	return sizeBytes
}

// GetDiskBytes returns the size of all queues on disk.
func (s *Sender) GetDiskBytes() (sizeBytes int64) {
	for _, q := range s.queues {
		sizeBytes += q.spooledBytes
	}
	return sizeBytes
}

// AfterWrites calls done once the files have all entries so far.
func (s *Sender) AfterWrites(done func()) { s.writeCallbacks = append(s.writeCallbacks, done) }

// AdvanceQueues starts the work that is possible. Call it after each other call or background task, and periodically.
func (s *Sender) AdvanceQueues() {
	if len(s.writeCallbacks) > 0 && !slices.ContainsFunc(s.queues, func(q *queue) bool { return q.isWriting || len(q.unwritten) > 0 }) {
		for _, done := range s.writeCallbacks {
			done()
		}
		s.writeCallbacks = nil
	}
	if len(s.queues)+len(s.discarded) == 0 {
		return
	}
	limits := s.GetLimits()
	for _, q := range slices.Clone(s.queues) {
		switch {
		case len(q.ranges) == 0 || s.GetRemainingBytes(q.target) == 0 || !s.Source.CanQueue(q.target):
			s.discardQueue(q, nil)
		case q.unwrittenBytes > limits.UnwrittenBytes:
			s.discardQueue(q, fmt.Errorf("%d bytes wait for the disk, and the limit is %d", q.unwrittenBytes, limits.UnwrittenBytes))
		default:
			s.advanceStream(q, limits)
			s.startDiskTask(q, limits)
		}
	}
	s.discarded = slices.DeleteFunc(s.discarded, func(q *queue) bool {
		if !q.isBusy && q.spool.files.GetLength() > 0 {
			s.runDiskTask(q, q.spool.removeFiles, func() {})
		}
		return !q.isBusy
	})
}

// startDiskTask writes what has been added, and reads ahead for a live peer.
func (s *Sender) startDiskTask(q *queue, limits Limits) {
	var readBytes int
	if readAheadBytes := max(q.stream.window.GetLimitBytes()/2, minReadAheadBytes); s.Source.IsLive(q.target) && q.unsentBytes < readAheadBytes/2 {
		readBytes = int(readAheadBytes - q.unsentBytes)
	}
	if q.isBusy || len(q.unwritten) == 0 && (readBytes == 0 || q.spooledBytes == 0) {
		return
	}
	added := q.unwritten
	q.spooledBytes, q.unwritten, q.unwrittenBytes = q.spooledBytes+q.unwrittenBytes, nil, 0
	totalBytes := s.GetDiskBytes()
	var taken []encodedBatch
	work := func() (err error) {
		if len(added) > 0 {
			if maxBytes := min(limits.DiskBytes, s.Disk.GetFreeBytes()/freeSpaceDivisor); totalBytes > maxBytes {
				return fmt.Errorf("the queues have %d bytes, and the limit is %d", totalBytes, maxBytes)
			}
			if err := q.spool.appendBatches(added); err != nil {
				return err
			}
		}
		taken, err = q.spool.takeBatches(readBytes)
		return err
	}
	startTask := func() { s.runDiskTask(q, work, func() { q.addUnsent(slices.DeleteFunc(taken, q.detectDuplicate)) }) }
	if q.isBusy, q.isWriting = true, len(added) > 0; q.isWriting {
		s.AfterSync(startTask)
	} else {
		startTask()
	}
}

// runDiskTask discards the queue if work fails. That only costs snapshots, so it never stops the node.
func (s *Sender) runDiskTask(q *queue, work func() error, finish func()) {
	var err error
	q.isBusy = true
	s.RunInBackground("using a catch-up queue", func() error {
		err = work()
		return nil
	}, func() {
		if q.isBusy, q.isWriting, q.spooledBytes = false, false, q.spool.sizeBytes; err != nil {
			s.discardQueue(q, err)
		} else {
			finish()
		}
	})
}

// detectDuplicate takes the batches of the spool in order. A replay of the log repeats those that were queued after its checkpoint.
func (q *queue) detectDuplicate(batch encodedBatch) bool {
	queued := q.ranges[batch.RangeID]
	isDuplicate := batch.LastIndex <= queued.readIndex
	if !isDuplicate && q.isCurrent(batch.Batch) {
		queued.readIndex = batch.LastIndex
		q.ranges[batch.RangeID] = queued
	}
	return isDuplicate
}

func (q *queue) addUnsent(batches []encodedBatch) {
	q.unsent.Append(batches...)
	for i := range batches {
		q.unsentBytes += int64(len(batches[i].entries))
	}
}

// discardQueue may be repeated. It logs cause, unless that is nil.
func (s *Sender) discardQueue(q *queue, cause error) {
	if cause != nil {
		s.Logger.Warn("discarded the log entries that a peer has missed; its replicas will get snapshots", "node", q.target, "cause", cause)
	}
	if index := slices.Index(s.queues, q); index >= 0 {
		s.queues, s.discarded = slices.Delete(s.queues, index, index+1), append(s.discarded, q)
		for _, rangeID := range slices.Sorted(maps.Keys(q.ranges)) {
			s.finishRange(q, rangeID, false)
		}
	}
}

func (s *Sender) finishRange(q *queue, rangeID meta.RangeID, isDelivered bool) {
	follower := q.ranges[rangeID].follower
	delete(q.ranges, rangeID)
	s.Source.FinishRange(rangeID, follower, isDelivered)
}

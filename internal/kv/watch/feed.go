// Package watch delivers the changes of a span from any replicas, up to their closed timestamps.
//
// Each node has a Feed. The store's thread copies what it applies into the feed's Intake, and Dispatch passes that to the
// subscriptions. A Subscription serves the pieces of one watch on one node. What its buffer lacks, it reads from storage.
// It releases a span whose replica is gone or lags. A Session, in the gateway, assigns the pieces of a watch to nodes.
//
// Only serve.go starts goroutines or timers. journal/watch.md has the design.
package watch

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

const (
	// DispatchInterval is the time between calls of Dispatch.
	DispatchInterval = 25 * time.Millisecond
	// dispatchesPerProgress is how often a subscription without changes reports its progress.
	dispatchesPerProgress = 12
	// A message costs more than its changes. So the changes that follow a delivery are coalesced for dispatchesPerDelivery,
	// unless they fill a batch or one reaches maxCoalescingAge.
	dispatchesPerDelivery = 10
	maxCoalescingAge      = 350 * time.Millisecond
)

// Storage is a history.Reader. The Go client imports this package, and must not link the storage engine.
type Storage interface {
	ReadChanges(query meta.ChangeQuery) (meta.ChangePage, error)
	VisitExpiryCandidates(span meta.Span, after, through hlc.Timestamp, visit func(key []byte, expiresAt hlc.Timestamp) hlc.Timestamp) error
	SelectExpirations(candidates []meta.Change) ([]meta.Change, error)
}

// Config connects a Feed to its store.
type Config struct {
	Versions Storage
	// ListReplicas returns the first readable replicas that overlap span, in key order, up to any positive number.
	ListReplicas func(span meta.Span) []Replica
	Time         hlc.ClusterSource
	// GetUndecidedThrough, unless nil, is that of the node's hlc.ClusterClock.
	GetUndecidedThrough func(at hlc.Timestamp) hlc.Timestamp
	// MemoryBytes bounds the buffers of all subscriptions together. The intake, and their upcoming expirations, each take up to half as much.
	MemoryBytes int
	// BatchBytes is the size at which a batch ends.
	BatchBytes int
}

// Feed holds the subscriptions of one node. It is safe for concurrent use.
type Feed struct {
	Intake
	config                    Config
	changeCount, catchUpCount atomic.Uint64

	// mutex guards config.MemoryBytes, the rest, and the buffer and the tracker of each subscription. The store's thread never takes it.
	mutex         sync.Mutex
	subscriptions []*Subscription
	// index is nil after subscriptions has changed.
	index spanIndex
	// streams holds the timestamp that each stream had before the intake was last emptied.
	streams       map[*closedts.Stream]hlc.Timestamp
	spare         records
	bufferedBytes int
	// expiryPoolUserCount counts the subscriptions with needsExpiryPool.
	expiryPoolUserCount int
	dispatchCount       int
	isTicking           bool
}

// NewFeed returns a feed without subscriptions.
func NewFeed(config Config) *Feed {
	return &Feed{Intake: Intake{maxBytes: config.MemoryBytes / 2}, config: config, streams: map[*closedts.Stream]hlc.Timestamp{}}
}

// LimitMemory replaces Config.MemoryBytes. The store's thread must not call it.
func (f *Feed) LimitMemory(memoryBytes int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.config.MemoryBytes, f.spare = memoryBytes, records{}
	f.setLimit(memoryBytes / 2)
	f.dropExcessBuffersLocked()
}

// Stats describes a feed.
type Stats struct {
	SubscriptionCount, BufferedBytes int
	// ChangeCount counts the delivered changes, and CatchUpCount the pages that were read from storage.
	ChangeCount, CatchUpCount uint64
}

// GetStats returns the current values.
func (f *Feed) GetStats() Stats {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return Stats{len(f.subscriptions), f.bufferedBytes, f.changeCount.Load(), f.catchUpCount.Load()}
}

// Subscribe returns a subscription to pieces, which are at least one, in order and disjoint. The caller closes it.
func (f *Feed) Subscribe(pieces []Piece) *Subscription {
	s := &Subscription{feed: f, assignment: assignment{pieces: pieces}, wakeUp: make(chan struct{}, 1), windowLength: initialWindowLength}
	s.bounds = meta.Span{Start: pieces[0].Start, End: pieces[len(pieces)-1].End}
	s.tracker.needsFullCheck = true
	s.raiseResolved()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.subscriptions) == 0 {
		f.swapRecords(records{}) // A view that was reported as the last subscription ended is outdated.
	}
	f.subscriptions, f.index = append(f.subscriptions, s), nil
	f.isActive.Store(true)
	f.dropBufferLocked(s)
	return s
}

func (f *Feed) removeSubscription(s *Subscription) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.dropBufferLocked(s)
	s.setNeedsExpiryPoolLocked(false)
	f.subscriptions, f.index = slices.DeleteFunc(f.subscriptions, func(other *Subscription) bool { return other == s }), nil
	if len(f.subscriptions) == 0 {
		f.isActive.Store(false)
		f.spare = records{}
		f.swapRecords(f.spare)
		clear(f.streams)
	}
}

// dropBufferLocked makes s read all changes so far from storage.
func (f *Feed) dropBufferLocked(s *Subscription) {
	f.bufferedBytes -= s.buffer.sizeBytes
	s.buffer = changeBuffer{incompleteThrough: hlc.Timestamp(f.newestWrite.Load())}
}

// Dispatch passes the intake to the subscriptions, and wakes those that have something to deliver.
func (f *Feed) Dispatch() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.drainIntakeLocked()
	f.dispatchCount++
	now := hlc.ReadTime(f.config.Time)
	for _, s := range f.subscriptions {
		if s.hasDueChangesLocked(now) {
			s.nextDeliveryDispatch = f.dispatchCount + dispatchesPerDelivery
		} else if f.dispatchCount < s.nextProgressDispatch {
			continue
		}
		s.nextProgressDispatch = f.dispatchCount + dispatchesPerProgress
		select {
		case s.wakeUp <- struct{}{}:
		default:
		}
	}
}

func (s *Subscription) hasDueChangesLocked(now hlc.Timestamp) bool {
	f, b := s.feed, &s.buffer
	isCoalescing := f.dispatchCount < s.nextDeliveryDispatch && b.sizeBytes < f.config.BatchBytes && now.Sub(b.oldestUnsorted) < maxCoalescingAge
	return len(b.unsorted) > 0 && !isCoalescing && s.tracker.getClosed(f.streams) >= b.oldestUnsorted
}

func (f *Feed) drainIntakeLocked() {
	// A stream's timestamp applies to the replicas that follow it after it was read.
	for stream := range f.streams {
		f.streams[stream] = stream.GetClosed()
	}
	f.spare = f.swapRecords(f.spare)
	taken := &f.spare
	if taken.hasOverflowed {
		for _, s := range f.subscriptions {
			f.dropBufferLocked(s)
			s.tracker.needsFullCheck, s.tracker.hasReplacedData = true, true
		}
		return
	}
	if f.index == nil && taken.sizeBytes > 0 {
		f.index = newSpanIndex(f.subscriptions)
	}
	var found []*Subscription
	for i := range taken.notices {
		n := &taken.notices[i]
		found = f.index.appendOverlapping(found[:0], &n.Span, false)
		for _, s := range found {
			s.applyNoticeLocked(n)
		}
	}
	for i := range taken.changes {
		change := &taken.changes[i]
		span := change.GetDeletedSpan()
		if found = f.index.appendOverlapping(found[:0], &span, change.Kind != meta.ChangeDeleteRange); len(found) > 0 {
			f.bufferChangeLocked(*change, found)
		}
	}
}

// bufferChangeLocked gives subscriptions one copy of change.
func (f *Feed) bufferChangeLocked(change meta.Change, subscriptions []*Subscription) {
	copyChangeData(make([]byte, 0, len(change.Key)+len(change.Value)+len(change.End)), &change)
	for _, s := range subscriptions {
		f.bufferedBytes += s.buffer.addChange(&change)
	}
	f.dropExcessBuffersLocked()
}

// dropExcessBuffersLocked drops the largest buffers until the others fit into Config.MemoryBytes.
func (f *Feed) dropExcessBuffersLocked() {
	for f.bufferedBytes > f.config.MemoryBytes {
		f.dropBufferLocked(slices.MaxFunc(f.subscriptions, func(a, b *Subscription) int { return cmp.Compare(a.buffer.sizeBytes, b.buffer.sizeBytes) }))
	}
}

package watch

import (
	"bytes"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// A catch-up reads one window of timestamps after another, each in key order. It adapts their length to about windowBatchCount batches.
	initialWindowLength = time.Second
	maxWindowLength     = 10 * 365 * 24 * time.Hour
	windowBatchCount    = 256
)

// Subscription serves the pieces of one watch from the replicas of one node. One goroutine at a time may use it.
type Subscription struct {
	feed *Feed
	// bounds contains all pieces.
	bounds meta.Span
	wakeUp chan struct{}

	// The feed's mutex guards these. The owner may read assignment without it.
	assignment
	buffer  changeBuffer
	tracker tracker
	// At these values of Feed.dispatchCount, coalescing ends and a progress report is due.
	nextDeliveryDispatch, nextProgressDispatch int

	expiries expirySchedule
	// decidedThrough is the timestamp through which checkExpiries has found no expiration.
	decidedThrough hlc.Timestamp
	// formerExpiries is what the batch in progress has replaced, or nil.
	formerExpiries *expirySchedule
	windowLength   time.Duration
	windowBytes    int
	// hasReadStorage is true if the batch in progress depends on storage.
	hasReadStorage bool
	// hasAdvanced is true once a batch has had progress.
	hasAdvanced bool
	// needsExpiryPool is true while expiries needs more than an equal share of the memory. The feed's mutex guards it.
	needsExpiryPool bool
}

// Close ends the subscription.
func (s *Subscription) Close() { s.feed.removeSubscription(s) }

// Poll returns the next batch, or nil if there is none before the next Dispatch. It may wait for the disk. An error is final.
func (s *Subscription) Poll() (*Batch, *meta.Error) {
	return s.pollIfAdmitted(func(*Batch) bool { return true })
}

// pollIfAdmitted is Poll, but discards a batch that admit refuses, and returns nil. The next call reads its changes again.
func (s *Subscription) pollIfAdmitted(admit func(*Batch) bool) (*Batch, *meta.Error) {
	closed, batch, requestErr := s.beginBatch()
	if batch != nil || requestErr != nil || closed <= s.Resolved || closed < s.Through {
		return batch, requestErr
	}
	if requestErr := s.checkExpiries(closed); requestErr != nil {
		return nil, requestErr
	}
	windowLength, windowBytes := s.windowLength, s.windowBytes
	batch, err := s.readBatch(closed)
	if err != nil {
		return nil, meta.NewError(meta.CodeUnavailable, "reading changes from storage: %v", err)
	}
	if !admit(batch) {
		s.windowLength, s.windowBytes = windowLength, windowBytes
		s.discardLoadedExpiries()
		return nil, nil
	}
	return s.finishBatch(batch)
}

// beginBatch returns the closed timestamp, or else a batch that releases spans.
func (s *Subscription) beginBatch() (hlc.Timestamp, *Batch, *meta.Error) {
	f := s.feed
	f.mutex.Lock()
	defer f.mutex.Unlock()
	release, requestErr := s.checkReplicasLocked()
	s.tracker.hasReplacedData, s.hasReadStorage = false, false
	s.limitExpiriesLocked()
	return s.tracker.getClosed(f.streams), release, requestErr
}

// limitExpiriesLocked divides half of the memory for expirations among all subscriptions, and half among those that need more.
// Each refill of a schedule reads the subscription's whole span, so idle subscriptions must not make the refills of another small.
func (s *Subscription) limitExpiriesLocked() {
	f := s.feed
	poolBytes := f.config.MemoryBytes / 4
	s.expiries.maxBytes = poolBytes / len(f.subscriptions)
	if s.setNeedsExpiryPoolLocked(s.expiries.hasOverflowed || s.expiries.sizeBytes > s.expiries.maxBytes); s.needsExpiryPool {
		s.expiries.maxBytes += poolBytes / f.expiryPoolUserCount
	}
}

func (s *Subscription) setNeedsExpiryPoolLocked(isNeeded bool) {
	if isNeeded && !s.needsExpiryPool {
		s.feed.expiryPoolUserCount++
	} else if !isNeeded && s.needsExpiryPool {
		s.feed.expiryPoolUserCount--
	}
	s.needsExpiryPool = isNeeded
}

// finishBatch records the progress of batch. Data is deleted only after a view says so, so it discards a batch that may have missed any.
func (s *Subscription) finishBatch(batch *Batch) (*Batch, *meta.Error) {
	f := s.feed
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if s.hasReadStorage {
		f.drainIntakeLocked()
		release, requestErr := s.checkReplicasLocked()
		if release != nil || requestErr != nil || s.tracker.hasReplacedData || s.tracker.needsFullCheck || len(s.tracker.unchecked) > 0 {
			s.discardLoadedExpiries()
			return release, requestErr
		}
	}
	s.Progress, s.formerExpiries, s.hasAdvanced = batch.Progress, nil, true
	s.expiries.removeThrough(s.Resolved)
	f.bufferedBytes -= s.buffer.removeThrough(s.Resolved)
	f.changeCount.Add(uint64(len(batch.Changes)))
	return batch, nil
}

func (s *Subscription) readBatch(closed hlc.Timestamp) (*Batch, error) {
	if s.Through != 0 {
		return s.readStoredPage(s.Through, closed)
	}
	if s.expiries.limit.at <= s.Resolved+1 || s.expiries.completeThrough < s.Resolved {
		if err := s.loadExpiries(candidate{at: s.Resolved + 1}, closed); err != nil {
			return nil, err
		}
	}
	if batch, err := s.readBuffer(closed); batch != nil || err != nil {
		return batch, err
	}
	through := min(closed, s.Resolved.Add(s.windowLength))
	if s.expiries.completeThrough < through {
		if err := s.loadExpiries(candidate{at: s.Resolved + 1}, closed); err != nil {
			return nil, err
		}
	}
	return s.readStoredPage(max(min(through, s.expiries.limit.at-1), s.Resolved+1), closed)
}

func (s *Subscription) loadExpiries(first candidate, closed hlc.Timestamp) error {
	if s.hasReadStorage = true; s.formerExpiries == nil {
		s.formerExpiries = new(s.expiries)
	}
	return s.expiries.loadCandidates(s.feed.config.Versions, s.bounds, first, closed)
}

func (s *Subscription) discardLoadedExpiries() {
	if s.formerExpiries != nil {
		s.expiries, s.formerExpiries = *s.formerExpiries, nil
	}
}

// readBuffer returns nil if the buffer lacks the next changes, or the schedule the next expirations.
func (s *Subscription) readBuffer(closed hlc.Timestamp) (*Batch, error) {
	s.feed.mutex.Lock()
	buffered, through := s.buffer.listNext(closed, s.feed.config.BatchBytes)
	isComplete := s.buffer.incompleteThrough <= s.Resolved
	s.feed.mutex.Unlock()
	if !isComplete {
		return nil, nil
	}
	for _, change := range buffered {
		if change.ExpiresAt > s.Resolved {
			s.expiries.addCandidate(candidate{change.ExpiresAt, change.Key})
		}
	}
	if s.expiries.completeThrough = max(s.expiries.completeThrough, through); s.expiries.limit.at <= s.Resolved+1 {
		return nil, nil
	}
	batch := &Batch{Changes: make([]meta.Change, 0, len(buffered)), Progress: Progress{Resolved: max(min(through, s.expiries.limit.at-1), s.Resolved)}}
	for _, change := range buffered {
		if s.Resolved < change.timestamp && change.timestamp <= batch.Resolved {
			batch.Changes = s.appendAssigned(batch.Changes, change.Change)
		}
	}
	return batch, s.addExpirations(batch, s.bounds, s.Resolved, batch.Resolved)
}

func (s *Subscription) addExpirations(batch *Batch, span meta.Span, after, through hlc.Timestamp) error {
	if !s.expiries.hasCandidatesThrough(through) {
		return nil
	}
	s.hasReadStorage = true
	expirations, err := s.expiries.listExpirations(s.feed.config.Versions, span, after, through)
	for i := range expirations {
		batch.Changes = s.appendAssigned(batch.Changes, &expirations[i])
	}
	slices.SortFunc(batch.Changes, meta.CompareChanges)
	return err
}

// readStoredPage reads the next page of the window (Resolved, through].
func (s *Subscription) readStoredPage(through, closed hlc.Timestamp) (*Batch, error) {
	span := s.bounds
	if span.ContainsKey(s.Position.Key) {
		span.Start = s.Position.Key
	}
	// Only a window of one timestamp can have more expirations than the schedule holds.
	if first := (candidate{through, span.Start}); !first.isBefore(s.expiries.limit) {
		if err := s.loadExpiries(first, closed); err != nil {
			return nil, err
		}
	}
	if s.expiries.limit.at == through {
		span.End = s.expiries.limit.key
	}
	s.hasReadStorage = true
	s.feed.catchUpCount.Add(1)
	page, err := s.feed.config.Versions.ReadChanges(meta.ChangeQuery{
		Span: span, After: s.Resolved, Through: through, Position: s.Position, MaxBytes: s.feed.config.BatchBytes,
	})
	if err != nil {
		return nil, err
	}
	batch, pageThrough := &Batch{Progress: Progress{s.Resolved, through, page.Next}}, through
	for i := range page.Changes {
		batch.Changes = s.appendAssigned(batch.Changes, &page.Changes[i])
		s.windowBytes += page.Changes[i].GetSizeBytes()
	}
	switch {
	case page.Next.Timestamp != 0:
		span.End, pageThrough = getNextKey(span.Start), page.Next.Timestamp
	case !page.IsLast:
		span.End = page.Next.Key
	case !bytes.Equal(span.End, s.bounds.End):
		batch.Position.Key = span.End
	default:
		batch.Progress = Progress{Resolved: through}
		s.adaptWindowLength(through.Sub(s.Resolved))
	}
	return batch, s.addExpirations(batch, span, max(s.Resolved, s.Position.Timestamp), pageThrough)
}

func (s *Subscription) adaptWindowLength(finished time.Duration) {
	if targetBytes := windowBatchCount * s.feed.config.BatchBytes; s.windowBytes > 2*targetBytes {
		s.windowLength = finished/time.Duration(s.windowBytes/targetBytes) + 1
	} else if s.windowBytes < targetBytes/2 {
		s.windowLength = min(max(s.windowLength, 4*finished), maxWindowLength)
	}
	s.windowBytes = 0
}

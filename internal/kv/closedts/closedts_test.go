package closedts

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

const testRange meta.RangeID = 7

// link is a sender and one follower replica of testRange.
type link struct {
	t        *testing.T
	sender   Sender
	sequence Sequence
	stream   *Stream
	history  History
	applied  meta.LogIndex
}

func newLink(t *testing.T, applied meta.LogIndex) *link {
	t.Helper()
	return &link{t: t, stream: NewStream(StreamID{Sender: 1, Epoch: 1}), applied: applied}
}

func (l *link) buildUpdate(closed hlc.Timestamp) *Update {
	l.sequence++
	update := l.sender.BuildUpdate(1, l.sequence, closed)
	return &update
}

func (l *link) followRange(rangeIDs []meta.RangeID) {
	if !slices.Contains(rangeIDs, testRange) {
		return
	}
	if index, isAnnounced := l.stream.GetIndex(testRange); isAnnounced {
		l.history.Follow(l.stream, index, l.applied)
	} else {
		l.history.Follow(nil, 0, l.applied)
	}
}

func (l *link) deliverUpdate(update *Update) { l.stream.Receive(update, l.followRange) }

func (l *link) expectClosed(expected hlc.Timestamp) {
	l.t.Helper()
	if closed := l.history.Advance(l.applied).Get(); closed != expected {
		l.t.Fatalf("closed timestamp at index %d is %d, expected %d", l.applied, closed, expected)
	}
}

func TestIdleRangeClosesWithoutBeingNamed(t *testing.T) {
	l := newLink(t, 5)
	l.sender.Announce(testRange, 5)
	l.deliverUpdate(l.buildUpdate(100))
	update := l.buildUpdate(200)
	if len(update.Indexes)+len(update.Removed) != 0 {
		t.Fatalf("the update of an idle range has entries: %+v", update)
	}
	l.deliverUpdate(update)
	l.expectClosed(200)
}

func TestUpdateThatOvertakesItsEntryWaitsForIt(t *testing.T) {
	l := newLink(t, 5)
	l.sender.Announce(testRange, 5)
	l.deliverUpdate(l.buildUpdate(100))
	l.sender.Announce(testRange, 6)
	l.deliverUpdate(l.buildUpdate(200))
	l.expectClosed(100)
	l.applied = 6
	l.expectClosed(200)
}

func TestLostUpdateStopsTheStreamUntilAFullOne(t *testing.T) {
	l := newLink(t, 5)
	l.sender.Announce(testRange, 5)
	l.deliverUpdate(l.buildUpdate(100))
	l.sender.Announce(testRange, 6)
	l.buildUpdate(200)
	l.deliverUpdate(l.buildUpdate(300))
	if !l.stream.HasGap() {
		t.Fatal("the stream reports no gap")
	}
	l.expectClosed(100)

	l.sender.RequestFull()
	l.deliverUpdate(l.buildUpdate(400))
	l.expectClosed(100)
	l.applied = 6
	l.expectClosed(400)
}

func TestFullUpdateRemovesWhatItOmits(t *testing.T) {
	l := newLink(t, 5)
	l.sender.Announce(testRange, 5)
	l.deliverUpdate(l.buildUpdate(100))
	l.sender.Withdraw(testRange)
	l.buildUpdate(200)
	l.sender.RequestFull()
	l.deliverUpdate(l.buildUpdate(300))
	l.expectClosed(100)
}

func TestRemovalTakesEffectBeforeTheTimestamp(t *testing.T) {
	l := newLink(t, 5)
	l.sender.Announce(testRange, 5)
	l.deliverUpdate(l.buildUpdate(100))
	readerWatermark := l.history.Advance(l.applied)
	l.sender.Withdraw(testRange)
	l.stream.Receive(l.buildUpdate(200), func(rangeIDs []meta.RangeID) {
		if closed := readerWatermark.Get(); closed != 100 {
			t.Errorf("a reader sees %d before the removal has taken effect", closed)
		}
		l.followRange(rangeIDs)
	})
	l.expectClosed(100)
}

func TestDelayedFullUpdateIsIgnored(t *testing.T) {
	l := newLink(t, 5)
	l.sender.Announce(testRange, 5)
	delayed := l.buildUpdate(100)
	l.sender.Announce(testRange, 9)
	l.sender.RequestFull()
	l.deliverUpdate(l.buildUpdate(200))
	l.deliverUpdate(delayed)
	if index, _ := l.stream.GetIndex(testRange); index != 9 || l.stream.GetClosed() != 200 {
		t.Fatalf("the stream holds index %d at %d, expected 9 at 200", index, l.stream.GetClosed())
	}
}

func TestFollowerThatIsAlwaysBehindStillAdvances(t *testing.T) {
	for _, lag := range []meta.LogIndex{2, 3 * maxPendingPromises} {
		l := newLink(t, 0)
		var closed hlc.Timestamp
		for index := meta.LogIndex(1); index <= 1000; index++ {
			l.sender.Announce(testRange, index)
			l.deliverUpdate(l.buildUpdate(hlc.Timestamp(index) * 100))
			l.applied = max(index, lag) - lag
			next := l.history.Advance(l.applied).Get()
			if next < closed || next > hlc.Timestamp(l.applied)*100 || len(l.history.pending) > maxPendingPromises {
				t.Fatalf("lag %d: closed went from %d to %d at index %d, with %d pending", lag, closed, next, l.applied, len(l.history.pending))
			}
			closed = next
		}
		if lowest := hlc.Timestamp(l.applied-lag) * 100; closed < lowest {
			t.Errorf("lag %d: closed %d, expected at least %d", lag, closed, lowest)
		}
	}
}

func FuzzDecodeUpdate(f *testing.F) {
	seed := Update{Epoch: 2, Sequence: 9, Previous: 8, Closed: 1 << 60, Indexes: []RangeIndex{{3, 4}, {70000, 1}}, Removed: []meta.RangeID{5}}
	f.Add(seed.AppendTo(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoder := wire.NewDecoder(encoded)
		update := DecodeUpdate(decoder)
		if decoder.Finish() != nil {
			return
		}
		if again := DecodeUpdate(wire.NewDecoder(update.AppendTo(nil))); !reflect.DeepEqual(again, update) {
			t.Fatalf("round trip changed %+v to %+v", update, again)
		}
	})
}

package transaction

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// minWindowSize lets a quiet node take a burst, and is little work for a saturated one.
	minWindowSize = 512
	// A part counts once more for each slotBytes of its size, which bounds the memory of the prepared values.
	slotBytes = 32 << 10
	// A part is late after lateAge, which covers two round trips between the most distant regions.
	lateAge = 500 * time.Millisecond
	// After maxCountedAge a part leaves the window, so that those which wait for an unavailable range stop no others.
	maxCountedAge = 2 * time.Second
	// lateDivisor is the inverse of the share of late parts from which the window shrinks.
	lateDivisor = 8
)

// Window limits the undecided parts that one node has prepared. The zero value is ready.
//
// A late part holds back its range's readers, and its recovery adds load. So an overload must be refused before it is prepared.
// The window grows while parts are decided in time, whichever node or coordinator is the bottleneck, and shrinks otherwise.
type Window struct {
	// extraSize is added to minWindowSize.
	extraSize, partCount int
	// young and late hold the slots by age, the released ones included.
	young, late []*WindowSlot
	// These cover the time since the last UpdateSize.
	peakCount, timelyCount int
}

// WindowSlot is one part's share of a Window.
type WindowSlot struct {
	// window is nil once the slot is released.
	window  *Window
	takenAt hlc.Instant
	weight  int
	isLate  bool
}

// GetSize returns the present limit.
func (w *Window) GetSize() int { return minWindowSize + w.extraSize }

// IsFull reports whether a further part must be refused.
func (w *Window) IsFull() bool { return w.partCount >= w.GetSize() }

// IsBusy reports whether the node has so many parts that their recoveries could overload it.
func (w *Window) IsBusy() bool { return w.partCount >= minWindowSize/2 }

// TakeSlot counts a part that is being prepared.
func (w *Window) TakeSlot(sizeBytes int, now hlc.Instant) *WindowSlot {
	slot := &WindowSlot{window: w, takenAt: now, weight: 1 + sizeBytes/slotBytes}
	w.partCount += slot.weight
	w.young, w.peakCount = append(w.young, slot), max(w.peakCount, w.partCount)
	return slot
}

// Release follows the decision of the part. It accepts nil, and may be repeated.
func (s *WindowSlot) Release() {
	if s == nil || s.window == nil {
		return
	}
	if s.window.partCount -= s.weight; !s.isLate {
		s.window.timelyCount++
	}
	s.window = nil
}

// UpdateSize runs once per closing interval.
func (w *Window) UpdateSize(now hlc.Instant) {
	lateCount := 0
	for ; len(w.young) > 0 && now.Sub(w.young[0].takenAt) >= lateAge; w.young = w.young[1:] {
		if slot := w.young[0]; slot.window != nil {
			slot.isLate, w.late, lateCount = true, append(w.late, slot), lateCount+1
		}
	}
	for ; len(w.late) > 0 && now.Sub(w.late[0].takenAt) >= maxCountedAge; w.late = w.late[1:] {
		w.late[0].Release()
	}
	size := w.GetSize()
	if lateCount*lateDivisor >= w.timelyCount {
		size -= size / 4
	} else {
		size += size / 6
	}
	w.extraSize = max(min(size, 2*w.peakCount)-minWindowSize, 0)
	w.peakCount, w.timelyCount = w.partCount, 0
}

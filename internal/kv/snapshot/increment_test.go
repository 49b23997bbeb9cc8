package snapshot

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestShortIncrementsOfLargeRangesDoNotWaitForEachOther(t *testing.T) {
	const rangeCount, versionCount, maxStepCount = 128, 128, 128
	p := newPair(t, versionCount, 1<<30, 12<<20)
	p.after = versionCount - 1
	for rangeID := range meta.RangeID(rangeCount) {
		p.addRange(rangeID + 1)
	}
	p.runTransfers()
	if stepCount := p.now.Sub(0) / stepTime; len(p.received) != rangeCount || stepCount > maxStepCount {
		t.Errorf("%d increments took %d steps, expected %d in at most %d", len(p.received), stepCount, rangeCount, maxStepCount)
	}
}

func TestLongIncrementsAreStagedOnceTheyExceedTheMemory(t *testing.T) {
	const rangeCount, memoryBytes = 10, 8 << 20
	p := newPair(t, 250, 1<<30, memoryBytes)
	p.after = 1
	for rangeID := range meta.RangeID(rangeCount) {
		p.addRange(rangeID + 1)
	}
	p.sender.links[0].extraOfferCount = maxExtraOfferCount
	peakBytes, send := int64(0), p.receiver.Send
	p.receiver.Send = func(to meta.NodeID, payload []byte) {
		peakBytes = max(peakBytes, p.receiver.sumMemoryBytes())
		send(to, payload)
	}
	if p.runTransfers(); len(p.received) != rangeCount || peakBytes > memoryBytes*9/8 {
		t.Errorf("%d increments took %d bytes of memory, expected %d and about %d", len(p.received), peakBytes, rangeCount, memoryBytes)
	}
}

func TestWindowGrowsAlthoughReadsTakeLongerThanARoundTrip(t *testing.T) {
	const readStepCount, timeout = 5, 6 * time.Second
	p := newPair(t, 2048, 1<<30, 128<<20)
	runInBackground := p.sender.RunInBackground
	p.sender.RunInBackground = func(action string, work func() error, finish func()) {
		dueAt := p.now.Add(readStepCount * stepTime)
		var waitForDisk func()
		waitForDisk = func() {
			if p.now < dueAt {
				p.tasks = append(p.tasks, waitForDisk)
			} else {
				runInBackground(action, work, finish)
			}
		}
		waitForDisk()
	}
	p.addRange(1)
	if p.runTransfers(); p.now.Sub(0) > timeout {
		t.Errorf("16 MiB took %v, expected at most %v", p.now.Sub(0), timeout)
	}
}

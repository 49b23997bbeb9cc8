package flowcontrol

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	testInterval = 200 * time.Millisecond
	minPartCount = minPartLimitBytes / partOverheadBytes
)

// saturatedLeaseholder is offered more parts than it admits.
type saturatedLeaseholder struct {
	Controller
	now  hlc.Instant
	held []*HeldPart
}

// runInterval decides up to capacity parts, and returns the number that it has admitted.
func (l *saturatedLeaseholder) runInterval(capacity int) (admittedCount int) {
	for ; l.Admit(Request{Class: ClassPart}) == nil; admittedCount++ {
		l.held = append(l.held, l.HoldPart(0, l.now))
	}
	for ; capacity > 0 && len(l.held) > 0; capacity, l.held = capacity-1, l.held[1:] {
		l.held[0].Release()
	}
	l.now = l.now.Add(testInterval)
	l.UpdateLimits(l.now, 0, 50*time.Millisecond)
	return admittedCount
}

func TestPartLimitFollowsTheRateOfDecisions(t *testing.T) {
	const capacity = 3000
	var l saturatedLeaseholder
	l.SetLimit(0)
	for range 30 {
		l.runInterval(capacity)
	}
	if l.runInterval(0); len(l.held) < 19*capacity/10 || len(l.held) > 21*capacity/10 {
		t.Fatalf("%d parts are undecided, expected about %d, those of 400 ms", len(l.held), 2*capacity)
	}
	// The parts of that stall are late, but the limit still keeps the node busy.
	l.runInterval(capacity)
	l.runInterval(capacity)
	if admittedCount := l.runInterval(0); admittedCount < capacity {
		t.Fatalf("%d parts are admitted after a stall, expected at least %d", admittedCount, capacity)
	}
	for range maxPartAge/testInterval - 1 {
		if admittedCount := l.runInterval(0); admittedCount != 0 {
			t.Fatalf("%d more parts are admitted beside the undecided ones", admittedCount)
		}
	}
	if admittedCount := l.runInterval(0); admittedCount != minPartCount+1 {
		t.Fatalf("%d parts are admitted beside stuck ones, expected %d", admittedCount, minPartCount+1)
	}
}

func TestPartLimitOutlastsAPauseOfItsCallers(t *testing.T) {
	const capacity = 3000
	var l saturatedLeaseholder
	l.SetLimit(0)
	for range 30 {
		l.runInterval(capacity)
	}
	for _, part := range l.held {
		part.Release()
	}
	for range 2 * time.Second / testInterval {
		l.now = l.now.Add(testInterval)
		l.UpdateLimits(l.now, 0, 50*time.Millisecond)
	}
	if admittedCount := l.runInterval(0); admittedCount < capacity {
		t.Fatalf("%d parts are admitted after 2s without any, expected at least %d", admittedCount, capacity)
	}
}

func TestLargePartsCountByTheirSize(t *testing.T) {
	var c Controller
	c.SetLimit(0)
	part := c.HoldPart(minPartLimitBytes/partCopyCount, 0)
	refusal := c.Admit(Request{Class: ClassPart})
	part.Release()
	if part.Release(); refusal == nil || c.Admit(Request{Class: ClassPart}) != nil || c.classes[ClassPart].usedBytes.Load() != 0 {
		t.Fatalf("the refusal beside the part is %v, and %d bytes remain after it; expected one and none", refusal, c.classes[ClassPart].usedBytes.Load())
	}
}

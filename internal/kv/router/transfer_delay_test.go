package router

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// Large writes avoid a slow former leaseholder only after a ping whose delay no transfer explains.
func TestShortTransferDoesNotExplainALongDelay(t *testing.T) {
	var link linkState
	sentAt := hlc.Instant(time.Minute)
	link.recordSlowTransfer(sentAt.Add(-10*time.Second), sentAt.Add(-5*time.Second))
	initialDuration := link.getSlowTransferDuration()
	for range 5 { // Concurrent transfers count once.
		link.recordSlowTransfer(sentAt, sentAt.Add(300*time.Millisecond))
	}
	if link.canExplainDelay(initialDuration, 2*time.Second) {
		t.Error("transfers that ended 300 ms after a ping explain its delay of 2 s")
	}
	link.recordSlowTransfer(sentAt, sentAt.Add(1500*time.Millisecond))
	if !link.canExplainDelay(initialDuration, 2*time.Second) {
		t.Error("a transfer that still progressed 1.5 s after a ping does not explain its delay of 2 s")
	}
}

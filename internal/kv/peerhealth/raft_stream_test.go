package peerhealth

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func TestOnlyAStalledRaftStreamHasADelay(t *testing.T) {
	const interval = 200 * time.Millisecond
	for name, test := range map[string]struct {
		received, nextSent MessageSequence
		receivedBytes      int
		expected           time.Duration
	}{
		"stalled":              {received: 9, nextSent: 20, expected: interval},
		"delivered":            {received: 10, nextSent: 20},
		"busy":                 {received: 9, nextSent: 20, receivedBytes: minProgressBytes},
		"last message dropped": {received: 9, nextSent: 10},
		"sender restarted":     {received: 9, nextSent: 1},
	} {
		var p Peer
		p.RecordStatus(Status{RaftSequence: 10}, 1)
		p.RaftStream.RecordReceipt(test.received, test.receivedBytes)
		p.RecordStatus(Status{RaftSequence: test.nextSent, SentAt: hlc.Instant(interval)}, 2)
		if delay := p.RaftStream.GetDelay(); delay != test.expected {
			t.Errorf("%s: the delay is %v, expected %v", name, delay, test.expected)
		}
	}
}

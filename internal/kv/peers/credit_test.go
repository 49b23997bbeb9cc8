package peers

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const testBudgetBytes = 8000

// testEndpoint is one process with one peer.
type testEndpoint struct {
	Outboxes
	peer *Peer
	all  []*Peer
	sent [][]byte
}

func newTestEndpoint(hasCredits bool) *testEndpoint {
	e := &testEndpoint{peer: &Peer{ID: 2}}
	e.Outboxes = Outboxes{Network: e, Now: new(hlc.Instant(1)), StartEpoch: new(meta.Epoch(5)), HasCredits: hasCredits}
	e.all = []*Peer{{ID: 1}, e.peer}
	e.DivideBudget(e.all, testBudgetBytes)
	return e
}

func (e *testEndpoint) Send(_ meta.NodeID, _ meta.Channel, payload []byte) {
	e.sent = append(e.sent, payload)
}

func (e *testEndpoint) sendEntries(sizeBytes int) {
	message := e.ReserveItem(e.peer, UrgencyRequest, sizeBytes)
	*message = append(*message, make([]byte, sizeBytes)...)
	e.SpendCredit(e.peer, sizeBytes)
}

// deliverTo ends a pass of e. Its messages are lost if receiver is nil.
func (e *testEndpoint) deliverTo(receiver *testEndpoint) {
	e.GrantCredit(e.all)
	e.FlushMessages(1, true)
	for _, message := range e.sent {
		if header := DecodeHeader(wire.NewDecoder(message)); receiver != nil {
			receiver.peer.RecordHeader(&header, 1)
		}
	}
	e.sent = nil
}

func TestCreditReturnsAfterAnyDisruption(t *testing.T) {
	for name, disrupt := range map[string]func(sender, receiver **testEndpoint){
		"sync": func(sender, receiver **testEndpoint) {
			(*sender).deliverTo(*receiver)
			RecordSyncStart((*receiver).all)
			RecordSyncEnd((*receiver).all)
		},
		"lost entries": func(sender, _ **testEndpoint) { (*sender).deliverTo(nil) },
		"restart of the receiver": func(sender, receiver **testEndpoint) {
			(*sender).deliverTo(*receiver)
			*receiver = newTestEndpoint(true)
		},
		"restart of the sender": func(sender, receiver **testEndpoint) {
			(*sender).deliverTo(*receiver)
			RecordSyncStart((*receiver).all)
			RecordSyncEnd((*receiver).all)
			*sender = newTestEndpoint(true)
		},
	} {
		sender, receiver := newTestEndpoint(true), newTestEndpoint(true)
		if sender.sendEntries(testBudgetBytes); sender.HasCredit(sender.peer) {
			t.Errorf("%s: the sender has credit after it has sent the whole budget", name)
		}
		disrupt(&sender, &receiver)
		sender.SetBlocked(sender.peer, true)
		sender.deliverTo(receiver)
		receiver.deliverTo(sender)
		if actual := sender.peer.GetCredit(); actual < testBudgetBytes*2/5 || actual > testBudgetBytes {
			t.Errorf("%s: the credit is %d bytes after one round trip, expected one or two shares of %d", name, actual, testBudgetBytes/2)
		}
	}
}

func TestSharesFollowTheDemandWithinTheBudget(t *testing.T) {
	var outboxes Outboxes
	all := []*Peer{{}, {credit: credit{demandBytes: 900}}, {credit: credit{demandBytes: 100}}, {}, {}}
	outboxes.DivideBudget(all, testBudgetBytes)
	for i, expected := range []int64{4000, 1400, 1000, 1000} {
		if actual := outboxes.getShare(all[i+1]); actual != expected {
			t.Errorf("peer %d has a share of %d bytes, expected %d", i+1, actual, expected)
		}
	}
}

func TestPreviousReleaseNeedsNoCredit(t *testing.T) {
	sender := newTestEndpoint(false)
	sender.sendEntries(testBudgetBytes)
	if sender.FlushMessages(1, true); !sender.HasCredit(sender.peer) || UsesCredit(sender.sent[0]) {
		t.Error("a sender uses credit before clusterversion.PeerCredits")
	}
}

func TestGoldenFormats(t *testing.T) {
	f := golden.Open(t)
	for _, hasCredits := range []bool{false, true} {
		sender := newTestEndpoint(hasCredits)
		sender.peer.credit.receivedBytes, sender.peer.credit.isBlocked = 7, hasCredits
		sender.sendEntries(1)
		sender.FlushMessages(1, true)
		f.AddLine("message with credits %t: %x", hasCredits, sender.sent[0])
	}
}

func TestTruncatedHeaderFailsTheDecoder(t *testing.T) {
	sender := newTestEndpoint(true)
	sender.sendEntries(0)
	sender.FlushMessages(1, true)
	message := sender.sent[0]
	for length := range message {
		decoder := wire.NewDecoder(message[:length])
		if DecodeHeader(decoder); decoder.Err() == nil {
			t.Errorf("%d of the header's %d bytes are decoded without an error", length, len(message))
		}
	}
	decoder := wire.NewDecoder(message)
	DecodeHeader(decoder)
	testkit.RequireNoError(t, decoder.Finish())
}

package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// recordingDestination needs every snapshot, and counts the offers that reach it.
type recordingDestination struct {
	snapshot.Destination
	offerCount int
}

func (d *recordingDestination) ReviewOffer(*snapshot.Offer) (hlc.Timestamp, bool) {
	d.offerCount++
	return 0, true
}

func (*recordingDestination) HasReplica(*snapshot.Offer) bool { return true }

// A receiver ignores the duplicate of an offer for as long as it keeps that transfer.
func TestFailedSenderLosesItsTransfersAtOnce(t *testing.T) {
	const sender meta.NodeID = 4
	s, destination := openFollowerStore(t), &recordingDestination{}
	s.incoming.Destination, s.incoming.Send = destination, func(meta.NodeID, []byte) {}
	sendOffers := func() {
		s.incoming.HandleMessage(sender, &snapshot.Message{})
		s.incoming.HandleMessage(2, &snapshot.Message{})
	}
	sendOffers()
	failed := s.peers.GetPeer(sender)
	failed.SetState(peerhealth.StateLive, s.now)
	s.detector.refreshPeer(failed)
	if sendOffers(); destination.offerCount != 3 {
		t.Errorf("%d offers were new, expected the first two and the second of node %d", destination.offerCount, sender)
	}
}

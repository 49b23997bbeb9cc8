package admission

import "testing"

func TestPeerConnectsWhileClientsExceedALoweredLimit(t *testing.T) {
	const clientCount = 20
	l := NewLimiter(Config{SlotCount: 2 * clientCount, SpareCount: 4})
	for range clientCount {
		addClient(t, l)
	}
	l.SetLimits(1, 0)
	peer := addActiveConn(l)
	peer.MarkPeer()
	_ = addActiveConn(l).ClaimSlot() // It may replace an idle client.
	if isClosed(peer) || l.clients.Len() != clientCount {
		t.Errorf("the peer is closed: %t; there are %d clients, expected %d", isClosed(peer), l.clients.Len(), clientCount)
	}
}

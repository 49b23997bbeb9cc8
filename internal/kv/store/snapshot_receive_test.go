package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestBrokenTransferFreesItsRoomAtOnce(t *testing.T) {
	const sender meta.NodeID = 4
	for name, breakTransfer := range map[string]func(*Store){
		"failed sender": func(s *Store) {
			failed := s.peers.getPeer(sender)
			failed.isLive = true
			s.refreshPeer(failed)
		},
		"lost piece": func(s *Store) {
			if isAccepted, err := s.receiveSnapshotMessage(sender, &snapshotMessage{kind: snapshotPiece, sequence: 2}); isAccepted || err != nil {
				t.Errorf("piece 2 after the offer returned %t, %v; expected a refusal", isAccepted, err)
			}
		},
	} {
		s := openFollowerStore(t)
		unaffected := &incomingSnapshot{sender: 2}
		s.incoming.transfers = []*incomingSnapshot{{sender: sender}, unaffected}
		breakTransfer(s)
		if transfers := s.incoming.transfers; len(transfers) != 1 || transfers[0] != unaffected {
			t.Errorf("%s: %d transfers remain, expected only that of node 2", name, len(transfers))
		}
	}
}

package discovery

import (
	"errors"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

func TestViewWithTheNodeAtAForeignAddressStopsTheNode(t *testing.T) {
	var s Service
	s.config.Self.Address = "current"
	s.config.HasAdvertised = func(address string) bool { return address == "advertised" }
	for address, isForeign := range map[string]bool{"stored": false, "advertised": false, "current": false, "copy": true} {
		err := s.checkRecordedAddress(meta.NodeRecord{ID: 1, Address: "stored"}, &system.View{Nodes: []meta.NodeRecord{{ID: 1, Address: address}}})
		if errors.Is(err, system.ErrDuplicateNode) != isForeign {
			t.Errorf("with the recorded address %q, the error is %v; expected that ErrDuplicateNode is %t", address, err, isForeign)
		}
	}
}

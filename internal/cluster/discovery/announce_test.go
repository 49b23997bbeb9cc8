package discovery

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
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

func TestNodeAdvisesOnlyAJoinAddressThatItLacks(t *testing.T) {
	for seedAddress, expectsAdvice := range map[string]bool{"first": false, "other": true} {
		s := &Service{config: Config{SeedAddresses: []string{seedAddress}}}
		description := s.describeAnnouncement(&tidemarkv1.AnnounceRequest{Address: "first", ClusterId: "cluster"})
		if strings.Contains(description, "restart it with --join first") != expectsAdvice {
			t.Errorf("with --join %s, the description is %q", seedAddress, description)
		}
	}
}

package discovery

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestViewWithTheNodeAtAForeignAddressIsNotTaken(t *testing.T) {
	for address, isTaken := range map[string]bool{"own:7400": true, "copy:7400": false} {
		stored := &system.View{Version: 1, Nodes: []meta.NodeRecord{{ID: 1, Address: "own:7400"}}}
		later := &system.View{Version: 2, Nodes: []meta.NodeRecord{{ID: 1, Address: address}}}
		result := AnnounceResult{View: stored, nodeID: 1, ownAddresses: []string{"own:7400"}}
		result.addResponse(&tidemarkv1.AnnounceResponse{View: later.Encode(), MovedNodes: []*tidemarkv1.Node{{Id: 2, Address: "moved:7400"}}})
		if (result.View != stored) != isTaken || (len(result.MovedNodes) > 0) != isTaken {
			t.Errorf("with address %s, the result is %+v; expected that taking the response is %t", address, result, isTaken)
		}
	}
}

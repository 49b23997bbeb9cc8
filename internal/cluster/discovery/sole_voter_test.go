package discovery

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestViewWithALowerVersionNamesTheAddressOfACopy(t *testing.T) {
	own := meta.NodeRecord{ID: 1, Address: "original:7400"}
	result := AnnounceResult{View: &system.View{Version: 9, Nodes: []meta.NodeRecord{own}}}
	peerView := system.View{Version: 8, Nodes: []meta.NodeRecord{{ID: 1, Address: "copy:7400"}}}
	result.addResponse(&tidemarkv1.AnnounceResponse{View: peerView.Encode()})
	if actual := result.listOtherAddresses(own); !slices.Equal(actual, []string{"copy:7400"}) {
		t.Errorf("the other addresses are %v, expected that of the copy", actual)
	}
}

package system

import (
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestGoldenFormats(t *testing.T) {
	f := golden.Open(t)
	golden.AddFormat(f, "view", func(view *View) []byte {
		view.Nodes[0].ID, view.Nodes[1].ID = 1, 2
		return golden.RequireRoundTrip(t, view, (*View).Encode, DecodeView)
	})
}

func FuzzDecodeView(f *testing.F) {
	golden.FuzzCodec(f, (*View).Encode, DecodeView, &View{Version: 3, Nodes: []meta.NodeRecord{{ID: 1, Region: "a", Address: "one", IsSystemMember: true}}})
}

func TestReleasedViewDecodesWhole(t *testing.T) {
	encoded, err := hex.DecodeString("00090201" + "01017201610168" + "1d05010701")
	testkit.RequireNoError(t, err)
	view, err := DecodeView(encoded)
	testkit.RequireNoError(t, err)
	expected := &View{Version: 9, HistoryHold: hlc.MaxTimestamp - 2, Nodes: []meta.NodeRecord{{
		ID: 1, Region: "r", Address: "a", HTTPAddress: "h", Membership: meta.MembershipDraining, Epoch: 5, EndedExpiration: 7,
		IsLive: true, IsSystemMember: true, IsRevoked: true, StartsRegion: true,
	}}}
	if !reflect.DeepEqual(view, expected) {
		t.Errorf("the view is %+v, expected %+v", view, expected)
	}
}

package peers

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func FuzzUpdate(f *testing.F) {
	seed := Update{
		Status: peerhealth.Status{IsAvailable: true, NeedsFullUpdate: true, SentAt: 77, ClockLead: 5},
		Closed: closedts.Update{Epoch: 1, Sequence: 2, Closed: 70, Indexes: []closedts.RangeIndex{{RangeID: 3, Index: 4}}},
	}
	testkit.FuzzRoundTrip(f, func(encoded []byte) ([]byte, error) {
		b, err := DecodeUpdate(encoded)
		return b.Encode(), err
	}, seed.Encode())
}

package admin

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestRestartedNodeIsUnconfirmedUntilItIsLiveAndVerified(t *testing.T) {
	var records []meta.NodeRecord
	var answers []*tidemarkv1.GetNodeStatusResponse
	for i, status := range []*tidemarkv1.NodeStatus{
		{Warnings: listWarnings(store.Status{IsVerified: true, IsDiskLow: true}, true, nil)},
		{Warnings: listWarnings(store.Status{IsVerified: true}, false, nil)},
		{Warnings: listWarnings(store.Status{}, true, nil)},
		{Error: "connection refused"},
	} {
		records = append(records, meta.NodeRecord{ID: meta.NodeID(i + 1), IsLive: true})
		answers = append(answers, &tidemarkv1.GetNodeStatusResponse{Status: status})
	}
	if actual := listUnconfirmedNodes(records, answers); !slices.Equal(actual, []meta.NodeID{2, 3, 4}) {
		t.Errorf("nodes %v are unconfirmed, expected [2 3 4]", actual)
	}
}

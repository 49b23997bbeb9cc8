package bulk

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestPauseAgesOnlyAnEarlierSnapshot(t *testing.T) {
	nodes := survey{nodes: map[meta.NodeID]*surveyedNode{
		1: {topology: &tidemarkv1.Topology{AgeClock: 100, PauseFloor: 50, PauseDuration: durationpb.New(1000)}, isLive: true},
		2: {topology: &tidemarkv1.Topology{AgeClock: 9000}},
	}}
	for snapshot, expected := range map[client.Timestamp]client.Timestamp{49: 1100, 50: 100} {
		if actual, _ := nodes.readAgeClock(time.Time{}, snapshot); actual != expected {
			t.Errorf("the age clock for the snapshot at %d is %d, expected %d", snapshot, actual, expected)
		}
	}
}

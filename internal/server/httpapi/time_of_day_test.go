package httpapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// A node that has just restarted learns the cluster time while its first reads wait.
func TestTimeOfDayIsCheckedAgainAfterTheRead(t *testing.T) {
	for _, target := range []string{"/v1/get?key=a", "/v1/scan?start=a"} {
		api := startAPI(t)
		node := api.cluster.GetNode(3)
		node.InterceptReads(func() *meta.Error {
			node.SetClockAccuracy(hlc.Reading{Quality: hlc.QualitySynchronized, Era: 1, Notice: time.Second, TimeOfDayFloor: hlc.NewSystemSource().ReadWall()})
			return nil
		})
		api.callEndpoint(target+"&route=local&timestamp=2020-01-01T00:00:00Z", "", http.StatusConflict)
	}
}

func TestReadAtATimeOfDayWaitsForTheNodesClock(t *testing.T) {
	const target = "/v1/get?key=a&route=local&timestamp=2020-01-01T00:00:00Z"
	api := startAPI(t)
	node := api.cluster.GetNode(3)
	for _, quality := range []hlc.Quality{hlc.QualityUnknown, hlc.QualityEstimated, hlc.QualitySynchronized} {
		node.SetClockAccuracy(hlc.Reading{Quality: quality}) // Without an era, a synchronized time is only a lower bound.
		api.callEndpoint(target+"&timeout=100ms", "", http.StatusServiceUnavailable)
	}
	time.AfterFunc(50*time.Millisecond, func() { node.SetClockQuality(hlc.QualitySynchronized, time.Second) })
	api.callEndpoint(target+"&timeout=1m", "", http.StatusOK)
}

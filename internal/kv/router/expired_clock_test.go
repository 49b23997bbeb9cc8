package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// The node's last sample has an inherited uncertainty above hlc.MaxSampleError, and its time lags by all of that.
func TestGatewayMeasuresAStalenessFromAnInaccurateLastSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leaderLag, outage, staleness = 700 * time.Millisecond, time.Minute, 2 * time.Minute
		source := hlc.NewSystemSource()
		clock, start, now := hlc.NewClusterClock(source, hlc.MaxSampleError, 0), source.ReadWall(), source.ReadMonotonic()
		reading := hlc.Reading{Time: start, StepID: 1, Expiration: start.Add(3 * time.Second)}
		clock.Synchronize(hlc.Sample{Reading: reading, SentAt: now, Uncertainty: hlc.Uncertainty{MaxLag: leaderLag}}, now)
		client := &Client{time: source, clock: hlc.NewClientClock(source), gateway: &GatewayConfig{Clock: clock}}
		time.Sleep(outage)
		measurement := stalenessMeasurement{staleness: staleness, isBound: true, startedAt: source.ReadMonotonic()}
		timestamp := measurement.measureTimestamp(client)
		if err := measurement.checkClock(client); err != nil {
			t.Fatal(err)
		}
		if lag := start.Add(leaderLag + outage - staleness).Sub(timestamp); lag > hlc.MaxSampleError {
			t.Errorf("the bound lags by %v, expected at most %v", lag, hlc.MaxSampleError)
		}
	})
}

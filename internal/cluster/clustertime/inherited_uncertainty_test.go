package clustertime

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// A new client measures no staleness from a reading with MayLag.
func TestInheritedUncertaintyIsForwardedWithoutTheSystemMajority(t *testing.T) {
	const roundTrip, outage = 400 * time.Millisecond, time.Minute
	l := newTestLeader()
	exchangeHeartbeat := func() hlc.Sample {
		answeredAt := l.now.Add(roundTrip / 2)
		sample := hlc.Sample{Reading: l.keeper.GetReading(l.keeper.GrantExpiration(answeredAt), answeredAt), SentAt: l.now, Uncertainty: l.keeper.GetUncertainty(0)}
		l.now = l.now.Add(roundTrip)
		l.clock = hlc.NewClusterClock(l, hlc.MaxSampleError, 0)
		l.clock.Synchronize(sample, l.now)
		return sample
	}
	l.startKeeper(testOrigin)
	sample := exchangeHeartbeat()
	l.keeper = NewKeeper(l.keeper.config, l.clock, sample.Expiration, l.now, l.keeper.logger)
	exchangeHeartbeat()
	if hlc.GetForwardedReading(l.clock, l.now).MayLag {
		t.Fatal("the reading has MayLag before the loss of the majority")
	}
	l.now = l.now.Add(outage)
	forwarded, latest := hlc.GetForwardedReading(l.clock, l.now), hlc.ReadTime(l.clock).Add(l.clock.MeasureUncertainty(l.now).MaxLag)
	if maxLag := latest.Sub(forwarded.Time); forwarded.MayLag || maxLag != hlc.MaxSampleError {
		t.Errorf("%v after the last heartbeat, MayLag is %t and the reading can lag by %v, expected false and %v", outage, forwarded.MayLag, maxLag, hlc.MaxSampleError)
	}
}

func TestKnownIssueInheritedUncertaintyRefusesNewClientsUntilTheExpiration(t *testing.T) {
	const inheritedLag, outage = 450 * time.Millisecond, 2 * time.Second
	l := newTestLeader()
	l.startKeeper(testOrigin)
	sample := hlc.Sample{Reading: l.keeper.GetReading(l.keeper.GrantExpiration(l.now), l.now), SentAt: l.now, Uncertainty: hlc.Uncertainty{MaxLag: inheritedLag}}
	clock := hlc.NewClusterClock(l, hlc.MaxSampleError, 0)
	clock.Synchronize(sample, l.now)
	l.now = l.now.Add(outage)
	var violation error
	if hlc.GetForwardedReading(clock, l.now).MayLag {
		violation = fmt.Errorf("%v after the last heartbeat, the reading has MayLag, with the uncertainty %+v", outage, clock.MeasureUncertainty(l.now))
	}
	testkit.RequireKnownIssue(t, violation)
}

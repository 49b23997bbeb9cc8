package apiconvert

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestClockThatIsAheadShortensNoPossiblePause(t *testing.T) {
	const wall, pause = hlc.Timestamp(1e18), 10 * time.Second
	for _, test := range []struct {
		description                         string
		clusterOffset, wallOffset, expected time.Duration
		correctionAge                       time.Duration
	}{
		{"a slow wall clock", 0, -pause, 0, time.Hour},
		{"a pause", -pause, -pause, pause, time.Hour},
		{"a pause and a slow wall clock", -pause, -time.Hour, pause, time.Hour},
		{"a pause and a wall clock that is as far ahead", -pause, 0, pause, time.Hour},
		{"a cluster time that is ahead", time.Hour, 0, 0, 0},
		{"a pause while the cluster time is far ahead", time.Hour, -pause, pause, time.Hour},
		{"a pause while the cluster time is further ahead", 2 * time.Second, -pause, pause, time.Hour},
		{"a pause while the cluster time is as far ahead", 0, -pause, pause, 0},
		{"the same after an election", 0, -pause, pause, time.Minute},
	} {
		nodeTime := wall.Add(test.clusterOffset)
		expiration := nodeTime.Add(3 * time.Second)
		found := FindPossiblePause(&tidemarkv1.Topology{
			Clock: int64(nodeTime), AgeClock: int64(nodeTime), AgeExpiration: int64(expiration),
			ExcessClockOffset: durationpb.New(test.wallOffset - test.clusterOffset), TimeOfDayFloor: int64(nodeTime.Add(-test.correctionAge)),
		}, wall)
		if actual := found.GetBoundReduction(time.Minute, expiration); actual != test.expected {
			t.Errorf("%s: the reduction is %s, expected %s", test.description, actual, test.expected)
		}
		if found.GetBoundReduction(pause+time.Second, expiration) != 0 || found.GetBoundReduction(time.Minute, expiration.Add(time.Second)) != 0 {
			t.Errorf("%s: a short bound or a confirmed clock has a reduction, expected none", test.description)
		}
	}
}

func TestDialedNodeConfirmsTheLagOfAnother(t *testing.T) {
	const wall, lag = hlc.Timestamp(1e18), 10 * time.Second
	expiration := wall.Add(3 * time.Second)
	pause := FindPossiblePause(&tidemarkv1.Topology{Clock: int64(wall), AgeClock: int64(wall), AgeExpiration: int64(expiration)}, wall).AddLag(lag, wall.Add(-lag))
	if !pause.CanExceedTolerance(time.Second, 0, expiration.Add(-lag)) || pause.CanExceedTolerance(time.Second, 0, expiration) {
		t.Errorf("the pause is %+v, expected it to end at the dialed node's expiration %s", pause, expiration)
	}
}

// The node has lost the majority 10 s after a restart of the cluster time, 5 minutes ago. Only its wall clock is wrong.
func TestKnownIssueSlowWallClockRefusesBoundedReadsAfterARestart(t *testing.T) {
	const wall, maxStaleness = hlc.Timestamp(1e18), 10 * time.Minute
	expiration := wall.Add(-5 * time.Minute)
	pause := FindPossiblePause(&tidemarkv1.Topology{
		Clock: int64(wall), AgeClock: int64(wall), AgeExpiration: int64(expiration),
		ExcessClockOffset: durationpb.New(-time.Hour), TimeOfDayFloor: int64(expiration.Add(-10 * time.Second)),
	}, wall)
	var violation error
	if pause.CanExceedTolerance(maxStaleness, pause.GetBoundReduction(maxStaleness, expiration), expiration) {
		violation = fmt.Errorf("a possible pause of %s refuses a max_staleness of %s", pause.duration, maxStaleness)
	}
	testkit.RequireKnownIssue(t, violation)
}

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestKnownIssueReadsLeaveTheRegionAfterARecovery(t *testing.T) {
	t.Parallel()
	const recoverySecond = 3
	m := newRoutingModel(1, 1, fastServiceTime)
	m.scheduleEvent(time.Second, func() { m.regions[0][0].busyUntil = recoverySecond * time.Second })
	m.runLoad(20_000, recoverySecond+1)
	var violation error
	if second := m.seconds[recoverySecond]; 100*second.localCount < 99*second.readCount {
		violation = fmt.Errorf("%d of %d reads were local in the second after the recovery", second.localCount, second.readCount)
	}
	testkit.RequireKnownIssue(t, violation)
}

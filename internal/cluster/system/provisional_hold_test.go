package system

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// A gateway repeats a call whose leader has stopped.
func TestUnconfirmedHoldIsNoRenewalForTheNextLeader(t *testing.T) {
	c := startTestCluster(t, 9, 10, func(config *Config) { config.DeadNodeTimeout = 30 * time.Second })
	timestamp := c.stopUnreportedNode().Add(-time.Minute)
	c.runFor(30 * time.Second)
	setHold := func(m *Member, done func(error)) { m.SetHistoryHold(HoldID{1}, timestamp, time.Hour, done) }
	c.listNonMembers()[1].killProcess() // The publication waits until its liveness has expired.
	leader := c.getLeaderNode()
	setHold(leader.process.member, func(err error) { t.Errorf("the first attempt returned %v, expected no answer", err) })
	c.waitUntil("the hold is committed", time.Second, func() bool { return c.getState().getHistoryHold() == timestamp })
	leader.killProcess()
	requireCode(t, c.runCommand(setHold), meta.CodeHistoryCollected)
	requireEqual(t, "the hold count", len(c.getState().holds), 0)
}

func TestConfirmedHoldReplacesItsProvisionalHold(t *testing.T) {
	c := startTestCluster(t, 3, 1, nil)
	testkit.RequireNoError(t, c.runCommand(func(m *Member, done func(error)) { m.SetHistoryHold(HoldID{1}, 7, time.Hour, done) }))
	requireEqual(t, "the hold count", len(c.getState().holds), 1)
	requireEqual(t, "the hold", c.getState().holds[0], historyHold{HoldID{1}, 7, time.Hour})
}

func TestLaterRequestCancelsAnUnconfirmedHold(t *testing.T) {
	for name, ttl := range map[string]time.Duration{"release": 0, "replacement": time.Hour} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 9, 10, nil)
			c.listNonMembers()[0].killProcess() // The publication waits until its liveness has expired.
			leader := c.getLeaderNode()
			var firstErr error
			leader.process.member.SetHistoryHold(HoldID{1}, 7, time.Minute, func(err error) { firstErr = err })
			c.waitUntil("the hold is committed", time.Second, func() bool { return c.getState().getHistoryHold() == 7 })
			later := historyHold{HoldID{1}, leader.ReadWall(), ttl}
			testkit.RequireNoError(t, c.runCommand(func(m *Member, done func(error)) { m.SetHistoryHold(later.id, later.timestamp, later.ttl, done) }))
			c.runFor(10 * time.Second)
			var expected []historyHold
			if ttl > 0 {
				expected = append(expected, later)
			}
			if holds := c.getState().holds; !slices.Equal(holds, expected) {
				t.Fatalf("the holds are %v, expected %v", holds, expected)
			}
			requireCode(t, firstErr, meta.CodeConditionFailed)
			requireEqual(t, "the count of renewal times", len(leader.getReplica().leader.holdRenewedAt), len(expected))
		})
	}
}

func (c *testCluster) setPartialHold(timestamp hlc.Timestamp, ttl time.Duration) error {
	return c.runCommand(func(m *Member, done func(error)) {
		m.SetPartialHistoryHold(HoldID{1}, timestamp, ttl, func(_ hlc.Timestamp, err error) { done(err) })
	})
}

func TestCompleteHoldIsNoRenewalOfAPartialHold(t *testing.T) {
	c := startTestCluster(t, 9, 10, func(config *Config) { config.DeadNodeTimeout = 30 * time.Second })
	timestamp := c.stopUnreportedNode().Add(-time.Minute)
	c.runFor(30 * time.Second)
	testkit.RequireNoError(t, c.setPartialHold(timestamp, time.Hour))
	requireCode(t, c.runCommand(func(m *Member, done func(error)) { m.SetHistoryHold(HoldID{1}, timestamp, time.Hour, done) }), meta.CodeHistoryCollected)
	requireEqual(t, "the lowest hold after the refusal", c.getState().getHistoryHold(), timestamp)
	testkit.RequireNoError(t, c.runCommand(func(m *Member, done func(error)) { m.SetHistoryHold(HoldID{1}, 0, 0, done) }))
	requireEqual(t, "the hold count after the release", len(c.getState().holds), 0)
}

func TestPartialAndCompleteHoldsReplaceEachOther(t *testing.T) {
	c := startTestCluster(t, 3, 1, nil)
	setHold := func(m *Member, done func(error)) { m.SetHistoryHold(HoldID{1}, 9, 5*time.Second, done) }
	testkit.RequireNoError(t, c.runCommand(setHold))
	for range 4 {
		testkit.RequireNoError(t, c.setPartialHold(7, 5*time.Second))
		requireEqual(t, "the hold count", len(c.getState().holds), 1)
		c.runFor(3 * time.Second)
		requireEqual(t, "the partial hold", c.getState().getHistoryHold(), 7)
	}
	testkit.RequireNoError(t, c.runCommand(setHold))
	requireEqual(t, "the complete hold", c.getState().getHistoryHold(), 9)
	testkit.RequireNoError(t, c.setPartialHold(7, 5*time.Second))
	c.runFor(6 * time.Second)
	requireEqual(t, "the hold count after the TTL", len(c.getState().holds), 0)
}

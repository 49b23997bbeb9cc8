package system

import (
	"testing"
	"time"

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

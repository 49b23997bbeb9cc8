package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// One undecided commit suffices, so many commits spread the outage to most ranges.
func TestKnownIssueLostMajorityStopsRecentReadsOfAnotherRange(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newTransactionParameters(6), func(s *scenario) {
		s.placeRange(firstKey, 0, 1, 2)
		s.placeRange(secondKey, 3, 4, 5)
		crashed, leaseholder := s.machines[:2], s.machines[3]
		s.newPutTransactor(firstKey, secondKey).beginAttempt()
		s.runFor(10 * time.Millisecond)
		for _, m := range crashed {
			m.crashProcess()
		}
		s.runFor(15 * time.Second)
		s.writeKeys(secondKey + 1)
		read := meta.Read{Mode: meta.ReadBounded, Timestamp: s.readClusterTime().Add(-followerReadAge), Keys: [][]byte{(secondKey + 1).GetKey()}}
		if requestErr := leaseholder.process.serveRead(s.model.BeginRead(read), read); requestErr != nil {
			oracle.Require(requestErr.Code == meta.CodeNotClosed, "the error is %v, expected not_closed", requestErr)
			violation = fmt.Errorf("a range with all its replicas refuses a 3 s read of a key outside the commit: %w", requestErr)
		}
		for _, m := range crashed {
			m.startProcess()
		}
		s.requireProgress()
	})
	testkit.RequireKnownIssue(t, violation)
}

// The rebooted node cannot prove that its disk is current, and the other has not been down for long enough to be left out.
func TestKnownIssueRebootBesideAStoppedNodeStopsThreeNodes(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newParameters(3), func(s *scenario) {
		s.follower.crashProcess()
		s.runFor(2 * time.Second)
		s.writeKeys(0)
		s.otherFollower.restartAfter(time.Second)
		s.runFor(20 * time.Second)
		writers := []*writer{s.startPut(s.holder, 0), s.startPut(s.otherFollower, 0)}
		if !s.waitUntil(5*time.Second, func() bool { return writers[0].acknowledgedAt != 0 || writers[1].acknowledgedAt != 0 }) {
			violation = fmt.Errorf("neither %v nor %v acknowledges a write 20 s after the reboot", s.holder, s.otherFollower)
		}
		s.follower.startProcess()
		s.requireProgress()
	})
	testkit.RequireKnownIssue(t, violation)
}

// The first crash looks like a single restart, so the node takes its leases back.
func TestKnownIssueTwoCrashesFormOneOutage(t *testing.T) {
	t.Parallel()
	var violation error
	p := newParameters(3)
	p.rebootPercent = 0
	runScenario(t, p, func(s *scenario) {
		const uptime, maxOutage = 1500 * time.Millisecond, 3500 * time.Millisecond
		s.holder.restartAfter(50 * time.Millisecond)
		s.scheduleEvent(uptime, func() { s.holder.restartAfter(50 * time.Millisecond) })
		if outage := s.measureWriteOutage(); outage > maxOutage {
			violation = fmt.Errorf("no write was acknowledged for %v, expected at most %v", outage, maxOutage)
		}
	})
	testkit.RequireKnownIssue(t, violation)
}

// measureWriteOutage offers a write of key 0 every 50 ms, and returns the time until the first acknowledgement.
func (s *scenario) measureWriteOutage() time.Duration {
	var writers []*writer
	startedAt := s.now
	for ; !slices.ContainsFunc(writers, func(w *writer) bool { return w.acknowledgedAt != 0 }); s.runFor(50 * time.Millisecond) {
		oracle.Require(s.now-startedAt < progressTimeout, "no write has been acknowledged for %v", progressTimeout)
		if m := s.getLeaseholder(0); m.getRunningProcess() != nil {
			writers = append(writers, s.startPut(m, 0))
		}
	}
	return s.now - startedAt
}

// A new leaseholder starts above all that its predecessor may have closed, and so ahead of the other leaseholders.
func TestKnownIssueWriteCommitsBelowAReadOfAnotherRange(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		s.requireLease(secondKey, s.follower)
		s.holder.crashProcess()
		s.requireEvent(availabilityTimeout, "a takeover", func() bool {
			successor := s.getLeaseholder(firstKey)
			return successor != s.holder && successor.getReplicaStatus(firstKey).IsServing
		})
		reader := s.getLeaseholder(firstKey).process
		read := meta.Read{Keys: [][]byte{firstKey.GetKey()}}
		reader.getStore().CloseTimestamp(&read, func(timestamp hlc.Timestamp, requestErr *meta.Error) {
			oracle.Require(requestErr == nil, "the strong read has failed: %v", requestErr)
			read.Mode, read.Timestamp = meta.ReadExact, timestamp
		})
		s.requireEvent(availabilityTimeout, "the timestamp of the strong read", func() bool { return read.Timestamp != 0 })
		requestErr := reader.serveRead(s.model.BeginRead(read), read)
		oracle.Require(requestErr == nil, "the read has failed: %v", requestErr)
		put := s.startPut(s.follower, secondKey)
		s.requireEvent(time.Second, "the put", func() bool { return put.acknowledgedAt != 0 })
		if put.acknowledgedAt <= read.Timestamp {
			violation = fmt.Errorf("a put committed %v below an earlier read of another range", read.Timestamp.Sub(put.acknowledgedAt))
		}
	})
	testkit.RequireKnownIssue(t, violation)
}

func TestKnownIssueCommitsOfAHotKeyDelayPutsOfTheirOtherKeys(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newDistantRegionParameters(newTransactionParameters(3)), func(s *scenario) {
		startedAt := s.now
		s.writeKeys(secondKey)
		idleDuration := s.now - startedAt
		startCommit := func(otherKey oracle.KeyIndex) {
			whole := &meta.Transaction{Writes: []meta.Mutation{s.makeMutation(firstKey), s.makeMutation(otherKey)}}
			s.newTransactor(whole, s.makeTransactionHeader(), s.readClusterTime(), 0).beginAttempt()
		}
		for range 40 {
			startCommit(thirdKey)
			s.runFor(25 * time.Millisecond)
		}
		startCommit(secondKey)
		s.runFor(100 * time.Millisecond)
		startedAt = s.now
		s.writeKeys(secondKey)
		// The one commit of secondKey needs its lock for one consensus round.
		if duration := s.now - startedAt; duration > 4*idleDuration {
			violation = fmt.Errorf("a put of a key with one commit took %v, and %v on the idle cluster", duration, idleDuration)
		}
	})
	testkit.RequireKnownIssue(t, violation)
}

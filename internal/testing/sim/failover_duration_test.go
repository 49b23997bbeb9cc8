package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func newDistantRegionParameters(p parameters) parameters {
	p.regionLatency = 73 * time.Millisecond
	return p
}

// checkFailoverDurations crashes the holder of key at offsetCount offsets between two heartbeats.
func checkFailoverDurations(t *testing.T, p parameters, key oracle.KeyIndex, offsetCount time.Duration) (violation error) {
	t.Helper()
	for offset := time.Duration(0); offset < p.node.System.HeartbeatInterval; offset += p.node.System.HeartbeatInterval / offsetCount {
		runScenario(t, p, func(s *scenario) {
			s.runFor(offset)
			s.getLeaseholder(key).crashProcess()
			start := s.now
			var writers []*writer
			for ; !slices.ContainsFunc(writers, func(w *writer) bool { return w.acknowledgedAt != 0 }); s.runFor(20 * time.Millisecond) {
				oracle.Require(s.now-start < availabilityTimeout, "no write is acknowledged")
				writers = append(writers, s.startPut(s.getLeaseholder(key), key))
			}
			if elapsed := s.now - start; elapsed > nodeFailoverDuration {
				violation = errors.Join(violation, fmt.Errorf("writes resumed after %v", elapsed))
			}
		})
	}
	return violation
}

func TestFailoverMeetsItsDocumentedTime(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, checkFailoverDurations(t, newDistantRegionParameters(newParameters(3)), 0, 2))
}

// The last heartbeat, the end of the epoch, its announcement and the write take three round trips of 160 to 200 ms.
// The holder of key 1 also leads the system group.
func TestFailoverMeetsItsTimeIfAllRegionsAreDistant(t *testing.T) {
	t.Parallel()
	p := newManyRangeParameters(3)
	p.regionLatency = 80 * time.Millisecond
	testkit.RequireNoError(t, checkFailoverDurations(t, p, 1, 10))
}

// A strong read of several ranges needs time for the reply and for a second round. Its caller must not be sent away meanwhile.
func TestStrongReadWaitsAtTheSuccessorAndEndsInTime(t *testing.T) {
	t.Parallel()
	p := newDistantRegionParameters(newParameters(3))
	for offset := time.Duration(0); offset < p.node.System.HeartbeatInterval; offset += 100 * time.Millisecond {
		runScenario(t, p, func(s *scenario) {
			s.runFor(offset)
			s.holder.crashProcess()
			deadline, isServed := s.now+nodeFailoverDuration-3*p.regionLatency, false
			s.requireTakeover()
			read := meta.Read{Keys: [][]byte{oracle.KeyIndex(0).GetKey()}}
			s.getLeaseholder(0).process.startLeaseholderRead(read, func(requestErr *meta.Error) { isServed = requestErr == nil })
			s.requireEvent(deadline-s.now, "the strong read", func() bool { return isServed })
		})
	}
}

func TestWaitingWriteFollowsTheSettlingEntry(t *testing.T) {
	t.Parallel()
	runScenario(t, newDistantRegionParameters(newParameters(3)), func(s *scenario) {
		s.holder.crashProcess()
		s.runFor(s.parameters.node.System.LivenessTTL - s.parameters.node.System.HeartbeatInterval)
		successor := s.getLeaseholder(0)
		unsettledSequence := successor.getReplicaStatus(0).Range.LeaseSequence
		w, isReadServed := s.startPut(successor, 0), false
		read := meta.Read{Keys: [][]byte{oracle.KeyIndex(0).GetKey()}}
		successor.process.startLeaseholderRead(read, func(requestErr *meta.Error) { isReadServed = requestErr == nil })
		s.requireEvent(time.Second, "the settled lease", func() bool { return successor.getReplicaStatus(0).Range.LeaseSequence > unsettledSequence })
		s.requireEvent(s.parameters.regionLatency, "the write and the strong read", func() bool { return w.acknowledgedAt != 0 && isReadServed })
	})
}

func TestWaitingWriteIsAboveTheSettlingEntrysFloor(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.isolateMachine(s.holder, allChannels, lastingFaultDuration)
		s.runFor(s.parameters.node.System.LivenessTTL - s.parameters.node.System.HeartbeatInterval)
		successor := s.getLeaseholder(0)
		s.skewClusterTime(successor, -400*time.Millisecond, lastingFaultDuration)
		s.requirePut(successor)
	})
}

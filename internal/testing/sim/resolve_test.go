package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// startResolve sends p a resolve of ranges, which may be outdated, and calls done with the number that p did not skip.
// A strong timestamp must cover the writes committed so far. A bounded one must be readable on p.
func (p *process) startResolve(mode meta.ReadMode, trustsLease bool, ranges []rangeState, done func(resolvedCount int)) {
	trustsLease = trustsLease && p.machine.mayTrustLease()
	s, request := p.machine.simulation, &meta.Resolve{Mode: mode, Timestamp: 1, TrustsLease: trustsLease}
	lastWrites := make([]hlc.Timestamp, len(ranges))
	for i, named := range ranges {
		request.Ranges = append(request.Ranges, meta.RangeVersion{RangeID: named.Descriptor.RangeID, Version: named.Descriptor.Version})
		for key, end := s.model.ListKeys(named.Descriptor.Span); key < end; key++ {
			lastWrites[i] = max(lastWrites[i], s.model.GetVersionTimestamp(key))
		}
	}
	p.getStore().ResolveTimestamp(request, func(result meta.ResolveResult, requestErr *meta.Error) {
		if requestErr != nil {
			result = meta.NewSkippedResult(len(ranges))
		}
		for i, named := range ranges {
			switch rangeID := named.Descriptor.RangeID; {
			case slices.Contains(result.SkippedIndexes, i):
			case mode == meta.ReadStrong:
				oracle.Require(result.Timestamp >= lastWrites[i], "range %d resolves to %d, below its write at %d", rangeID, result.Timestamp, lastWrites[i])
			default:
				read := meta.Read{RangeID: rangeID, Mode: meta.ReadExact, Timestamp: result.Timestamp, IsScan: true, Span: named.Descriptor.Span}
				_, requestErr := p.getStore().Read(&read, nil)
				oracle.Require(requestErr == nil || requestErr.Code == meta.CodeHistoryCollected, "range %d resolves to %d: %v", rangeID, result.Timestamp, requestErr)
			}
		}
		done(len(ranges) - len(result.SkippedIndexes))
	})
}

func TestResolveUnderRandomFaults(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const resolveSeedCount, interval = 40, 50 * time.Millisecond
	resolvedCounts := map[meta.ReadMode]int{}
	for seed := range Seed(resolveSeedCount) {
		r := newRandom(seed)
		s := newSimulation(r, drawParameters(r), nil)
		var ranges []rangeState
		var resolveEverywhere func()
		resolveEverywhere = func() {
			if ranges == nil || r.drawChance(5) {
				ranges = s.listRanges()
			}
			for _, m := range s.machines {
				if p, mode := m.getRunningProcess(), drawElement(r, meta.ReadStrong, meta.ReadBounded); p != nil {
					p.startResolve(mode, s.random.drawChance(50), ranges, func(count int) { resolvedCounts[mode] += count })
				}
			}
			s.scheduleEvent(interval, resolveEverywhere)
		}
		if err := s.runScript(func() { resolveEverywhere(); s.injectFaults() }); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if resolvedCounts[meta.ReadStrong] == 0 || resolvedCounts[meta.ReadBounded] == 0 {
		t.Errorf("the resolved ranges by mode are %v", resolvedCounts)
	}
}

func (s *scenario) requireStrongResolve(m *machine, ranges []rangeState, expectedCount int) {
	for _, trustsLease := range []bool{true, false} {
		resolvedCount := -1
		m.process.startResolve(meta.ReadStrong, trustsLease, ranges, func(count int) { resolvedCount = count })
		s.waitUntil(progressTimeout, func() bool { return resolvedCount >= 0 })
		oracle.Require(resolvedCount == expectedCount, "%v resolves %d ranges, expected %d", m, resolvedCount, expectedCount)
	}
}

func TestReplacedLeaseholderResolvesNothing(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		ranges := s.listRanges()[:1]
		s.requireStrongResolve(s.holder, ranges, 1)
		// A backward skew stops the clock. It precedes the pause, so that the clock stays below the node's expiration.
		s.skewClusterTime(s.holder, -time.Hour, lastingFaultDuration)
		injectPause(s.simulation, s.holder.process, availabilityTimeout)
		s.isolateMachine(s.holder, allChannels, lastingFaultDuration)
		s.requireFailover()
		s.requireStrongResolve(s.holder, ranges, 0)
	})
}

func TestUnsettledLeaseResolvesNothing(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.isolateMachine(s.holder, storeChannels, lastingFaultDuration)
		s.requireTakeover()
		s.runFor(500 * time.Millisecond)
		s.requireStrongResolve(s.getLeaseholder(0), s.listRanges()[:1], 0)
	})
}

func TestSplittingRangeResolvesNothing(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		ranges := s.listRanges()[:1]
		s.cutOneWay(s.follower, s.holder, raftChannel, 2*time.Second)
		s.cutOneWay(s.otherFollower, s.holder, raftChannel, 2*time.Second)
		s.holder.startSplit(1)
		oracle.Require(s.waitUntil(2*time.Second, func() bool { return len(s.listRanges()) > s.parameters.initialRangeCount }), "no follower splits")
		s.requireStrongResolve(s.holder, ranges, 0)
		s.requireProgress()
		s.requireStrongResolve(s.getLeaseholder(0), ranges, 0)
	})
}

func TestNewLeaseholderResolvesAboveAWriteThatIsAheadOfItsClock(t *testing.T) {
	t.Parallel()
	p := newManualMoveParameters()
	p.regionLatency, p.node.Store.MaxRequestedLead = time.Millisecond, p.node.Store.MaxClockOffset
	runScenario(t, p, func(s *scenario) {
		write := s.makePut(0)
		write.MinTimestamp = s.readClusterTime().Add(p.node.Store.MaxClockOffset / 2)
		s.newWriter(0, write).sendAttempt(s.holder, 0, func() {})
		s.requireEvent(100*time.Millisecond, "the commit", func() bool { return s.model.GetVersionTimestamp(0) >= write.MinTimestamp })
		s.holder.process.transferLease(0, s.follower.disk.nodeID)
		s.requireTakeover()
		s.runFor(50 * time.Millisecond)
		s.requireStrongResolve(s.follower, s.listRanges()[:1], 1)
	})
}

func TestStrongResolveClosesAnIdleRangeBeyondItsTimestamp(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		descriptor, store, isResolved := s.listRanges()[0].Descriptor, s.holder.getStore(), false
		request := &meta.Resolve{Mode: meta.ReadStrong, Ranges: []meta.RangeVersion{{RangeID: descriptor.RangeID, Version: descriptor.Version}}}
		store.ResolveTimestamp(request, func(result meta.ResolveResult, requestErr *meta.Error) {
			oracle.Require(requestErr == nil && len(result.SkippedIndexes) == 0, "the resolve returns %+v and %v", result, requestErr)
			read := meta.Read{RangeID: descriptor.RangeID, Mode: meta.ReadExact, Timestamp: result.Timestamp.Add(s.parameters.regionLatency), IsScan: true, Span: descriptor.Span}
			_, requestErr = store.Read(&read, nil)
			oracle.Require(requestErr == nil, "a read half a round trip after the resolved timestamp returns %v", requestErr)
			isResolved = true
		})
		s.requireEvent(time.Second, "the resolve", func() bool { return isResolved })
	})
}

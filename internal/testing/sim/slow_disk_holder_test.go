package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// No sync is long enough for the peers to take over, so the leases leave only by the slow node's own verdict and transfers.
func TestWritesResumeBesideALeaseholderWithAVerySlowDisk(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	for syncLatency := 1390 * time.Millisecond; syncLatency > time.Second; syncLatency -= 50 * time.Millisecond {
		t.Run(syncLatency.String(), func(t *testing.T) {
			t.Parallel()
			p := newManyRangeParameters(3)
			p.regionLatency = 73 * time.Millisecond
			runScenario(t, p, func(s *scenario) {
				s.holder.slowDisk = slowDisk{until: s.now + degradationDuration, syncLatency: syncLatency}
				testkit.RequireNoError(t, s.checkWritesResume())
			})
		})
	}
}

func TestLeaseLeavesANodeWithSlowDiskReads(t *testing.T) {
	t.Parallel()
	const readCount, readLatency = 5, 6 * time.Second
	p := newParameters(3)
	p.node.Store.CacheBytes, p.node.Store.CheckpointBytes = 4<<10, 1000
	var violation error
	runScenario(t, p, func(s *scenario) {
		s.requireWriteOfSize(0, 2*int(p.node.Store.CacheBytes))
		s.runFor(time.Second)
		start, holder := s.now, s.holder.process
		for range readCount {
			holder.engine.onNextIterator = func(open func()) {
				s.runFor(readLatency)
				open()
			}
			read := meta.Read{Mode: meta.ReadExact, Timestamp: s.model.GetVersionTimestamp(0), Keys: [][]byte{oracle.KeyIndex(0).GetKey()}}
			requestErr := holder.serveRead(s.model.BeginRead(read), read)
			oracle.Require(requestErr == nil, "the read fails with %v", requestErr)
		}
		oracle.Require(s.now-start >= readCount*readLatency, "the reads did not reach the disk")
		if s.getLeaseholder(0) == s.holder {
			violation = errors.Join(violation, fmt.Errorf("%v keeps its lease after %d reads of %v each", s.holder, readCount, readLatency))
		}
	})
	testkit.RequireNoError(t, violation)
}

func TestKnownIssueVerySlowDiskOfALeaseholderDelaysWrites(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	var violation error
	for syncLatency := 1275 * time.Millisecond; violation == nil && syncLatency < 1400*time.Millisecond; syncLatency += 10 * time.Millisecond {
		p := newManyRangeParameters(3)
		p.regionLatency = 73 * time.Millisecond
		for seed := Seed(0); violation == nil && seed < scenarioSeedCount; seed++ {
			runScenarioSeed(t, seed, p, func(s *scenario) {
				s.holder.slowDisk = slowDisk{until: s.now + degradationDuration, syncLatency: syncLatency}
				violation = s.checkWritesResume()
			})
		}
	}
	testkit.RequireKnownIssue(t, violation)
}

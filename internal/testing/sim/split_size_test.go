package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// Each split halves the estimate of the first range's size, although it takes none of its rows.
func TestRangeSplitsBySizeAfterEmptyRangesWereSplitOff(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.SplitBytes = 10_000
	runScenario(t, p, func(s *scenario) {
		for key := oracle.KeyIndex(p.keyCount - 1); key > 2; key-- {
			s.requireWriteOfSize(key%3, 4000)
			s.getLeaseholder(key).startSplit(key)
			s.runFor(2 * time.Second)
		}
		oracle.Require(s.model.GetRange(0) != s.model.GetRange(2), "one range holds more than the split size")
	})
}

func TestRangeSplitsBySizeAfterAnUnevenSplitAndAFailover(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.SplitBytes = 10_000
	runScenario(t, p, func(s *scenario) {
		s.requireWriteOfSize(0, 4000)
		s.requireWriteOfSize(1, 4000)
		s.holder.startSplit(splitKey)
		s.runFor(2 * time.Second)
		s.loseOtherReplica(true)
		s.requireWriteOfSize(2, 3000)
		s.requireEvent(5*time.Second, "the split by size", func() bool { return s.model.GetRange(0) != s.model.GetRange(1) })
	})
}

// Each row that was inserted between the key and the end of its range would be split off as another range.
func TestRangeOfOneLargeKeyEndsDirectlyAfterIt(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.SplitBytes = 10_000
	runScenario(t, p, func(s *scenario) {
		s.requireWriteOfSize(splitKey, 1)
		s.requireWriteOfSize(0, 20_000)
		s.runFor(5 * time.Second)
		actual, expected := string(s.model.GetRange(0).Descriptor.Span.End), oracle.KeyIndex(1).String()
		oracle.Require(actual == expected, "the range ends at %q, expected %q", actual, expected)
	})
}

func TestOnlyALoadThatStaysOnBothSidesSplitsARange(t *testing.T) {
	t.Parallel()
	const stepCount, readsPerStep = 52, 2048
	p := newParameters(3)
	p.node.Store.SplitRequestsPerSecond = 10_000
	for _, isMoving := range []bool{false, true} {
		runScenario(t, p, func(s *scenario) {
			for step := range stepCount {
				key := oracle.KeyIndex(step % p.keyCount)
				if isMoving {
					key = oracle.KeyIndex(step * p.keyCount / stepCount)
				}
				read := meta.Read{Mode: meta.ReadBounded, IsScan: true, Span: meta.NewPrefixSpan(key.GetKey())}
				for range readsPerStep {
					_, err := s.holder.getStore().Read(&read, nil)
					oracle.Require(err == nil, "a read has error %v", err)
				}
				s.runFor(100 * time.Millisecond)
			}
			s.runFor(2 * time.Second)
			oracle.Require(len(s.listRanges()) == 1 == isMoving, "there are %d ranges with isMoving %t", len(s.listRanges()), isMoving)
		})
	}
}

// Each row that was inserted between the start of its range and the key would be split off as another range.
func TestRangeOfOneLargeKeyStartsAtIt(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.SplitBytes = 10_000
	runScenario(t, p, func(s *scenario) {
		s.requireWriteOfSize(0, 1)
		s.requireWriteOfSize(splitKey, 20_000)
		s.runFor(5 * time.Second)
		actual := string(s.model.GetRange(splitKey).Descriptor.Span.Start)
		oracle.Require(actual == splitKey.String(), "the range starts at %q, expected %q", actual, splitKey)
	})
}

func TestSplitOnRequestIsRefusedUntilCopiedRetryRecordsExpire(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.SplitBytes, p.node.Store.CopiedRecordBytes = 10_000, 1
	runScenario(t, p, func(s *scenario) {
		runSplit := func(key oracle.KeyIndex) (requestErr *meta.Error) {
			isDone := false
			s.getLeaseholder(key).getStore().Split(key.GetKey(), func(err *meta.Error) { requestErr, isDone = err, true })
			s.requireEvent(5*time.Second, "the split's result", func() bool { return isDone })
			return requestErr
		}
		s.requireWriteOfSize(0, 1)
		oracle.Require(runSplit(splitKey) == nil, "the first split has failed")
		requestErr := runSplit(splitKey + 1)
		oracle.Require(requestErr != nil && strings.Contains(requestErr.Message, "no memory"), "the second split has error %v, expected a lack of memory", requestErr)

		s.requireWriteOfSize(0, 8000)
		s.requireWriteOfSize(1, 8000)
		s.requireEvent(5*time.Second, "the split by size", func() bool { return s.model.GetRange(0) != s.model.GetRange(1) })
		s.runFor(meta.MaxNonceLifetime + time.Second)
		s.requireWriteOfSize(splitKey, 1)
		oracle.Require(runSplit(splitKey+1) == nil, "the second split has failed after the copied records have expired")
	})
}

func TestRecordsOfASplitBySizeDelayNoSplitOnRequest(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.SplitBytes, p.node.Store.CopiedRecordBytes = 10_000, 1
	runScenario(t, p, func(s *scenario) {
		s.requireWriteOfSize(0, 8000)
		s.requireWriteOfSize(1, 8000)
		s.requireEvent(5*time.Second, "the split by size", func() bool { return s.model.GetRange(0) != s.model.GetRange(1) })
		s.runFor(time.Second)
		s.getLeaseholder(splitKey).startSplit(splitKey)
		s.requireEvent(5*time.Second, "the split on request", func() bool { return s.model.GetRange(1) != s.model.GetRange(splitKey) })
	})
}

func TestRangeOfOneLargeKeySplitsSoonAfterItGetsAnother(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.SplitBytes = 10_000
	runScenario(t, p, func(s *scenario) {
		s.holder.startSplit(splitKey)
		s.runFor(2 * time.Second)
		s.requireWriteOfSize(splitKey, 200_000)
		s.runFor(25 * time.Second)
		oracle.Require(s.model.GetRange(splitKey) == s.model.GetRange(splitKey+1), "a range of one key has split")
		s.requireWriteOfSize(splitKey, 1)
		s.runFor(time.Second)
		s.requireWriteOfSize(splitKey+1, 20_000)
		s.requireEvent(15*time.Second, "the split by size", func() bool { return s.model.GetRange(splitKey) != s.model.GetRange(splitKey+1) })
	})
}

type discardingRowWriter struct{}

func (discardingRowWriter) WriteRow(_, _ []byte, _, _ hlc.Timestamp) {}

func TestMultiKeyGetsSplitTheirRange(t *testing.T) {
	t.Parallel()
	const stepCount, getsPerStep, keysPerGet = 60, 300, 8
	p := newParameters(3)
	p.node.Store.SplitRequestsPerSecond = 10_000
	runScenario(t, p, func(s *scenario) {
		read := meta.Read{Mode: meta.ReadBounded}
		for key := range oracle.KeyIndex(keysPerGet) {
			read.Keys = append(read.Keys, key.GetKey())
		}
		for step := 0; step < stepCount && len(s.listRanges()) == 1; step++ {
			for range getsPerStep {
				_, err := s.holder.getStore().Read(&read, discardingRowWriter{})
				oracle.Require(err == nil, "a read has error %v", err)
			}
			s.runFor(100 * time.Millisecond)
		}
		oracle.Require(len(s.listRanges()) > 1, "the range has not split")
	})
}

func TestHistoryCountsLittleTowardASplit(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.SplitBytes, p.node.Store.Retention = 10_000, time.Hour
	runScenario(t, p, func(s *scenario) {
		overwriteKeys := func(count int) {
			for index := 0; index < count && s.model.GetRange(0) == s.model.GetRange(1); index++ {
				s.requireWriteOfSize(oracle.KeyIndex(index%2), 2000)
				s.runFor(time.Second)
			}
		}
		overwriteKeys(15)
		oracle.Require(s.model.GetRange(0) == s.model.GetRange(1), "a range with 4,000 live bytes of 30,000 has split")
		overwriteKeys(25)
		oracle.Require(s.model.GetRange(0) != s.model.GetRange(1), "a range of eight times the split size has not split")
	})
}

// A copy of all records in both halves would exceed CopiedRecordBytes, and the second split would be refused.
func TestSplitsOnRequestDivideManyRetryRecords(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.CopiedRecordBytes = 15_000
	runScenario(t, p, func(s *scenario) {
		for range 400 {
			s.newWriter(0, s.makePut(0)).sendAttempt(s.holder, 0, func() {})
		}
		s.requireWriteOfSize(0, 1)
		for key := oracle.KeyIndex(1); key <= 3; key++ {
			s.holder.startSplit(key)
			s.requireEvent(time.Second, "the split", func() bool {
				return s.holder.hasReplica(key) && !s.holder.getReplicaStatus(key).Range.Descriptor.Span.ContainsKey((key - 1).GetKey())
			})
			s.requireWriteOfSize(key, 1)
		}
	})
}

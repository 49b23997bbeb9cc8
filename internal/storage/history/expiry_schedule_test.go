package history

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestNodesExpireOncePerRetentionAtDifferentTimes(t *testing.T) {
	const nodeCount, periodCount, startedAt = 20, 5, hlc.Instant(time.Hour)
	seeds := rand.NewPCG(1, 1)
	lastExpiries := map[hlc.Instant]bool{}
	for range nodeCount {
		schedule := expirySchedule{randomSeed: seeds.Uint64(), lastExpiryAt: startedAt}
		c, expiryCount := Conditions{Now: startedAt, Retention: time.Minute}, 0
		for range periodCount * c.Retention / time.Second {
			if c.Now = c.Now.Add(time.Second); schedule.hasPeriodEnded(c) {
				schedule.lastExpiryAt = c.Now
				expiryCount++
			}
		}
		if lastExpiries[schedule.lastExpiryAt] = true; expiryCount != periodCount {
			t.Errorf("a node expires %d times in %d retention periods", expiryCount, periodCount)
		}
	}
	if len(lastExpiries) < nodeCount/2 {
		t.Errorf("%d nodes expire at %d different times, expected at least %d", nodeCount, len(lastExpiries), nodeCount/2)
	}
}

const (
	scheduleRowCount, scheduleValueBytes = 5000, 200
	scheduleRetention, scheduleTick      = 10 * time.Minute, 30 * time.Second
)

// maintainedStore drives a Maintainer as a node does, in virtual time. Its base starts with scheduleRowCount rows.
type maintainedStore struct {
	*Store
	t          *testing.T
	maintainer *Maintainer
	now        hlc.Instant
	isDiskLow  bool
}

func (s *maintainedStore) GetConditions() Conditions {
	return Conditions{Now: s.now, Retention: scheduleRetention, Threshold: s.getTimestamp().Add(-scheduleRetention), IsDiskLow: s.isDiskLow}
}

func (s *maintainedStore) RunInBackground(_ string, work func() error, finish func()) {
	testkit.RequireNoError(s.t, work())
	finish()
}

func (s *maintainedStore) getTimestamp() hlc.Timestamp { return hlc.Timestamp(s.now) }

// newMaintainedStore calls changeRow, unless it is nil, with each row before it is stored.
func newMaintainedStore(t *testing.T, changeRow func(index int, v *Version)) *maintainedStore {
	t.Helper()
	store, err := Open(memengine.New(), Config{BufferBytes: 16 << 10, MaxSortedRunCount: 32})
	testkit.RequireNoError(t, err)
	s := &maintainedStore{Store: store, t: t, now: hlc.Instant(time.Hour)}
	s.maintainer = NewMaintainer(store, s, MaintainerConfig{MergeStepBytes: math.MaxInt64})
	for index := range scheduleRowCount {
		v := Version{Timestamp: s.getTimestamp(), Value: make([]byte, scheduleValueBytes)}
		if changeRow != nil {
			changeRow(index, &v)
		}
		s.AddVersion(formatEventKey(index), v)
	}
	s.waitForExpiry(time.Hour)
	return s
}

// changeRows writes v to count rows that are spread over all.
func (s *maintainedStore) changeRows(count int, v Version) {
	v.Timestamp = s.getTimestamp() + 1
	for index := range count {
		s.AddVersion(formatEventKey(index*(scheduleRowCount/count)), v)
	}
}

// advanceTime runs one tick. Its one tiny write keeps the store from being idle.
func (s *maintainedStore) advanceTime(isIdle bool) {
	if s.now = s.now.Add(scheduleTick); !isIdle && s.now%hlc.Instant(scheduleRetention/2) == 0 {
		s.AddVersion([]byte("z"), Version{Timestamp: s.getTimestamp()})
	}
	var plan *ExpiryPlan
	if s.Commit(); s.NeedsFlush() || s.maintainer.NeedsFlush(0) {
		if threshold := s.GetConditions().Threshold; s.maintainer.TryBeginExpiry() {
			plan = &ExpiryPlan{Threshold: threshold, Limits: []Limit{{Threshold: threshold}}, OnFinish: func([][]byte) {}}
		}
		testkit.RequireNoError(s.t, s.FlushNow())
	}
	s.maintainer.StartWork(plan)
}

// waitForExpiry returns the time until the next expiry or sweep under light writes, or timeout.
func (s *maintainedStore) waitForExpiry(timeout time.Duration) time.Duration {
	startedAt, lastExpiryAt := s.now, s.maintainer.schedule.lastExpiryAt
	for s.now.Sub(startedAt) < timeout && s.maintainer.schedule.lastExpiryAt == lastExpiryAt {
		s.advanceTime(false)
	}
	return s.now.Sub(startedAt)
}

func TestExpiryWaitsUntilItIsLargeOrFreesSpace(t *testing.T) {
	const onePercent = scheduleRowCount / 100
	sameSize := Version{Value: make([]byte, scheduleValueBytes)}
	for name, test := range map[string]struct {
		change  func(*maintainedStore)
		isEarly bool
	}{
		"few overwrites":  {func(s *maintainedStore) { s.changeRows(onePercent, sameSize) }, false},
		"many overwrites": {func(s *maintainedStore) { s.changeRows(3*onePercent, sameSize) }, true},
		"few deletions":   {func(s *maintainedStore) { s.changeRows(onePercent/5, Version{IsTombstone: true}) }, false},
		"1% deleted":      {func(s *maintainedStore) { s.changeRows(onePercent, Version{IsTombstone: true}) }, true},
		"1% shortened":    {func(s *maintainedStore) { s.changeRows(onePercent, Version{Value: []byte("x")}) }, true},
		"a low disk":      {func(s *maintainedStore) { s.isDiskLow = true }, true},
		"a removed span":  {func(s *maintainedStore) { s.ClearSpan(meta.Span{End: formatEventKey(1)}) }, true},
		"a deleted span":  {func(s *maintainedStore) { s.AddRangeTombstone(RangeTombstone{meta.Span{}, s.getTimestamp()}) }, true},
		"1% with short TTL": {func(s *maintainedStore) {
			s.changeRows(onePercent, Version{Value: sameSize.Value, ExpiresAt: s.getTimestamp().Add(time.Second)})
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newMaintainedStore(t, nil)
			test.change(s)
			delay := s.waitForExpiry(48 * time.Hour)
			if test.isEarly && delay > 2*scheduleRetention || !test.isEarly && (delay < 6*time.Hour || delay > 24*time.Hour) {
				t.Errorf("the expiry followed after %v, at a retention of %v", delay, scheduleRetention)
			}
		})
	}
}

func TestKnownIssueSampleMissesAFewLargeDeletedRows(t *testing.T) {
	const largeIndex, deletedCount = 7, 150
	s := newMaintainedStore(t, func(index int, v *Version) {
		if index < deletedCount {
			v.Value = nil
		}
		if index == largeIndex {
			v.Value = make([]byte, scheduleRowCount*scheduleValueBytes/50)
		}
	})
	for index := range deletedCount {
		s.AddVersion(formatEventKey(index), Version{Timestamp: s.getTimestamp(), IsTombstone: true})
	}
	var violation error
	if delay := s.waitForExpiry(24 * time.Hour); delay > 2*scheduleRetention {
		violation = fmt.Errorf("2%% of the data was merged %v after its deletion, expected at most %v", delay, 2*scheduleRetention)
	}
	testkit.RequireKnownIssue(t, violation)
}

func TestSweepWaitsUntilEnoughRowsHaveExpired(t *testing.T) {
	const firstExpiry, secondExpiry = hlc.Timestamp(3 * time.Hour), hlc.Timestamp(5 * time.Hour)
	s := newMaintainedStore(t, func(index int, v *Version) {
		switch v.ExpiresAt = hlc.Timestamp(1000 * time.Hour); {
		case index%1000 == 0:
			v.ExpiresAt = firstExpiry
		case index%100 == 1:
			v.ExpiresAt = secondExpiry
		}
	})
	s.waitForExpiry(48 * time.Hour)
	if delay := s.getTimestamp().Sub(secondExpiry); delay < 0 || delay > 2*scheduleRetention {
		t.Errorf("the sweep ran %v after 1%% of the rows had expired, at a retention of %v", delay, scheduleRetention)
	}
}

func TestSweepCountsExpiredRowsByTheirSize(t *testing.T) {
	const firstExpiry, largeExpiry = hlc.Timestamp(3 * time.Hour), hlc.Timestamp(5 * time.Hour)
	// Small rows expire steadily. The 5 large rows are a thousandth of the rows, and 5% of the data.
	s := newMaintainedStore(t, func(index int, v *Version) {
		if v.ExpiresAt = firstExpiry.Add(time.Duration(index) * 10 * time.Minute); index%1000 == 1 {
			v.ExpiresAt, v.Value = largeExpiry, make([]byte, scheduleRowCount*scheduleValueBytes/100)
		}
	})
	s.waitForExpiry(48 * time.Hour)
	if delay := s.getTimestamp().Sub(largeExpiry); delay < 0 || delay > 2*scheduleRetention {
		t.Errorf("the sweep ran %v after 5%% of the data had expired, at a retention of %v", delay, scheduleRetention)
	}
}

func TestIdleStoreMergesAllSortedRuns(t *testing.T) {
	s := newMaintainedStore(t, nil)
	s.changeRows(1, Version{Value: make([]byte, scheduleValueBytes)})
	for range 2 * scheduleRetention / scheduleTick {
		s.advanceTime(true)
	}
	requireEqual(t, s.GetStats(), Stats{})
}

func TestPostponedExpiryLeavesFewSortedRuns(t *testing.T) {
	s := newMaintainedStore(t, nil)
	for range 10 * time.Hour / scheduleTick {
		if s.advanceTime(false); s.GetStats().SortedRunCount > 10 {
			t.Fatalf("light writes have left %d sorted runs", s.GetStats().SortedRunCount)
		}
	}
	requireEqual(t, s.maintainer.GetCounts().ExpiryCount, 1)
}

func TestExpiryWaitsForTheEndOfABulkLoad(t *testing.T) {
	const rowsPerFlush, flushInterval = 100, 4
	loadRows := func(s *maintainedStore, flushCount int, suffix func(flush int) []byte) (expiryCount uint64) {
		before := s.maintainer.GetCounts().ExpiryCount
		for flush := range flushCount {
			for index := range rowsPerFlush {
				key := append(formatEventKey(index*scheduleRowCount/rowsPerFlush), suffix(flush)...)
				s.AddVersion(key, Version{Timestamp: s.getTimestamp() + 2, Value: make([]byte, scheduleValueBytes)})
			}
			for range flushInterval {
				s.advanceTime(true)
			}
		}
		return s.maintainer.GetCounts().ExpiryCount - before
	}
	newKey, existingKey := func(flush int) []byte { return []byte{byte(flush)} }, func(int) []byte { return nil }

	s := newMaintainedStore(t, nil)
	requireEqual(t, loadRows(s, 30, newKey), 0)
	requireEqual(t, s.waitForExpiry(time.Hour) <= 2*scheduleRetention, true)
	requireEqual(t, sumSizes(s.layers.Load().sortedRuns) < scheduleValueBytes, true)

	s = newMaintainedStore(t, nil)
	requireEqual(t, loadRows(s, 70, newKey), 2)
	requireEqual(t, s.maintainer.GetCounts().JoinCount, 0)

	requireEqual(t, loadRows(newMaintainedStore(t, nil), 30, existingKey) > 2, true)

	s = newMaintainedStore(t, nil)
	s.changeRows(scheduleRowCount/50, Version{IsTombstone: true})
	requireEqual(t, loadRows(s, int(2*scheduleRetention/scheduleTick/flushInterval), newKey) > 0, true)
}

func TestLoadOfAscendingKeysIntoManyRangesNeedsNoJoin(t *testing.T) {
	const clientCount, rowsPerRange, flushCount, maxSortedRunCount = 20, 10, 40, 8
	config := Config{BufferBytes: 128 << 10, MaxSortedRunCount: maxSortedRunCount, FindRangeEnd: func(key []byte) []byte {
		return meta.NewPrefixSpan(key[:len(key)-1]).End
	}}
	for _, isAscending := range []bool{true, false} {
		storage := memengine.New()
		s, err := Open(storage, config)
		testkit.RequireNoError(t, err)
		for flush := range flushCount {
			for index := range clientCount * rowsPerRange {
				key := fmt.Appendf(nil, "%02d/%02d/%d", index/rowsPerRange, flush, index%rowsPerRange)
				if !isAscending {
					key = append(fmt.Appendf(nil, "%03d/", index/2), byte(flush+index%2*flushCount))
				}
				s.AddVersion(key, Version{Timestamp: hlc.Timestamp(flush + 1), Value: make([]byte, rowValueBytes/2)})
			}
			testkit.RequireNoError(t, s.FlushNow())
		}
		for range 2 {
			requireEqual(t, s.newJoin(0) == nil, isAscending)
			requireEqual(t, s.IsOverloaded(), !isAscending)
			s, err = Open(storage, config)
			testkit.RequireNoError(t, err)
		}
	}
}
